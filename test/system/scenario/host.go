// Package scenario carries out one host's part of a plan, and records what it sees.
//
// A run loads the first blocks, and then goes through a storm of faults under load. After that every host
// loses power amid writes, and the bridge and two honest peers never return. The rest must still serve every
// block that was counted as stored, and restore its copies.
package scenario

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/test/system/drive"
	"github.com/larchain/tracewell/test/system/machine"
	"github.com/larchain/tracewell/test/system/plan"
	"github.com/larchain/tracewell/test/system/record"
)

const (
	fewBits     = 6
	boardPort   = 7845
	archivePort = 8546
	// timeout bounds the waits that no promise bounds.
	timeout = 7 * time.Minute
)

// Config is the same on every host of a machine, but for Index.
type Config struct {
	Plan     plan.Plan
	Settings plan.Settings
	Addrs    []netip.Addr // by host
	Index    int
	Program  drive.Program
	Work     string // for disks and state, in a folder for each host
	Out      string // for the record and logs
}

// A host is what the source and the peers' hosts have in common.
type host struct {
	Config
	log     *record.Writer
	disk    machine.Disk
	archive drive.Node
	draws   atomic.Uint64

	mu       sync.Mutex
	answered map[drive.Call]bool
}

// Run plays a host's part. An error means that the run broke off, not that a promise was broken.
func Run(ctx context.Context, c Config) (err error) {
	h := &host{Config: c, answered: map[drive.Call]bool{}}
	h.Program.User = machine.UserOf(c.Index)
	h.archive = drive.Node("http://" + h.addr(plan.Source, archivePort))
	if err := os.MkdirAll(h.workOf(c.Index), 0o755); err != nil {
		return err
	}
	if h.log, err = record.Create(c.Out, c.Index); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, h.log.Close()) }()
	if h.disk, err = machine.NewDisk(h.path("disk")); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, h.disk.Remove()) }()
	defer background(ctx, h.watchStalls)()

	if c.Index == plan.Source {
		err = (&source{host: h}).run(ctx)
	} else {
		err = (&volunteer{host: h, role: c.Plan.Peers[c.Index]}).run(ctx)
	}
	if err == nil {
		h.log.Add(record.Event{Done: &record.Done{Banned: h.banned("*")}})
	}
	return err
}

// background runs work until the returned function is called, which waits for it.
func background(ctx context.Context, work func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var wg sync.WaitGroup
	wg.Go(func() { work(ctx) })
	return func() {
		cancel()
		wg.Wait()
	}
}

func (h *host) workOf(index int) string { return filepath.Join(h.Work, fmt.Sprint("host-", index)) }
func (h *host) dataOf(index int) string { return filepath.Join(h.workOf(index), "disk", "data") }
func (h *host) path(name string) string { return filepath.Join(h.workOf(h.Index), name) }
func (h *host) root() string            { return h.path("root.json") }
func (h *host) data() string            { return h.dataOf(h.Index) }

func (h *host) dashboard() string       { return fmt.Sprint("127.0.0.1:", 9000+h.Index) }
func (h *host) rpc() string             { return fmt.Sprint("127.0.0.1:", 10000+h.Index) }
func (h *host) gatewayNode() drive.Node { return drive.Node("http://" + h.rpc()) }

func (h *host) addr(index int, port uint16) string {
	return netip.AddrPortFrom(h.Addrs[index], port).String()
}

func (h *host) peerAddr(index int) netip.AddrPort {
	return netip.AddrPortFrom(h.Addrs[index], h.Settings.PeerPort(index))
}

// rand gives a new stream of the seed's numbers.
func (h *host) rand() *rand.Rand {
	return rand.New(rand.NewPCG(h.Plan.Seed, uint64(h.Index)<<32|h.draws.Add(1)))
}

func (h *host) start(name string, args ...string) (*machine.Process, error) {
	program := h.Program
	if name == "peer" {
		program.User = program.User.Peer()
	}
	return program.Start(filepath.Join(h.Out, fmt.Sprintf("%s-%d.log", name, h.Index)), args...)
}

// watchStalls records when the machine was too busy to run this process, so that it isn't blamed on the product.
func (h *host) watchStalls(ctx context.Context) {
	const tick = 20 * time.Millisecond
	for last := time.Now(); drive.Sleep(ctx, tick); last = time.Now() {
		if time.Since(last) > 5*tick {
			h.log.Add(record.Event{From: last.Add(tick), Stall: &struct{}{}})
		}
	}
}

// storm carries out this host's faults. strike applies one that is not a partition, and undoes it after hold.
func (h *host) storm(ctx context.Context, start time.Time, strike func(ctx context.Context, kind plan.Kind, hold func()) error) error {
	var g errgroup.Group
	var processes, routes sync.Mutex // on a slow machine a fault may outlast its round
	for _, fault := range h.Plan.Faults {
		if !fault.Involves(h.Index) {
			continue
		}
		g.Go(func() error {
			if !drive.Sleep(ctx, time.Until(start.Add(fault.At))) {
				return ctx.Err()
			}
			defer h.log.Add(record.Event{From: time.Now(), Fault: &fault})
			hold := func() { drive.Sleep(ctx, time.Until(start.Add(fault.At+fault.For))) }
			if fault.Kind == plan.Partition {
				routes.Lock()
				defer routes.Unlock()
				return h.partition(fault.Hosts, hold)
			}
			if fault.Kind != plan.Reorg {
				processes.Lock()
				defer processes.Unlock()
			}
			if err := strike(ctx, fault.Kind, hold); err != nil {
				return fmt.Errorf("%s: %w", fault.Kind, err)
			}
			return nil
		})
	}
	err := g.Wait()
	drive.Sleep(ctx, time.Until(start.Add(h.Plan.Storm())))
	return err
}

func (h *host) partition(side []int, hold func()) error {
	heal, err := h.Program.User.Cut(h.across(side))
	if err != nil {
		return err
	}
	hold()
	return heal()
}

// across lists the addresses that a partition takes out of this host's reach.
func (h *host) across(side []int) []netip.Addr {
	var others []netip.Addr
	for i, addr := range h.Addrs {
		if slices.Contains(side, i) != slices.Contains(side, h.Index) {
			others = append(others, addr)
		}
	}
	return others
}
