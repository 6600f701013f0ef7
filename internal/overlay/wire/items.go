package wire

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/base/slab"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// An ItemWriter builds a reply that hands whole items to another peer. Its first frame
// names their blobs, up to [MaxNamed], and the reader asks for those that it lacks. Each item is a
// frame with its key, block, stub and number of parts, and then a frame for each part. A stub goes
// without the end that it shares with the one before: nearby blocks have the same upper path.
//
// It keeps nothing of a record that it is given. The reply may wait seconds for
// a slow link, so it is copied out at the end, and takes no more memory than its size.
type ItemWriter struct {
	// Bookmarks are the reader's. The first item that begins as one says goes without that start, and
	// its first frame ends with the bookmark's number, from 1. Resumed then has them up to that one.
	Bookmarks, Resumed Bookmarks

	names  []byte
	places map[item.BlobHash]int // among the names
	// namedSize is the size of the named blobs that first came with a record.
	namedSize int
	last      history.Stub
	body      *[]byte
}

// usualBody is room for a pull's reply, which would otherwise be copied a dozen times as it grew.
const usualBody = 512 << 10

var bodies = sync.Pool{New: func() any { return new(make([]byte, 0, usualBody)) }}

// NewItemWriter starts a reply.
func NewItemWriter() *ItemWriter {
	return &ItemWriter{places: map[item.BlobHash]int{}, body: bodies.Get().(*[]byte)}
}

// Name reports whether the reply names a blob, which it does if there is room. A record then need not bring it.
func (w *ItemWriter) Name(h item.BlobHash) bool { return w.place(h) >= 0 }

func (w *ItemWriter) place(h item.BlobHash) int {
	i, ok := w.places[h]
	if !ok {
		if i = len(w.places); i == MaxNamed {
			return -1
		}
		w.names, w.places[h] = append(w.names, h[:]...), i
	}
	return i
}

// Add appends an item, with its stub as complete as the sender can make it.
func (w *ItemWriter) Add(rec *item.Record, stub history.Stub) {
	var room [64 + history.StubSize]byte
	head := binary.AppendUvarint(AppendKey(room[:0], rec.Key), rec.Block)
	head = binary.AppendUvarint(appendStub(head, stub, w.last), uint64(len(rec.Parts)))
	w.last = append(w.last[:0], stub...)
	b := codec.AppendBytes(*w.body, head)
	first, size := len(b), 0
	for _, p := range rec.Parts {
		for _, blob := range p.Blobs {
			if named := len(w.places); w.place(blob.Hash) == named {
				w.namedSize += len(blob.Packed)
			}
		}
		size += binary.MaxVarintLen32 + partSize(p, w.place)
	}
	b = slices.Grow(b, size)
	for _, p := range rec.Parts {
		b = appendPart(binary.AppendUvarint(b, uint64(partSize(p, w.place))), p, w.place)
	}
	if parts := b[first:]; w.Bookmarks != nil && w.Resumed == nil {
		if w.Resumed = w.Bookmarks.upToMatch(rec.Key, parts); w.Resumed != nil {
			head = binary.AppendUvarint(head, uint64(len(w.Resumed)))
			b = slices.Replace(b, len(*w.body), first+w.Resumed.Longest(), codec.AppendBytes(nil, head)...)
		}
	}
	*w.body = b
}

// Size returns about the length of the reply so far, and no less. It is zero before the first item.
func (w *ItemWriter) Size() int {
	if len(*w.body) == 0 {
		return 0
	}
	return binary.MaxVarintLen32 + len(w.names) + len(*w.body)
}

// NamedSize returns what a reader that has none of the named blobs will ask for, as far as the records have brought them.
func (w *ItemWriter) NamedSize() int { return w.namedSize }

// Bytes ends the writer's use, and returns the reply, which is never nil.
func (w *ItemWriter) Bytes() []byte { return w.Append(make([]byte, 0, w.Size())) }

// Append is [ItemWriter.Bytes] at the end of b.
func (w *ItemWriter) Append(b []byte) []byte {
	body := *w.body
	if len(body) > 0 {
		b = append(codec.AppendBytes(b, w.names), body...)
	}
	if *w.body = body[:0]; cap(body) <= 2*usualBody { // a rare long item gives its memory up
		bodies.Put(w.body)
	}
	w.body = nil
	return b
}

// A stub is the number of hashes at its end that also end the last one, and then the others.
func appendStub(b []byte, stub, last history.Stub) []byte {
	shared := 0
	for len(stub) >= sha256.Size && bytes.HasSuffix(last, stub[len(stub)-sha256.Size:]) {
		stub, last, shared = stub[:len(stub)-sha256.Size], last[:len(last)-sha256.Size], shared+1
	}
	return codec.AppendBytes(binary.AppendUvarint(b, uint64(shared)), stub)
}

// readStub reads a stub into the end of room, where the last one is.
func readStub(r *codec.Reader, room *[history.StubSize]byte, last history.Stub) history.Stub {
	shared, own := sha256.Size*r.Int(len(last)/sha256.Size), r.Bytes()
	if len(own)+shared > len(room) {
		r.Fail("stub too long")
		return nil
	}
	stub := room[len(room)-shared-len(own):]
	copy(stub, own)
	return stub
}

// ErrTooManyBlobs means that a batch's later items were left, since its blobs would take too much memory.
var ErrTooManyBlobs = errors.New("the batch has more blobs than one item may have")

// An ItemReader reads what an [ItemWriter] wrote, after [ReadNames].
type ItemReader struct {
	// Memory, if not nil, is where the data of bundles goes.
	Memory *slab.Bytes
	// PartialReads are those whose bookmarks the writer was given.
	PartialReads []PartialRead

	r     *bufio.Reader
	named []item.Blob
	// unpacked counts the bytes of the blobs that came whole, which a caller may keep to the end.
	unpacked int
	stub     history.Stub // of the last item, in stubRoom
	stubRoom [history.StubSize]byte
	head     []byte
	// begun is the item that is being read, and frames what has come of its parts.
	begun  PartialRead
	frames []begunFrame
}

type begunFrame struct {
	size  int
	bytes []byte
}

// PartialRead returns what had come of the item at which [ItemReader.Next] has failed.
func (ir *ItemReader) PartialRead() PartialRead {
	var pieces [][]byte
	for _, f := range ir.frames {
		pieces = append(pieces, binary.AppendUvarint(nil, uint64(f.size)), f.bytes)
	}
	return PartialRead{ir.begun.Key, ir.begun.Block, slices.Concat(pieces...)}
}

// resume puts the partial read that an item's first frame names before the rest of the reply.
func (ir *ItemReader) resume(head *codec.Reader, key item.Key) {
	n := head.Int(len(ir.PartialReads))
	if n == 0 || ir.PartialReads[n-1].Key != key {
		head.Fail("no such bookmark")
		return
	}
	start := ir.PartialReads[n-1].Bytes
	rest := io.LimitReader(ir.r, int64(transport.MaxReply-len(start)))
	ir.r, ir.PartialReads = bufio.NewReaderSize(io.MultiReader(bytes.NewReader(start), rest), 0), nil
}

func (ir *ItemReader) nextFrame(take func(int) []byte) ([]byte, error) {
	size, err := readLength(ir.r, transport.MaxReply)
	if err != nil {
		return nil, cutShort(err)
	}
	frame, err := readBytes(ir.r, size, take)
	ir.frames = append(ir.frames, begunFrame{size, frame})
	return frame, err
}

// NewItemReader reads the items of a reply, given the blobs that it has named.
func NewItemReader(r *bufio.Reader, named []item.Blob) *ItemReader {
	return &ItemReader{r: r, named: named}
}

// Next returns the next item, unverified, or io.EOF. Its stub is good until the next call.
func (ir *ItemReader) Next() (item.Item, history.Stub, error) {
	ir.frames = slices.Delete(ir.frames, 0, len(ir.frames))
	frame, err := readFrame(ir.r, transport.MaxReply, func(n int) []byte {
		ir.head = slices.Grow(ir.head[:0], n)
		return ir.head
	})
	if err != nil {
		return item.Item{}, nil, err
	}
	r := codec.NewReader(frame)
	it := item.Item{Key: ReadKey(r), Block: r.Uvarint()}
	ir.stub = readStub(r, &ir.stubRoom, ir.stub)
	parts := r.Int(item.MaxParts)
	if ir.begun = (PartialRead{Key: it.Key, Block: it.Block}); r.Len() > 0 {
		ir.resume(r, it.Key)
	}
	if err := r.Finish(); err != nil {
		return item.Item{}, nil, err
	}
	var take func(int) []byte
	if ir.Memory != nil && it.Key.Kind == item.Bundle {
		take = ir.Memory.Take
	}
	it.Parts = make([]item.Part, 0, parts)
	for blobs := 0; len(it.Parts) < parts; {
		if frame, err = ir.nextFrame(take); err != nil {
			return item.Item{}, nil, err
		}
		part, own, err := DecodePart(frame, ir.named)
		if err != nil {
			return item.Item{}, nil, err
		}
		for i, blob := range part.Blobs {
			size := blobWeight(blob)
			if blobs += size; !own[i] {
				ir.unpacked += size
			}
		}
		// Only a reply that has run out of names sends a blob whole.
		if blobs > item.MaxSize || ir.unpacked > 0 && len(ir.named) < MaxNamed {
			return item.Item{}, nil, fmt.Errorf("%w: too many blobs, or one that is not named", codec.ErrMalformed)
		}
		if ir.unpacked > item.MaxSize {
			return item.Item{}, nil, ErrTooManyBlobs
		}
		it.Parts = append(it.Parts, part)
	}
	return it, ir.stub, nil
}
