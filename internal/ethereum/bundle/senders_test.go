package bundle_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/ethereum/bundle"
	. "github.com/larchain/tracewell/internal/ethereum/ethereumtest" //nolint:revive // its words are these tests'
	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/proof/item"
)

func TestAFollowerCannotListAFalseSender(t *testing.T) {
	const number = 2
	n := tour()
	b, block := n.Blocks[number], n.Chain.GetBlockByNumber(number)
	parts, seal := slices.Clone(b.Whole), b.Seal
	head := bytes.Clone(parts[0].Data)
	copy(head[len(head)-len(Idle):], Idle[:])
	seal.Senders = sha256.Sum256(head[len(head)-len(Idle)*len(block.Transactions()):])
	parts[0].Data = bytes.Replace(head, b.Seal.Senders[:], seal.Senders[:], 1)
	leaf := historytest.Unsigned(n.Rules.ChainID(), number, seal.Leaf(block.Hash()))

	_, attested := bundle.Attest(t.Context(), n.Rules, leaf, Stream(parts))
	_, checked := item.Verify(bundle.Verifier{Rules: n.Rules, Options: chain.Options{CheckSignatures: true}}, b.Bundle.Key, leaf, parts)
	for _, err := range []error{attested, checked} {
		if !errors.Is(err, item.ErrInvalid) || !strings.Contains(err.Error(), "another sender") {
			t.Errorf("a false sender under its own leaf gives %v", err)
		}
	}
	if err := verify(n, number, parts); !errors.Is(err, item.ErrInvalid) {
		t.Errorf("a false sender under the true leaf gives %v", err)
	}
}
