package repair

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/beat"
	"github.com/larchain/tracewell/internal/item"
)

const (
	// lookTime is how long a look at the processors takes.
	lookTime = 200 * time.Millisecond
	// A look that finds them idle allows a ration of bytes for each idle
	// processor, up to maxRations.
	ration     = 1 << 20
	maxRations = 4
	// After one that finds them busy, the next waits about firstRest, and then
	// twice as long each time, up to longestRest.
	firstRest   = 500 * time.Millisecond
	longestRest = 4 * time.Second
	// A shard with scarceCopies or fewer is not paced: one host's death would leave a last copy, or none.
	scarceCopies = 2
	// One with under safeCopies is hurried, however busy the machine is.
	safeCopies = 5
)

// rationGaps holds, by a shard's copies, the longest that it goes without a ration.
var rationGaps = [item.Copies + 1]time.Duration{
	3: time.Second, 4: 2 * time.Second, 5: 6 * time.Second, 6: 9 * time.Second, 7: 11 * time.Second, 8: 20 * time.Second,
}

var errNoTime = errors.New("the machine is busy")

// A pace holds repair to the processor time that nothing else on the machine
// wants. Peers on one machine share it as stations share a radio channel: each
// listens before it takes its turn, and backs off at random. On a machine that is
// never idle, repair goes just fast enough for its deadlines. It is safe for concurrent use.
type pace struct {
	// idle is [Config.Idle].
	idle func() time.Duration
	// turn is held while spending, and so during a look. It guards credit.
	turn   chan struct{}
	credit int64

	mu                   sync.Mutex
	rest                 time.Duration // zero unless the last look was in vain
	restUntil, grantedAt time.Time
	// owed is the bytes a second at which every shard is whole by its deadline.
	owed float64
}

// owe sets the speed that repair keeps however busy the machine is. The backlog
// is what the unfinished shards lacked when they fell behind. A small one is
// soon cleared, since that cannot hold the machine up for long.
func (p *pace) owe(speed float64, backlog int64) {
	const smallBacklog, smallSpeed = 3 * ration, ration / 3
	if backlog <= smallBacklog && backlog > 0 {
		speed = max(speed, smallSpeed)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.owed = speed
}

// owedFor returns the speed that a shard needs, if it has lacked so many bytes for so long.
func owedFor(lacking int64, copies int, behind time.Duration) float64 {
	const leastLeft = 10 * time.Second
	deadline := time.Hour
	if copies < safeCopies {
		deadline = 20 * time.Second
	} else if copies < item.Copies {
		deadline = 3 * time.Minute
	}
	return float64(lacking) / max(deadline-behind, leastLeft).Seconds()
}

// wanted returns the share of a processor that must be idle for the sake of a
// shard with so many copies, and the longest that it goes without a ration.
// The caller holds p.mu.
func (p *pace) wanted(copies int) (idle float64, starved time.Duration) {
	if copies <= scarceCopies {
		return 0, 0
	}
	copies = min(copies, item.Copies)
	if starved = rationGaps[copies]; p.owed*starved.Seconds() > ration {
		starved = time.Duration(ration / p.owed * float64(time.Second))
	}
	return float64(copies-1) / 12, starved
}

// next returns when it is worth trying to spend on a shard with so many copies.
func (p *pace) next(copies int) time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	_, starved := p.wanted(copies)
	if latest := p.grantedAt.Add(starved); latest.Before(p.restUntil) {
		return latest
	}
	return p.restUntil
}

// held reports whether the machine was busy at the last look, if that was lately.
func (p *pace) held() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.rest > 0 && time.Since(p.restUntil) < longestRest
}

// spend returns nil if so many bytes may be fetched and checked now, for a
// shard with so many copies, and otherwise errNoTime.
func (p *pace) spend(ctx context.Context, bytes int64, copies int) error {
	if p.idle == nil || copies <= scarceCopies {
		return nil
	}
	select {
	case p.turn <- struct{}{}:
		defer func() { <-p.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if p.credit <= 0 {
		if time.Now().Before(p.next(copies)) {
			return errNoTime
		}
		began, before := time.Now(), p.idle()
		if err := beat.Sleep(ctx, lookTime); err != nil {
			return err
		}
		idle := float64(p.idle()-before) / float64(time.Since(began))
		rations := p.grant(idle, copies)
		if rations == 0 {
			return errNoTime
		}
		p.credit = max(p.credit, -ration/2) + int64(ration*rations)
	}
	p.credit -= bytes
	return nil
}

// grant notes how many processors a look found idle, and returns the rations that repair gets.
func (p *pace) grant(idle float64, copies int) float64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	enough, starved := p.wanted(copies)
	if last := p.grantedAt; idle >= enough {
		p.rest, p.grantedAt = 0, now
		return max(min(idle, maxRations), 1, p.owedRations(now.Sub(last)))
	}
	p.rest = min(max(2*p.rest, firstRest), longestRest)
	p.restUntil = now.Add(p.rest/2 + rand.N(p.rest))
	// Time in which nothing was wanted is not starvation, or every peer would take a ration at once.
	if p.rest == firstRest {
		p.grantedAt = now
	}
	waited := now.Sub(p.grantedAt)
	if waited < starved {
		return 0
	}
	p.grantedAt = now
	return max(p.owedRations(waited), 1)
}

// owedRations returns what the deadlines call for after a wait. A long wait
// earns no large burst. The caller holds p.mu.
func (p *pace) owedRations(waited time.Duration) float64 {
	const longestBurst = 2 * time.Second
	return min(p.owed*waited.Seconds()/ration, max(p.owed*longestBurst.Seconds()/ration, maxRations))
}
