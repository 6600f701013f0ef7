package wire

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// An ItemWriter builds a reply that hands whole items to another peer. Each
// is a frame with its key, block, stub and number of parts, and then a frame
// for each part. A blob is sent once in a reply, and a stub without the end
// that it shares with the one before: nearby blocks have the same upper path.
//
// The reply may wait seconds for a slow link, so it is made only once its size
// is known, and takes no more memory than that.
type ItemWriter struct {
	have    []item.BlobHash
	naming  bool // have is the writer's choice, and starts the reply
	records []*item.Record
	stubs   []history.Stub
	counted map[item.BlobHash]bool // blobs that size need not count again
	size    int
}

// NewItemWriter starts a reply to a peer that has the given blobs.
func NewItemWriter(have []item.BlobHash) *ItemWriter {
	w := &ItemWriter{have: have, counted: map[item.BlobHash]bool{}}
	for _, h := range have {
		w.counted[h] = true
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

// name adds a record's blobs to those that the reply names, while there is room.
func (w *ItemWriter) name(rec *item.Record) {
	for _, p := range rec.Parts {
		for _, blob := range p.Blobs {
			if !w.counted[blob.Hash] && len(w.have) < MaxNamed {
				w.have, w.counted[blob.Hash] = append(w.have, blob.Hash), true
				w.size += len(blob.Hash)
			}
		}
	}
}

// Add appends an item, with its stub as complete as the sender can make it.
func (w *ItemWriter) Add(rec *item.Record, stub history.Stub) {
	w.records, w.stubs = append(w.records, rec), append(w.stubs, stub)
	if w.naming {
		w.name(rec)
	}
	_, size := Read{}.Sizes(rec.Parts)
	for _, p := range rec.Parts {
		for _, blob := range p.Blobs {
			if w.counted[blob.Hash] {
				size -= len(blob.Packed)
			}
		}
		for _, blob := range p.Blobs {
			w.counted[blob.Hash] = true
		}
	}
	const restOfHead = 52 // the key, the block and a few lengths
	w.size += restOfHead + len(stub) + size
}

// Size returns about the length of the reply so far, and no less.
func (w *ItemWriter) Size() int { return w.size }

// Bytes returns the reply, which is never nil.
func (w *ItemWriter) Bytes() []byte {
	places, count := map[item.BlobHash]int{}, len(w.have) // of blobs that the reader can refer to
	for i, h := range w.have {
		places[h] = i
	}
	place := func(h item.BlobHash) int {
		if i, ok := places[h]; ok {
			return i
		}
		return -1
	}
	var frame []byte
	var last history.Stub
	reply := make([]byte, 0, w.size)
	if w.naming && len(w.records) > 0 {
		reply = codec.AppendBytes(reply, appendHashes(nil, w.have))
	}
	for n, rec := range w.records {
		frame = binary.AppendUvarint(AppendKey(frame[:0], rec.Key), rec.Block)
		frame = binary.AppendUvarint(appendStub(frame, w.stubs[n], last), uint64(len(rec.Parts)))
		last = w.stubs[n]
		reply = codec.AppendBytes(reply, frame)
		for _, p := range rec.Parts {
			frame = appendPart(frame[:0], p, place)
			reply = codec.AppendBytes(reply, frame)
			// The reader numbers every blob that comes whole, even one that the part has twice.
			known := count
			for _, blob := range p.Blobs {
				if i := place(blob.Hash); i < 0 || i >= known {
					places[blob.Hash] = count
					count++
				}
			}
		}
	}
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

// maxUnpacked bounds the blobs of one reply, which the reader keeps to its end.
const maxUnpacked = 2 * item.MaxSize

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
		part, own, err := DecodePart(frame, ir.blobs)
		if err != nil {
			return item.Item{}, nil, err
		}
		if len(part.Data) < len(frame)/2 { // or it would keep the packed blobs in memory too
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
