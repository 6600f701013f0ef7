package tracer

import (
	"bytes"
	"context"
	"errors"
	"iter"

	"github.com/holiman/uint256"

	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

// A Frame is one call or creation, with those that it made.
type Frame struct {
	// Type is CALL, CALLCODE, DELEGATECALL, STATICCALL, CREATE or CREATE2.
	Type vm.Op
	// To of a failed creation is where the contract would have been.
	From, To larchain.Address
	// Value is nil for STATICCALL. DELEGATECALL repeats its parent's.
	Value *uint256.Int
	// The outermost frame has the transaction's gas, and the receipt's gas used.
	Gas, GasUsed  uint64
	Input, Output []byte
	// Error is empty for a frame that succeeded, even if a parent then failed.
	Error string
	// RevertReason decodes an Output that is Solidity's Error or Panic.
	RevertReason string
	// PassedUp is set, by [Calls], if it was seen to revert with the very data that its last call failed with.
	PassedUp bool
	Calls    []*Frame
	// Logs has only those that no failure undid.
	Logs []Log

	// A frame that is streamed has no Calls, but knows its place.
	depth, calls int
	size         int
}

// A Log is a log with its place.
type Log struct {
	larchain.Log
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

// Calls returns a transaction's call tree, or [ErrTooLarge].
func Calls(x *vm.Execution) (*Frame, error) { return CallsWithin(context.Background(), x) }

// CallsWithin is [Calls] within ctx's budget.
func CallsWithin(ctx context.Context, x *vm.Execution) (*Frame, error) {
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
		if path = append(path[:f.depth], f); f.depth > 0 {
			path[f.depth-1].Calls = append(path[f.depth-1].Calls, f)
		}
	}
	return p.frames[0], markPassedUp(x, p.frames, task.Tick)
}

// frames yields the frames of a call tree of any size, parents first, in bounded memory.
//
// geth's JSON gives a call's outcome before the calls that it made, so a frame cannot be
// written when it begins. The transaction runs once for each page of frames instead. Nearly
// every tree is one page. Pages grow with the cost of a run, so writing one takes about as long.
func frames(w *writer, x *vm.Execution, onlyTop bool) iter.Seq[*Frame] {
	const leastPage, largestPage = 1 << 20, 8 << 20
	return func(yield func(*Frame) bool) {
		for first, more := 0, true; more && w.err == nil; {
			p := &page{first: first, limit: min(max(x.Work, leastPage), largestPage), onlyTop: onlyTop}
			if w.fail(w.task.Expect(p.needs(x)+cap(w.buf))) != nil || w.fail(p.fill(x, w.tick)) != nil {
				return
			}
			for _, f := range p.frames {
				if !yield(f) {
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
func (p *page) needs(x *vm.Execution) int {
	return x.Memory + min(x.Calls*frameSize+x.CallBytes+x.Size(), p.limit)
}

func (p *page) fill(x *vm.Execution, tick func(work, scratch int) error) error {
	err := x.Rerun(vm.Hooks{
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

func (p *page) enter(call *vm.Call) error {
	if parent := p.running(); parent != nil && !p.onlyTop {
		parent.calls++
	}
	number, depth := p.begun, len(p.open)
	p.begun, p.open = number+1, append(p.open, openFrame{number, len(p.owners)})
	if number < p.first || p.full || p.onlyTop && number > 0 {
		return nil
	}
	if p.full = !p.whole && len(p.frames) > 0 && p.size+frameSize+len(call.Input) > p.limit; p.full {
		return nil
	}
	f := &Frame{Type: call.Type, From: call.From, To: call.To, Gas: call.Gas, Input: bytes.Clone(call.Input), depth: depth}
	if call.Type != vm.STATICCALL {
		f.Value = call.Value.Clone()
	}
	p.frames = append(p.frames, f)
	return p.spend(f, frameSize+len(f.Input))
}

func (p *page) exit(r *vm.Result) error {
	f, logs := p.running(), p.open[len(p.open)-1].logs
	p.open = p.open[:len(p.open)-1]
	if r.Err != nil {
		// Every log since f began belongs to f or to a frame below it.
		for _, owner := range p.owners[logs:] {
			if owner != nil {
				owner.Logs = nil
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
	if errors.Is(r.Err, vm.ErrReverted) {
		f.RevertReason = RevertReason(r.Output)
	}
	return p.spend(f, len(f.Output)+len(f.RevertReason))
}

func (p *page) log(l larchain.Log) error {
	f := p.running()
	if p.owners = append(p.owners, f); f == nil {
		return nil
	}
	f.Logs = append(f.Logs, Log{Index: len(p.owners) - 1, Position: f.calls})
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
