package drills

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/larchain/tracewell/blackbox/drive"
	"github.com/larchain/tracewell/blackbox/machine"
	"github.com/larchain/tracewell/blackbox/plan"
	"github.com/larchain/tracewell/blackbox/record"
)

// Split cuts three tenths of the peers off, and then kills and restarts all. The clients of each side ask for what has
// a copy there. Meanwhile a bridge on the small side stores blocks, which the large side must find once it is healed.
func Split(ctx context.Context, c drive.Setup) error {
	const more, calm = 64, 15 * time.Second
	n := design(c, largeBlocks+more, large, fifthOf(large)...)
	addrs := [2][]netip.Addr{{clientAddr(0)}, {clientAddr(1)}}
	for i, p := range n.peers {
		side := min(i%10/3, 1)
		p.user, addrs[side] = machine.UserOf(side), append(addrs[side], p.addr.Addr())
	}
	if err := n.launch(ctx); err != nil {
		return err
	}
	if err := n.load(ctx, 1, largeBlocks); err != nil {
		return err
	}
	var sides [2]*network
	var stops [2]func()
	for i := range sides {
		side, err := n.clientHost(i)
		if err != nil {
			return err
		}
		side.side, side.stored = i, n.inReachOf(side.Program.User)
		if stops[i], err = side.offerLoad(ctx); err != nil {
			return err
		}
		defer stops[i]()
		sides[i] = side
	}
	drive.Sleep(ctx, calm)

	from := time.Now()
	healSmall, err := machine.UserOf(0).Cut(addrs[1])
	if err != nil {
		return err
	}
	healLarge, err := machine.UserOf(1).Cut(addrs[0])
	if err != nil {
		return err
	}
	drive.Sleep(ctx, calm)
	if err := errors.Join(n.endPeers((*machine.Process).Kill), n.startPeers(ctx, 0)); err != nil {
		return err
	}
	bridge, err := sides[0].start("small-side", "bridge --root root.json --data small-side --source %s --from %d --to %d", archive, largeBlocks+1, largeBlocks+more)
	if err != nil {
		return err
	}
	restarted := time.Now()
	n.Log.Probe("all serve again during the partition", n.awaitPeers(ctx, "serving"))
	n.within(ctx, "the small side stores new blocks", restarted, exited(ctx, bridge))
	drive.Sleep(ctx, time.Until(from.Add(2*time.Minute))) // so that tables drop the other side
	if err := errors.Join(healSmall(), healLarge()); err != nil {
		return err
	}
	healed := time.Now()
	n.Log.Add(record.Event{From: from, Fault: &plan.Fault{Kind: plan.Partition}})

	n.within(ctx, "the large side traces them", healed, func() error {
		if r := sides[1].run(ctx, "trace --root root.json --state shared-1 --tracer noopTracer %d..%d", largeBlocks+1, largeBlocks+more); r.Code != 0 {
			return errors.New(r.String())
		}
		return nil
	})
	if err := n.learn(ctx, largeBlocks+1, largeBlocks+more); err != nil {
		return err
	}
	return n.conclude(ctx, healed, func() {
		stops[0]()
		stops[1]()
	})
}

// inReachOf lists the questions that the peers of one user can answer among them.
func (n *network) inReachOf(user machine.User) []question {
	held := map[string]bool{} // by block number or hash
	for item, holders := range n.holders(everyShard) {
		target := fmt.Sprintf("%#x", item.Name)
		if strings.HasPrefix(item.Shard, "bundles") {
			target = fmt.Sprint(item.Block)
		}
		held[target] = slices.ContainsFunc(holders, func(p *peer) bool { return p.user == user })
	}
	return slices.DeleteFunc(slices.Clone(n.stored), func(q question) bool { return !held[q.target] || !held[fmt.Sprint(q.block)] })
}
