// Package repair keeps every shard on eight hosts that prove it, with no
// coordinator.
//
// A peer looks after the shards that it holds. For each it walks outward from
// the shard's point, watches and audits the peers that it meets, and nudges
// those that should hold the shard and do not. A peer that is nudged makes the
// same walk, and if it agrees, pulls the shard. Holders compare tallies and
// pull what they lack, so each ends with the union of all.
// docs/protocol/repair.md has the rules.
package repair

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/beat"
	"github.com/larchain/tracewell/internal/fetch"
	"github.com/larchain/tracewell/internal/history"
	"github.com/larchain/tracewell/internal/holdings"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/placement"
	"github.com/larchain/tracewell/internal/routing"
	"github.com/larchain/tracewell/internal/store"
	"github.com/larchain/tracewell/internal/transport"
)

// Config is the parts of a peer that repair works with.
type Config struct {
	// Self is this peer. Its address tells which partners share its host.
	Self     transport.Contact
	Sharding item.Sharding
	Store    *store.Store
	Log      *history.Log
	Table    *routing.Table
	Member   *routing.Member
	Endpoint *transport.Endpoint
	// Verifier may be an [Indexer].
	Verifier item.Verifier
	Fetcher  *fetch.Fetcher
	// Hint is told the size of each partner's log.
	Hint func(from transport.Contact, size uint64)
	// Idle, if not nil, returns a running total of the time for which the
	// machine's processors have been idle. Repair then yields to other work.
	Idle   func() time.Duration
	Logger *slog.Logger
}

const (
	// A plan waits for more news to gather: leastPause after any from other
	// peers, and writePause after a write, of which there are many.
	leastPause = 200 * time.Millisecond
	writePause = time.Second
	// longestPause bounds how late a change goes unseen that nothing signals,
	// such as a far newcomer in the table.
	longestPause = 90 * time.Second
	// For resumeTime after a restart a peer copies no shard that it lacks, since its
	// partners may be starting too.
	resumeTime = 45 * time.Second
)

// A Repairer is one peer's part in repair. Its [Desk] is how the rest of the
// peer talks to it.
//
// One goroutine, in Run, owns all fields but the last group. It makes a plan
// whenever something has changed, and starts jobs for all that waits on the
// network or the disk. A job hands back a function that applies its outcome.
type Repairer struct {
	cfg  Config
	self transport.Contact
	desk *Desk

	now, wake time.Time // of the present plan, and the next at the latest
	shards    map[item.Shard]*shard
	partners  map[transport.ID]*partner
	contents  contentsCache
	horizon   horizon
	size      placement.Size
	cutOffAt  time.Time // zero unless most partners are silent
	retiring  bool
	growth    growth
	// Partners that are met before resumedUntil were probably heard in the peer's last life.
	resumedUntil time.Time
	audits       auditor
	inspector    inspector
	syncs        syncLoad
	polls        int // running
	proofs       int // running
	stats        Stats

	jobs     sync.WaitGroup
	outcomes chan func() bool
	pace     pace
	// pulling, rescuing and salvaging have a slot for each pull in flight.
	pulling, rescuing, salvaging chan struct{}
}

// New returns a repairer that is not yet running.
func New(cfg Config) *Repairer {
	return &Repairer{
		cfg:       cfg,
		self:      cfg.Self,
		desk:      newDesk(cfg),
		shards:    map[item.Shard]*shard{},
		partners:  map[transport.ID]*partner{},
		audits:    auditor{calmSince: time.Now()},
		inspector: inspector{rebuilt: map[item.Shard]bool{}},
		outcomes:  make(chan func() bool),
		pace:      pace{idle: cfg.Idle, turn: make(chan struct{}, 1)},
		pulling:   make(chan struct{}, maxPulls),
		rescuing:  make(chan struct{}, maxRescues),
		salvaging: make(chan struct{}, maxSalvagePulls),
	}
}

// Desk returns the repairer's desk.
func (r *Repairer) Desk() *Desk { return r.desk }

// Run repairs until ctx ends.
func (r *Repairer) Run(ctx context.Context) {
	defer r.jobs.Wait()
	r.growth = growth{at: time.Now(), began: time.Now()}
	if len(r.cfg.Store.Shards()) > 0 {
		r.resumedUntil = time.Now().Add(resumeTime)
	}
	timer := time.NewTimer(0)
	defer timer.Stop()
	soon := func(pause time.Duration) {
		if r.crowded() {
			pause = writePause
		}
		if at := time.Now().Add(pause); at.Before(r.wake) {
			r.wake = at
			timer.Reset(beat.Align(pause))
		}
	}
	for {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
			if wait := r.standAside(); wait > 0 {
				timer.Reset(wait)
				continue
			}
			r.plan(ctx)
			timer.Reset(beat.Align(max(time.Until(r.wake), leastPause)))
		case apply := <-r.outcomes:
			if apply() {
				soon(leastPause)
			}
		case <-r.cfg.Member.Changed():
			soon(leastPause)
		case <-r.desk.called:
			soon(leastPause)
		case <-r.desk.written:
			soon(writePause)
		case <-r.horizon.grown:
			r.horizon.grown = nil
			soon(writePause)
		}
	}
}

// start runs a job, applies its outcome in Run's goroutine, and has a new plan made.
func (r *Repairer) start(ctx context.Context, job func() (apply func())) {
	r.startQuiet(ctx, func() func() bool {
		apply := job()
		return func() bool {
			apply()
			return true
		}
	})
}

// startQuiet is start for a job whose outcome says whether it calls for a new plan.
func (r *Repairer) startQuiet(ctx context.Context, job func() (apply func() bool)) {
	r.jobs.Go(func() {
		select {
		case r.outcomes <- job():
		case <-ctx.Done():
		}
	})
}

// due reports whether a time has come. If not, there will be a plan when it does.
func (r *Repairer) due(t time.Time) bool {
	if t.After(r.now) && t.Before(r.wake) {
		r.wake = t
	}
	return !t.After(r.now)
}

// home returns the shard in whose part of the space this peer lies.
func (r *Repairer) home() item.Shard { return item.Shard(r.self.ID >> (64 - r.cfg.Sharding)) }

func (r *Repairer) remote(p *partner) holdings.Remote {
	return holdings.Remote{Endpoint: r.cfg.Endpoint, Sharding: r.cfg.Sharding, Peer: p.contact}
}
