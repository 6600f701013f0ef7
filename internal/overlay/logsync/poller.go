package logsync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// polledPeers is how many of the root file's peers are asked, and how many of those that have answered before.
// If a fifth of all peers hide their checkpoint, so many do in one draw of 10¹¹.
const polledPeers = 16

// A Poller asks random peers for their checkpoint, for a program that keeps no log. It sends nothing between calls. One goroutine uses it.
type Poller struct {
	caller routing.Caller
	// answered outlasts the root file's peers. It is of the network that has the mark.
	answered *routing.Table
	mark     history.Mark
}

// NewPoller returns a Poller that knows no peer.
func NewPoller(c routing.Caller) *Poller { return &Poller{caller: c} }

// Newest returns the longest checkpoint that any peer shows, or else the root file's pin. The quickest peers may be
// stale or lie, so it waits for all that it asks, up to [routing.ShortWait]. It also returns an error unless [item.Quorum]
// hosts have answered: no block can be stored on fewer. A peer that has no checkpoint has answered.
func (c *Poller) Newest(ctx context.Context, root *history.Root) (history.Anchor, error) {
	if c.answered == nil || c.mark != root.Mark() {
		c.answered, c.mark = routing.NewTable(0, root.Hosts), root.Mark()
	}
	ctx, cancel := context.WithTimeout(ctx, routing.ShortWait)
	defer cancel()
	p := poll{caller: routing.Native{Caller: c.caller, Network: root.Mark()}, pin: root.Anchor(), newest: root.Anchor(), asked: map[netip.AddrPort]bool{}, named: 1}
	known := c.answered.Sample(polledPeers)
	if len(known) < polledPeers {
		p.named = polledPeers
	}
	for _, peer := range known {
		p.begin(ctx, c.caller, peer)
	}
	for peers := range routing.Resolving(ctx, someOf(root.Bootstrap, polledPeers)) {
		for _, peer := range peers {
			p.begin(ctx, c.caller, peer)
		}
	}
	p.calls.Wait()

	// One peer may have answered at several addresses. IPv4 sorts first, so that peers of one machine agree on their host.
	slices.SortFunc(p.answered, func(a, b transport.Contact) int { return cmp.Or(cmp.Compare(a.ID, b.ID), a.Addr.Compare(b.Addr)) })
	p.answered = slices.CompactFunc(p.answered, func(a, b transport.Contact) bool { return a.ID == b.ID })
	hosts := map[netip.Prefix]bool{}
	for _, peer := range p.answered {
		hosts[c.answered.Host(peer)] = true
	}
	if len(hosts) >= item.Quorum { // otherwise the silence may be this machine's own
		for _, peer := range known {
			c.answered.Remove(peer)
		}
	}
	for _, peer := range p.answered {
		c.answered.Add(peer)
	}
	if len(hosts) < item.Quorum {
		return p.newest, fmt.Errorf("%d hosts have answered, and it takes %d. Start the peers, let UDP out to them, and see that the root file names some that still run", len(hosts), item.Quorum)
	}
	return p.newest, nil
}

// someOf draws up to n elements, and leaves the list as it is.
func someOf[T any](list []T, n int) (drawn []T) {
	for _, i := range rand.Perm(len(list))[:min(len(list), n)] {
		drawn = append(drawn, list[i])
	}
	return drawn
}

// A poll is one round of calls.
type poll struct {
	caller routing.Native
	pin    history.Anchor
	// named is how many others each first peer may name, so that liars choose only their own share.
	named int
	calls sync.WaitGroup

	mu       sync.Mutex
	asked    map[netip.AddrPort]bool
	answered []transport.Contact
	newest   history.Anchor
}

// begin asks a peer, and some that it names around a random point.
func (p *poll) begin(ctx context.Context, c routing.Caller, peer transport.Contact) {
	p.calls.Go(func() { p.ask(ctx, peer) })
	p.calls.Go(func() {
		_, near, _ := routing.AskNearest(ctx, c, peer, rand.Uint64(), polledPeers)
		for _, other := range someOf(near, p.named) {
			p.calls.Go(func() { p.ask(ctx, other) })
		}
	})
}

func (p *poll) ask(ctx context.Context, peer transport.Contact) {
	p.mu.Lock()
	again := p.asked[peer.Addr]
	p.asked[peer.Addr] = true
	p.mu.Unlock()
	if again {
		return
	}
	// The call names no ID: a peer with a new key may have its old history, and a false ID must not hide it.
	caller, shown := &witness{Caller: p.caller.Caller}, p.pin
	r, err := request{kind: TypeNewest}.call(ctx, caller, transport.Contact{Addr: peer.Addr}, 2*usualCheckpoint, maxCheckpoint)
	if err == nil {
		shown, err = p.pin.Other(r.Rest())
	}
	if err != nil && !errors.Is(err, history.ErrBehind) {
		return
	}
	// A signed checkpoint stands by itself, even if its sender then falls silent.
	counts := p.caller.Confirm(ctx, caller.from) == nil
	p.mu.Lock()
	defer p.mu.Unlock()
	if shown.Size() > p.newest.Size() {
		p.newest = shown
	}
	if counts {
		p.answered = append(p.answered, caller.from)
	}
}

// A witness notes who has answered its call.
type witness struct {
	routing.Caller
	from transport.Contact
}

func (w *witness) Do(ctx context.Context, to transport.Contact, ask transport.Ask) (transport.Reply, error) {
	reply, err := w.Caller.Do(ctx, to, ask)
	w.from = reply.From
	return reply, err
}
