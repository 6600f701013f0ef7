package light

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/larchain/tracewell/internal/base/panics"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/logsync"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
)

const (
	// checkpointPeers is how many near peers, and how many others, are asked for
	// their checkpoint. None can invent one, but any can hold one back.
	checkpointPeers = 3
	// After the first answer, the others get as long again, and this much more.
	stragglerWait = 50 * time.Millisecond
)

var errNoAnswer = errors.New("no peer answered")

// Newest implements [query.Backend]. It asks several peers for their checkpoint.
func (c *Client) Newest(ctx context.Context) (uint64, error) {
	defer c.serve(ctx)()
	return c.newest(ctx)
}

func (c *Client) newest(ctx context.Context) (uint64, error) {
	err := c.askNewest(ctx, false)
	for errors.Is(err, errNoAnswer) && ctx.Err() == nil {
		err = c.askNewest(ctx, true)
	}
	if errors.Is(err, errNoAnswer) {
		return 0, refusal(fmt.Errorf("%w (%w)", err, ctx.Err()), "the newest checkpoint")
	} else if err != nil {
		return 0, refusal(err, "the newest checkpoint")
	}
	return c.fetcher.Anchor().Size() - 1, nil
}

// askNewest is one round. It returns errNoAnswer only after [transport.RetryTime], or when ctx ends.
func (c *Client) askNewest(ctx context.Context, again bool) error {
	var calls panics.Group
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(ctx, transport.RetryTime)
	defer cancel()

	start, peers := time.Now(), c.fetcher.Peers(ctx, checkpointPeers, again)
	answers := make(chan error, len(peers))
	for _, peer := range peers {
		calls.Go(func() { answers <- c.learnFrom(ctx, peer) })
	}
	var enough <-chan time.Time
	for waiting := len(peers); waiting > 0 || enough == nil; waiting-- {
		select {
		case err := <-answers:
			if errors.Is(err, history.ErrConflict) {
				return err
			} else if err == nil && enough == nil {
				enough = time.After(time.Since(start) + stragglerWait)
			}
		case <-enough:
			return nil
		case <-ctx.Done():
			if enough == nil {
				return errNoAnswer
			}
			return nil
		}
	}
	return nil
}

// learnFrom takes in one peer's checkpoint. It returns nil if the peer gave an
// honest answer, be it only that it knows nothing newer.
func (c *Client) learnFrom(ctx context.Context, peer transport.Contact) error {
	caller := &namingCaller{Fetcher: c.fetcher}
	anchor, err := logsync.Newest(ctx, caller, peer, c.fetcher.Anchor())
	switch {
	case err == nil:
		return c.fetcher.Advance(anchor)
	case errors.Is(err, history.ErrBehind), errors.Is(err, history.ErrBeyondPin):
		return nil
	case fetch.IsLie(err):
		c.fetcher.Ban(ctx, caller.reply.From, caller.reply.Key, err)
	}
	return err
}

// A namingCaller notes who replied, since a bootstrap entry names no peer.
type namingCaller struct {
	*fetch.Fetcher
	reply transport.Reply
}

func (n *namingCaller) Do(ctx context.Context, to transport.Contact, ask transport.Ask) (transport.Reply, error) {
	reply, err := n.Fetcher.Do(ctx, to, ask)
	n.reply = reply
	return reply, err
}
