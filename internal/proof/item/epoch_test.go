package item

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
)

// secondEpoch returns the item of a chain's epoch 1, and a function that proves the chain's headers.
func secondEpoch(tb testing.TB) (Item, func(block uint64) history.Proven) {
	chain := historytest.NewBuilder(sha256.Sum256(nil))
	for chain.Size() < 3*history.EpochSize+7 {
		chain.Append(sha256.Sum256(fmt.Append(nil, chain.Size())))
	}
	log := historytest.NewLog(chain.Root(4), chain)
	hashes, err := chain.HeaderHashes(tb.Context(), history.EpochSize, history.EpochSize)
	if err = errors.Join(err, log.Fill(tb.Context(), chain, 1)); err != nil {
		tb.Fatal(err)
	}
	return NewEpoch(1, hashes), func(block uint64) history.Proven {
		header, err := log.Header(block)
		if err != nil {
			tb.Fatal(err)
		}
		return header
	}
}

func TestAnEpochVerifiesOnlyWholeAndUnderItsOwnKeyAndBlock(t *testing.T) {
	it, header := secondEpoch(t)
	data := it.Parts[0].Data
	if _, err := Verify(nil, it.Key, header(it.Block), it.Parts); err != nil || it.Key.String() != "epoch 1" {
		t.Fatal(it.Key, err)
	}
	for name, wrong := range map[string]Item{
		"another key":       {EpochKey(2), it.Block, it.Parts},
		"another epoch":     {EpochKey(2), EpochEnd(2), it.Parts},
		"an earlier block":  {it.Key, it.Block - 1, it.Parts},
		"two parts":         {it.Key, it.Block, slices.Repeat(it.Parts, 2)},
		"a blob":            {it.Key, it.Block, []Part{{data, []Blob{NewBlob(data)}}}},
		"a byte more":       {it.Key, it.Block, []Part{{Data: append(slices.Clip(data), 0)}}},
		"a hash less":       {it.Key, it.Block, []Part{{Data: data[32:]}}},
		"two hashes traded": {it.Key, it.Block, []Part{{Data: slices.Concat(data[32:64], data[:32], data[64:])}}},
	} {
		if _, err := Verify(nil, wrong.Key, header(wrong.Block), wrong.Parts); !errors.Is(err, ErrInvalid) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func FuzzEpoch(f *testing.F) {
	it, header := secondEpoch(f)
	last := header(it.Block)
	f.Add(it.Parts[0].Data)
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := Verify(nil, it.Key, last, []Part{{Data: data}}); (err == nil) != bytes.Equal(data, it.Parts[0].Data) {
			t.Fatal(err)
		}
	})
}
