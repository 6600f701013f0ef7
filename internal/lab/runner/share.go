package runner

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"runtime/debug"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/beat"
	"github.com/larchain/tracewell/internal/history"
	"github.com/larchain/tracewell/internal/lab/catalog"
	"github.com/larchain/tracewell/internal/lab/fleet"
	"github.com/larchain/tracewell/internal/lab/plan"
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/lab/world"
	"github.com/larchain/tracewell/internal/larchain/archive"
	"github.com/larchain/tracewell/internal/larchain/ledger"
	"github.com/larchain/tracewell/internal/query"
)

// A Share is one machine's part of a run. Machines hear nothing from each
// other but the product's own traffic: the plan and the clock are all that
// they have in common.
type Share struct {
	Plan    *plan.Plan
	Spread  *plan.Spread
	Machine int
	Index   *archive.Index
	// Start is when the traffic begins. The load has until then.
	Start time.Time
	// From is the first block of its range that no earlier life counted as
	// stored. Those before it are not offered again, so a loss of them would show.
	From uint64
}

type share struct {
	*run
	Share
	txs     txHashes
	sampled []uint64 // blocks that its probe traces at the sweep
}

// txHashes has the hashes of the transactions in some blocks.
type txHashes map[uint64][][32]byte

func (t txHashes) TxHashes(block uint64) ([][32]byte, error) {
	if hashes, ok := t[block]; ok {
		return hashes, nil
	}
	return nil, query.ErrUnknown
}

// RunShare runs one machine's part. A machine that starts late, or again after
// a crash, takes up the plan at the present moment.
func RunShare(ctx context.Context, part Share, place world.World, out *record.Writer, log *slog.Logger) error {
	r := &run{world: place, history: out, log: log, start: part.Start, truth: catalog.New()}
	s := &share{run: r, Share: part, txs: txHashes{}}
	r.plan, r.hashes = s.ownPlan(), s.txs
	r.makeRoots(part.Index.Root)
	r.fleet = fleet.New(r.plan, place, out)
	r.fleet.Restrict(s.isHome)
	defer r.fleet.Close()
	r.feed = newFeed(r)
	r.feed.newest = r.plan.Blocks
	r.clients = newClients(r)
	r.watching, r.unwatch = context.WithCancel(ctx)
	defer r.stopWatching()

	if err := s.prepare(ctx); err != nil {
		return err
	}
	if err := r.fleet.Start(s.catchUp(), r.root().Marshal()); err != nil {
		return err
	}
	r.watchers.Go(s.watchPulse)
	if time.Now().Before(s.start) {
		if err := r.awaitJoins(ctx); err != nil {
			return err
		}
		s.reach(record.Joined)
	}
	group, running := errgroup.WithContext(ctx)
	loading, endLoad := context.WithDeadline(running, s.sweepTime())
	defer endLoad()
	group.Go(func() error {
		if err := s.publish(loading); !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
		return nil
	})
	group.Go(func() error { return s.traffic(running) })
	if err := group.Wait(); err != nil {
		return err
	}
	return s.sweep(ctx)
}

func (s *share) isHome(peer int) bool { return s.Spread.Homes[s.Plan.Cast[peer].Host] == s.Machine }

// ownPlan returns the plan with other machines' peers taken out of its steps.
func (s *share) ownPlan() *plan.Plan {
	own := *s.Plan
	own.Steps = nil
	for _, step := range s.Plan.Steps {
		forAll := len(step.Peers) == 0
		step.Peers = slices.DeleteFunc(slices.Clone(step.Peers), func(peer int) bool { return !s.isHome(peer) })
		if forAll || len(step.Peers) > 0 {
			own.Steps = append(own.Steps, step)
		}
	}
	return &own
}

// catchUp drops the steps that are past, keeps their lasting effects, and
// returns the peers that should be running.
func (s *share) catchUp() []int {
	up := map[int]bool{}
	for _, peer := range s.fleet.All() {
		up[peer] = peer < s.plan.Peers
	}
	for ; len(s.plan.Steps) > 0 && s.plan.Steps[0].At < time.Since(s.start); s.plan.Steps = s.plan.Steps[1:] {
		switch step := s.plan.Steps[0]; step.Do {
		case workload.Kill, workload.PowerLoss, plan.Leave, workload.Join, plan.Restart:
			for _, peer := range step.Peers {
				up[peer] = step.Do == workload.Join || step.Do == plan.Restart
			}
		case workload.Partition, plan.Heal, plan.Defect:
			_ = s.take(0, step) // these cannot fail
		}
	}
	if time.Now().After(s.start) {
		s.setWeather()
	}
	maps.DeleteFunc(up, func(_ int, running bool) bool { return !running })
	return slices.Sorted(maps.Keys(up))
}

func (s *share) reach(m record.Milestone) {
	s.log.Info(string(m))
	s.history.Add(record.Entry{Milestone: &m})
}

// prepare does the long computing before the peers start. Beside twenty busy
// ones, this process would get a twentieth of the processor.
func (s *share) prepare(ctx context.Context) (err error) {
	if err := s.learnHashes(ctx); err != nil {
		return fmt.Errorf("finding the hashes to ask for: %w", err)
	}
	f := s.feed
	f.addr, f.from = plan.RangeBridgeAddr(s.Machine), s.From
	if _, f.to = s.Spread.Range(s.Machine); f.from <= f.to && time.Now().Before(s.sweepTime()) {
		f.source, err = s.Index.Open(ctx, f.from, f.to)
	}
	s.reach(record.Prepared)
	return err
}

// publish runs a bridge for the machine's range, until every block is settled.
func (s *share) publish(ctx context.Context) (err error) {
	f := s.feed
	if f.source == nil {
		return nil
	}
	s.reach(record.Publishing)
	if err := f.start(); err != nil {
		return err
	}
	select {
	case <-f.ended:
		if err = f.failure(); err == nil {
			s.reach(record.Published)
		}
	case <-ctx.Done():
		err = ctx.Err()
	}
	f.stop()
	f.source, f.disk = nil, nil
	debug.FreeOSMemory() // the peers have better use for it
	return err
}

// sends reports whether a request is this machine's to send, and not past.
func (s *share) sends(since time.Duration) func(workload.Request) bool {
	return func(line workload.Request) bool {
		return s.Spread.HomeOfClient(line.Client) == s.Machine && line.At() >= since
	}
}

// learnHashes draws from the ledger's model the transactions of each block that
// the machine will ask for. That takes no execution.
func (s *share) learnHashes(ctx context.Context) error {
	const sweepTraces = 2
	from, to := s.Spread.Range(s.Machine)
	random := s.plan.Random("sweep", s.Machine)
	for range sweepTraces {
		s.sampled = append(s.sampled, from+random.Uint64N(to-from+1))
	}
	blocks, sends := slices.Clone(s.sampled), s.sends(time.Since(s.start))
	for _, line := range s.plan.Requests {
		if block := s.feed.resolve(line.Block); sends(line) && block <= s.plan.Blocks {
			blocks = append(blocks, block)
		}
	}
	slices.Sort(blocks)
	model, err := ledger.New(s.Index.Config())
	if err != nil {
		return err
	}
	for _, block := range slices.Compact(blocks) {
		if err := model.Skip(ctx, block-1-model.Number()); err != nil {
			return err
		}
		for _, tx := range model.Next() {
			s.txs[block] = append(s.txs[block], tx.Hash())
		}
	}
	return nil
}

func (s *share) traffic(ctx context.Context) error {
	s.clients.sends = s.sends(time.Since(s.start))
	const lead = 2 * time.Second
	if err := beat.Sleep(ctx, time.Until(s.start)-lead); err != nil {
		return err
	}
	if err := s.prepareTraffic(); err != nil {
		return err
	}
	s.watchers.Go(s.watchSample)
	return s.driveTraffic(ctx)
}

// sweepTime is when every machine begins its sweep.
func (s *share) sweepTime() time.Time {
	return s.start.Add(s.Plan.End() + s.plan.Deadline.Duration() + s.plan.Settle.Duration())
}

// A rootMaker returns the root file of a chain for a network.
type rootMaker func(shardBits uint8, hosts history.HostRule, bootstrap []string) *history.Root
