package light

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/larchain/tracewell/internal/api/evidence"
	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/panics"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/logsync"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// Verify checks an evidence file against a root. It calls link, which may be nil, only if the file is too old
// to reach the root's pin. The result shares the file's memory. Every error is a [*query.Refusal], unless link was cancelled.
func Verify(root *history.Root, file []byte, link evidence.Linker) (*query.Result, error) {
	claim, err := evidence.Verify(context.Background(), root, file, link)
	if err != nil {
		return nil, evidenceRefusal(err)
	}
	result := claim.Result()
	result.Block.Evidence = func(int) ([]byte, error) { return file, nil }
	return result, nil
}

func evidenceRefusal(err error) error {
	if short, ok := errors.AsType[*history.Unlinked](err); ok && short.PastPin() {
		return query.Refuse(query.Unavailable, "%v. It verifies offline with the root file that it was made with", err)
	} else if ok {
		return query.Refuse(query.Unavailable, "the evidence is older than the root file: %v. "+
			"It verifies offline with the root file that it was made with, or any of this network that pins block %d or an earlier one", err, short.Size()-1)
	}
	return refusal(err, "the root file does not prove this evidence")
}

// Link completes a proof that stops short of the pin of the client's root file. It asks more peers for
// the link after each [transport.RetryTime], until ctx ends. Meanwhile it reads the block's header
// and its epoch's item, since their holders may be the only ones that know the epoch. If nobody delivers, the error wraps short.
func (c *Client) Link(ctx context.Context, short *history.Unlinked) (history.Proven, error) {
	defer c.serve(ctx)()
	var calls panics.Group
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	type verdict struct {
		header history.Proven
		err    error
	}
	verdicts := make(chan verdict)
	decide := func(header history.Proven, err error) {
		if err == nil || errors.Is(err, history.ErrConflict) || errors.Is(err, history.ErrOffPin) {
			send(ctx, verdicts, verdict{header, err})
		}
	}
	calls.Go(func() {
		if head, err := c.fetcher.Get(ctx, fetch.Want{Key: item.BundleKey(short.Block()), Parts: 1}); err == nil {
			decide(short.Match(head.Header))
		}
	})
	calls.Go(func() {
		if short.PastPin() {
			return
		}
		if epoch, err := c.fetcher.Get(ctx, fetch.Want{Key: item.EpochKey(short.Block() / history.EpochSize)}); err == nil {
			decide(short.Across(epoch.Header, item.EpochHashes(epoch.Parts[0].Data)))
		}
	})
	rounds := time.NewTicker(transport.RetryTime)
	defer rounds.Stop()
	for again := false; ; again = true {
		calls.Go(func() {
			if short.PastPin() {
				return
			}
			for _, peer := range c.fetcher.Peers(ctx, checkpointPeers, again) {
				calls.Go(func() { decide(c.linkFrom(ctx, peer, short)) })
			}
		})
		select {
		case <-rounds.C:
		case v := <-verdicts:
			return v.header, v.err
		case <-ctx.Done():
			if errors.Is(ctx.Err(), context.Canceled) {
				return history.Proven{}, context.Canceled
			}
			return history.Proven{}, fmt.Errorf("%w, and no peer in reach has delivered the link", short)
		}
	}
}

func (c *Client) linkFrom(ctx context.Context, peer transport.Contact, short *history.Unlinked) (history.Proven, error) {
	caller := &namingCaller{Fetcher: c.fetcher}
	header, err := logsync.Link(ctx, caller, peer, short)
	if errors.Is(err, history.ErrMissed) && c.fetcher.Anchor().Advances() { // no message gives a link with signatures, so there can be no fork check
		err = fmt.Errorf("%w, %w", err, fetch.ErrUnproved)
	}
	if fetch.IsLie(err) {
		c.fetcher.Ban(ctx, caller.reply.From, caller.reply.Key, err)
	}
	return header, err
}
