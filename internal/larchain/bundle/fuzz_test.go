package bundle_test

import (
	"testing"

	"github.com/larchain/tracewell/internal/larchain/bundle"
)

// The indexer is given only parts that were verified when they were stored. Others must still do no harm.
func FuzzPartsWanted(f *testing.F) {
	locator := bundle.Locators(tour.Header, tour.TxHashes)[0]
	f.Add(tour.Header.Number, locator.Parts[0].Data)
	f.Add(tour.Header.Number, tour.Bundle.Parts[0].Data)
	f.Fuzz(func(t *testing.T, block uint64, part []byte) {
		var v bundle.Verifier
		if after, upTo := v.PartsAfter(block, part), v.PartsFor(locator.Key, block, part); min(after, upTo) < 0 {
			t.Fatalf("%d and %d parts", after, upTo)
		}
	})
}
