package light

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/panics"
	"github.com/larchain/tracewell/internal/overlay/logsync"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
)

// ErrUnheard says that no peer has shown a checkpoint that reaches the root file's.
var ErrUnheard = errors.New("no peer has answered with a checkpoint")

const (
	// witnesses is how many others each peer is asked to name: enough that some are honest and up to date.
	// Half as many do if each is on a host of its own.
	witnesses = 16
	// A peer is taken for dead after goneAfter without an answer, and for a liar after stallsAfter of saying that it is busy.
	goneAfter   = routing.ListTimeout
	stallsAfter = 30 * time.Second
	askAgainIn  = transport.RetryTime / 5
)

// Signed returns the newest checkpoint that any of some peers has, each given as HOST:PORT, or any of others that they name.
// Unlike [Client.Newest] it hears all of them out. Each has its own time for that, however late it is named.
func (c *Client) Signed(ctx context.Context, peers []string) (history.Anchor, error) {
	pin := c.fetcher.Anchor()
	h := hearing{client: c, pin: pin, newest: pin, unheard: ErrUnheard}
	for resolved := range routing.Resolving(ctx, peers) {
		for _, peer := range resolved {
			h.ask(ctx, peer.Addr)
			h.calls.Go(func() { h.askOthers(ctx, peer) })
		}
	}
	h.calls.Wait()
	return h.newest, cmp.Or(h.conflict, ctx.Err(), h.unheard)
}

// A hearing is one call of [Client.Signed].
type hearing struct {
	client *Client
	pin    history.Anchor
	calls  panics.Group
	asked  sync.Map

	mu                sync.Mutex
	newest            history.Anchor
	conflict, unheard error
}

// ask starts to hear whoever is at an address, unless it already has.
func (h *hearing) ask(ctx context.Context, addr netip.AddrPort) {
	if _, again := h.asked.LoadOrStore(addr, true); again {
		return
	}
	h.calls.Go(func() {
		theirs, err := h.checkpointOf(ctx, transport.Contact{Addr: addr})
		h.mu.Lock()
		defer h.mu.Unlock()
		if err == nil {
			h.newest, err = h.newest.Newer(theirs)
			h.unheard = nil
		}
		if errors.Is(err, history.ErrConflict) {
			h.conflict = err
		}
	})
}

// checkpointOf asks a peer until it answers, is gone or stalls.
func (h *hearing) checkpointOf(ctx context.Context, peer transport.Contact) (history.Anchor, error) {
	ctx, cancel := context.WithTimeout(ctx, stallsAfter)
	defer cancel()
	gone := time.AfterFunc(goneAfter, cancel)
	defer gone.Stop()
	for {
		theirs, err := logsync.Newest(ctx, h.client.endpoint, peer, h.pin)
		if errors.Is(err, transport.ErrBusy) {
			gone.Reset(goneAfter)
		}
		answered := err == nil || errors.Is(err, history.ErrBehind) || errors.Is(err, history.ErrInvalid) || errors.Is(err, history.ErrConflict)
		if answered || beat.Sleep(ctx, askAgainIn) != nil {
			return theirs, err
		}
	}
}

// askOthers asks those whom a peer names. One that has just started names only those that it has met
// again, and the nearest may share its disk. So one that names few is given the time to meet the rest.
func (h *hearing) askOthers(ctx context.Context, peer transport.Contact) {
	listing, cancel := context.WithCancel(ctx)
	defer cancel()
	end := time.AfterFunc(goneAfter, cancel)
	defer end.Stop()
	isUp := sync.OnceFunc(func() { end.Reset(goneAfter) })
	named, hosts := map[netip.AddrPort]bool{}, map[netip.Prefix]bool{}
	for {
		_, others, err := routing.AskNearest(listing, h.client.endpoint, peer, rand.Uint64(), witnesses)
		if err == nil {
			isUp()
		}
		for _, other := range others {
			named[other.Addr], hosts[h.client.fetcher.Table().Host(other)] = true, true
			h.ask(ctx, other.Addr)
		}
		if len(named) >= witnesses || len(hosts) >= witnesses/2 || beat.Sleep(listing, askAgainIn) != nil {
			return
		}
	}
}
