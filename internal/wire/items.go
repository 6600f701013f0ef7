package wire

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/larchain/tracewell/internal/codec"
	"github.com/larchain/tracewell/internal/history"
	"github.com/larchain/tracewell/internal/item"
)

// An ItemWriter builds a reply that hands whole items to another peer. Each
// is a frame with its key, block, stub and number of parts, and then a frame
// for each part. A blob is sent once in a reply.
type ItemWriter struct {
	reply, frame []byte
	blobs        map[item.BlobHash]int
	count        int // of blobs that the reader can refer to
}

// NewItemWriter starts a reply to a peer that has the given blobs.
func NewItemWriter(have []item.BlobHash) *ItemWriter {
	w := &ItemWriter{reply: []byte{}, blobs: map[item.BlobHash]int{}, count: len(have)}
	for i, h := range have {
		w.blobs[h] = i
	}
	return w
}

// Add appends an item, with its stub as complete as the sender can make it.
func (w *ItemWriter) Add(rec *item.Record, stub history.Stub) {
	w.frame = binary.AppendUvarint(AppendKey(w.frame[:0], rec.Key), rec.Block)
	w.frame = binary.AppendUvarint(codec.AppendBytes(w.frame, stub), uint64(len(rec.Parts)))
	if _, size := (Read{}).Sizes(rec.Parts); len(w.reply)+len(w.frame)+size > cap(w.reply) {
		w.reply = slices.Grow(w.reply, len(w.reply)+2*len(w.frame)+size) // append would copy it far more often
	}
	w.reply = codec.AppendBytes(w.reply, w.frame)
	for _, p := range rec.Parts {
		w.frame = appendPart(w.frame[:0], p, w.place)
		w.reply = codec.AppendBytes(w.reply, w.frame)
		// The reader numbers every blob that comes whole, even one that the part has twice.
		known := w.count
		for _, blob := range p.Blobs {
			if i := w.place(blob.Hash); i < 0 || i >= known {
				w.blobs[blob.Hash] = w.count
				w.count++
			}
		}
	}
}

func (w *ItemWriter) place(h item.BlobHash) int {
	if i, ok := w.blobs[h]; ok {
		return i
	}
	return -1
}

// Bytes returns the reply so far, which is never nil.
func (w *ItemWriter) Bytes() []byte { return w.reply }

// An ItemReader reads what an [ItemWriter] wrote.
type ItemReader struct {
	r        *bufio.Reader
	blobs    []item.Blob
	unpacked int
}

// maxUnpacked bounds the blobs of one reply, which the reader keeps to its end.
const maxUnpacked = 2 * item.MaxSize

// NewItemReader reads a reply to a request that named the given blobs.
func NewItemReader(r *bufio.Reader, have []item.Blob) *ItemReader {
	return &ItemReader{r: r, blobs: have[:len(have):len(have)]}
}

// Next returns the next item, unverified, or io.EOF.
func (ir *ItemReader) Next() (item.Item, history.Stub, error) {
	frame, err := ReadFrame(ir.r)
	if err != nil {
		return item.Item{}, nil, err
	}
	r := codec.NewReader(frame)
	it := item.Item{Key: ReadKey(r), Block: r.Uvarint()}
	stub, parts := history.Stub(r.Bytes()), r.Int(item.MaxParts)
	if err := r.Finish(); err != nil {
		return item.Item{}, nil, err
	}
	for blobs := 0; len(it.Parts) < parts; {
		if frame, err = ReadFrame(ir.r); err != nil {
			return item.Item{}, nil, cutShort(err)
		}
		part, own, err := DecodePart(frame, ir.blobs)
		if err != nil {
			return item.Item{}, nil, err
		}
		for i, blob := range part.Blobs {
			if blobs += max(len(blob.Bytes()), 64); !own[i] {
				ir.blobs = append(ir.blobs, blob)
				ir.unpacked += max(len(blob.Bytes()), 64)
			}
		}
		if blobs > item.MaxSize {
			return item.Item{}, nil, fmt.Errorf("%w: too many blobs", codec.ErrMalformed)
		}
		if ir.unpacked > maxUnpacked {
			return item.Item{}, nil, fmt.Errorf("a batch unpacks to over %d bytes", maxUnpacked)
		}
		it.Parts = append(it.Parts, part)
	}
	return it, stub, nil
}
