package census

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/replica/audit"
)

const (
	// Each probeEvery, probedPeers are pinged. The quickest shows the line, so a few slow ones cannot feign a queue.
	probeEvery  = 500 * time.Millisecond
	probedPeers = 3
	// longQueue is a wait, beyond the round trip, that a line with room does not cause.
	longQueue = 200 * time.Millisecond
	// narrowing is how many times more of the line a question gets at its next try.
	narrowing = 4
	// widenAfter is how many probes in a row must find room for twice as many questions to be asked at once.
	widenAfter = 20
)

var errOwnLine = fmt.Errorf("%w: this machine's line is too slow, or was cut off", ErrUnclear)

// A line shares the taker's own downlink among the questions of one census, so that no peer is blamed for it.
type line struct {
	endpoint *transport.Endpoint
	// slots has [parallel] of them. A question that holds all is alone.
	slots *semaphore.Weighted
	// asking counts the questions under way.
	asking atomic.Int32
	// giveUp ends the census.
	giveUp context.CancelCauseFunc

	mu    sync.Mutex
	state lineState
}

type lineState struct {
	// share is the slots that a new question takes.
	share int64
	// up is the time in which probes were answered, and clear that in which they also found room.
	up, clear time.Duration
	streak    int // of probes that found room
	// speed is the best that has been seen, in bytes a second. No peer can lower it.
	speed int
}

func newLine(endpoint *transport.Endpoint, giveUp context.CancelCauseFunc) *line {
	return &line{endpoint: endpoint, slots: semaphore.NewWeighted(parallel), giveUp: giveUp, state: lineState{share: 1}}
}

// watch probes the line through some peers until ctx ends.
func (l *line) watch(ctx context.Context, peers []transport.Contact) {
	var pings sync.WaitGroup
	defer pings.Wait()
	for received := l.endpoint.Stats().Received; beat.Sleep(ctx, probeEvery) == nil; {
		// A short queue drops replies, and delays no ping. With few questions, or a lower speed, that may be only a slow peer's.
		came := l.endpoint.Stats().Received - received
		speed := max(l.now().speed, l.endpoint.Downlink())
		loaded := l.asking.Load() > narrowing && speed > audit.MinSpeed/4 && float64(came) > probeEvery.Seconds()*float64(speed)/2
		received += came
		var answered, roomy sync.Once
		for range probedPeers {
			pings.Go(func() {
				if wait, err := l.ping(ctx, peers[rand.IntN(len(peers))]); err == nil {
					room := wait < longQueue && !loaded && !l.endpoint.DownlinkFull()
					if answered.Do(func() { l.noteAnswer(room) }); room {
						roomy.Do(l.noteRoom)
					}
				}
			})
		}
	}
}

// ping returns how much longer than its round trip a peer takes to answer.
func (l *line) ping(ctx context.Context, c transport.Contact) (time.Duration, error) {
	rtt, _ := l.endpoint.RTT(c.Addr)
	began := time.Now()
	err := routing.Ping(ctx, l.endpoint, c)
	return time.Since(began) - cmp.Or(rtt, transport.AssumedRTT), err
}

func (l *line) noteAnswer(room bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := &l.state
	if s.up, s.speed = s.up+probeEvery, max(s.speed, l.endpoint.Downlink()); !room {
		s.streak = 0
	}
}

func (l *line) noteRoom() {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := &l.state
	if s.clear, s.streak = s.clear+probeEvery, s.streak+1; s.streak == widenAfter {
		s.share, s.streak = max(s.share/2, 1), 0
	}
}

// narrow has new questions take so many slots, but never all: each has a try in company before its last.
func (l *line) narrow(share int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.state.share = max(l.state.share, min(share, parallel/2))
}

func (l *line) now() lineState {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.state
}

// ask puts a question. While it comes to nothing on a line that lacks room, it is put again among fewer
// others. If the line cannot even carry it alone, the census ends. So any other error is the peers' doing.
func (l *line) ask(ctx context.Context, question func() error) error {
	for share := int64(1); ; {
		held, err := l.acquire(ctx, share)
		if err != nil {
			return err
		}
		before, began := l.now(), time.Now()
		l.asking.Add(1)
		err = question()
		l.asking.Add(-1)
		after, took := l.now(), time.Since(began)
		lacked := func(had time.Duration) bool { return took-had > max(took/4, 2*probeEvery) }
		maybeScarce := unfinished(err) && lacked(after.clear-before.clear)
		if share = min(held*narrowing, parallel); maybeScarce {
			l.narrow(share)
		}
		if l.slots.Release(held); !maybeScarce {
			return err
		}
		if held == parallel {
			if lacked(after.up-before.up) || after.speed < 2*audit.MinSpeed {
				l.giveUp(errOwnLine)
			}
			return err
		}
	}
}

// acquire takes no fewer than some slots, nor than a new question's share by the time that they are free.
func (l *line) acquire(ctx context.Context, slots int64) (int64, error) {
	for {
		slots = max(slots, l.now().share)
		if err := l.slots.Acquire(ctx, slots); err != nil || slots >= l.now().share {
			return slots, err
		}
		l.slots.Release(slots)
	}
}

// unfinished reports whether a full line can cause an error. A peer resets a reply that has waited too long for its caller.
func unfinished(err error) bool {
	return audit.IsLate(err) || errors.Is(err, fetch.ErrUnavailable) || errors.Is(err, fetch.ErrNoTurn) || errors.Is(err, transport.ErrReset)
}
