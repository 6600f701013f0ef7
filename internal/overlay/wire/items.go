package wire

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// An ItemWriter builds a reply that hands whole items to another peer. Each
// is a frame with its key, block, stub and number of parts, and then a frame
// for each part. A blob is sent once in a reply, and a stub without the end
// that it shares with the one before: nearby blocks have the same upper path.
//
// It keeps nothing of a record that it is given. The reply may wait seconds for
// a slow link, so it is copied out at the end, and takes no more memory than its size.
type ItemWriter struct {
	naming bool // the reply starts with named
	named  []item.BlobHash
	// places numbers the blobs that the reader can refer to, of which it counts blobs.
	places map[item.BlobHash]int
	blobs  int
	last   history.Stub
	body   *[]byte
}

var bodies = sync.Pool{New: func() any { return new([]byte) }}

// NewItemWriter starts a reply to a peer that has the given blobs.
func NewItemWriter(have []item.BlobHash) *ItemWriter {
	w := &ItemWriter{places: make(map[item.BlobHash]int, len(have)), blobs: len(have), body: bodies.Get().(*[]byte)}
	for i, h := range have {
		w.places[h] = i
	}
	return w
}

// NewNamingWriter starts a reply whose first frame names its blobs, up to
// [MaxNamed], in place of sending them. The reader asks for those that it lacks.
func NewNamingWriter() *ItemWriter {
	w := NewItemWriter(nil)
	w.naming = true
	return w
}

// Has reports whether the reader will have a blob, which a record then need not bring.
func (w *ItemWriter) Has(h item.BlobHash) bool { return w.place(h) >= 0 }

func (w *ItemWriter) place(h item.BlobHash) int {
	if i, ok := w.places[h]; ok {
		return i
	}
	return -1
}

// Add appends an item, with its stub as complete as the sender can make it.
func (w *ItemWriter) Add(rec *item.Record, stub history.Stub) {
	for _, p := range rec.Parts {
		for _, blob := range p.Blobs {
			if w.naming && w.blobs < MaxNamed && !w.Has(blob.Hash) {
				w.named, w.places[blob.Hash], w.blobs = append(w.named, blob.Hash), w.blobs, w.blobs+1
			}
		}
	}
	var room [64 + history.StubSize]byte
	head := binary.AppendUvarint(AppendKey(room[:0], rec.Key), rec.Block)
	head = binary.AppendUvarint(appendStub(head, stub, w.last), uint64(len(rec.Parts)))
	w.last = append(w.last[:0], stub...)
	b := codec.AppendBytes(*w.body, head)
	for _, p := range rec.Parts {
		b = appendPart(binary.AppendUvarint(b, uint64(partSize(p, w.place))), p, w.place)
		// The reader numbers every blob that comes whole, even one that the part has twice.
		known := w.blobs
		for _, blob := range p.Blobs {
			if i := w.place(blob.Hash); i < 0 || i >= known {
				w.places[blob.Hash], w.blobs = w.blobs, w.blobs+1
			}
		}
	}
	*w.body = b
}

// Size returns the length of the items so far.
func (w *ItemWriter) Size() int { return len(w.named)*len(item.BlobHash{}) + len(*w.body) }

// Bytes ends the writer's use, and returns the reply, which is never nil.
func (w *ItemWriter) Bytes() []byte {
	names, body := []byte{}, *w.body
	if w.naming && len(body) > 0 {
		names = codec.AppendBytes(nil, appendHashes(nil, w.named))
	}
	const usual = 1 << 20 // a rare long item gives its memory up
	if cap(body) > usual && !w.naming {
		return body
	}
	reply := append(slices.Clip(names), body...)
	if *w.body = body[:0]; cap(body) <= usual {
		bodies.Put(w.body)
	}
	w.body = nil
	return reply
}

// A stub is the number of hashes at its end that also end the last one, and then the others.
func appendStub(b []byte, stub, last history.Stub) []byte {
	shared := 0
	for len(stub) >= sha256.Size && bytes.HasSuffix(last, stub[len(stub)-sha256.Size:]) {
		stub, last, shared = stub[:len(stub)-sha256.Size], last[:len(last)-sha256.Size], shared+1
	}
	return codec.AppendBytes(binary.AppendUvarint(b, uint64(shared)), stub)
}

func readStub(r *codec.Reader, last history.Stub) history.Stub {
	shared := last[len(last)-sha256.Size*r.Int(len(last)/sha256.Size):]
	own := r.Bytes()
	if len(own)+len(shared) > history.StubSize {
		r.Fail("stub too long")
		return nil
	}
	return slices.Concat(own, shared)
}

// An ItemReader reads what an [ItemWriter] wrote.
type ItemReader struct {
	r        *bufio.Reader
	blobs    []item.Blob
	unpacked int
	stub     history.Stub // of the last item
}

const (
	// maxUnpacked bounds the blobs of one reply, which the reader keeps to its end.
	maxUnpacked = 2 * item.MaxSize
	// Up to keptPacked of them keep their frames too, and so need no packing again.
	keptPacked = 2 << 20
)

// NewItemReader reads the items of a reply, given the blobs that it or its request has named.
func NewItemReader(r *bufio.Reader, have []item.Blob) *ItemReader {
	ir := &ItemReader{r: r, blobs: have[:len(have):len(have)]}
	for _, blob := range have {
		ir.unpacked += len(blob.Bytes())
	}
	return ir
}

// Next returns the next item, unverified, or io.EOF.
func (ir *ItemReader) Next() (item.Item, history.Stub, error) {
	frame, err := ReadFrame(ir.r)
	if err != nil {
		return item.Item{}, nil, err
	}
	r := codec.NewReader(frame)
	it := item.Item{Key: ReadKey(r), Block: r.Uvarint()}
	ir.stub = readStub(r, ir.stub)
	parts := r.Int(item.MaxParts)
	if err := r.Finish(); err != nil {
		return item.Item{}, nil, err
	}
	for blobs := 0; len(it.Parts) < parts; {
		if frame, err = ReadFrame(ir.r); err != nil {
			return item.Item{}, nil, cutShort(err)
		}
		// A long item's code is not kept twice over.
		unpack := item.UnpackToKeep
		if ir.unpacked+len(frame) > keptPacked {
			unpack = item.Unpack
		}
		part, own, err := decodePart(frame, ir.blobs, unpack)
		if err != nil {
			return item.Item{}, nil, err
		}
		if len(part.Data) < len(frame)/2 && ir.unpacked+len(frame) > keptPacked { // or it would keep the packed blobs in memory too
			part.Data = bytes.Clone(part.Data)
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
	return it, ir.stub, nil
}
