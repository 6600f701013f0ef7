// Package runner takes a workload through its four steps in a world: load,
// traffic, settle, and sweep. It records what happens, and judges nothing.
package runner

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/lab/catalog"
	"github.com/larchain/tracewell/internal/lab/fleet"
	"github.com/larchain/tracewell/internal/lab/plan"
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/lab/world"
	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

type run struct {
	plan    *plan.Plan
	world   world.World
	history *record.Writer
	log     *slog.Logger

	archive *archive.Archive // nil on one of several machines
	indexed bool
	hashes  interface {
		TxHashes(block uint64) ([][32]byte, error)
	}
	truth     *catalog.Catalog
	headers   *catalog.Headers
	roots     []*history.Root // by edition
	fleet     *fleet.Fleet
	publisher *publisher
	clients   *clients

	start time.Time     // of the traffic
	timed chan struct{} // closed when the freshness of the last new block is known
	// watchers run until the sweep, when unwatch ends their context.
	watchers sync.WaitGroup
	watching context.Context
	unwatch  context.CancelFunc

	// Only the goroutine that takes the plan's steps uses these, and then the sweep.
	partitions []plan.Step
	named      []uint64 // blocks that events aimed at
	forgeries  int
}

// Run runs a workload, and writes its history to out. An error means that the
// run could not be finished; a broken promise is for the report to find.
func Run(ctx context.Context, w *workload.Workload, place world.World, out io.Writer, log *slog.Logger) (err error) {
	if hosts := (w.Peers + w.PeersPerHost - 1) / w.PeersPerHost; hosts < minHosts {
		return fmt.Errorf("the workload has %d hosts, and no block can be stored on fewer than %d", hosts, minHosts)
	}
	r := &run{plan: plan.Make(w), world: place, log: log, indexed: w.NeedsIndex(), truth: catalog.New(), timed: make(chan struct{})}
	r.history = record.NewWriter(out, record.Run{Simulated: place.Simulated(), Scenario: w.Scenario})
	defer func() { err = errors.Join(err, r.history.Flush()) }()

	r.enter(record.Load)
	r.archive, err = archive.Open(ctx, archive.Config{Seed: w.Seed, BlockScale: w.BlockScale, StateScale: w.StateScale, Blocks: w.Blocks, Index: r.indexed, IndexFS: disktest.NewMem()})
	if err != nil {
		return err
	}
	defer r.archive.Close()
	r.hashes = r.archive
	r.makeRoots(r.archive.Root)
	r.headers = catalog.NewHeaders(r.roots[0], r.archive)
	r.fleet = fleet.New(r.plan, place, r.history)
	defer r.fleet.Close()
	r.publisher = newPublisher(r)
	place.SetConditions(world.Conditions{Links: plan.Links{Seed: w.Seed}, FirstPacket: w.FirstPacket.Duration()})
	defer r.publisher.stop()
	r.clients = newClients(r)
	defer r.clients.close()
	r.watching, r.unwatch = context.WithCancel(ctx)
	defer r.stopWatching()

	for _, step := range []func(context.Context) error{r.load, r.clients.age, r.traffic, r.settleAndSweep, r.clients.check} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) enter(phase record.Phase) {
	r.log.Info("starting the " + string(phase))
	r.history.Add(record.Entry{Phase: &phase})
}

func (r *run) stopWatching() {
	r.unwatch()
	r.watchers.Wait()
}

// makeRoots makes every root file now, so that all pin the chain as it is at the start.
func (r *run) makeRoots(root rootMaker) {
	for _, edition := range r.plan.Bootstrap {
		var bootstrap []string
		for _, addr := range edition {
			bootstrap = append(bootstrap, addr.String())
		}
		r.roots = append(r.roots, root(r.plan.Sharding(), r.plan.HostRule(), bootstrap))
	}
}

// root returns the root file that a newcomer gets now.
func (r *run) root() *history.Root {
	if r.start.IsZero() || time.Now().Before(r.start) {
		return r.roots[0]
	}
	return r.roots[min(int(time.Since(r.start)/r.plan.Renewal), len(r.roots)-1)]
}

func (r *run) prepareTraffic() error {
	var rolledBack []int
	for _, s := range r.plan.Steps {
		if s.Do == workload.Rollback {
			rolledBack = append(rolledBack, s.Peers...)
		}
	}
	if err := r.fleet.OnDisks(rolledBack, func(_ int, d world.Disk) error { return d.Snapshot() }); err != nil {
		return err
	}
	r.setConditions(limited)
	r.fleet.StartMetering()
	return nil
}

func (r *run) traffic(ctx context.Context) error {
	if err := r.prepareTraffic(); err != nil {
		return err
	}
	r.logHints()
	r.enter(record.Traffic)
	r.start = time.Now()
	r.archive.SetInterval(r.plan.BlockInterval())
	r.watchers.Go(r.watchUsage)
	if r.plan.BlockInterval() > 0 {
		stopped := make(chan struct{})
		defer close(stopped)
		r.watchers.Go(func() {
			defer close(r.timed)
			r.watchFreshness(stopped)
		})
	}
	defer r.archive.SetInterval(0)
	return r.driveTraffic(ctx)
}

// driveTraffic sends the requests and takes the steps.
func (r *run) driveTraffic(ctx context.Context) error {
	before := r.world.Process()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.clients.send(ctx) })
	group.Go(func() error { return r.takeSteps(ctx) })
	err := group.Wait()

	r.fleet.StopMetering()
	r.history.Add(record.Entry{Clients: &record.Clients{MaxStateBytes: r.clients.maxState(), Process: r.world.Process().Since(before)}})
	return err
}

// watchUsage measures the peers often enough to see a folder that swells and shrinks again.
func (r *run) watchUsage() {
	const shortest, measurements = 5 * time.Second, 200
	for n := 1; beat.Sleep(r.watching, max(shortest, r.plan.End()/measurements)) == nil; n++ {
		if totals := r.fleet.Measure(); n%6 == 0 {
			r.log.Info("running", "at", time.Since(r.start).Round(time.Second), "of", r.plan.End().Round(time.Second), "copies", totals.Items)
			r.logHints()
		}
	}
}
