package fetch

import (
	"cmp"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/recent"
	"github.com/larchain/tracewell/internal/transport"
	"github.com/larchain/tracewell/internal/wire"
)

const (
	// A client asks to be introduced if its first holders are on average farther than
	// remoteRTT. A nearer one would gain little for the datagrams that it costs.
	remoteRTT = 65 * time.Millisecond
	// introducedProbes is how many of a fetch's first probes take part.
	introducedProbes = firstWidth + guidesAsked
	// An introduction is of use only to a fetch that follows its locator at once.
	ticketLife  = time.Second
	ticketsKept = 16
)

// A ticket has the holders of a locator introduce the client to those of its
// bundle. Their offers then come before the answers to the client's own probes.
type ticket struct {
	id     transport.Ticket // zero for none
	issued time.Time
}

// introductions decides when to ask for one, and takes its ticket from the locator's fetch to the bundle's.
type introductions struct {
	mu sync.Mutex
	// reach is a running mean of the round trip to the first holder that answers.
	reach   time.Duration
	tickets *recent.Map[item.Key, ticket] // by bundle
}

func newIntroductions() *introductions {
	return &introductions{tickets: recent.New[item.Key, ticket](ticketsKept)}
}

func (in *introductions) reached(rtt time.Duration) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.reach = cmp.Or(in.reach, rtt)
	in.reach += (rtt - in.reach) / 4
}

// ticket returns the ticket for a fetch, if it is to have one.
func (in *introductions) ticket(key item.Key, now time.Time) ticket {
	in.mu.Lock()
	defer in.mu.Unlock()
	if key.Kind == item.Locator && in.reach > remoteRTT {
		return ticket{transport.NewTicket(), now}
	}
	t, ok := in.tickets.Get(key)
	if !ok || now.Sub(t.issued) > ticketLife {
		return ticket{}
	}
	in.tickets.Put(key, ticket{})
	return t
}

func (in *introductions) located(block uint64, t ticket) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.tickets.Put(item.BundleKey(block), t)
}

// awaitOffer listens for the offer that an introduction may bring from a peer.
// Whatever else comes is ignored, since the probe of that peer will tell.
func (r *run) awaitOffer(from transport.Contact) {
	stream := r.f.cfg.Endpoint.Await(r.ctx, from, r.ticket.id, wire.Introduced(r.want.Key.Block()).Encode())
	r.tasks.Go(func() {
		reply, err := r.f.finish(stream)
		if err != nil {
			return
		}
		// The way here through the introducer is no shorter than the way back.
		rtt := time.Since(r.ticket.issued)
		r.post(func() error {
			answer, err := wire.DecodeAnswer(reply.Body)
			if err == nil && answer.Status == wire.StatusOffer && !r.offered[from.Addr] && r.search.awaits(from) {
				r.found(from)
				r.addHolder(from, answer.Offer, rtt)
			}
			return nil
		})
	})
}
