package planner

import (
	"testing"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/replica/repair/custody"
)

func TestAGrowingMirrorIsPolledOnlyByThoseWhoWaitForIt(t *testing.T) {
	for _, state := range []custody.State{custody.Owned, custody.Surplus, custody.Mirror} {
		s := &shard{state: state}
		grower := &Planner{shards: []*shard{s}}
		statusWith := func(items int) uint64 {
			contents := holdings.Contents{{Count: items, Digest: uint64(items)}}
			s.held = Holding{All: contents, Settled: contents}
			return grower.status.follow(grower.digests(&Notice{}, false))
		}
		was, is := statusWith(1), statusWith(2)
		for reason, q := range map[string]*partner{
			"lags":      {lagged: 1},
			"is needed": {urgency: lost},
			"shirks":    {mirrorHistory: mirrorHistory{expected: []item.Shard{0}, shirkingSince: Start}},
		} {
			q.summary, q.polledStatus, q.status = &holdings.Summary{}, was, is
			_, _, polled := (&Planner{round: 1, now: Start}).pollGap(q)
			if want := state != custody.Mirror || reason != "lags"; polled != want {
				t.Errorf("a partner that %s has grown in state %v: polled is %v", reason, state, polled)
			}
		}
	}
}
