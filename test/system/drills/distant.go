package drills

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"syscall"
	"time"

	"github.com/larchain/tracewell/test/system/drive"
	"github.com/larchain/tracewell/test/system/folder"
	"github.com/larchain/tracewell/test/system/machine"
	"github.com/larchain/tracewell/test/system/plan"
	"github.com/larchain/tracewell/test/system/record"
)

// Distant runs a network whose round trip is long enough for lasting clients to have their reads passed on. It then
// strikes a tenth of the peers in each of four ways, takes the clients' line away, and restarts every peer.
func Distant(ctx context.Context, c drive.Setup) (err error) {
	const blocks, peers, struck, calm = 60, 40, 4, 8 * time.Second
	l := &line{delay: 15 * time.Millisecond, loss: 0.005, random: rand.New(rand.NewPCG(c.Seed, 1))}
	remove, err := l.interpose()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, remove()) }()
	n, err := create(ctx, c, blocks, peers, plan.Junk, plan.Junk, plan.Misroute, "deny", "forget", "stall", "drip", "sly")
	if err != nil {
		return err
	}
	if err := n.load(ctx, 1, blocks); err != nil {
		return err
	}
	stop, err := n.offerLoad(ctx)
	if err != nil {
		return err
	}
	defer stop()
	passedOn := func(when string) {
		const enough = 30
		before := l.pushed.Load()
		n.Log.Probe("reads are passed on "+when, drive.Await(ctx, timeout, func() error {
			if pushed := l.pushed.Load() - before; pushed < enough {
				return fmt.Errorf("only %d were", pushed)
			}
			return nil
		}))
	}
	passedOn("before the faults")

	kill := func(p *peer) error { return p.process.Kill() }
	for _, fault := range []struct{ do, undo func(*peer) error }{
		{kill, n.startPeer},
		{func(p *peer) error { return p.process.Signal(syscall.SIGSTOP) }, func(p *peer) error { return p.process.Signal(syscall.SIGCONT) }},
		{func(p *peer) error { l.cut.Store(p.addr.Addr(), true); return nil }, func(p *peer) error { l.cut.Delete(p.addr.Addr()); return nil }},
		{func(p *peer) error { return errors.Join(kill(p), os.RemoveAll(p.name), n.startPeer(p)) }, func(*peer) error { return nil }},
	} {
		victims := n.honest()[:struck]
		for _, act := range []func(*peer) error{fault.do, fault.undo} {
			for _, p := range victims {
				err = errors.Join(err, act(p))
			}
			drive.Sleep(ctx, calm)
		}
	}
	if err := errors.Join(err, n.awaitPeers(ctx, "serving")); err != nil {
		return err
	}
	passedOn("after them")

	from := time.Now()
	l.cut.Store(clientHost, true)
	drive.Sleep(ctx, 12*time.Second)
	l.cut.Delete(clientHost)
	n.Log.Add(record.Event{From: from, Fault: &plan.Fault{Kind: plan.Partition}})
	drive.Sleep(ctx, calm)

	from = time.Now()
	if err := errors.Join(n.endPeers((*machine.Process).Kill), n.startPeers(ctx, 0), n.awaitPeers(ctx, "serving")); err != nil {
		return err
	}
	n.Log.Add(record.Event{From: from, Fault: &plan.Fault{Kind: plan.Blackout}})
	drive.Sleep(ctx, 2*calm)
	passedOn("after a restart of all")
	stop()
	n.checkBans()
	return nil
}

// checkBans looks at the state folders of the clients. The lasting ones must have banned a liar.
func (n *network) checkBans() {
	liars := 0
	lasting, brief := folder.ReadBans("gateway-*", "shared-*"), folder.ReadBans("new/*", "greedy-*")
	for _, p := range n.designed {
		if p.behaviour == plan.Honest {
			n.expect("no honest peer is banned", !lasting.Has(p.addr) && !brief.Has(p.addr), p.name)
		} else if lasting.Has(p.addr) {
			liars++
		}
	}
	n.expect("liars are banned", liars > 0, liars)
}
