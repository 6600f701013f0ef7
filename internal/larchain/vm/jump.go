package vm

import (
	"encoding/binary"
	"math/bits"
	"sync/atomic"

	"github.com/holiman/uint256"
)

// A jump must land on a JUMPDEST that is an instruction, and not part of a
// PUSH's operand. The usual check scans all of the code first, which costs more
// than a typical call. But an operand is at most 32 bytes long: if none of the
// 32 bytes before a place would reach it, were that byte a PUSH, then an
// instruction starts there, however the earlier code divides.

// reaching returns the top bit of each of the 8 bytes at offset that, taken as
// a PUSH, has an operand that covers the last byte of window.
func reaching(window *[33]byte, offset uint64) uint64 {
	const ones, tops = 0x0101010101010101, 0x8080808080808080
	// Byte i reaches if it is from PUSH32 - i to PUSH32. Adding i + 1 turns on
	// the top bit of just those.
	b := binary.LittleEndian.Uint64(window[offset:])
	return (b&^tops + 0x0807060504030201 + offset*ones) &^ b & tops
}

// firstReaching returns the first byte that would reach pc, were it a PUSH, or
// pc if there is none. Near the start of the code it returns the start.
func firstReaching(code []byte, pc int) int {
	if pc < 32 {
		return 0
	}
	for offset := 0; offset < 32; offset += 8 {
		if found := reaching((*[33]byte)(code[pc-32:]), uint64(offset)); found != 0 {
			return pc - 32 + offset + bits.TrailingZeros64(found)/8
		}
	}
	return pc
}

// targets has a bit for each byte of code, set once a jump is known to be allowed there.
type targets []atomic.Uint32

func (t targets) has(pc *uint256.Int) bool { return pc.IsUint64() && t.hasAt(pc[0]) }

func (t targets) hasAt(pc uint64) bool {
	return pc/32 < uint64(len(t)) && t[pc/32].Load()>>(pc%32)&1 != 0
}

// isTarget reports whether a jump may land at to, and if so adds it to the
// known targets. It walks there from a place nearby that surely starts an
// instruction. Code that has none, or that is jumped into wrongly, is walked
// whole, once. So no search is made twice, and no code makes jumps slow.
func (c *Code) isTarget(to *uint256.Int) bool {
	const nearby = 256
	if !to.LtUint64(uint64(len(c.bytes))) {
		return false
	}
	target := int(to.Uint64())
	for pc := target; pc > target-nearby && !c.walked.Load(); {
		earlier := firstReaching(c.bytes, pc)
		if earlier == pc {
			if c.walk(pc, target+1); c.targets.has(to) {
				return true
			}
			break
		}
		pc = earlier
	}
	c.walkOnce.Do(func() {
		c.walk(0, len(c.bytes))
		c.walked.Store(true)
	})
	return c.targets.has(to)
}

// walk finds the targets from an instruction at pc up to end.
func (c *Code) walk(pc, end int) {
	for ; pc < end; pc++ {
		if op := Op(c.bytes[pc]); op == JUMPDEST {
			c.targets[pc/32].Or(1 << (pc % 32))
		} else if PUSH1 <= op && op <= PUSH32 {
			pc += int(op - PUSH0)
		}
	}
}
