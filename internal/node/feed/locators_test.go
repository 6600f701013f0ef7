package feed

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"reflect"
	"testing"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A madeUp node has some locators of a kilobyte in each block, and ten if that is zero.
type madeUp struct {
	history.Feed
	each int
}

func (n madeUp) of(block uint64, names item.Prefixes) (locators []item.Item) {
	for i := range cmp.Or(n.each, 10) {
		if name := sha256.Sum256(fmt.Append(nil, block, i)); names.Has(name) {
			locators = append(locators, item.Item{Key: item.LocatorKey(name), Block: block, Parts: []item.Part{{Data: bytes.Repeat(name[:], 32)}}})
		}
	}
	return locators
}

func (madeUp) Blocks(context.Context) (blockset.Range, error) {
	return blockset.Through(2001, 4000), nil
}

func (n madeUp) Items(_ context.Context, block uint64) ([]item.Item, error) {
	return n.of(block, item.AllNames), nil
}

func (n madeUp) Locators(ctx context.Context, blocks blockset.Range, names item.Prefixes) ([]item.Item, uint64, error) {
	return GatherLocators(ctx, blocks, func(block uint64) ([]item.Item, error) { return n.of(block, names), nil })
}

func TestAnAnswerWithLocatorsIsBoundedAndWhole(t *testing.T) {
	for _, c := range []struct {
		each  int
		names item.Prefixes
		next  uint64
	}{{1, item.AllNames, 2001 + locatorBlocks}, {item.MaxParts, item.AllNames, 2002}, {100, item.AllNames, 2011}, {100, item.Prefixes{}, 2001 + locatorBlocks}} {
		node := madeUp{each: c.each}
		r := NewRemote(serve(t, NewServer(Config{Node: node}).Handler()).URL)
		blocks := must(r.Blocks(t.Context()))
		got, next, err := r.Locators(t.Context(), blocks, c.names)
		r.Close()
		var want []item.Item
		for block := blocks.From; block < c.next; block++ {
			want = append(want, node.of(block, c.names)...)
		}
		if err != nil || blocks != blockset.Through(2001, 4000) || next != c.next || !reflect.DeepEqual(got, want) {
			t.Errorf("%+v of %v gives %d locators before block %d, %v; want %d", c, blocks, len(got), next, err, len(want))
		}
	}
}

func FuzzDecodeLocators(f *testing.F) {
	asked, names := blockset.Through(5, 9), item.Prefixes{Last: 1 << 31}
	locators, next, _ := madeUp{each: 2}.Locators(f.Context(), asked, names)
	f.Add(encodeLocators(asked.From, locators, next))
	f.Fuzz(func(t *testing.T, b []byte) {
		locators, next, err := decodeLocators(asked, names, b)
		if err != nil {
			return
		}
		if !asked.Has(next-1) || !bytes.Equal(encodeLocators(asked.From, locators, next), b) {
			t.Errorf("the answer ends before block %d, or has two encodings", next)
		}
		for _, it := range locators {
			if it.Block < asked.From || it.Block >= next || !names.Has(it.Key.Name) {
				t.Errorf("%v of block %d was not asked for", it.Key, it.Block)
			}
		}
	})
}
