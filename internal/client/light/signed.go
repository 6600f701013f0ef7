package light

import (
	"context"
	"errors"
	"sync"

	"github.com/larchain/tracewell/internal/base/panics"
	"github.com/larchain/tracewell/internal/overlay/logsync"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
)

// signedPeers is enough that some are honest and up to date.
const signedPeers = 16

// Signed returns the newest checkpoint that any of many peers has, or else the root file's.
// Unlike [Client.Newest] it waits for all of them, and needs no answer.
func (c *Client) Signed(ctx context.Context) (newest history.Anchor, err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*transport.RetryTime)
	defer cancel()
	var calls panics.Group
	var mu sync.Mutex
	pin := c.fetcher.Anchor()
	newest = pin
	for _, peer := range c.fetcher.Peers(ctx, signedPeers, true) {
		calls.Go(func() {
			theirs, failure := logsync.Newest(ctx, c.fetcher, peer, pin)
			mu.Lock()
			defer mu.Unlock()
			if failure == nil {
				newest, failure = newest.Newer(theirs)
			}
			if errors.Is(failure, history.ErrConflict) {
				err = failure
			}
		})
	}
	calls.Wait()
	return newest, err
}
