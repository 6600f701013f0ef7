package logsync

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/recent"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
)

const (
	// fanOut is the number of peers that are told of each checkpoint. Four
	// reach 98% of a network, and the rest hear from a neighbour's status.
	fanOut = 4
	// A draw is among evenDraw peers around a random point. The nearest would not do:
	// those in crowded parts of the space would hardly ever be told anything.
	evenDraw = 32
	// announceGap is the least time between two rounds of announcements, so that a burst of checkpoints makes one.
	announceGap = 250 * time.Millisecond

	// A pull that is slower than hedgeAfter, which is two of the longest round trips, gets a rival, up to maxPulls.
	hedgeAfter = 700 * time.Millisecond
	maxPulls   = 4
	maxLeads   = 16
	// shunFor is how long the leads of a node are ignored after one came to nothing.
	shunFor = 10 * time.Second

	// With no lead to go by, a log that lacks something asks a random peer
	// every eagerPoll at first, and any log every idlePoll.
	eagerPoll = 500 * time.Millisecond
	idlePoll  = 30 * time.Second
	// scrubEvery is the pause between two passes over the log's files.
	scrubEvery = 6 * time.Hour
)

// Config sets up a [Syncer].
type Config struct {
	Log *history.Log
	// Table supplies the peers to tell and to ask.
	Table *routing.Table
	// Source, if not nil, has every epoch. A bridge has one, and answers from it
	// those peers that missed the end of an epoch while no bridge was running.
	Source history.Feed
	// RecoverHashes, if not nil, returns what the node's stored items show of an epoch, or nil. It may be slow.
	RecoverHashes func(epoch uint64) *RecoveredHashes
	// Fetch, if not nil, reads the header hashes in an epoch's item from its holders.
	Fetch func(ctx context.Context, epoch uint64) ([][32]byte, error)
	// Logger, if not nil, is told of conflicting checkpoints and failed writes.
	Logger *slog.Logger
}

// A Syncer keeps one log current, and serves it. Route [Types] to it, and call Run.
type Syncer struct {
	cfg           Config
	wake          chan struct{}
	lacks         chan struct{} // is signalled at each poll at which an epoch is missing
	epochRecovery *epochRecovery
	// unsaved says that the last save failed. Only Run touches it.
	unsaved bool
	scrubAt time.Time // only Run touches it

	mu      sync.Mutex
	leads   []lead
	shunned *recent.Map[netip.AddrPort, time.Time] // until
	asked   *recent.Map[netip.AddrPort, time.Time] // when an announcement with nothing new last became a lead
	chosen  *recent.Map[netip.AddrPort, time.Time] // when it last became a partner
}

// A lead is a node's claim to have a log of some size. One of size 0 is followed whatever the log's own.
type lead struct {
	from transport.Contact
	size uint64
}

// New returns a Syncer that is not yet running.
func New(cfg Config) *Syncer {
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	return &Syncer{
		cfg: cfg, wake: make(chan struct{}, 1), lacks: make(chan struct{}, 1), epochRecovery: newEpochRecovery(cfg.RecoverHashes),
		shunned: recent.New[netip.AddrPort, time.Time](64), asked: recent.New[netip.AddrPort, time.Time](64),
		chosen: recent.New[netip.AddrPort, time.Time](64),
	}
}

// Heard says that a node claims a log of some size. It never blocks.
func (s *Syncer) Heard(from transport.Contact, size uint64) {
	if size <= s.cfg.Log.Size() {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if until, _ := s.shunned.Get(from.Addr); time.Now().Before(until) {
		return
	}
	s.addLead(lead{from, size})
}

// announced is Heard, but a log that misses epochs also asks a node that has nothing newer: that may be a bridge, which nobody polls.
func (s *Syncer) announced(from transport.Contact, size uint64) {
	if size > s.cfg.Log.Size() || len(s.cfg.Log.Missing()) == 0 {
		s.Heard(from, size)
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if at, _ := s.asked.Get(from.Addr); time.Since(at) > idlePoll {
		s.asked.Put(from.Addr, time.Now())
		s.addLead(lead{from: from})
	}
}

func (s *Syncer) addLead(next lead) {
	// One lead an address, and the oldest makes way, so no few nodes can crowd out the rest.
	s.leads = slices.DeleteFunc(s.leads, func(l lead) bool { return l.from.Addr.Addr() == next.from.Addr.Addr() })
	s.leads = append(s.leads[max(len(s.leads)+1-maxLeads, 0):], next)
	beat.Signal(s.wake)
}

// nextLead takes a lead that is still news, at random.
func (s *Syncer) nextLead() (lead, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.leads = slices.DeleteFunc(s.leads, func(l lead) bool { return l.size > 0 && l.size <= s.cfg.Log.Size() })
	if len(s.leads) == 0 {
		return lead{}, false
	}
	i := rand.IntN(len(s.leads))
	l := s.leads[i]
	s.leads = slices.Delete(s.leads, i, i+1)
	return l, true
}

// Run follows leads, polls, announces and saves the log until ctx ends, and
// then saves it once more.
func (s *Syncer) Run(ctx context.Context, c routing.Caller) {
	var tasks sync.WaitGroup
	defer s.save()
	defer tasks.Wait()
	for range fanOut {
		tasks.Go(func() { s.tell(ctx, c) })
	}
	tasks.Go(func() { s.fetchEpochs(ctx) })

	slots := make(chan struct{}, maxPulls)
	start := func(l lead) {
		done := make(chan struct{})
		select {
		case slots <- struct{}{}:
		case <-ctx.Done():
			return
		}
		tasks.Go(func() {
			s.pull(ctx, c, l)
			<-slots
			close(done)
		})
		select {
		case <-done:
		case <-time.After(hedgeAfter):
		}
	}
	poll, pause := time.NewTimer(0), eagerPoll
	defer poll.Stop()
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-s.wake:
			if l, ok := s.nextLead(); ok {
				start(l)
				beat.Signal(s.wake)
			}
		case <-poll.C:
			s.scrub()
			s.save()
			if len(s.cfg.Log.Missing()) > 0 {
				beat.Signal(s.lacks)
			}
			peer, ok := s.drawNear(rand.Uint64(), evenDraw)
			if ok {
				start(lead{from: peer})
			}
			if s.cfg.Log.Pinned() && len(s.cfg.Log.Missing()) == 0 && ok {
				pause = eagerPoll
				poll.Reset(beat.Align(idlePoll/2 + rand.N(idlePoll)))
			} else {
				poll.Reset(beat.Align(pause))
				pause = min(pause+pause/8, idlePoll)
			}
		}
	}
}

// save logs only the first of a run of failures, since a dead disk fails for every block.
func (s *Syncer) save() {
	err := s.cfg.Log.Maintain()
	if err != nil && !s.unsaved {
		s.cfg.Logger.Warn("cannot save history", "err", err)
	}
	s.unsaved = err != nil
}

// scrub goes on with the pass over the log's files, if one is due, or may make room for a save that has failed.
func (s *Syncer) scrub() {
	if time.Now().Before(s.scrubAt) && !s.unsaved {
		return
	}
	passed, err := s.cfg.Log.Scrub()
	if err != nil && !s.unsaved {
		s.cfg.Logger.Warn("cannot mend history", "err", err)
	}
	if passed {
		s.scrubAt = time.Now().Add(scrubEvery)
	}
}

func (s *Syncer) pull(ctx context.Context, c routing.Caller, l lead) {
	log := s.cfg.Log
	err := Pull(ctx, c, l.from, log)
	if errors.Is(err, history.ErrConflict) {
		s.cfg.Logger.Error("refused a checkpoint", "from", l.from.Addr, "err", err)
	}
	if l.size == 0 && err == nil {
		s.epochRecovery.recoverHashes(ctx, c, l.from, log)
	}
	if log.Size() < l.size {
		s.mu.Lock()
		s.shunned.Put(l.from.Addr, time.Now().Add(shunFor))
		s.mu.Unlock()
	}
}

// tell announces each new checkpoint to one partner, until that one fails: a
// first call costs a key exchange and a round trip more than a later one.
func (s *Syncer) tell(ctx context.Context, c routing.Caller) {
	var partner transport.Contact
	for ctx.Err() == nil {
		grown := s.cfg.Log.Grown()
		for tries := 0; tries < 3 && s.cfg.Log.Size() > 0; tries++ {
			// Changing now and then lets newcomers be told too.
			if !partner.Addr.IsValid() || rand.IntN(64) == 0 {
				partner = s.nextPartner()
			}
			if !partner.Addr.IsValid() || Announce(ctx, c, partner, s.cfg.Log.Size()) == nil {
				break
			}
			partner = transport.Contact{}
		}
		if beat.Sleep(ctx, announceGap) != nil {
			return
		}
		// If nobody has been told, it tries again: no one polls a peer behind a router, which may have the only log.
		// Nor does anyone poll a bridge, so that goes on telling others: they may be back with older disks.
		var retry <-chan time.Time
		if !partner.Addr.IsValid() || s.cfg.Source != nil {
			retry = time.After(beat.Align(idlePoll))
		}
		select {
		case <-ctx.Done():
		case <-grown:
		case <-retry:
			partner = transport.Contact{}
		}
	}
}

// fetchEpochs reads the items of missing epochs in random order, apart from the pulls, so that no search holds up a checkpoint.
// After one that is not found it waits for the next poll, since nobody may have it.
func (s *Syncer) fetchEpochs(ctx context.Context) {
	for log := s.cfg.Log; s.cfg.Fetch != nil; {
		select {
		case <-ctx.Done():
			return
		case <-s.lacks:
		}
		missing := log.Missing()
		for _, i := range rand.Perm(len(missing)) {
			hashes, err := s.cfg.Fetch(ctx, missing[i])
			if err != nil || len(hashes) != history.EpochSize || !log.Rebuild(missing[i], (*RecoveredHashes)(hashes)) {
				break
			}
		}
	}
}

// nextPartner draws among the peers that have waited longest for their turn, so that a small network's are all told. It may find none.
func (s *Syncer) nextPartner() transport.Contact {
	near := s.cfg.Table.Nearest(rand.Uint64(), evenDraw)
	if len(near) == 0 {
		return transport.Contact{}
	}
	rand.Shuffle(len(near), func(i, j int) { near[i], near[j] = near[j], near[i] })
	s.mu.Lock()
	defer s.mu.Unlock()
	next := slices.MinFunc(near, func(a, b transport.Contact) int {
		atA, _ := s.chosen.Get(a.Addr)
		atB, _ := s.chosen.Get(b.Addr)
		return atA.Compare(atB)
	})
	s.chosen.Put(next.Addr, time.Now())
	return next
}

func (s *Syncer) drawNear(point uint64, among int) (transport.Contact, bool) {
	near := s.cfg.Table.Nearest(point, among)
	if len(near) == 0 {
		return transport.Contact{}, false
	}
	return near[rand.IntN(len(near))], true
}
