package vm

import (
	"github.com/holiman/uint256"

	"github.com/larchain/tracewell/internal/larchain"
)

// A context is what stays the same throughout a call.
type context struct {
	self   *account // whose storage and balance the code works on
	caller larchain.Address
	value  uint256.Int
	code   *Code
	input  []byte
	static bool
}

// A frame is a call in progress.
type frame struct {
	context
	pc         int
	gas        uint64
	memory     []byte // whole words
	returnData []byte
	step       Step
	// The stack begins at word base of the machine's, and has height words.
	base, height int
	stack        *[maxStack]uint256.Int
}

// peek returns the nth word from the top of the stack, counting from 0.
func (f *frame) peek(n int) *uint256.Int { return &f.stack[f.height-1-n] }

// pop removes the top word, which stays valid until the next push.
func (f *frame) pop() *uint256.Int {
	f.height--
	return &f.stack[f.height]
}

// push returns a new top word for the caller to set.
func (f *frame) push() *uint256.Int {
	f.height++
	return f.peek(0)
}

// popMemory pops an offset and a size that have been paid for.
func (f *frame) popMemory() []byte {
	offset := f.pop()
	return f.slice(offset, f.pop())
}

// slice returns memory that has been paid for. An empty range may lie anywhere.
func (f *frame) slice(offset, size *uint256.Int) []byte {
	if size.IsZero() {
		return nil
	}
	return f.memory[offset.Uint64():][:size.Uint64():size.Uint64()]
}

// grow extends memory with zeros to at least size bytes.
func (f *frame) grow(size uint64) {
	if old := f.memory; size > uint64(cap(old)) { // with less to spare than append leaves, since 200 calls may each have theirs
		f.memory = make([]byte, size, max(int(size), cap(old)+cap(old)/8+smallMemory))
		copy(f.memory, old)
	} else if size > uint64(len(old)) {
		f.memory = old[:size]
		clear(f.memory[len(old):])
	}
}

// slotKey names the slot of the frame's storage that is on top of the stack.
func (f *frame) slotKey() slotKey { return slotKey{f.self, *f.peek(0)} }

// copyPadded fills dst from src at offset, and with zeros past src's end.
func copyPadded(dst, src []byte, offset *uint256.Int) {
	n := 0
	if offset.LtUint64(uint64(len(src))) {
		n = copy(dst, src[offset.Uint64():])
	}
	clear(dst[n:])
}
