package scenario

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/larchain/tracewell/test/system/drive"
	"github.com/larchain/tracewell/test/system/folder"
	"github.com/larchain/tracewell/test/system/machine"
	"github.com/larchain/tracewell/test/system/plan"
	"github.com/larchain/tracewell/test/system/record"
)

// A volunteer runs a peer, and clients beside it.
type volunteer struct {
	*host
	role    plan.Peer
	board   follower
	gateway *machine.Process

	mu     sync.Mutex // held while the peer is measured or its items are forged, or its disk is without power
	peer   *machine.Process
	usage  record.Usage
	forger *folder.Forger
}

func (v *volunteer) run(ctx context.Context) error {
	v.board.report.Host = v.Index
	defer background(ctx, func(ctx context.Context) { v.board.follow(ctx, "http://"+v.addr(plan.Source, boardPort)) })()
	if err := v.join(ctx); err != nil {
		return err
	}
	defer v.log.Add(record.Event{Usage: &v.usage})
	defer background(ctx, func(ctx context.Context) {
		for drive.Sleep(ctx, 250*time.Millisecond) {
			v.measure()
		}
	})()
	if v.role.Behaviour == plan.Forge {
		v.forger = folder.NewForger(v.data(), v.rand())
		defer background(ctx, v.keepForging)()
	}
	for _, phase := range []func(context.Context) error{v.weather, v.blackout, v.sweep, v.refillLiar, v.examinePeer, v.recordReferences} {
		if err := phase(ctx); err != nil {
			return err
		}
	}
	if _, err := v.board.reach(ctx, finished, func(n notice) bool { return n.Over }); err != nil {
		return err
	}
	if !v.role.Culled {
		v.log.Probe("a peer exits with 0 when told to stop", v.peer.Stop())
	}
	return nil
}

func (v *volunteer) join(ctx context.Context) error {
	n, err := v.board.reach(ctx, 0, func(n notice) bool { return n.Root != nil })
	if err != nil {
		return err
	}
	if err := os.WriteFile(v.root(), n.Root, 0o644); err != nil {
		return err
	}
	return errors.Join(v.startPeer(), v.awaitServing(ctx), v.startGateway(ctx, "storm"))
}

func (v *volunteer) startPeer() (err error) {
	args := []string{"peer"}
	if v.role.Behaviour != plan.Honest && v.role.Behaviour != plan.Forge {
		args = []string{"lab", "dishonest-peer", "--as", string(v.role.Behaviour), "--accomplices", v.path("devnet.json")}
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.peer, err = v.start("peer", append(args, "--root", v.root(), "--data", v.data(), "--capacity", fmt.Sprint(v.role.Capacity),
		"--listen", v.Settings.Listen(v.peerAddr(v.Index), v.role.Behaviour), "--http", v.dashboard())...)
	return err
}

func (v *volunteer) awaitServing(ctx context.Context) error {
	return drive.Await(ctx, 2*time.Minute, func() error {
		var status struct{ ID, State string }
		if err := drive.Get(ctx, "http://"+v.dashboard()+"/status", &status); err != nil {
			return err
		}
		v.board.tell(func(r *report) { r.ID = status.ID })
		if status.State != "serving" {
			return fmt.Errorf("the peer's state is %s", status.State)
		}
		return nil
	})
}

// startGateway starts a gateway that knows only the root file.
func (v *volunteer) startGateway(ctx context.Context, state string) (err error) {
	if v.gateway, err = v.start("gateway", "gateway", "--root", v.root(), "--state", v.state(state), "--listen", v.rpc()); err != nil {
		return err
	}
	return drive.Await(ctx, time.Minute, func() error { return v.gatewayNode().Do(ctx, drive.NewCall("eth_chainId"), new(any)) })
}

func (v *volunteer) stopGateway() {
	v.log.Probe("a gateway exits with 0 when told to stop", v.gateway.Stop())
}

// measure takes the folder's size twice, since one pass may count both an old file and its replacement.
func (v *volunteer) measure() {
	v.mu.Lock()
	defer v.mu.Unlock()
	if size := machine.FolderSize(v.data()); size > v.usage.Folder {
		v.usage.Folder = max(v.usage.Folder, min(size, machine.FolderSize(v.data())))
	}
	v.usage.Items = max(v.usage.Items, folder.ItemBytes(v.data()))
	if resident := machine.PeakResident(v.peer.PID()); resident > v.usage.Resident {
		v.usage.Resident, v.usage.ResidentAt = resident, time.Now()
	}
}

// keepForging starts with the storm, so the peer has signed receipts and passed audits by then.
func (v *volunteer) keepForging(ctx context.Context) {
	for drive.Sleep(ctx, 2*time.Second) {
		if !v.board.read().Start.IsZero() {
			v.forge("locators")
			v.forge("bundles")
		}
	}
}

func (v *volunteer) forge(kind string) []uint64 {
	v.mu.Lock()
	defer v.mu.Unlock()
	blocks, err := v.forger.Forge(kind)
	if err != nil {
		v.log.Probe("a peer's files are as documented", err)
	}
	return blocks
}

func (v *volunteer) weather(ctx context.Context) error {
	n, err := v.board.reach(ctx, joined, func(n notice) bool { return !n.Start.IsZero() })
	if err != nil {
		return err
	}
	manifest, _ := json.Marshal(map[string]any{"peers": n.Liars})
	if err := os.WriteFile(v.path("devnet.json"), manifest, 0o644); err != nil {
		return err
	}
	if err := v.backUp(); err != nil {
		return err
	}
	var g errgroup.Group
	g.Go(func() error { return v.storm(ctx, n.Start, v.strike) })
	v.offerLoad(ctx, v.board.read, n.Start.Add(v.Plan.Storm()))
	return g.Wait()
}

// backUp copies the folder of a peer that will be rolled back, as a snapshot would.
func (v *volunteer) backUp() error {
	for _, fault := range v.Plan.Faults {
		if fault.Kind == plan.Rollback && fault.Involves(v.Index) {
			return v.paused(func() error { return os.CopyFS(v.path("backup"), os.DirFS(v.data())) })
		}
	}
	return nil
}

func (v *volunteer) paused(during func() error) error {
	if err := v.peer.Signal(unix.SIGSTOP); err != nil {
		return err
	}
	time.Sleep(200 * time.Millisecond) // for calls in the kernel to end
	return errors.Join(during(), v.peer.Signal(unix.SIGCONT))
}

func (v *volunteer) strike(_ context.Context, kind plan.Kind, hold func()) error {
	switch kind {
	case plan.Pause:
		return v.paused(func() error { hold(); return nil })
	case plan.FullDisk:
		err := v.disk.Fill()
		hold()
		return errors.Join(err, v.disk.Free())
	case plan.Damage:
		err := v.damage()
		hold()
		return errors.Join(err, v.crash(plan.Kill), v.startPeer())
	default:
		err := v.crash(kind)
		hold()
		return errors.Join(err, v.startPeer())
	}
}

// damage changes a byte in half of the files, but not in the key.
func (v *volunteer) damage() error {
	files, err := os.ReadDir(v.data())
	r := v.rand()
	for _, file := range files {
		if file.Name() != "identity" && r.IntN(2) == 0 {
			err = errors.Join(err, machine.Damage(filepath.Join(v.data(), file.Name()), r))
		}
	}
	return err
}

// crash kills the peer, and does to its disk what the fault calls for.
func (v *volunteer) crash(kind plan.Kind) error {
	v.measure()
	v.mu.Lock()
	defer v.mu.Unlock()
	v.log.Probe("a peer keeps running", v.peer.Kill())
	var err error
	switch kind {
	case plan.Kill:
		return nil
	case plan.PowerLoss:
		return v.disk.CutPower()
	case plan.Wipe:
		files, _ := filepath.Glob(filepath.Join(v.data(), "*"))
		for _, file := range files {
			if filepath.Base(file) != "identity" {
				err = errors.Join(err, os.RemoveAll(file))
			}
		}
	case plan.Rollback:
		err = errors.Join(os.RemoveAll(v.data()), os.CopyFS(v.data(), os.DirFS(v.path("backup"))))
	default:
		err = os.RemoveAll(v.data())
	}
	return errors.Join(err, v.disk.Sync())
}

// blackout cuts the power at the source's time. The gateway has been idle for a while by then.
func (v *volunteer) blackout(ctx context.Context) error {
	var g errgroup.Group
	g.Go(func() error {
		idle := time.Now()
		port, err := v.gateway.UDPPort()
		if err != nil {
			return err
		}
		drive.Sleep(ctx, 6*time.Second-time.Since(idle))
		sent, err := machine.CountAsks(netip.AddrPortFrom(v.Addrs[v.Index], port), v.Addrs, func() { drive.Sleep(ctx, 3*time.Second) })
		var problem error
		if sent != (machine.Sent{}) {
			problem = fmt.Errorf("it sent %+v", sent)
		}
		v.log.Probe("an idle client sends nothing", problem)
		v.stopGateway()
		return err
	})
	g.Go(func() error {
		n, err := v.board.reach(ctx, calm, func(n notice) bool { return !n.Blackout.IsZero() })
		if err != nil {
			return err
		}
		drive.Sleep(ctx, time.Until(n.Blackout))
		if err := v.crash(plan.PowerLoss); err != nil || v.role.Culled {
			return err
		}
		return errors.Join(v.startPeer(), v.awaitServing(ctx))
	})
	return g.Wait()
}
