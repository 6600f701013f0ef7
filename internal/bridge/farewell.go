package bridge

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/replica/admit"
)

const (
	// parallelFarewells gets a thousand said in a few seconds, though each may wait that long for its path.
	parallelFarewells = 512
	// partnerTries is how often a short call to a partner is made. A path that has been idle may hold up the first for all of its time.
	partnerTries = 3
)

// farewell tells every partner that this bridge's range is settled. Until then it may need any of
// them again: as a deputy, or after a restart.
func (s *shuffler) farewell(ctx context.Context) {
	var calls errgroup.Group
	calls.SetLimit(parallelFarewells)
	for i := range s.cfg.Partners {
		if i == s.cfg.Self {
			continue
		}
		calls.Go(func() error {
			// A partner that misses it only waits longer before it exits.
			_, _ = s.callPartner(ctx, i, transport.Ask{Body: []byte{byte(admit.TypeFarewell)}, Class: transport.Urgent, Slow: true})
			return nil
		})
	}
	_ = calls.Wait() // none fails
}

// callPartner makes a call that a partner answers at once.
func (s *shuffler) callPartner(ctx context.Context, partner int, ask transport.Ask) (reply transport.Reply, err error) {
	for range partnerTries {
		ctx, cancel := context.WithTimeout(ctx, grace)
		reply, err = s.endpoint.Do(ctx, transport.Contact{Addr: s.cfg.Partners[partner]}, ask)
		if cancel(); err == nil {
			break
		}
	}
	return reply, err
}
