package light

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/panics"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/logsync"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
)

// checkpointPeers is how many near peers, and how many others, are asked for
// their checkpoint. None can invent one, but any can hold one back.
const checkpointPeers = 3

// Newest implements [query.Backend]. It asks several peers for their checkpoint.
func (c *Client) Newest(ctx context.Context) (uint64, error) {
	defer c.serve(ctx)()
	return c.newestAfter(ctx, query.Poll(ctx, c.poll))
}

// Known returns the newest block that the client has seen to be final. It asks nobody.
func (c *Client) Known() uint64 { return c.fetcher.Anchor().Size() - 1 }

// Checkpoint returns the newest signed checkpoint, for [history.Anchor.Restore].
func (c *Client) Checkpoint(ctx context.Context) ([]byte, error) {
	if !c.fetcher.Anchor().Advances() {
		return nil, query.Refuse(query.Unsupported, "the root file has no attesters, so no checkpoint is signed")
	}
	if _, err := c.Newest(ctx); err != nil {
		return nil, err
	}
	return c.fetcher.Anchor().Marshal(), nil
}

func (c *Client) poll(ctx context.Context) error { return c.polls.await(ctx, c.askNewest) }

// newestAfter returns the newest block, or the refusal for a poll's error.
func (c *Client) newestAfter(ctx context.Context, err error) (uint64, error) {
	if bug, ok := errors.AsType[*panics.Error](err); ok {
		panic(bug)
	} else if err != nil {
		if errors.Is(err, ctx.Err()) {
			err = fmt.Errorf("no peer answered with one (%w)", err)
		}
		return 0, refusal(err, "the newest checkpoint")
	}
	return c.Known(), nil
}

// askNewest asks more peers after each [transport.RetryTime], until one answers or
// ctx ends. The earlier calls go on meanwhile, since a far peer's answer takes longer.
// Then it waits for all but the absentees: the quickest may be stale, and must not set the others' time.
func (c *Client) askNewest(ctx context.Context, heard func()) error {
	var calls panics.Group
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	type answer struct {
		from transport.Contact
		err  error
	}
	answers, chosen := make(chan answer), make(chan []transport.Contact)
	choose := func(again bool) {
		calls.Go(func() { send(ctx, chosen, c.fetcher.Peers(ctx, checkpointPeers, again)) })
	}
	choose(false)
	rounds := time.NewTicker(transport.RetryTime)
	defer rounds.Stop()
	answered, awaited := false, map[transport.Contact]time.Time{} // since when
	defer func() {
		for peer, since := range awaited {
			if answered { // or it may be the client's own line
				c.absentees.note(peer.Addr, since)
			}
		}
	}()
	for len(awaited) > 0 || !answered {
		select {
		case <-rounds.C:
			choose(true)
		case peers := <-chosen:
			for _, peer := range peers {
				if !c.absentees.has(peer.Addr) {
					awaited[peer] = time.Now()
				}
				calls.Go(func() { send(ctx, answers, answer{peer, c.learnFrom(ctx, peer)}) })
			}
		case a := <-answers:
			if errors.Is(a.err, history.ErrConflict) {
				return a.err
			} else if a.err == nil {
				answered = true
				heard()
				rounds.Stop()
			} else if since, ok := awaited[a.from]; ok && answered {
				c.absentees.note(a.from.Addr, since)
			}
			delete(awaited, a.from)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func send[T any](ctx context.Context, to chan<- T, value T) {
	select {
	case to <- value:
	case <-ctx.Done():
	}
}

// learnFrom takes in one peer's checkpoint. It returns nil if the peer gave an
// honest answer, be it only that it knows nothing newer. One that has no checkpoint at all cannot tell.
func (c *Client) learnFrom(ctx context.Context, peer transport.Contact) (err error) {
	caller := &namingCaller{Fetcher: c.fetcher}
	defer func() {
		if err == nil && caller.reply.From.ID != 0 {
			c.fetcher.Met(caller.reply.From)
		}
	}()
	ours := c.fetcher.Anchor()
	anchor, err := logsync.Newest(ctx, caller, peer, ours)
	switch {
	case err == nil:
		return c.fetcher.Advance(anchor)
	case errors.Is(err, history.ErrBehind) && ours.Advances():
		return logsync.HasCheckpoint(ctx, caller, peer)
	case errors.Is(err, history.ErrOffPin): // it counts as silence, as another network's answer does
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
