package drills

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/test/system/drive"
	"github.com/larchain/tracewell/test/system/machine"
	"github.com/larchain/tracewell/test/system/plan"
	"github.com/larchain/tracewell/test/system/record"
)

// Restart ends every peer at once under load, and starts them all again: after a kill, after a stop, after
// an outage that outlasts a client's timeout, and one by one. No bridge runs.
func Restart(ctx context.Context, c drive.Setup) error {
	const blocks, peers, calm = 60, 40, 15 * time.Second
	n, err := create(ctx, c, blocks, peers, plan.Junk, plan.Misroute, "deny", "deny", "forget", "stall", "drip", "sly")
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
	kill := (*machine.Process).Kill
	for _, round := range []struct {
		end       func(*machine.Process) error
		down, gap time.Duration
	}{{end: kill}, {end: (*machine.Process).Stop}, {end: kill, down: 12 * time.Second}, {end: kill, gap: 500 * time.Millisecond}} {
		drive.Sleep(ctx, calm)
		from := time.Now()
		if err := n.endPeers(round.end); err != nil {
			return err
		}
		drive.Sleep(ctx, round.down)
		if err := errors.Join(n.startPeers(ctx, round.gap), n.awaitPeers(ctx, "serving")); err != nil {
			return err
		}
		n.Log.Add(record.Event{From: from, Fault: &plan.Fault{Kind: plan.Blackout}})
	}
	drive.Sleep(ctx, calm)
	return n.sweep(ctx, 8603)
}

// endPeers ends all peers side by side.
func (n *network) endPeers(end func(*machine.Process) error) error {
	var g errgroup.Group
	for _, p := range n.peers {
		g.Go(func() error { return end(p.process) })
	}
	return g.Wait()
}
