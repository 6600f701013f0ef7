package bundle_test

import (
	"testing"

	"github.com/larchain/tracewell/internal/larchain/bundle"
)

func TestAHeadGivesItsParentsHash(t *testing.T) {
	for i, b := range chain.Blocks[1:] {
		if got := (bundle.Verifier{}).ParentHash(b.Header.Number, b.Bundle.Parts[0].Data); got != chain.Blocks[i].Header.Hash() {
			t.Errorf("block %d gives %x", b.Header.Number, got)
		}
	}
}
