package pointer

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
)

const (
	// checkEvery is how soon a holder notices that it has new shards or new keepers: well within a client's deadline.
	checkEvery = 3 * time.Second
	// callsAtOnce bounds the calls of one check. Each is a new flow for a home router to track.
	callsAtOnce = 96
	// planRest is the pause after a plan, for each of its keepers. Planning takes a hundredth of that.
	planRest = 2 * time.Millisecond
)

// A Holder is a peer that may have shards to announce.
type Holder struct {
	ID transport.ID
	// Addr returns where strangers can reach it, or the zero address while they cannot.
	Addr     func() netip.AddrPort
	Sharding item.Sharding
	Table    *routing.Table
	Store    Store
}

// A Store is what a holder serves from.
type Store interface {
	// Shards returns, in order, the shards in which it has any item.
	Shards() []item.Shard
	// Version changes whenever its items do.
	Version() uint64
}

// Announce keeps pointers to the holder's far shards alive, until ctx ends.
// While it has none, or strangers cannot reach it, it sends nothing.
func (h Holder) Announce(ctx context.Context, caller routing.Caller) {
	var (
		calls sync.WaitGroup
		mu    sync.Mutex // guards s
		s     = schedule{rand: rand.New(rand.NewPCG(rand.Uint64(), 0))}
	)
	defer calls.Wait()
	storeVersion, held := h.Store.Version(), h.Store.Shards()
	var tableVersion uint64
	var rested time.Time
	var port uint16
	for beat.Sleep(ctx, beat.Align(checkEvery)) == nil {
		addr := h.Addr()
		if !addr.IsValid() {
			continue
		}
		if time.Now().After(rested) {
			before := held
			if v := h.Store.Version(); v != storeVersion {
				storeVersion, held = v, h.Store.Shards()
			}
			if v := h.Table.Version(); v != tableVersion || !slices.Equal(before, held) {
				p := planFor(h.Table, h.Sharding, far(h.Table, transport.Contact{ID: h.ID, Addr: addr}, h.Sharding, held))
				tableVersion, rested = v, time.Now().Add(time.Duration(len(p))*planRest)
				mu.Lock()
				s.follow(p)
				mu.Unlock()
			}
		}
		mu.Lock()
		if addr.Port() != port {
			port = addr.Port()
			s.startOver()
		}
		due := s.next(time.Now(), callsAtOnce)
		mu.Unlock()
		for _, c := range due {
			calls.Go(func() {
				result := h.tell(ctx, caller, c, addr.Port())
				mu.Lock()
				defer mu.Unlock()
				s.ended(c, result, time.Now())
			})
		}
	}
}

func (h Holder) tell(ctx context.Context, caller routing.Caller, c call, port uint16) outcome {
	ctx, cancel := context.WithTimeout(ctx, transport.MaxSilence)
	defer cancel()
	a := Announcement{Holder: h.ID, Port: port, Lifetime: c.lifetime, Shards: c.shards}
	switch reply, err := caller.Do(ctx, c.to, transport.Ask{Body: a.Encode(), Class: transport.Urgent, Limit: 1}); {
	case err != nil:
		return notKept
	case slices.Equal(reply.Body, []byte{replyNew}):
		return keptAnew
	}
	return renewed
}
