package wire

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/proof/item"
)

const (
	// MaxNamed bounds the blobs that a batch names in place of sending them.
	MaxNamed = 4096
	// MaxBlobsAsked is the most hashes in one [Blobs], as many as fit a datagram beside a ticket.
	MaxBlobsAsked = 35
	// The reply to one ends with the blob that takes it to fullBlobReply.
	fullBlobReply = 128 << 10
	// MaxBlobReply bounds that reply.
	MaxBlobReply = fullBlobReply + 2*item.MaxBlobSize
)

func appendHashes(b []byte, hashes []item.BlobHash) []byte {
	for _, h := range hashes {
		b = append(b, h[:]...)
	}
	return b
}

// readHashes reads all that is left of r.
func readHashes(r *codec.Reader, most int) ([]item.BlobHash, error) {
	var hashes []item.BlobHash
	for r.Len() > 0 && len(hashes) < most {
		hashes = append(hashes, r.Hash())
	}
	return hashes, r.Finish()
}

// ReadNames reads the start of what an [ItemWriter] wrote: the blobs that
// [NewItemReader] needs for the rest. An empty reply gives io.EOF.
func ReadNames(r *bufio.Reader) ([]item.BlobHash, error) {
	frame, err := ReadFrame(r)
	if err != nil {
		return nil, err
	}
	return readHashes(codec.NewReader(frame), MaxNamed)
}

// Blobs asks a peer for blobs that its batch has named.
type Blobs []item.BlobHash

// Encode returns the request.
func (q Blobs) Encode() []byte { return appendHashes([]byte{byte(TypeBlobs)}, q) }

// DecodeBlobs reads a request.
func DecodeBlobs(body []byte) (Blobs, error) {
	return readHashes(OpenRequest(body, TypeBlobs), MaxBlobsAsked)
}

// Reply returns the blobs in order, up to the first that get fails for, or until it is full.
func (q Blobs) Reply(get func(item.BlobHash) (item.PackedBlob, error)) []byte {
	blobs, size := make([][]byte, 0, len(q)), 0
	for _, hash := range q {
		blob, err := get(hash)
		if err != nil {
			break
		}
		if blobs, size = append(blobs, blob.Packed), size+len(blob.Packed); size >= fullBlobReply {
			break
		}
	}
	reply := make([]byte, 0, size+binary.MaxVarintLen32*len(blobs))
	for _, packed := range blobs {
		reply = codec.AppendBytes(reply, packed)
	}
	return reply
}

// DecodeReply returns the first of the blobs that were asked for, which may be none. Any error is a lie.
func (q Blobs) DecodeReply(reply []byte) ([]item.Blob, error) {
	blobs, err := q.ReadReply(bytes.NewReader(reply), func(int) error { return nil })
	if err != nil {
		return nil, err
	}
	return blobs, nil
}

// ReadReply is [Blobs.DecodeReply] for a reply that is still arriving. Its error may also be that of
// reply, or of keep, as in [DecodePartWithin]. With any error it returns the true blobs that came before.
func (q Blobs) ReadReply(reply io.Reader, keep func(bytes int) error) (blobs []item.Blob, err error) {
	for r := bufio.NewReaderSize(reply, 0); ; {
		packed, err := readFrame(r, MaxBlobReply, nil)
		switch {
		case errors.Is(err, io.EOF):
			return blobs, nil
		case err != nil:
			return blobs, err
		case len(blobs) == len(q):
			return blobs, fmt.Errorf("%w: more blobs than were asked for", codec.ErrMalformed)
		}
		blob, err := item.UnpackToKeep(packed)
		if err != nil {
			return blobs, err
		}
		if want := q[len(blobs)]; blob.Hash() != want {
			return blobs, fmt.Errorf("%w: another blob in place of %x", item.ErrInvalid, want)
		}
		if err := keep(len(packed) + blobWeight(blob)); err != nil {
			return blobs, err
		}
		blobs = append(blobs, blob)
	}
}
