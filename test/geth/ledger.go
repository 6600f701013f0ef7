package geth

import (
	"context"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/larchain/ledger"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/proof/smt"
)

// A Sample is a block of the synthetic ledger, with what it takes to run it.
type Sample struct {
	larchain.Block
	Env vm.Env
	// Before has the part of the state that the block reads. Geth would see the
	// rest as empty, and so differ if it read more.
	Before *vm.MemoryState
	Bundle item.Item
}

// Samples returns a ledger's blocks from 1 to count.
func Samples(ctx context.Context, config ledger.Config, count uint64) ([]Sample, error) {
	l, err := ledger.New(config)
	if err != nil {
		return nil, err
	}
	genesis := l.State()
	deployed := map[larchain.Hash]*vm.Code{}
	code := func(hash larchain.Hash) (*vm.Code, error) {
		if c := deployed[hash]; c != nil {
			return c, nil
		}
		return genesis.Code(hash)
	}
	var samples []Sample
	_, err = l.Run(ctx, ledger.Genesis(genesis), genesis, count, func(blocks []*ledger.Block) error {
		for _, b := range blocks {
			s, err := sample(b, code)
			if err != nil {
				return err
			}
			samples = append(samples, s)
			for _, c := range b.Deployed {
				deployed[c.Hash()] = c
			}
		}
		return nil
	})
	return samples, err
}

func sample(b *ledger.Block, code func(larchain.Hash) (*vm.Code, error)) (s Sample, err error) {
	s = Sample{Block: b.Block, Env: vm.Env{Number: b.Header.Number, Time: b.Header.Time}, Before: vm.NewMemoryState()}
	if s.Bundle, err = bundle.Build(larchain.DefaultChainID, b.Parent.Header, &b.Block, b.Parent.Tree, code); err != nil {
		return s, err
	}
	for _, part := range s.Bundle.Parts {
		for _, blob := range part.Blobs {
			s.Before.PutCode(blob.Bytes())
		}
	}
	block := vm.NewBlock(s.Env, copier{s.Before, b.Parent.Tree})
	for _, tx := range b.Transactions {
		if _, err := block.Apply(tx); err != nil {
			return s, err
		}
	}
	return s, nil
}

// A copier reads values from a tree, and keeps each.
type copier struct {
	*vm.MemoryState
	tree smt.Tree
}

func (c copier) Value(key larchain.Key) ([]byte, error) {
	value := append([]byte(nil), c.tree.Get(smt.Path(key.Path()))...)
	c.Put(key, value)
	return value, nil
}
