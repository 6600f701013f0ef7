package runner

import (
	"context"
	"slices"

	"github.com/larchain/tracewell/internal/lab/catalog"
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/proof/item"
)

// suspect notes a part that cannot be compared with the chain's own until the
// machines' records are merged. To keep those small it notes only what comes
// from peers that send junk. A wrong part from any other would show as an
// honest peer banned, or as a wrong answer.
func (c *client) suspect(ctx context.Context, got fetch.Consumption) {
	if c.run.fleet.Behaviour(got.From.Addr) != workload.Junk {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	a := attemptOf(ctx)
	i := slices.IndexFunc(a.suspects, func(s record.Suspect) bool { return s.Peer == got.From.Addr && s.To == got.Index && !s.Detected })
	if i < 0 {
		i, a.suspects = len(a.suspects), append(a.suspects, record.Suspect{Contact: c.contact(got.From), Block: a.block, From: got.Index})
	}
	s := &a.suspects[i]
	if got.Key.Kind == item.Locator {
		s.Hash = got.Key.Name[:]
	}
	s.To, s.Digest, s.Broken = got.Index+1, s.Digest+catalog.Sum(got.Index, got.Proof, got.Part), s.Broken || got.Broken
}
