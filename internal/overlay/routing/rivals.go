package routing

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// maxRivalPings is how many pings [Table.VetRivals] has open at once.
const maxRivalPings = 1024

// VetRivals pings the peers that count on each host which is past its bound, until all of those have answered.
// Names that liars invent in one slice would otherwise keep the true peers of every slice from counting.
//
// A silent one leaves the table with the unanswered names of its host in the same slice of a survey. The
// same sources gave those, and could as well have left them out. So there are at most as many rounds as slices.
func (t *Table) VetRivals(ctx context.Context, c Caller) {
	answered := map[transport.Contact]bool{}
	for ctx.Err() == nil {
		t.mu.RLock()
		hosts, in := t.largeHosts(), t.tally()
		t.mu.RUnlock()
		var rivals []transport.Contact
		for _, peers := range hosts {
			for _, p := range peers {
				if t.counts(in, p) && !answered[p] {
					rivals = append(rivals, p)
				}
			}
		}
		if len(rivals) == 0 {
			return
		}
		live := pingAll(ctx, c, rivals)
		for i, p := range rivals {
			answered[p] = live[i]
		}
		for i, p := range rivals {
			if s := wire.SliceOf(uint64(p.ID), SurveyBits); !live[i] && ctx.Err() == nil && t.Has(p) {
				t.update(s, nil, func(o transport.Contact) bool { return s.Contains(o.ID) && t.Host(o) == t.Host(p) && !answered[o] })
			}
		}
	}
}

func pingAll(ctx context.Context, c Caller, peers []transport.Contact) (live []bool) {
	var pings errgroup.Group
	pings.SetLimit(maxRivalPings)
	live = make([]bool, len(peers))
	for i, p := range peers {
		pings.Go(func() error {
			live[i] = Ping(ctx, c, p) == nil
			return nil
		})
	}
	_ = pings.Wait()
	return live
}
