package runner

import (
	"context"
	"slices"

	"github.com/larchain/tracewell/internal/lab/catalog"
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/larchain/chainindex"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/proof/item"
)

// An openSuspect waits for the end of the fetch of its key.
type openSuspect struct {
	record.Suspect
	key item.Key
}

// suspect notes a part that cannot be compared with the chain's own until the
// machines' records are merged. To keep those small it notes only what comes
// from peers that send junk. A wrong part from any other would show as an
// honest peer banned, or as a wrong answer.
func (c *client) suspect(ctx context.Context, got fetch.Consumption) {
	if c.run.fleet.Behaviour(got.From.Addr) != workload.Junk || isHint(got) {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	a := attemptOf(ctx)
	i := slices.IndexFunc(a.suspects, func(s openSuspect) bool {
		return s.key == got.Key && s.Peer == got.From.Addr && s.To == got.Index && !s.Detected
	})
	if i < 0 {
		i, a.suspects = len(a.suspects), append(a.suspects, openSuspect{record.Suspect{Contact: c.contact(got.From), Block: a.block, From: got.Index}, got.Key})
	}
	s := &a.suspects[i]
	if got.Key.Kind == item.Locator {
		s.Hash = got.Key.Name[:]
	}
	s.To, s.Digest, s.Broken = got.Index+1, s.Digest+catalog.Sum(got.Index, got.Proof, got.Part), s.Broken || got.Broken
}

// isHint reports whether a reply is a well-framed hint from the index. That has no proof, and is no part of any item.
func isHint(got fetch.Consumption) bool {
	if got.Question == nil || got.Broken || len(got.Proof) > 0 {
		return false
	}
	q, _ := chainindex.ParseQuestion(got.Question)
	_, ok := q.(chainindex.HintQuestion)
	return ok
}
