package vm

import (
	"sync"
	"sync/atomic"

	"github.com/larchain/tracewell/internal/larchain"
)

// Code is a contract's bytes, with what is learnt by scanning them. It is safe
// for concurrent use, and worth keeping from block to block. A nil *Code is
// the code of an account that has none.
type Code struct {
	hash  larchain.Hash
	bytes []byte

	targets  targets
	walkOnce sync.Once
	walked   atomic.Bool // targets has them all

	keccakOnce sync.Once
	keccak     larchain.Hash
}

// NewCode wraps code, whose [larchain.CodeHash] the caller has checked to be
// hash, and which it must not change.
func NewCode(hash larchain.Hash, code []byte) *Code {
	return &Code{hash: hash, bytes: code, targets: make(targets, (len(code)+31)/32)}
}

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
