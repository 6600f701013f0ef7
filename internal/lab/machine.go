package lab

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/lab/gauge"
	"github.com/larchain/tracewell/internal/lab/merge"
	"github.com/larchain/tracewell/internal/lab/plan"
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/lab/reference"
	"github.com/larchain/tracewell/internal/lab/report"
	"github.com/larchain/tracewell/internal/lab/runner"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/lab/world"
	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// MachinesFile is where a merge leaves the figures that only a run on several machines has.
const MachinesFile = "machines.json"

// A Machine is one of several that share a run. All of them must be given the
// same values, but for Self and Dir.
type Machine struct {
	Workload *workload.Workload
	Index    *archive.Index
	// Addrs has every machine's address, and Self is this one's place among them.
	Addrs     []netip.Addr
	Self      int
	FirstPort uint16
	// Dir keeps the peers' data and the machine's history. On the folder of an
	// earlier start, the machine carries on. The traffic waits for [merge.SetStart] on it.
	Dir string
	// AwaitLoad has the bridge wait for it too, so that all start together.
	AwaitLoad bool
	// Profiles, if not empty, is a folder for CPU and heap profiles of this process and of the peers.
	Profiles string
	// Reached, if not nil, is told of each milestone.
	Reached func(record.Milestone)
	// Command starts a process that calls [world.ServeChild].
	Command []string
}

// Run runs the machine's part of the workload, up to the end of its sweep.
func (m Machine) Run(ctx context.Context, log *slog.Logger) (err error) {
	if m.Self < 0 || m.Self >= len(m.Addrs) {
		return fmt.Errorf("there is no machine %d among %d, which count from 0", m.Self, len(m.Addrs))
	}
	if err := reference.Fits(m.Workload, m.Index); err != nil {
		return err
	}
	part := runner.Share{Plan: plan.Make(m.Workload), Machine: m.Self, Index: m.Index, AwaitLoad: m.AwaitLoad}
	part.Start = func(stage record.Stage) (time.Time, error) { return merge.Start(m.Dir, stage) }
	if part.Spread, err = part.Plan.Spread(len(m.Addrs)); err != nil {
		return err
	}
	part.Lines, part.IDs = len(m.Workload.Requests), part.Plan.Keep(part.Spread, m.Self)
	m.Workload = part.Plan.Workload // which lets the other machines' requests be freed
	machines, err := world.NewMachines(part.Spread, m.Addrs, m.FirstPort)
	if err != nil {
		return err
	}
	folder, err := disk.Open(m.Dir) // keeps a second run out
	if err != nil {
		return err
	}
	defer folder.Close()
	if err := merge.MarkStart(m.Dir); err != nil {
		return err
	}
	var file *os.File // its lock tells that the machine runs, so it is closed last
	defer func() {
		if err = errors.Join(err, merge.MarkEnd(m.Dir, err)); file != nil {
			err = errors.Join(err, file.Close())
		}
	}()
	self := record.Machine{Index: m.Self, Of: len(m.Addrs), Zero: time.Now().UnixMilli()}
	earlier, err := merge.Collect(m.Dir)
	if err != nil {
		return err
	}
	if earlier.Lives > 0 && (earlier.Machine.Index != self.Index || earlier.Machine.Of != self.Of) {
		return fmt.Errorf("%s belongs to another run or machine: give this one an empty folder", m.Dir)
	}
	part.Published = earlier.Has(record.Published)
	for _, addr := range m.Addrs {
		part.Feeds = append(part.Feeds, netip.AddrPortFrom(addr, m.FirstPort))
	}
	// A slice that was cut short is run afresh. Its own progress could be ahead of the history, and those items would never be counted.
	for name, folder := range map[string]*disk.FS{"bridge": &part.Folder, "backup": &part.BackupFolder} {
		if err := os.RemoveAll(filepath.Join(m.Dir, name)); err != nil {
			return err
		}
		dir, err := disk.Open(filepath.Join(m.Dir, name))
		if err != nil {
			return err
		}
		defer dir.Close()
		*folder = dir
	}

	place, err := world.NewReal(realConfig(m.Workload, m.Command, m.Dir, machines))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, place.Close()) }()
	if file, err = merge.NewLife(m.Dir); err != nil {
		return err
	}
	history := record.NewWriterAt(file, record.Run{Scenario: m.Workload.Scenario}, time.UnixMilli(self.Zero))
	history.Add(record.Entry{Machine: &self})

	var reaching sync.Mutex
	part.Reached = func(milestone record.Milestone) {
		reaching.Lock()
		defer reaching.Unlock()
		if m.Reached != nil {
			m.Reached(milestone)
		}
		err := errors.Join(history.Flush(), merge.Mark(m.Dir, milestone))
		if name, begins := profiled[milestone]; begins {
			err = errors.Join(err, place.Profile(m.Profiles, name))
		}
		if err != nil {
			log.Error("noting a milestone", "error", err)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	ended := make(chan struct{})
	group.Go(func() error {
		defer close(ended)
		defer gauge.Watch(history, m.Addrs[m.Self])()
		return runner.RunShare(ctx, part, place, history, log)
	})
	group.Go(func() error { return keepDurable(history, file, ended) })
	group.Go(func() error {
		if !awaitStop(m.Dir, ended) {
			return nil
		}
		return errors.Join(errStopped, place.Profile(m.Profiles, ""))
	})
	return group.Wait()
}

// profiled names the profiles that begin at a milestone, and end those before.
var profiled = map[record.Milestone]string{
	record.Joining: "join", record.Ready: "", record.Publishing: "load", record.Mirroring: "mirrors", record.Running: "traffic", record.Settling: "",
}

var errStopped = errors.New(`"lab stop" was called`)

// awaitStop reports whether the machine is told to stop before it has ended.
func awaitStop(dir string, ended <-chan struct{}) bool {
	for !merge.MustStop(dir) {
		select {
		case <-time.After(time.Second):
		case <-ended:
			return false
		}
	}
	return true
}

// keepDurable bounds what a power loss takes from a history.
func keepDurable(history *record.Writer, file *os.File, ended <-chan struct{}) error {
	tick := time.NewTicker(2 * time.Second)
	defer tick.Stop()
	for last := false; !last; {
		select {
		case <-tick.C:
		case <-ended:
			last = true
		}
		if err := errors.Join(history.Flush(), file.Sync()); err != nil {
			return err
		}
	}
	return nil
}

// Merge joins machines' records into one history, compares it with the reference,
// and writes the history and the reports into out.
func Merge(in merge.Input, out string) (*report.Report, *merge.Figures, error) {
	var figures *merge.Figures
	r, err := writeRun(out, func(history *os.File) (err error) {
		figures, err = merge.Write(in, history)
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	return r, figures, writeJSON(filepath.Join(out, MachinesFile), figures)
}
