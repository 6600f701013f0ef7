package wire

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"slices"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/base/slab"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A part is its data, and then for each blob a varint: twice the length of
// the packed blob that follows, or twice its place among the blobs that the
// reader has, plus one.
func appendPart(b []byte, p item.PackedPart, place func(item.BlobHash) int) []byte {
	b = codec.AppendBytes(b, p.Data)
	for _, blob := range p.Blobs {
		tag, size := blobTag(place(blob.Hash), len(blob.Packed))
		b = append(binary.AppendUvarint(b, uint64(tag)), blob.Packed[:size]...)
	}
	return b
}

// blobTag returns the varint for a blob of a packed size, and how many bytes follow it. place is negative if the reader lacks the blob.
func blobTag(place, packed int) (tag, size int) {
	if place >= 0 {
		return 2*place + 1, 0
	}
	return 2 * packed, packed
}

// partSize returns the length of what appendPart appends.
func partSize(p item.PackedPart, place func(item.BlobHash) int) int {
	return frameSize(len(p.Data), p.Blobs, func(b item.PackedBlob) int { return len(b.Packed) }, place)
}

func frameSize(data int, blobs []item.PackedBlob, packed func(item.PackedBlob) int, place func(item.BlobHash) int) int {
	varint := func(v int) int { return (bits.Len(uint(v)|1) + 6) / 7 }
	total := varint(data) + data
	for _, blob := range blobs {
		tag, size := blobTag(place(blob.Hash), packed(blob))
		total += varint(tag) + size
	}
	return total
}

// ErrOwnBlobs says that a part is too large only with the blobs that its reader put in.
// That is no fault of its sender if the reader named those by their short hashes.
var ErrOwnBlobs = fmt.Errorf("%w: the blobs that the reader has make the part too large", codec.ErrMalformed)

// DecodePart reads one part's frame. have holds the blobs that the reader said
// it had, in that order; own tells which of the part's blobs came from there.
func DecodePart(frame []byte, have []item.Blob) (part item.Part, own []bool, err error) {
	return decodePart(frame, have, item.Unpack)
}

// DecodePartWithin is [DecodePart] for a reader that counts its memory, since a short frame can unpack
// to megabytes. keep is told of each blob's bytes before the next is unpacked, and its error ends the decoding.
func DecodePartWithin(frame []byte, have []item.Blob, keep func(bytes int) error) (part item.Part, own []bool, err error) {
	var refused error
	part, own, err = decodePart(frame, have, func(packed []byte) (item.Blob, error) {
		blob, err := item.Unpack(packed)
		if err == nil {
			refused = keep(blobWeight(blob))
		}
		return blob, cmp.Or(err, refused)
	})
	return part, own, cmp.Or(refused, err)
}

// DecodeNamedPart is [DecodePart] for the reply to a [Read] that is Named. It asks find for each blob, in order.
func DecodeNamedPart(frame []byte, find func(item.BlobHash) item.Blob) (item.Part, error) {
	part, _, err := decodePart(frame, nil, func(name []byte) (item.Blob, error) {
		if len(name) != len(item.BlobHash{}) {
			return item.Blob{}, codec.ErrMalformed
		}
		return find(item.BlobHash(name)), nil
	})
	return part, err
}

// withNames returns a part that has its blobs' hashes in place of their bytes.
func withNames(p item.PackedPart) item.PackedPart {
	p.Blobs = slices.Clone(p.Blobs)
	for i := range p.Blobs {
		p.Blobs[i].Packed = p.Blobs[i].Hash[:]
	}
	return p
}

func decodePart(frame []byte, have []item.Blob, unpack func([]byte) (item.Blob, error)) (part item.Part, own []bool, err error) {
	r := codec.NewReader(frame)
	part.Data = r.Bytes()
	var sent, size int64 // without the bytes of the reader's own blobs, and with them
	for r.Len() > 0 {
		var blob item.Blob
		v := r.Int(2 * transport.MaxReply)
		switch {
		case v%2 == 0:
			if blob, err = unpack(r.Take(v / 2)); err != nil {
				r.Fail("blob does not unpack")
			}
			sent += int64(blobWeight(blob))
		case v/2 < len(have):
			blob = have[v/2]
			sent += int64(blobWeight(item.Blob{}))
		default:
			r.Fail("blob that the reader does not have")
		}
		if size += int64(blobWeight(blob)); sent > item.MaxSize {
			r.Fail("too many blobs")
		}
		part.Blobs, own = append(part.Blobs, blob), append(own, v%2 == 1)
	}
	if err = r.Finish(); err == nil && size > item.MaxSize {
		err = ErrOwnBlobs
	}
	return part, own, err
}

func (q Read) place(h item.BlobHash) int { return slices.Index(q.Have, Short(h)) }

// Wanted returns the parts of a record that a read asks for.
func (q Read) Wanted(rec *item.Record) []item.PackedPart {
	return rec.Parts[min(q.From, len(rec.Parts)):min(q.To, len(rec.Parts))]
}

// Has reports whether a blob's bytes need not be sent.
func (q Read) Has(h item.BlobHash) bool { return q.Named || q.place(h) >= 0 }

// framing returns about how many bytes of a reply go to the lengths in a part.
func framing(p item.PackedPart) int { return 6 + 3*len(p.Blobs) }

// Framed is [Read.Sizes] for the first parts, given the bytes that each has to send.
func Framed(parts []item.PackedPart, contents []int) []int {
	sizes := make([]int, len(contents))
	for i, size := range contents {
		sizes[i] = size + framing(parts[i])
	}
	return sizes
}

// Sizes returns about how many bytes each part takes in the reply to a read.
func (q Read) Sizes(parts []item.PackedPart) (sizes []int, total int) {
	sizes = make([]int, len(parts))
	for i, p := range parts {
		sizes[i] = framing(p) + len(p.Data)
		for _, blob := range p.Blobs {
			if !q.Has(blob.Hash) {
				sizes[i] += len(blob.Packed)
			}
		}
		total += sizes[i]
	}
	return sizes, total
}

// EncodeParts returns the reply that gives a read its parts and no hints.
func (q Read) EncodeParts(proof []byte, parts []item.PackedPart) []byte {
	return q.AppendParts(Answer{Status: StatusParts}.Encode(), proof, parts)
}

// AppendParts appends a read's parts to the answer that comes before them. The
// history proof goes only with part 0.
func (q Read) AppendParts(b, proof []byte, parts []item.PackedPart) []byte {
	_, size := q.Sizes(parts)
	b = slices.Grow(b, 4+len(proof)+size)
	if q.From == 0 {
		b = codec.AppendBytes(b, proof)
	}
	for i, p := range parts {
		if q.Named {
			p = withNames(p)
		}
		if i == 0 && q.Skip > 0 {
			frame := appendPart(nil, p, q.place)
			b = codec.AppendBytes(b, frame[min(q.Skip, len(frame)):])
			continue
		}
		b = appendPart(binary.AppendUvarint(b, uint64(partSize(p, q.place))), p, q.place)
	}
	return b
}

// ReadFrame returns the next frame of a reply that is still arriving. It gives
// io.EOF at a clean end between frames, and codec.ErrMalformed if the reply
// ends inside one. With an error it returns what it had of the frame. Memory grows only with the bytes that have come.
func ReadFrame(r *bufio.Reader) ([]byte, error) { return readFrame(r, transport.MaxReply, nil) }

// ReadFrameWithin is [ReadFrame] for a frame that is malformed if it has over limit bytes.
func ReadFrameWithin(r *bufio.Reader, limit int) ([]byte, error) { return readFrame(r, limit, nil) }

// readFrame reads a frame of up to limit bytes, into memory from take, unless that is nil or the frame is long.
func readFrame(r *bufio.Reader, limit int, take func(int) []byte) ([]byte, error) {
	size, err := readLength(r, limit)
	if err != nil {
		return nil, err
	}
	return readBytes(r, size, take)
}

// readLength reads a varint of up to limit, or gives io.EOF if there is nothing more.
func readLength(r *bufio.Reader, limit int) (int, error) {
	var prefix []byte
	for len(prefix) == 0 || prefix[len(prefix)-1] >= 0x80 && len(prefix) < 4 {
		var err error
		if prefix, err = r.Peek(len(prefix) + 1); err != nil && len(prefix) == 0 {
			return 0, err
		} else if err != nil {
			return 0, cutShort(err)
		}
	}
	length := codec.NewReader(prefix)
	size := length.Int(limit)
	_, _ = r.Discard(len(prefix)) // they are buffered
	return size, length.Finish()
}

func readBytes(r *bufio.Reader, size int, take func(int) []byte) ([]byte, error) {
	var frame []byte
	if take != nil && size <= slab.MaxBytes {
		frame = take(size)[:0]
	}
	for len(frame) < size {
		n := min(size-len(frame), max(len(frame), 64<<10))
		frame = slices.Grow(frame, n)[:len(frame)+n]
		if got, err := io.ReadFull(r, frame[len(frame)-n:]); err != nil {
			return frame[:len(frame)-n+got], cutShort(err)
		}
	}
	return frame, nil
}

// ReadPart is [ReadFrame] and [DecodePart] at once, for a reader that has named no blobs. Each blob is unpacked
// as it comes, so megabytes of code are not held twice. keep is told of their bytes, and its error ends the read.
func ReadPart(r *bufio.Reader, keep func(bytes int) error) (part item.Part, err error) {
	size, err := readLength(r, transport.MaxReply)
	if err != nil {
		return part, err
	}
	rest := &io.LimitedReader{R: r, N: int64(size)}
	frame := bufio.NewReaderSize(rest, 0)
	if part.Data, err = readFrame(frame, size, nil); err != nil {
		return part, cutShort(err)
	}
	for total := 0; rest.N > 0 || frame.Buffered() > 0; {
		tag, err := readLength(frame, 2*size)
		if err != nil {
			return part, cutShort(err)
		}
		packed, err := readBytes(frame, tag/2, nil)
		if err != nil {
			return part, err
		}
		blob, err := item.Unpack(packed)
		if total += blobWeight(blob); err != nil || tag%2 == 1 || total > item.MaxSize {
			return part, fmt.Errorf("%w: a blob that does not unpack, or too many", codec.ErrMalformed)
		}
		if err := keep(len(blob.Bytes())); err != nil {
			return part, err
		}
		part.Blobs = append(part.Blobs, blob)
	}
	return part, nil
}

// blobWeight is a blob's size, or more: no part needs a short or empty one very often, and each costs memory.
func blobWeight(b item.Blob) int { return max(len(b.Bytes()), 64) }

func cutShort(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: reply ends inside a frame", codec.ErrMalformed)
	}
	return err
}
