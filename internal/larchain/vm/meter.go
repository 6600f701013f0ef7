package vm

import (
	"unsafe"

	"github.com/holiman/uint256"
)

// Work measures the time that a run takes, in gas, since that is what hashing,
// copying and arithmetic cost. But the price of an instruction that touches the
// state is mostly for the state's disk, so it counts for stateWork.
const (
	stateWork = 100
	// tickWork is about a millisecond of hashing, the slowest use of gas.
	tickWork = 1 << 17
	// frameWork is for the first use of a depth past keptFrames, which takes a new frame.
	frameWork = tickWork / 16
)

// touchesState marks the instructions that count for stateWork.
var touchesState = [256]bool{
	SLOAD: true, SSTORE: true, BALANCE: true, EXTCODESIZE: true, EXTCODEHASH: true,
	CALL: true, CALLCODE: true, DELEGATECALL: true, STATICCALL: true,
}

// A meter counts a run's cost.
type meter struct {
	Cost
	ticked int // Work, at the last tick
	// deepest counts the frames that it has used, and highest the words of stack.
	deepest, highest int
}

// count adds an instruction that is paid for, and has yet to grow the frame's memory.
func (m *machine) count(f *frame, op Op, q *quote) {
	if touchesState[op] {
		m.Work += stateWork + max(int(q.memory)-len(f.memory), 0)/32*gasMemoryWord
	} else {
		m.Work += int(q.gas)
	}
}

// tick tells the hook of the work since the last tick.
func (m *machine) tick() {
	if m.Memory = max(m.Memory, m.footprint()); m.hooks.Tick != nil && m.state.err == nil {
		m.state.abort(m.hooks.Tick(m.Work-m.ticked, m.Memory))
	}
	m.ticked = m.Work
}

// footprint returns about the bytes that the run holds.
func (m *machine) footprint() int {
	const mapEntry = 128 // a key and a pointer, in a map that has just doubled
	s := m.state
	bytes := (len(s.touchedAccounts)+len(s.touchedSlots))*(sizeOf[slot]()+mapEntry) + s.transient.size() + s.logData.size() +
		room(s.logs) + s.topics.size() + room(s.journal.accounts) + room(s.journal.slots) + m.highest*sizeOf[uint256.Int]()
	for _, f := range m.frames[:m.deepest] {
		bytes += sizeOf[frame]() + cap(f.memory)
	}
	return bytes
}

// Size returns about the bytes that an execution holds, besides the code that its block loaded.
func (x *Execution) Size() int {
	bytes := sizeOf[Execution]() + len(x.Tx.Input) + room(x.Accounts) + room(x.Slots) + room(x.Receipt.Logs)
	for _, l := range x.Receipt.Logs {
		bytes += room(l.Topics) + len(l.Data)
	}
	return bytes
}

func sizeOf[T any]() int { return int(unsafe.Sizeof(*new(T))) }

func room[T any](s []T) int { return cap(s) * sizeOf[T]() }
