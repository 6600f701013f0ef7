package vm

import (
	"sync"

	"github.com/larchain/tracewell/internal/larchain"
)

// Code is a contract's bytes, with what is learnt by scanning them. It is safe
// for concurrent use, and worth keeping from block to block. A nil *Code is
// the code of an account that has none.
type Code struct {
	hash  larchain.Hash
	bytes []byte

	scanOnce sync.Once
	targets  jumpTargets

	keccakOnce sync.Once
	keccak     larchain.Hash
}

// NewCode wraps code, whose [larchain.CodeHash] the caller has checked to be
// hash, and which it must not change.
func NewCode(hash larchain.Hash, code []byte) *Code { return &Code{hash: hash, bytes: code} }

// Hash returns the hash by which accounts name the code.
func (c *Code) Hash() larchain.Hash {
	if c == nil {
		return larchain.Hash{}
	}
	return c.hash
}

// Bytes returns the code, which the caller must not change.
func (c *Code) Bytes() []byte {
	if c == nil {
		return nil
	}
	return c.bytes
}

// Keccak returns the hash that EXTCODEHASH gives.
func (c *Code) Keccak() larchain.Hash {
	if c == nil {
		return Keccak(nil)
	}
	c.keccakOnce.Do(func() { c.keccak = Keccak(c.bytes) })
	return c.keccak
}

// jumpTargets has a bit for each byte of code, set for a JUMPDEST that is not
// part of a PUSH's operand.
type jumpTargets []uint64

func (t jumpTargets) has(pc uint64) bool { return pc/64 < uint64(len(t)) && t[pc/64]>>(pc%64)&1 != 0 }

func (c *Code) jumpTargets() jumpTargets {
	c.scanOnce.Do(func() {
		t := make(jumpTargets, (len(c.bytes)+63)/64)
		for pc := 0; pc < len(c.bytes); pc++ {
			if op := Op(c.bytes[pc]); op == JUMPDEST {
				t[pc/64] |= 1 << (pc % 64)
			} else if PUSH1 <= op && op <= PUSH32 {
				pc += int(op - PUSH0)
			}
		}
		c.targets = t
	})
	return c.targets
}
