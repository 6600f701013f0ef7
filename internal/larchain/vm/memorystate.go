package vm

import (
	"fmt"

	"github.com/larchain/tracewell/internal/larchain"
)

// A MemoryState is a whole state held in maps, without a tree or a root.
type MemoryState struct {
	values map[larchain.Key][]byte
	codes  map[larchain.Hash]*Code
}

// NewMemoryState returns an empty state.
func NewMemoryState() *MemoryState {
	return &MemoryState{map[larchain.Key][]byte{}, map[larchain.Hash]*Code{}}
}

// Value implements [Reader].
func (s *MemoryState) Value(key larchain.Key) ([]byte, error) { return s.values[key], nil }

// Code implements [Reader].
func (s *MemoryState) Code(hash larchain.Hash) (*Code, error) {
	if code := s.codes[hash]; code != nil {
		return code, nil
	}
	return nil, fmt.Errorf("no code has hash %v", hash)
}

// Put sets a key's value. An empty value removes the key.
func (s *MemoryState) Put(key larchain.Key, value []byte) {
	if len(value) == 0 {
		delete(s.values, key)
	} else {
		s.values[key] = value
	}
}

// PutCode keeps code, and returns the hash by which an account can name it.
func (s *MemoryState) PutCode(code []byte) larchain.Hash {
	if len(code) == 0 {
		return larchain.Hash{}
	}
	hash := larchain.CodeHash(code)
	s.codes[hash] = NewCode(hash, code)
	return hash
}

// Commit takes in what a block wrote.
func (s *MemoryState) Commit(b *Block) {
	for _, w := range b.Writes() {
		s.Put(w.Key, w.Value)
	}
	for _, code := range b.Deployed() {
		s.codes[code.Hash()] = code
	}
}
