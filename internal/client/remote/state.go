package remote

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/larchain/tracewell/internal/api/evidence"
	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// State implements [query.Backend]. A gateway finds all the keys that the question needs, so that takes one request.
func (c *Client) State(ctx context.Context, q query.Question) (query.State, error) {
	if uint64(q.Block) > c.known() && !c.root.Anchor().Advances() {
		return nil, refusal(ctx, history.ErrBeyondPin, query.TooRecent, "%v", q)
	}
	question, err := json.Marshal(q)
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	given := c.givenState
	c.mu.Unlock()
	if given != nil && answers(*given, question) {
		return given, nil
	}
	claim, err := first(ctx, c.gateways, func(ctx context.Context, g Gateway) (evidence.StateClaim, error) {
		claim, err := fetchEvidence(ctx, c, g, string(question), evidence.VerifyState)
		if err != nil {
			return claim, err
		}
		if !answers(claim, question) {
			return claim, fmt.Errorf("%w: the evidence answers another question: %v", item.ErrInvalid, claim.Question)
		}
		_, err = claim.Answer(ctx, c) // a gateway that has left out a key has lied
		return claim, err
	})
	if err == nil {
		return claim, nil
	}
	reason := c.reasonFor(err, uint64(q.Block))
	if failed, ok := errors.AsType[failures](err); ok && failed.allSay(query.TooLarge) {
		reason = query.TooLarge
	}
	return nil, refusal(ctx, err, reason, "%v", q)
}

func answers(claim evidence.StateClaim, question []byte) bool {
	own, err := json.Marshal(claim.Question)
	return err == nil && bytes.Equal(own, question)
}

func (c *Client) useState(ctx context.Context, file []byte, link evidence.Linker) (string, error) {
	claim, err := evidence.VerifyState(c.root, file, link)
	if err == nil {
		_, err = claim.Answer(ctx, c)
	}
	if err != nil {
		return "", err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.givenState = &claim
	switch q := claim.Question; {
	case q.Call != nil:
		question, err := json.Marshal(q)
		return string(question), err
	case q.Slot != nil:
		return fmt.Sprintf("%v:%v@%d", q.Address, q.Slot, q.Block), nil
	default:
		return fmt.Sprintf("%v@%d", q.Address, q.Block), nil
	}
}
