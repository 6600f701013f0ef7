package bundle

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/ethereum"
	"github.com/larchain/tracewell/internal/ethereum/replay"
	"github.com/larchain/tracewell/internal/ethereum/witness"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A Block is the verified start of a block: its head, and its transactions up to some point, each run on proved state
// and with its receipt checked against the header. Other packages can make only the zero Block. Nobody may change what it returns.
type Block struct {
	head       *Head
	executions []*replay.Execution
	parts      []item.Part
}

// Head returns the block's head.
func (b Block) Head() *Head { return b.head }

// Stored returns how many of the block's first transactions have their parts in its bundle.
func (b Block) Stored() int { return b.head.Seal.stored(len(b.head.Block.Transactions())) }

// Executions returns the transactions that were run, from the first on. Those before TraceFrom are nil, and a holder has none.
func (b Block) Executions() []*replay.Execution { return slices.Clip(b.executions) }

// Parts returns the head, and the other parts that were checked.
func (b Block) Parts() []item.Part { return slices.Clip(b.parts) }

// Replayed returns as much of a block as a bundle's check has verified so far.
// Later parts do not change the result. It reports false for any other check.
func Replayed(check item.Check) (Block, bool) {
	c, ok := check.(*bundleCheck)
	if !ok {
		return Block{}, false
	}
	return c.verified, true
}

type bundleCheck struct {
	Verifier
	overtime chain.Overtime
	leaf     history.Proven
	parts    int
	verified Block
	// run has run exactly the verified parts. It is nil before the first, after the last, and after a wrong part has spoiled it.
	run *run
	// recovered counts the first transactions whose senders are known.
	recovered int
}

func (v Verifier) openBundle(leaf history.Proven, part item.Part, whole bool) (*bundleCheck, error) {
	head, err := readHead(v.Rules, leaf, part, whole)
	if err != nil {
		return nil, err
	}
	c := &bundleCheck{Verifier: v, leaf: leaf, parts: max(int(head.Seal.Kept), 1), verified: Block{head: head}}
	if whole {
		c.parts = head.allParts()
	}
	if !v.CheckSignatures {
		head.takeSenders()
	}
	c.pass(part)
	return c, nil
}

func (c *bundleCheck) pass(part item.Part) {
	if c.verified.parts = append(c.verified.parts, part); len(c.verified.parts) == c.parts {
		c.run = nil
	}
	if c.Passed != nil {
		c.Passed(c.leaf, c.verified)
	}
}

func (c *bundleCheck) Parts() int { return c.parts }

func (c *bundleCheck) Feed(part item.Part) error {
	index, txs := len(c.verified.parts)-1, len(c.verified.head.Block.Transactions())
	if err := c.overtime.Begin(c.Options); err != nil {
		return err
	}
	var x *replay.Execution
	var fault error
	err := c.Task.Run(0, func() (err error) {
		// The tape's maps and the state's objects come to about three times the nodes. The block's transactions are decoded too.
		bytes := 3*len(part.Data) + item.Size([]item.Part{{Blobs: part.Blobs}})/4
		if index == 0 {
			bytes += len(c.verified.parts[0].Data) + 512*txs
		}
		if err := c.Task.Take(bytes); err != nil {
			return err
		}
		if x, fault = c.feed(index, part); x != nil {
			err = c.Task.Take(x.Size())
		}
		return err
	})
	// Each read is proved as it is made, and one that has failed ends the run before a tick can.
	if stopped := c.overtime.Stopped(); fault != nil && stopped == nil {
		c.run = nil
		return fmt.Errorf("block %d, part %d: %w", c.leaf.Number(), index+1, item.Blame(fault))
	} else if err = cmp.Or(stopped, err); err != nil {
		c.run = nil
		return err
	}
	if !c.forHolder && index < txs {
		c.verified.executions = append(c.verified.executions, x)
	}
	c.pass(part)
	return nil
}

func (c *bundleCheck) feed(index int, part item.Part) (*replay.Execution, error) {
	if index+1 == c.parts {
		return nil, errors.New("the bundle has no such part")
	}
	if c.CheckSignatures {
		if err := c.checkSignature(index); err != nil {
			return nil, err
		}
	}
	if c.run == nil {
		// Wrong parts are rare and get their sender banned, so it is cheaper to start again after one than to keep a way back.
		c.run = c.newRun()
		for i, good := range c.verified.parts[1:] {
			if _, err := c.run.part(i, good, false); err != nil {
				return nil, err
			}
		}
	}
	return c.run.part(index, part, !c.forHolder && index >= c.TraceFrom)
}

// A run is one replay of a bundle's parts, in order.
type run struct {
	head  *Head
	tape  *witness.Tape
	block *replay.Block
	turn  chain.Turn // is for the part being run
}

func (c *bundleCheck) newRun() *run {
	r := &run{head: c.verified.head, tape: witness.NewReader()}
	r.block = replay.NewBlock(c.Rules, r.head.Parent, r.head.Block, r.tape, func(work, bytes int) error {
		if c.forHolder {
			r.turn.Await(bytes)
		}
		return c.overtime.Tick(c.Options, work, bytes)
	})
	return r
}

// part runs the part of a transaction, or the closing part after the last. That must use all of the part.
func (r *run) part(index int, part item.Part, keep bool) (x *replay.Execution, err error) {
	defer r.turn.End()
	set, err := witness.Decode(part)
	if err != nil {
		return nil, err
	}
	if r.tape.Load(set); index == len(r.head.Block.Transactions()) {
		err = r.block.Close()
	} else {
		var receipt *types.Receipt
		if receipt, x, err = r.block.Apply(keep); err == nil {
			err = replay.ProveReceipt(r.tape, r.head.Block.ReceiptHash(), index, receipt)
		}
	}
	if err == nil {
		err = r.tape.Finish()
	}
	if err != nil {
		return nil, err
	}
	return x, nil
}

// Attest replays all of a block's parts, which [Sealed.Whole] has, and checks that its seal keeps those that fit.
// The result has only the head: a block's parts can come to hundreds of megabytes.
func Attest(ctx context.Context, rules *ethereum.Rules, leaf history.Proven, parts iter.Seq2[item.Part, error]) (Block, error) {
	v := ForHolder(rules)
	v.Halt, v.CheckSignatures = ctx.Err, true
	var c *bundleCheck
	var fit fitting
	for part, err := range parts {
		if err != nil {
			return Block{}, err
		}
		if fit.add(part); c == nil {
			if c, err = v.openBundle(leaf, part, true); err != nil {
				return Block{}, item.Blame(err)
			}
		} else if err := c.Feed(part); err != nil {
			return Block{}, err
		}
		c.verified.parts[fit.parts-1] = item.Part{} // no error is followed by another part, so the run never starts again
	}
	switch {
	case c == nil || fit.parts < c.parts:
		return Block{}, fmt.Errorf("%w: block %d ends after %d parts", item.ErrInvalid, leaf.Number(), fit.parts)
	case fit.kept != int(c.verified.head.Seal.Kept):
		return Block{}, fmt.Errorf("%w: block %d keeps %d parts, and %d fit", item.ErrInvalid, leaf.Number(), c.verified.head.Seal.Kept, fit.kept)
	}
	return Block{head: c.verified.head}, nil
}
