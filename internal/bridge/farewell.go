package bridge

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/replica/admit"
)

const (
	// parallelFarewells gets a thousand said in a few seconds, though each may wait that long for its path.
	parallelFarewells = 512
	// partnerTries is how often a short call to a partner is made. A path that has been idle may hold up the first for all of its time.
	partnerTries = 3
)

// farewell tells every partner that this bridge's range is settled, and returns once none needs it. Until
// then it may have needed any of them again: as a deputy or a referee, or after a restart.
func (s *shuffler) farewell(ctx context.Context) {
	untold := make([]bool, len(s.partners))
	for i := range untold {
		untold[i] = i != s.cfg.Self
	}
	s.tell(ctx, untold)
	var repeats sync.WaitGroup
	defer repeats.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	repeats.Go(func() { // a partner that has missed it would wait for minutes
		for beat.Sleep(ctx, grace) == nil {
			s.tell(ctx, untold)
		}
	})
	s.depot.drain(ctx)
}

// tell says farewell to some partners, and notes those that have heard.
func (s *shuffler) tell(ctx context.Context, untold []bool) {
	var calls errgroup.Group
	calls.SetLimit(parallelFarewells)
	for i := range untold {
		if untold[i] {
			calls.Go(func() error {
				_, err := s.callPartner(ctx, i, transport.Ask{Body: []byte{byte(admit.TypeFarewell)}, Class: transport.Urgent, Slow: true})
				untold[i] = err != nil
				return nil
			})
		}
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
