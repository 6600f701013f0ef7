package light

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"github.com/larchain/tracewell/internal/base/panics"
	"github.com/larchain/tracewell/internal/overlay/logsync"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
)

// ErrUnheard says that no peer has shown a checkpoint that reaches the root file's.
var ErrUnheard = errors.New("no peer has answered with a checkpoint")

// Signed returns the newest checkpoint that any of some peers has, each given as HOST:PORT.
// Unlike [Client.Newest] it waits for all of them.
func (c *Client) Signed(ctx context.Context, peers []string) (history.Anchor, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*transport.RetryTime)
	defer cancel()
	var calls panics.Group
	var mu sync.Mutex
	var conflict error
	pin := c.fetcher.Anchor()
	newest, unheard := pin, ErrUnheard
	for resolved := range routing.Resolving(ctx, peers) {
		for _, peer := range resolved {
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
	calls.Wait()
	return newest, cmp.Or(conflict, unheard)
}
