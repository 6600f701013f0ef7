package wire_test

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

func TestABatchGoesOnFromWhereverItBrokeOff(t *testing.T) {
	whole, resumed := batch(), 0
	for cut := len(whole) / 2; cut < len(whole); cut++ {
		r := readerOf(t, whole[:cut])
		for err := error(nil); err == nil; {
			_, _, err = r.Next()
		}
		partialRead := r.PartialRead()
		if len(partialRead.Bytes) == 0 {
			continue
		}
		resumed++
		junk := wire.PartialRead{Key: partialRead.Key, Bytes: append(slices.Clone(partialRead.Bytes), ^whole[cut])}
		w := wire.NewItemWriter()
		w.Bookmarks = wire.Bookmarks{partialRead.Bookmark(), junk.Bookmark()}
		for range 2 {
			w.Add(sample.Pack(nil, item.Blob.Pack), history.Stub("stub"))
		}
		rest := w.Bytes()
		if len(rest) != len(whole)-len(partialRead.Bytes)+1 {
			t.Fatalf("after %d bytes, %d of %d are sent", len(partialRead.Bytes), len(rest), len(whole))
		}
		if _, _, err := readerOf(t, rest).Next(); !errors.Is(err, codec.ErrMalformed) {
			t.Fatalf("a reader with no partial read gives %v", err)
		}
		r = readerOf(t, rest)
		r.PartialReads = []wire.PartialRead{partialRead, junk}
		for range 2 {
			it, _, err := r.Next()
			if err != nil || !slices.EqualFunc(it.Parts, sample.Parts, func(a, b item.Part) bool { return bytes.Equal(a.Data, b.Data) }) {
				t.Fatalf("after %d bytes, the item is %v: %v", len(partialRead.Bytes), it, err)
			}
		}
		if _, _, err := r.Next(); !errors.Is(err, io.EOF) {
			t.Fatalf("the batch ends with %v", err)
		}
	}
	if resumed < 10 {
		t.Errorf("only %d cuts left a partial read", resumed)
	}
}
