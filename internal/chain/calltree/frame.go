// Package calltree finds the calls that a transaction made, on any chain.
package calltree

import (
	"bytes"
	"context"
	"errors"
	"iter"

	"github.com/holiman/uint256"

	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/chain"
)

// A Frame is one call or creation, with those that it made.
type Frame struct {
	// Type is as in a [chain.Call].
	Type chain.Op
	// To of a failed creation is where the contract would have been.
	From, To chain.Address
	// Value is nil for STATICCALL. DELEGATECALL repeats its parent's.
	Value *uint256.Int
	// The outermost frame has the transaction's gas, and the receipt's gas used.
	Gas, GasUsed  uint64
	Input, Output []byte
	// Error is empty for a frame that succeeded, even if a parent then failed.
	Error string
	// RevertReason decodes an Output that is Solidity's Error or Panic.
	RevertReason string
	// PassedUp is set, by [Of], if it was seen to revert with the very data that its last call failed with.
	PassedUp bool
	Calls    []*Frame
	// Logs has only those that no failure undid, and UndoneLogs counts the others.
	Logs       []Log
	UndoneLogs int

	// Depth is 0 for the outermost. CallCount is set even in a frame that is streamed, which has no Calls.
	Depth, CallCount int

	size int
}

// A Log is a log with its place.
type Log struct {
	chain.Log
	// Index counts the block's earlier logs.
	Index int
	// Position counts the frame's earlier calls.
	Position int
}

// Gas alone does not bound a tree: 100 gas can pass on a megabyte of input.
const (
	maxTreeSize = 128 << 20
	// What a frame and a log count for, besides their data.
	frameSize, logSize = 320, 128
)

// ErrTooLarge marks a call tree that is too large to hold. It can still be streamed.
var ErrTooLarge = errors.New("call tree is too large to hold")

// Of returns a transaction's call tree within ctx's budget, or [ErrTooLarge].
func Of(ctx context.Context, x *chain.Execution) (*Frame, error) {
	p := &page{limit: maxTreeSize, whole: true}
	task := budget.From(ctx)
	if err := task.Expect(p.needs(x)); err != nil {
		return nil, err
	}
	if err := p.fill(x, task.Tick); err != nil {
		return nil, err
	}
	var path []*Frame
	for _, f := range p.frames {
		if path = append(path[:f.Depth], f); f.Depth > 0 {
			path[f.Depth-1].Calls = append(path[f.Depth-1].Calls, f)
		}
	}
	return p.frames[0], markPassedUp(x, p.frames, task.Tick)
}

// Stream yields the frames of a call tree of any size, parents first, in bounded memory. An error ends it.
// expect is told of the memory that each run will take, and tick is as in [chain.Hooks].
//
// geth's JSON gives a call's outcome before the calls that it made, so a frame cannot be
// written when it begins. The transaction runs once for each page of frames instead. Nearly
// every tree is one page. Pages grow with the cost of a run, so writing one takes about as long.
func Stream(x *chain.Execution, onlyTop bool, expect func(bytes int) error, tick func(work, bytes int) error) iter.Seq2[*Frame, error] {
	const minPage, largestPage = 1 << 20, 8 << 20
	return func(yield func(*Frame, error) bool) {
		for first, more := 0, true; more; {
			p := &page{first: first, limit: min(max(x.Work, minPage), largestPage), onlyTop: onlyTop}
			err := expect(p.needs(x))
			if err == nil {
				err = p.fill(x, tick)
			}
			if err != nil {
				yield(nil, err)
				return
			}
			for _, f := range p.frames {
				if !yield(f, nil) {
					return
				}
			}
			first, more = first+len(p.frames), p.full
		}
	}
}

// A page collects consecutive frames from the VM's hooks, in the order in which they begin.
type page struct {
	first   int // the number of frames before it
	limit   int // on size, which one frame alone may pass
	whole   bool
	onlyTop bool

	frames []*Frame
	size   int
	full   bool // a frame has been left for the next page

	begun int
	open  []openFrame
	// owners has the frame of each log that stands so far, or nil if it is not on the page.
	owners []*Frame
}

type openFrame struct {
	number int
	logs   int // len(owners) when it began
}

// needs returns about the memory that it takes to fill the page.
func (p *page) needs(x *chain.Execution) int {
	return x.Memory + min(x.Calls*frameSize+x.CallBytes+x.Size(), p.limit)
}

func (p *page) fill(x *chain.Execution, tick func(work, scratch int) error) error {
	err := x.Rerun(chain.Hooks{
		Enter: p.enter, Exit: p.exit, Log: p.log,
		Tick: func(work, scratch int) error { return tick(work, scratch+p.size) },
	})
	if err != nil {
		return err
	}
	if p.first == 0 {
		p.frames[0].Gas, p.frames[0].GasUsed = x.Tx.Gas, x.Receipt.GasUsed
	}
	// The logs that still stand are the receipt's.
	for _, f := range p.frames {
		for i := range f.Logs {
			l := &f.Logs[i]
			l.Log, l.Index = x.Receipt.Logs[l.Index], x.FirstLog+l.Index
		}
	}
	return nil
}

// running returns the frame of the call in progress, or nil if it is not on the page.
func (p *page) running() *Frame {
	if len(p.open) > 0 {
		if i := p.open[len(p.open)-1].number - p.first; i >= 0 && i < len(p.frames) {
			return p.frames[i]
		}
	}
	return nil
}

func (p *page) enter(call *chain.Call) error {
	if parent := p.running(); parent != nil && !p.onlyTop {
		parent.CallCount++
	}
	number, depth := p.begun, len(p.open)
	p.begun, p.open = number+1, append(p.open, openFrame{number, len(p.owners)})
	if number < p.first || p.full || p.onlyTop && number > 0 {
		return nil
	}
	if p.full = !p.whole && len(p.frames) > 0 && p.size+frameSize+len(call.Input) > p.limit; p.full {
		return nil
	}
	f := &Frame{Type: call.Type, From: call.From, To: call.To, Gas: call.Gas, Input: bytes.Clone(call.Input), Depth: depth}
	if call.Type != chain.STATICCALL {
		f.Value = call.Value.Clone()
	}
	p.frames = append(p.frames, f)
	return p.spend(f, frameSize+len(f.Input))
}

func (p *page) exit(r *chain.Result) error {
	f, logs := p.running(), p.open[len(p.open)-1].logs
	p.open = p.open[:len(p.open)-1]
	if r.Err != nil {
		// Every log since f began belongs to f or to a frame below it.
		for _, owner := range p.owners[logs:] {
			if owner != nil {
				owner.Logs, owner.UndoneLogs = nil, owner.UndoneLogs+1
			}
		}
		p.owners = p.owners[:logs]
	}
	if f == nil {
		return nil
	}
	f.GasUsed, f.Output = r.GasUsed, bytes.Clone(r.Output)
	if r.Err != nil {
		f.Error = r.Err.Error()
	}
	if errors.Is(r.Err, chain.ErrReverted) {
		f.RevertReason = RevertReason(r.Output)
	}
	return p.spend(f, len(f.Output)+len(f.RevertReason))
}

func (p *page) log(l chain.Log) error {
	f := p.running()
	if p.owners = append(p.owners, f); f == nil {
		return nil
	}
	f.Logs = append(f.Logs, Log{Index: len(p.owners) - 1, Position: f.CallCount})
	return p.spend(f, logSize+len(l.Data))
}

// spend adds to a frame's size, and leaves the last frames for the next page if this one is then too large.
func (p *page) spend(f *Frame, size int) error {
	f.size, p.size = f.size+size, p.size+size
	if p.whole && p.size > p.limit {
		return ErrTooLarge
	}
	for last := len(p.frames) - 1; p.size > p.limit && last > 0; last-- {
		p.size -= p.frames[last].size
		*p.frames[last] = Frame{} // owners may still point at it
		p.frames, p.full = p.frames[:last], true
	}
	return nil
}
