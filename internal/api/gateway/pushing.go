package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/base/panics"
)

const (
	// pollEvery is how often the newest block is asked for while anybody is subscribed. Peers and gateways announce none.
	pollEvery = 2 * time.Second
	// pushSize bounds the events that a session holds while it sends them.
	pushSize = 2 << 20
	// maxCatchingUp sessions search at once. One call can ask for the whole chain, and nobody waits for its answer to ask again.
	maxCatchingUp = 4
	// hostCatchingUp of them may be one host's, so that its sockets can neither take every turn nor fill the line for one.
	hostCatchingUp = maxCatchingUp - 1
	// A subscription gives up on a block that has failed for longestWait while the peers answered. Nothing tells a block that is lost from one that
	// is late, and only its end can tell a subscriber. But libraries do not go on from there, so it waits for as long as a final block may take to be stored.
	longestWait = 30 * time.Minute
)

// push gives each group of subscriptions a page in turn, until none is left or the session has ended.
func (s *session) push() {
	for s.ctx.Err() == nil {
		subs, again, active := s.round()
		if !active {
			return
		}
		now := s.tip.get(s.ctx, s.events)
		if reason := lasting(now.err); reason != "" {
			s.giveUp(reason, "no new block can be trusted")
			continue
		}
		moved := false
		for _, group := range s.groups(subs, now.newest) {
			before := group[0].at.position
			if err := s.pushPage(group, now); err != nil {
				return
			}
			moved = moved || before.before(group[0].at.position)
		}
		if !moved {
			select {
			case <-time.After(min(time.Until(now.due), time.Until(again))):
			case <-s.wake:
			case <-s.ctx.Done():
			}
		}
	}
}

// groups returns the subscriptions that have blocks to read. Those that can share one read are together.
func (s *session) groups(subs []*subscription, newest uint64) (groups [][]*subscription) {
	type alike struct {
		kind eventKind
		last uint64
		position
	}
	var together [][]*subscription
	places := map[alike]int{}
	for _, sub := range subs {
		if key := (alike{sub.kind, sub.last, sub.at.position}); sub.at.block <= min(newest, sub.last) {
			if _, ok := places[key]; !ok {
				places[key], together = len(together), append(together, nil)
			}
			together[places[key]] = append(together[places[key]], sub)
		}
	}
	for _, group := range together {
		if first := group[0]; !s.searches(first.kind, len(group), first.at, min(newest, first.last)) {
			groups = append(groups, group)
			continue
		}
		for i := range group {
			groups = append(groups, group[i:i+1])
		}
	}
	return groups
}

// pushPage fails only if the session is over.
func (s *session) pushPage(group []*subscription, now poll) error {
	watches, at, wanted := make([]watch, len(group)), group[0].at, false
	for i, sub := range group {
		watches[i], wanted = sub.watch, wanted || !sub.ended.Load()
	}
	if !wanted {
		return nil
	}
	endTurn := func() {}
	if min(now.newest, watches[0].last)-at.block >= nearBlocks {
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
	p, texts := page{cursor: at}, [][]byte(nil)
	err := panics.Catch(func() (err error) {
		if p, err = s.read(timed, s.host, watches, at, now.newest, pushSize); err == nil {
			texts, err = encodeEvents(task, p)
		}
		return err
	})
	endTurn()
	if err == nil {
		err = task.Commit()
	}
	if err != nil {
		task.End()
		s.failed(group, p.rewound(at.position), now, err)
		return s.ctx.Err()
	}
	for i, text := range texts {
		for _, w := range p.events[i].watches {
			if sub := group[w]; sub.ended.Load() {
				continue
			} else if err := s.subscriber.Notify(ctx, sub.opening, text, []byte("}")); err != nil {
				return err
			}
		}
	}
	for _, sub := range group {
		sub.at, sub.waited, sub.failedAt = p.cursor, 0, time.Time{}
	}
	return s.ctx.Err()
}

// failed ends the session's subscriptions, unless a later try may do better.
func (s *session) failed(group []*subscription, at cursor, now poll, err error) {
	if bug, ok := errors.AsType[*panics.Error](err); ok {
		log.Print(bug)
	}
	var waited time.Duration
	for _, sub := range group {
		if now.err == nil && !sub.failedAt.IsZero() {
			sub.waited += time.Since(sub.failedAt)
		}
		sub.at, sub.failedAt, waited = at, time.Now(), max(waited, sub.waited)
	}
	switch reason := lasting(err); {
	case reason == query.TooLarge:
		s.giveUp(reason, fmt.Sprintf("the events of block %d cannot be had; subscribe from the next", at.block))
	case reason != "":
		s.giveUp(reason, fmt.Sprintf("the events of block %d cannot be had with this root file", at.block))
	case waited >= longestWait:
		s.giveUp(query.Unavailable, fmt.Sprintf("the events of block %d cannot be had now; subscribe from it later", at.block))
	}
}

// encodeEvents comes before any event is sent, so that a refusal cannot cut a page.
func encodeEvents(task *budget.Task, p page) (texts [][]byte, err error) {
	if err := task.Take(p.size); err != nil {
		return nil, err
	}
	err = task.Run(p.size, func() error {
		for _, event := range p.events {
			text, err := json.Marshal(event.value)
			if err = errors.Join(err, task.Tick(len(text), 0)); err != nil {
				return err
			}
			texts = append(texts, text)
		}
		return nil
	})
	return texts, err
}

// A poll is the newest final block that is known, how the last question for it has ended, and when the next is due.
type poll struct {
	newest uint64
	err    error
	due    time.Time
}

// A tip is the poll that all sessions share.
type tip struct {
	// turn is held while the peers are asked.
	turn *semaphore.Weighted
	last poll
}

func (t *tip) get(ctx context.Context, e *events) poll {
	if t.turn.Acquire(ctx, 1) != nil {
		return poll{}
	}
	defer t.turn.Release(1)
	if !time.Now().Before(t.last.due) {
		timed, cancel := context.WithTimeout(ctx, e.server.Timeout)
		defer cancel()
		newest, err := e.newestFinal(timed)
		if t.last.err = err; err == nil {
			t.last.newest = newest
		}
		if ctx.Err() == nil { // else this session has ended, and the next must ask in its place
			t.last.due = time.Now().Add(pollEvery)
		}
	}
	return t.last
}
