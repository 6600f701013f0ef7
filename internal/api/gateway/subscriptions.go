package gateway

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/jsonrpc"
	"github.com/larchain/tracewell/internal/base/panics"
	"github.com/larchain/tracewell/internal/chain"
)

// sessionSize bounds the filters of one socket's subscriptions. It is about 180 usual ones.
const sessionSize = 64 << 10

// A Subscriber is the caller that has a session's subscriptions.
type Subscriber interface {
	// Notify sends one event: the JSON of the params of "eth_subscription", in pieces. It may wait, as ctx's task. After an error it is not called again.
	Notify(ctx context.Context, params ...[]byte) error
	// GiveUp says why all its subscriptions have ended. They have no other way to fail.
	GiveUp(reason query.Reason, why string)
}

// A session is one caller's subscriptions. It makes one read at a time, so more of them do not take more of the gateway.
type session struct {
	*events
	ctx        context.Context // ends the session
	host       string
	subscriber Subscriber
	// hostTurns is taken before catchingUp. The host's sessions share it.
	hostTurns *semaphore.Weighted
	// wake is signalled when a subscription begins or ends.
	wake    chan struct{}
	pushing panics.Group

	mu      sync.Mutex
	active  []*subscription
	size    int // of those, and of those whose ID is on its way
	running bool
}

type subscription struct {
	watch
	past
	id string
	// opening is how the params of each of its events begin.
	opening []byte
	at      cursor
	ended   atomic.Bool
	// waited is how long its cursor has been stuck while the peers answered, up to its last failure, at failedAt.
	waited   time.Duration
	failedAt time.Time
}

type sessionKey struct{}

func (e *events) newSession(ctx context.Context, host string, hostTurns *semaphore.Weighted, subscriber Subscriber) *session {
	return &session{events: e, ctx: ctx, host: host, hostTurns: hostTurns, subscriber: subscriber, wake: make(chan struct{}, 1)}
}

func (e *events) sessionOf(ctx context.Context) (*session, error) {
	if s, ok := ctx.Value(sessionKey{}).(*session); ok {
		return s, nil
	} else if e.local != nil {
		return e.local, nil
	}
	return nil, jsonrpc.Errorf(jsonrpc.CodeMethodNotFound, "notifications not supported over HTTP; connect by WebSocket, or use eth_newFilter")
}

func (e *events) subscribe(ctx context.Context, p jsonrpc.Params) (any, error) {
	s, err := e.sessionOf(ctx)
	if err != nil {
		return nil, err
	}
	w, err := e.watchNamed(ctx, p)
	if err != nil {
		return nil, err
	}
	id := make(chain.Bytes, 16)
	_, _ = rand.Read(id) // it never fails
	id[0] |= 0x10        // for clients that keep it as a number
	sub := &subscription{watch: w, id: id.String(), opening: fmt.Appendf(nil, `{"subscription":"%v","result":`, id), at: cursorAt(position{block: w.first})}
	if !s.hold(w.size()) {
		return nil, query.Refuse(query.TooLarge, "one connection's subscriptions may have %d KiB of filters; end some, or open another", sessionSize>>10)
	}
	jsonrpc.OnAnswer(ctx, func(sent bool) { // so no event comes before the ID
		if sent {
			s.begin(sub)
		} else {
			s.hold(-w.size())
		}
	})
	return sub.id, nil
}

// watchNamed reads the arguments of eth_subscribe.
func (e *events) watchNamed(ctx context.Context, p jsonrpc.Params) (watch, error) {
	var (
		name  string
		asked logFilter
	)
	if err := p[:min(len(p), 1)].Read(1, &name); err != nil {
		return watch{}, err
	}
	switch name {
	case "newHeads":
		if err := p.Read(1, &name); err != nil {
			return watch{}, err
		}
		return e.watchBlocks(ctx, headEvents)
	case "logs":
		if err := p.Read(1, &name, &asked); err != nil {
			return watch{}, err
		}
		return e.watchLogs(ctx, asked)
	case "newPendingTransactions":
		return watch{}, errPending
	}
	return watch{}, jsonrpc.Errorf(jsonrpc.CodeMethodNotFound, "no %.100q subscription; there are newHeads and logs", name)
}

func (e *events) unsubscribe(ctx context.Context, p jsonrpc.Params) (any, error) {
	s, err := e.sessionOf(ctx)
	if err != nil {
		return nil, err
	}
	var id string
	if err := p.Read(1, &id); err != nil {
		return nil, err
	}
	s.mu.Lock()
	i := slices.IndexFunc(s.active, func(sub *subscription) bool { return strings.EqualFold(sub.id, id) })
	if i < 0 {
		s.mu.Unlock()
		return nil, jsonrpc.Errorf(jsonrpc.CodeServer, "subscription not found")
	}
	sub := s.active[i]
	s.mu.Unlock()
	jsonrpc.OnAnswer(ctx, func(sent bool) {
		if sent {
			s.end(sub)
		}
	})
	return true, nil
}

// hold reports whether the session has room for so many more bytes, and takes it.
func (s *session) hold(bytes int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.size+bytes > sessionSize && s != s.local {
		return false
	}
	s.size += bytes
	return true
}

func (s *session) begin(sub *subscription) {
	s.mu.Lock()
	defer s.mu.Unlock()
	sub.past = past{undecided: sub.first < sub.firstNew, heldUntil: time.Now().Add(pastHeld)}
	if s.active = append(s.active, sub); !s.running {
		s.running = true
		s.pushing.Go(s.push)
	}
	beat.Signal(s.wake)
}

func (s *session) end(sub *subscription) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !sub.ended.Swap(true) {
		s.active, s.size = slices.DeleteFunc(slices.Clone(s.active), func(other *subscription) bool { return other == sub }), s.size-sub.size()
	}
	beat.Signal(s.wake)
}

// giveUp ends every subscription, and says why.
func (s *session) giveUp(reason query.Reason, why string) {
	s.mu.Lock()
	subs := s.active
	s.mu.Unlock()
	for _, sub := range subs {
		s.end(sub)
	}
	s.subscriber.GiveUp(reason, why)
}

// round returns the subscriptions that have begun, and when to look again for others. If none is active, its caller must end.
func (s *session) round() (begun []*subscription, again time.Time, active bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	again = now.Add(pollEvery)
	for _, sub := range s.active {
		switch {
		case sub.fetching:
		case !sub.undecided || !now.Before(sub.heldUntil):
			sub.undecided, begun = false, append(begun, sub)
		case sub.heldUntil.Before(again):
			again = sub.heldUntil
		}
	}
	s.running = len(s.active) > 0
	return begun, again, s.running
}
