package archive

import (
	"bytes"
	"context"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

// State implements [query.Backend], from the full state and never from the index.
func (c *chain) State(ctx context.Context, q query.Question) (query.State, error) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	r, err := c.see(ctx, q.StateBlock())
	return fullState{c, r}, err
}

// A fullState knows every key, for as long as its block stays in the chain.
type fullState struct {
	chain *chain
	block *record
}

func (s fullState) Header() (larchain.Header, bool) { return s.block.header, true }

func (s fullState) Peek(key larchain.Key, withCode bool) ([]byte, *vm.Code, bool) {
	value, code, err := s.read(key, withCode)
	return value, code, err == nil
}

func (s fullState) Prove(_ context.Context, key larchain.Key, withCode bool, _ func()) error {
	_, _, err := s.read(key, withCode)
	return err
}

func (s fullState) Evidence(query.Question, []larchain.Key) ([]byte, error) {
	return nil, query.ErrNoEvidence
}

func (s fullState) read(key larchain.Key, withCode bool) (value []byte, code *vm.Code, err error) {
	s.chain.mu.RLock()
	defer s.chain.mu.RUnlock()
	if !s.chain.has(s.block) {
		return nil, nil, query.ErrReplaced
	}
	if value = bytes.Clone(s.chain.state.after(s.block.header.Number).get(key)); !withCode {
		return value, nil, nil
	}
	account, err := larchain.ParseAccount(value)
	if err == nil && account.CodeHash != (larchain.Hash{}) {
		code, err = s.chain.state.Code(account.CodeHash)
	}
	return value, code, err
}
