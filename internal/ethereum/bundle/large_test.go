package bundle_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/ethereum/bundle"
	. "github.com/larchain/tracewell/internal/ethereum/ethereumtest" //nolint:revive // its words are these tests'
	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/proof/item"
)

func TestABlockPastTheLimitsIsStoredAsFarAsItFits(t *testing.T) {
	longtest.Skip(t)
	n, large := NewOversized()
	defer n.Close()
	for i, test := range large {
		number := uint64(i + 1)
		b, holder := n.Blocks[number], bundle.ForHolder(n.Rules)
		check := open(holder, n, number, len(b.Bundle.Parts))
		verified, _ := bundle.Replayed(check)
		locators := holder.Locators(check)
		if verified.Stored() != test.Stored || len(locators) != 1+test.Located || check.Parts() != len(b.Bundle.Parts) {
			t.Fatalf("%s: %d transactions are stored in %d parts, with %d locators", test.Name, verified.Stored(), check.Parts(), len(locators))
		}
		for _, it := range append(locators, b.Bundle) {
			blobs := slices.ContainsFunc(it.Parts, func(p item.Part) bool {
				return slices.ContainsFunc(p.Blobs, func(b item.Blob) bool { return len(b.Bytes()) > item.MaxBlobSize })
			})
			if blobs || item.Size(it.Parts) > item.MaxSize || len(it.Parts) > item.MaxParts {
				t.Errorf("%s: %v is past an item's limits", test.Name, it.Key)
			}
		}
		for i, l := range locators {
			at, err := bundle.Located(Must(holder.Open(l.Key, n.Proven(number), l.Parts[0])))
			if at.Index != i-1 || errors.Is(err, chain.ErrNotStored) != (i > test.Stored) {
				t.Errorf("%s: locator %d gives %v, %v", test.Name, i, at, err)
			}
		}
		Must(bundle.Attest(t.Context(), n.Rules, n.Proven(number), Stream(b.Whole)))
		if item.Size(b.Whole) > item.Size(b.Bundle.Parts) {
			if err := verify(n, number, b.Whole); !errors.Is(err, item.ErrInvalid) {
				t.Errorf("%s: a holder that is sent it all gets %v", test.Name, err)
			}
			if _, err := bundle.Attest(t.Context(), n.Rules, n.Proven(number), Stream(b.Bundle.Parts)); !errors.Is(err, item.ErrInvalid) {
				t.Errorf("%s: an attester that is sent what is stored gets %v", test.Name, err)
			}
		}
	}
}

// Otherwise a follower could hide any transaction as too large.
func TestAnAttesterRefusesASealThatKeepsTooFewParts(t *testing.T) {
	n := tour()
	b, hash := n.Blocks[Osaka], n.Chain.GetCanonicalHash(Osaka)
	for _, kept := range []uint16{0, 1, b.Seal.Kept - 1, b.Seal.Kept + 1} {
		seal, parts := b.Seal, slices.Clone(b.Whole)
		seal.Kept, parts[0].Data = kept, bytes.Clone(parts[0].Data)
		binary.BigEndian.PutUint16(parts[0].Data[len(seal.Fork):], kept)
		leaf := historytest.Unsigned(n.Rules.ChainID(), Osaka, seal.Leaf(hash))
		if _, err := bundle.Attest(t.Context(), n.Rules, leaf, Stream(parts)); !errors.Is(err, item.ErrInvalid) || !strings.Contains(err.Error(), "parts") {
			t.Errorf("%d parts of %d give %v", kept, b.Seal.Kept, err)
		}
	}
}
