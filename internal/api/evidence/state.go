package evidence

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/lookup"
	"github.com/larchain/tracewell/internal/proof/history"
)

// IsOfState reports whether a file claims to be for [VerifyState], and not for [Verify].
func IsOfState(file []byte) bool { return bytes.HasPrefix(file, append([]byte(magic), stateFormat)) }

// EncodeState returns the evidence for a question whose answer reads just some keys.
func EncodeState(facts *lookup.Facts, q query.Question, keys []larchain.Key) ([]byte, error) {
	header, proofs, err := facts.Encode(keys, q.NeedsCode())
	if err != nil {
		return nil, err
	}
	question, err := json.Marshal(q)
	if err != nil {
		return nil, err
	}
	file := codec.AppendBytes(codec.AppendBytes(append([]byte(magic), stateFormat), question), header.Portable())
	if file = seal(append(file, proofs...)); len(file) > MaxSize {
		return nil, query.Refuse(query.TooLarge, "the evidence for %v would be over %d MiB", q, MaxSize>>20)
	}
	return file, nil
}

// A StateClaim is a question, and the state that its file proves. It is a [query.State].
type StateClaim struct {
	Question query.Question
	*lookup.Facts
	file []byte
}

// VerifyState is [Verify] for the evidence of an account, a slot or a call. Only [StateClaim.Answer] shows that no key is missing.
func VerifyState(root *history.Root, file []byte, link Linker) (StateClaim, error) {
	body, err := unwrap(file, stateFormat)
	if err != nil {
		return StateClaim{}, err
	}
	c, r := StateClaim{file: file}, codec.NewReader(body)
	question, proof := r.Bytes(), r.Bytes()
	if err := json.Unmarshal(question, &c.Question); err != nil {
		return StateClaim{}, invalid(fmt.Errorf("the evidence's question: %w", err))
	}
	header, err := proveHeader(root, proof, link)
	if err != nil {
		return StateClaim{}, err
	}
	if c.Facts, err = lookup.ReadFacts(r, header); err != nil {
		return StateClaim{}, err
	}
	if header.Number() != c.Question.StateBlock() {
		r.Fail("the proofs are of another block than the question")
	}
	if err := r.Finish(); err != nil {
		return StateClaim{}, invalid(err)
	}
	return c, nil
}

// Prove implements [query.State].
func (c StateClaim) Prove(_ context.Context, key larchain.Key, withCode bool, _ func()) error {
	if _, _, proved := c.Peek(key, withCode); !proved {
		return invalid(fmt.Errorf("the evidence lacks %v", key))
	}
	return nil
}

// Evidence implements [query.State].
func (c StateClaim) Evidence(query.Question, []larchain.Key) ([]byte, error) { return c.file, nil }

// Answer answers the claim's question. Only a call that runs within a block needs blocks, which may otherwise be nil.
func (c StateClaim) Answer(ctx context.Context, blocks query.Backend) (*query.Answer, error) {
	if call := c.Question.Call; call != nil && call.TxIndex != nil && blocks == nil {
		return nil, query.Refuse(query.Unsupported, "a call with a txIndex needs the earlier transactions of its block, which its evidence lacks")
	}
	return query.Prove(ctx, claimed{blocks, c}, c.Question)
}

type claimed struct {
	query.Backend
	claim StateClaim
}

func (c claimed) State(context.Context, query.Question) (query.State, error) { return c.claim, nil }
