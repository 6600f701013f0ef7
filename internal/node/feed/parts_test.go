package feed

import (
	"bufio"
	"bytes"
	"context"
	"iter"
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/proof/item"
)

func FuzzParts(f *testing.F) {
	part := item.Part{Data: make([]byte, 40), Blobs: []item.Blob{item.NewBlob([]byte("code"))}}
	f.Add(append(codec.AppendBytes(nil, appendPart(nil, part, nil)), 0))
	f.Add(codec.AppendBytes(nil, appendPart(nil, part, nil)))
	f.Fuzz(func(t *testing.T, stream []byte) {
		size := 0
		err := readParts(bufio.NewReader(bytes.NewReader(stream)), func(size uint64) error { return new(Remote).checkLength(t.Context(), 1, size) }, func(p item.Part) bool {
			frame := codec.AppendBytes(nil, appendPart(nil, p, nil))
			if size += len(frame); !bytes.Equal(appendFrame(nil, p), frame) {
				t.Error("a frame has the wrong length")
			}
			return true
		})
		if size > len(stream) || err == nil && size == len(stream) {
			t.Errorf("%d bytes gave parts of %d, and an end: %v", len(stream), size, err)
		}
	})
}

// Before Osaka, one transaction of 115 Mgas can read the size of 44,000 contracts of 24 KiB. This takes about 5 GB.
func TestAnAttesterReadsAPartOfOverAGibibyte(t *testing.T) {
	longtest.Skip(t)
	const contracts = 44_000
	part, code := item.Part{Data: make([]byte, 32*contracts)}, item.NewBlob(make([]byte, 24<<10))
	for range contracts {
		part.Blobs = append(part.Blobs, code)
	}
	follower := NewServer(Config{Node: madeUp{}, Parts: func(context.Context, uint64) iter.Seq2[item.Part, error] {
		return func(yield func(item.Part, error) bool) { yield(part, nil) }
	}})
	r := NewRemote(serve(t, follower.Handler()).URL)
	defer r.Close()
	r.AllowLongParts(func(_ context.Context, block uint64) (uint64, error) { return block << 20, nil })
	blobs := 0
	for p, err := range r.Parts(t.Context(), 20) {
		blobs += len(must(p, err).Blobs)
	}
	if err := r.checkLength(t.Context(), 20, usualPart+20<<20+1); blobs != contracts || err == nil || !strings.Contains(err.Error(), "too long") {
		t.Errorf("%d contracts are read, and more than the block's gas pays for gives %v", blobs, err)
	}
}
