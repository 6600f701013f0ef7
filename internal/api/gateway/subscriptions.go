package gateway

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/base/jsonrpc"
	"github.com/larchain/tracewell/internal/base/panics"
	"github.com/larchain/tracewell/internal/chain"
)

const (
	// pollEvery is how often the newest block is asked for while anybody is subscribed. Peers and gateways announce none.
	pollEvery = 2 * time.Second
	// sessionSize bounds the filters of one socket's subscriptions. It is about 180 usual ones.
	sessionSize = 64 << 10
	// pushSize bounds the events that a session holds while it sends them.
	pushSize = 2 << 20
	// maxCatchingUp sessions search at once. One call can ask for the whole chain, and nobody waits for its answer to ask again.
	maxCatchingUp = 4
	// hostCatchingUp of them may be one host's, so that its sockets can neither take every turn nor fill the line for one.
	hostCatchingUp = maxCatchingUp - 1
)

// A Notify sends one event: the JSON of the params of "eth_subscription". It may wait, as ctx's task. After an error it is not called again.
type Notify func(ctx context.Context, params []byte) error

// A session is one caller's subscriptions. It reads for one at a time, so more of them do not take more of the gateway.
type session struct {
	*events
	ctx    context.Context // ends the session
	host   string
	notify Notify
	// hostTurns is taken before catchingUp. The host's sessions share it.
	hostTurns *semaphore.Weighted
	// giveUp, unless it is nil, ends the session and tells its caller why. A subscription has no other way to fail.
	giveUp func(why string)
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
	id    string
	at    cursor
	ended atomic.Bool
}

type sessionKey struct{}

func (e *events) newSession(ctx context.Context, host string, hostTurns *semaphore.Weighted, notify Notify) *session {
	return &session{events: e, ctx: ctx, host: host, hostTurns: hostTurns, notify: notify, wake: make(chan struct{}, 1)}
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
	sub := &subscription{watch: w, id: id.String(), at: w.start()}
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
		w, err := e.watchLogs(ctx, asked)
		// A caller that has lost its socket can go on where it was. But go-ethereum's client sends 0 when its user has named no block.
		if w.from != open && w.from > 0 {
			w.first = w.from
		}
		return w, err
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

// round returns the subscriptions. If there are none, its caller must end.
func (s *session) round() []*subscription {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.running = len(s.active) > 0
	return s.active
}

// push gives each subscription a page in turn, until none is left or the session has ended. A page that is refused is tried again after the next poll,
// unless it is one block that is too large.
func (s *session) push() {
	for subs := s.round(); len(subs) > 0 && s.ctx.Err() == nil; subs = s.round() {
		newest, due := s.tip.get(s.ctx, s.events)
		moved := false
		for _, sub := range subs {
			before := sub.at.next
			if before > min(newest, sub.last) || sub.ended.Load() {
				continue
			}
			if err := s.pushPage(sub, newest); err != nil {
				return
			}
			moved = moved || sub.at.next > before
		}
		if !moved {
			select {
			case <-time.After(time.Until(due)):
			case <-s.wake:
			case <-s.ctx.Done():
			}
		}
	}
}

// pushPage fails only if the session is over.
func (s *session) pushPage(sub *subscription, newest uint64) error {
	endTurn := func() {}
	if min(newest, sub.last)-sub.at.next >= nearBlocks {
		if err := s.hostTurns.Acquire(s.ctx, 1); err != nil {
			return err
		} else if err := s.catchingUp.Acquire(s.ctx, 1); err != nil {
			s.hostTurns.Release(1)
			return err
		}
		endTurn = func() {
			s.catchingUp.Release(1)
			s.hostTurns.Release(1)
		}
	}
	ctx, deadline := s.ctx, time.Now().Add(s.server.Timeout)
	if s.server.Budget != nil {
		ctx, _ = s.server.Budget.Start(ctx, s.host, deadline)
	}
	task := budget.From(ctx)
	defer task.End()
	timed, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	p, texts := page{cursor: sub.at}, [][]byte(nil)
	err := panics.Catch(func() (err error) {
		if p, err = s.read(timed, sub.watch, sub.at, newest, pushSize); err == nil {
			texts, err = sub.encode(task, p)
		}
		return err
	})
	endTurn()
	if bug, ok := errors.AsType[*panics.Error](err); ok {
		log.Print(bug)
	}
	if s.giveUp != nil && sub.at.span == 1 && (errors.Is(err, query.TooLarge) || errors.Is(err, budget.ErrTooLarge)) {
		task.End()
		s.giveUp(fmt.Sprintf("%s: the events of block %d cannot be had; subscribe from the next", string(query.TooLarge), sub.at.next))
		return err
	}
	if sub.at.span = p.span; err == nil && task.Commit() == nil {
		for _, text := range texts {
			if sub.ended.Load() {
				break
			} else if err := s.notify(ctx, text); err != nil {
				return err
			}
		}
		sub.at = p.cursor
	}
	return s.ctx.Err()
}

// encode returns the params of each event's message. It comes before any is sent, so that a refusal cannot cut a page.
func (sub *subscription) encode(task *budget.Task, p page) (texts [][]byte, err error) {
	const hexCopies = 2
	if err := task.Take(hexCopies * p.size); err != nil {
		return nil, err
	}
	err = task.Run(p.size, func() error {
		for _, event := range p.events {
			text, err := json.Marshal(struct {
				Subscription string `json:"subscription"`
				Result       any    `json:"result"`
			}{sub.id, event})
			if err = errors.Join(err, task.Tick(len(text), 0)); err != nil {
				return err
			}
			texts = append(texts, text)
		}
		return nil
	})
	return texts, err
}

// A tip is the newest final block, which all sessions ask for together.
type tip struct {
	// turn is held during a poll.
	turn   *semaphore.Weighted
	newest uint64
	due    time.Time
}

// get returns the newest block that is known, and when it will next be asked for.
func (t *tip) get(ctx context.Context, e *events) (uint64, time.Time) {
	if t.turn.Acquire(ctx, 1) != nil {
		return 0, time.Time{}
	}
	defer t.turn.Release(1)
	if !time.Now().Before(t.due) {
		timed, cancel := context.WithTimeout(ctx, e.server.Timeout)
		defer cancel()
		if newest, err := e.newestFinal(timed); err == nil {
			t.newest = newest
		}
		if ctx.Err() == nil { // else this session has ended, and the next must ask in its place
			t.due = time.Now().Add(pollEvery)
		}
	}
	return t.newest, t.due
}
