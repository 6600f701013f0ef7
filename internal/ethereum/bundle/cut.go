package bundle

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/ethereum"
	"github.com/larchain/tracewell/internal/ethereum/replay"
	"github.com/larchain/tracewell/internal/ethereum/witness"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A Draft is a bundle that lacks only its parent's seal. So blocks can be cut side by side, and then sealed in order.
type Draft struct {
	head  Head
	parts []item.Part // after the head
}

// Cut runs a block on the state that its parent left, and checks its receipts and its state root.
func Cut(ctx context.Context, rules *ethereum.Rules, parent *types.Header, block *types.Block, source witness.Source) (*Draft, error) {
	sets, err := record(ctx, rules, parent, block, source)
	if err != nil {
		return nil, fmt.Errorf("cutting bundle %d: %w", block.NumberU64(), err)
	}
	senders, err := listSenders(replay.NewEnv(rules, block).Signer(), block.Transactions())
	if err != nil {
		return nil, fmt.Errorf("cutting bundle %d: %w", block.NumberU64(), err)
	}
	seal := Seal{Fork: rules.ForkHash(block.Header()), Senders: sha256.Sum256(senders)}
	d := &Draft{head: Head{Seal: seal, Parent: parent, Block: block, senders: senders}}
	var fit fitting
	fit.add(d.head.encode(true))
	for _, set := range sets {
		part := set.Encode()
		fit.add(part)
		d.parts = append(d.parts, part)
	}
	d.head.Seal.Kept = uint16(fit.kept)
	return d, nil
}

// record returns what each transaction is the first to need, and then what the closing needs.
func record(ctx context.Context, rules *ethereum.Rules, parent *types.Header, block *types.Block, source witness.Source) (sets []witness.Set, err error) {
	tape := witness.NewRecorder(source)
	run := replay.NewBlock(rules, parent, block, tape, func(int, int) error { return ctx.Err() })
	receipts := make(types.Receipts, len(block.Transactions()))
	for i := range receipts {
		if receipts[i], _, err = run.Apply(false); err != nil {
			return nil, fmt.Errorf("transaction %d: %w", i, err)
		}
		sets = append(sets, tape.Cut())
	}
	if err := run.Close(); err != nil {
		return nil, err
	}
	// A receipt's path depends on all the others.
	paths := witness.NewRecorder(witness.ListSource(receipts))
	for i, receipt := range receipts {
		if err := replay.ProveReceipt(paths, block.ReceiptHash(), i, receipt); err != nil {
			return nil, fmt.Errorf("transaction %d: %w", i, err)
		}
		maps.Copy(sets[i].Nodes, paths.Cut().Nodes)
	}
	return append(sets, tape.Cut()), nil
}

// Sealed is a block as its follower publishes it.
type Sealed struct {
	Seal Seal
	Leaf chain.Hash
	// Bundle is what peers store. Whole has every part, for [Attest]: the same, unless the block is too large.
	Bundle item.Item
	Whole  []item.Part
}

// Seal finishes the bundle, given the seal of the block before.
func (d *Draft) Seal(parent Seal) Sealed {
	head, number := d.head, d.head.Block.NumberU64()
	head.ParentSeal, head.Seal.Parent = parent, parent.Leaf(head.Block.ParentHash())
	whole := slices.Concat([]item.Part{head.encode(true)}, d.parts)
	kept := slices.Clip(whole[:head.Seal.Kept])
	if len(kept) == 0 {
		kept = []item.Part{head.encode(false)}
	}
	return Sealed{head.Seal, head.Seal.Leaf(head.Block.Hash()), item.Item{Key: item.BundleKey(number), Block: number, Parts: kept}, whole}
}
