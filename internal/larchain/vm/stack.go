package vm

import "github.com/holiman/uint256"

const maxStack = 1024

// A stackChunk holds the stacks of nested calls, each from the top of its caller's. So a call takes only the words that it has pushed.
type stackChunk [8 * maxStack]uint256.Int

// placeStack gives the frame at the machine's depth an empty stack.
func (m *machine) placeStack(f *frame) {
	f.base, f.height = 0, 0
	if m.depth > 0 {
		caller := m.frames[m.depth-1]
		f.base = caller.base + caller.height
	}
	const words = len(stackChunk{})
	chunk := (f.base + maxStack - 1) / words
	if chunk == len(m.stacks) {
		m.stacks = append(m.stacks, new(stackChunk))
	}
	f.base = max(f.base, chunk*words)
	f.stack = (*[maxStack]uint256.Int)(m.stacks[chunk][f.base%words:])
	m.highest = max(m.highest, f.base+maxStack)
}
