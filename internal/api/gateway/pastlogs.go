package gateway

import (
	"context"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/jsonrpc"
)

// A subscription with a fromBlock gives past logs too, and go-ethereum's does not. So web3.js, as soon as it has the ID, asks for
// them with eth_getLogs. Nothing in its eth_subscribe shows that it will, so the past is held back for a slow line's round trip.
const pastHeld = 750 * time.Millisecond

// A past is a subscription's claim to the logs from before it was made. Its session's lock guards it.
type past struct {
	// undecided says that the subscription has yet to begin, at its first block or at its first new one.
	undecided bool
	heldUntil time.Time
	// fetching says that its caller is getting those logs by itself.
	fetching bool
}

// besideSubscriptions returns an eth_getLogs whose answer is not repeated by a new subscription to the same filter.
func (e *events) besideSubscriptions(getLogs jsonrpc.Method) jsonrpc.Method {
	return func(ctx context.Context, p jsonrpc.Params) (any, error) {
		if s, err := e.sessionOf(ctx); err == nil {
			if sub := s.claimPast(p); sub != nil {
				jsonrpc.OnAnswer(ctx, func(sent bool) { s.settlePast(sub, sent) })
			}
		}
		return getLogs(ctx, p)
	}
}

// claimPast returns the subscription whose past a call of eth_getLogs asks for, or nil.
func (s *session) claimPast(p jsonrpc.Params) *subscription {
	s.mu.Lock()
	defer s.mu.Unlock()
	unclaimed := func(sub *subscription) bool { return sub.undecided && !sub.fetching }
	var asked logFilter
	if !slices.ContainsFunc(s.active, unclaimed) || p.Read(1, &asked) != nil {
		return nil
	}
	w, err := watchOf(asked)
	i := slices.IndexFunc(s.active, func(sub *subscription) bool { return unclaimed(sub) && sub.sameLogs(w) })
	if err != nil || i < 0 {
		return nil
	}
	s.active[i].fetching = true
	return s.active[i]
}

func (s *session) settlePast(sub *subscription, sent bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if sub.fetching = false; sent {
		sub.at, sub.undecided = cursorAt(position{block: sub.firstNew}), false
	}
	beat.Signal(s.wake)
}
