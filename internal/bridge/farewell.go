package bridge

import (
	"context"
	"sync"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/replica/admit"
)

const (
	// parallelFarewells bounds the burst to partners that have had no parcel.
	parallelFarewells = 64
	// A partner that misses all farewellTries only waits longer before it exits.
	farewellTries = 3
)

// A countdown tells when every block of a range has been struck off. It is safe for concurrent use.
type countdown struct {
	first, last uint64
	ended       chan struct{}
	end         func()

	mu     sync.Mutex
	struck Ranges
}

func newCountdown(struck Ranges, first, last uint64) *countdown {
	c := &countdown{first: first, last: last, ended: make(chan struct{})}
	c.end = sync.OnceFunc(func() { close(c.ended) })
	c.strike(struck)
	return c
}

func (c *countdown) strike(blocks Ranges) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, run := range blocks {
		c.struck.addRun(run[0], run[1])
	}
	if len(c.struck.lacking(c.first, c.last)) == 0 {
		c.end()
	}
}

// farewell tells each partner that this bridge will hand it no more, as soon as that has answered its last
// parcel. A round of a thousand calls at the end would take minutes, in which nobody could exit.
func (s *shuffler) farewell(ctx context.Context) {
	select {
	case <-s.unsent.ended:
	case <-ctx.Done():
		return
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	slots := make(chan struct{}, parallelFarewells)
	for i, addr := range s.cfg.Partners {
		calls.Go(func() {
			if s.partners[i].parcels.Wait(); i == s.cfg.Self || !beat.Send(ctx, slots, struct{}{}) {
				return
			}
			defer func() { <-slots }()
			for range farewellTries {
				ctx, cancel := context.WithTimeout(ctx, grace)
				_, err := s.endpoint.Do(ctx, transport.Contact{Addr: addr}, transport.Ask{Body: []byte{byte(admit.TypeFarewell)}, Class: transport.Urgent, Slow: true})
				if cancel(); err == nil {
					return
				}
			}
		})
	}
}
