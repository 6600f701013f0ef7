package tracer

import (
	"bytes"
	"errors"

	"github.com/holiman/uint256"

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
	Calls        []*Frame
	// Logs has only those that no failure undid.
	Logs []Log
}

// A Log is a log with its place.
type Log struct {
	larchain.Log
	// Index counts the block's earlier logs.
	Index int
	// Position counts the frame's earlier calls.
	Position int
}

// Calls returns a transaction's call tree, or [ErrTooLarge].
func Calls(x *vm.Execution) (*Frame, error) { return collect(x, false) }

// Gas alone does not bound a tree: 100 gas can pass on a megabyte of input.
const (
	maxTreeSize = 128 << 20
	frameSize   = 256
)

// A collector builds a call tree from the VM's hooks.
type collector struct {
	onlyTop bool
	top     *Frame
	open    []openFrame
	// owners has the frame of each log that stands so far, or nil if it is not kept.
	owners   []*Frame
	firstLog int
	size     int
}

type openFrame struct {
	*Frame     // nil if it is not kept
	logs   int // len(owners) when it began
}

func collect(x *vm.Execution, onlyTop bool) (*Frame, error) {
	c := &collector{onlyTop: onlyTop, firstLog: x.FirstLog}
	if err := x.Rerun(vm.Hooks{Enter: c.enter, Exit: c.exit, Log: c.log}); err != nil {
		return nil, err
	}
	c.top.Gas, c.top.GasUsed = x.Tx.Gas, x.Receipt.GasUsed
	return c.top, nil
}

func (c *collector) enter(call *vm.Call) error {
	if c.onlyTop && c.top != nil {
		c.open = append(c.open, openFrame{nil, len(c.owners)})
		return nil
	}
	f := &Frame{Type: call.Type, From: call.From, To: call.To, Gas: call.Gas, Input: bytes.Clone(call.Input)}
	if call.Type != vm.STATICCALL {
		f.Value = call.Value.Clone()
	}
	if c.top == nil {
		c.top = f
	} else {
		parent := c.open[len(c.open)-1]
		parent.Calls = append(parent.Calls, f)
	}
	c.open = append(c.open, openFrame{f, len(c.owners)})
	return c.spend(frameSize + len(f.Input))
}

func (c *collector) exit(r *vm.Result) error {
	f := c.open[len(c.open)-1]
	c.open = c.open[:len(c.open)-1]
	if r.Err != nil {
		// Every log since f began belongs to f or to a frame below it.
		for _, owner := range c.owners[f.logs:] {
			if owner != nil {
				owner.Logs = nil
			}
		}
		c.owners = c.owners[:f.logs]
	}
	if f.Frame == nil {
		return nil
	}
	f.GasUsed, f.Output = r.GasUsed, bytes.Clone(r.Output)
	if r.Err != nil {
		f.Error = r.Err.Error()
	}
	if errors.Is(r.Err, vm.ErrReverted) {
		f.RevertReason = revertReason(r.Output)
	}
	return c.spend(len(f.Output) + len(f.RevertReason))
}

func (c *collector) log(l larchain.Log) {
	f := c.open[len(c.open)-1].Frame
	if f != nil {
		f.Logs = append(f.Logs, Log{l, c.firstLog + len(c.owners), len(f.Calls)})
	}
	c.owners = append(c.owners, f)
}

func (c *collector) spend(size int) error {
	if c.size += size; c.size > maxTreeSize {
		return ErrTooLarge
	}
	return nil
}
