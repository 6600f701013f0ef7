// Package execution makes Larchain a [chain.Chain].
package execution

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"

	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/larchain/chainindex"
	"github.com/larchain/tracewell/internal/larchain/tracer"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// New returns the Larchain of a root file.
func New(root *history.Root) chain.Chain { return network{root} }

// WithID returns a Larchain for those who have no root file, and so verify no index.
func WithID(id uint64) chain.Chain { return network{&history.Root{ChainID: id}} }

type network struct{ root *history.Root }

func (network) Kind() chain.Kind { return chain.Larchain }

func (n network) ID() uint64 { return n.root.ChainID }

func (n network) Holder() item.LocatorMaker { return chainindex.ForHolder(n.root) }

func (network) Reader(o chain.Options) item.Verifier {
	v := bundle.Verifier{TraceFrom: o.TraceFrom, Task: o.Task, Halt: o.Halt}
	if o.Passed != nil {
		v.Passed = func(header history.Proven, b bundle.Block) {
			o.Passed(header, chain.Progress{Ran: len(b.Executions()), Of: len(b.TxHashes()), Stored: len(b.TxHashes()), Block: func() chain.Block { return BlockOf(b) }})
		}
	}
	return v
}

func (network) Located(check item.Check) (chain.Position, error) {
	at, ok := bundle.Located(check)
	if !ok {
		return chain.Position{}, errors.New("the check is not a locator's")
	} else if at.WholeBlock {
		at.Index = chain.WholeBlock
	}
	return chain.Position{Block: at.Block, Index: at.Index}, nil
}

func (network) Replayed(check item.Check) (chain.Block, bool) {
	b, ok := bundle.Replayed(check)
	if !ok {
		return chain.Block{}, false
	}
	return BlockOf(b), true
}

func (n network) Attest(ctx context.Context, leaf history.Proven, parts iter.Seq2[item.Part, error]) (chain.Block, error) {
	var check item.Check
	count := 0
	for part, err := range parts {
		if err == nil && check == nil {
			check, err = bundle.Verifier{NoTraces: true, Halt: ctx.Err}.Open(item.BundleKey(leaf.Number()), leaf, part)
		} else if err == nil {
			err = check.Feed(part)
		}
		if count++; err != nil {
			return chain.Block{}, err
		}
	}
	if check == nil {
		return chain.Block{}, fmt.Errorf("%w: block %d has no parts", item.ErrInvalid, leaf.Number())
	} else if count != check.Parts() {
		return chain.Block{}, fmt.Errorf("%w: block %d has %d parts, not %d", item.ErrInvalid, leaf.Number(), count, check.Parts())
	}
	b, _ := n.Replayed(check)
	return b, nil
}

func (network) Tracer(options json.RawMessage) (chain.Tracer, error) {
	t, err := tracer.FromRPC(options)
	if err != nil {
		return nil, err
	}
	return t, nil
}

func (network) UsualPartSize(index int) int { return UsualPartSize(index) }

// UsualPartSize returns the bytes that a bundle's part usually takes on the wire.
func UsualPartSize(index int) int {
	if index == 0 {
		return 8000
	}
	return 1700 + 16000/(index+4)
}
