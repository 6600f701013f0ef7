package wire

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/larchain/tracewell/internal/codec"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/transport"
)

// A part is its data, and then for each blob a varint: twice the length of
// the packed blob that follows, or twice its place among the blobs that the
// reader has, plus one.
func appendPart(b []byte, p item.PackedPart, place func(item.BlobHash) int) []byte {
	b = codec.AppendBytes(b, p.Data)
	for _, blob := range p.Blobs {
		if i := place(blob.Hash); i >= 0 {
			b = binary.AppendUvarint(b, uint64(2*i+1))
		} else {
			b = append(binary.AppendUvarint(b, uint64(2*len(blob.Packed))), blob.Packed...)
		}
	}
	return b
}

// DecodePart reads one part's frame. have holds the blobs that the reader said
// it had, in that order; own tells which of the part's blobs came from there.
func DecodePart(frame []byte, have []item.Blob) (part item.Part, own []bool, err error) {
	r := codec.NewReader(frame)
	part.Data = r.Bytes()
	for size := 0; r.Len() > 0; {
		var blob item.Blob
		v := r.Int(2 * transport.MaxReply)
		switch {
		case v%2 == 0:
			if blob, err = item.Unpack(r.Take(v / 2)); err != nil {
				r.Fail("blob does not unpack")
			}
		case v/2 < len(have):
			blob = have[v/2]
		default:
			r.Fail("blob that the reader does not have")
		}
		// No part needs a short or empty blob this often, and each costs memory.
		if size += max(len(blob.Bytes()), 64); size > item.MaxSize {
			r.Fail("too many blobs")
		}
		part.Blobs, own = append(part.Blobs, blob), append(own, v%2 == 1)
	}
	return part, own, r.Finish()
}

func (q Read) place(h item.BlobHash) int { return slices.Index(q.Have, Short(h)) }

// Wanted returns the parts of a record that a read asks for.
func (q Read) Wanted(rec *item.Record) []item.PackedPart {
	return rec.Parts[min(q.From, len(rec.Parts)):min(q.To, len(rec.Parts))]
}

// Described returns the parts of a record that an offer to a read tells the sizes of.
func (q Read) Described(rec *item.Record) []item.PackedPart {
	return rec.Parts[:min(max(q.To, q.Describe), len(rec.Parts))]
}

// Sizes returns about how many bytes each part takes in the reply to a read.
func (q Read) Sizes(parts []item.PackedPart) (sizes []int, total int) {
	sizes = make([]int, len(parts))
	for i, p := range parts {
		sizes[i] = 6 + len(p.Data)
		for _, blob := range p.Blobs {
			if sizes[i] += 3; q.place(blob.Hash) < 0 {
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
	var frame []byte
	for _, p := range parts {
		frame = appendPart(frame[:0], p, q.place)
		b = codec.AppendBytes(b, frame)
	}
	return b
}

// ReadFrame returns the next frame of a reply that is still arriving. It gives
// io.EOF at a clean end between frames, and codec.ErrMalformed if the reply
// ends inside one. Memory grows only with the bytes that have come.
func ReadFrame(r *bufio.Reader) ([]byte, error) { return readFrame(r, transport.MaxReply) }

func readFrame(r *bufio.Reader, limit int) ([]byte, error) {
	var prefix []byte
	for len(prefix) == 0 || prefix[len(prefix)-1] >= 0x80 && len(prefix) < 4 {
		b, err := r.ReadByte()
		if err != nil && len(prefix) == 0 {
			return nil, err
		} else if err != nil {
			return nil, cutShort(err)
		}
		prefix = append(prefix, b)
	}
	length := codec.NewReader(prefix)
	size := length.Int(limit)
	var frame []byte
	for len(frame) < size {
		n := min(size-len(frame), max(len(frame), 64<<10))
		frame = slices.Grow(frame, n)[:len(frame)+n]
		if _, err := io.ReadFull(r, frame[len(frame)-n:]); err != nil {
			return nil, cutShort(err)
		}
	}
	return frame, length.Finish()
}

func cutShort(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: reply ends inside a frame", codec.ErrMalformed)
	}
	return err
}
