package light

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/panics"
	"github.com/larchain/tracewell/internal/overlay/logsync"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
)

// ErrUnheard says that no peer has shown a checkpoint that reaches the root file's.
var ErrUnheard = errors.New("no peer has answered with a checkpoint")

// witnesses is how many others each peer is asked to name: enough that some are honest and up to date.
const witnesses = 16

// Signed returns the newest checkpoint that any of some peers has, each given as HOST:PORT, or any of others that they name.
// Unlike [Client.Newest] it waits for all of them.
func (c *Client) Signed(ctx context.Context, peers []string) (history.Anchor, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*transport.RetryTime)
	defer cancel()
	var calls panics.Group
	var asked sync.Map
	var mu sync.Mutex
	var conflict error
	pin := c.fetcher.Anchor()
	newest, unheard := pin, ErrUnheard
	ask := func(peers ...transport.Contact) {
		for _, peer := range peers {
			if _, again := asked.LoadOrStore(peer, true); again {
				continue
			}
			calls.Go(func() {
				theirs, err := logsync.Newest(ctx, c.endpoint, peer, pin)
				mu.Lock()
				defer mu.Unlock()
				if err == nil {
					newest, err = newest.Newer(theirs)
					unheard = nil
				}
				if errors.Is(err, history.ErrConflict) {
					conflict = err
				}
			})
		}
	}
	for resolved := range routing.Resolving(ctx, peers) {
		ask(resolved...)
		for _, peer := range resolved {
			calls.Go(func() { ask(c.namedBy(ctx, peer)...) })
		}
	}
	calls.Wait()
	return newest, cmp.Or(conflict, unheard)
}

// namedBy asks a peer until it names others, or ctx ends. One that has just started knows only what its disk says.
func (c *Client) namedBy(ctx context.Context, peer transport.Contact) []transport.Contact {
	for {
		from, others, _ := routing.AskNearest(ctx, c.endpoint, peer, rand.Uint64(), witnesses)
		others = slices.DeleteFunc(others, func(other transport.Contact) bool { return other.ID == from.ID })
		if len(others) > 0 || beat.Sleep(ctx, transport.RetryTime/5) != nil {
			return others
		}
	}
}
