package drills

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/larchain/tracewell/test/system/drive"
	"github.com/larchain/tracewell/test/system/machine"
	"github.com/larchain/tracewell/test/system/plan"
	"github.com/larchain/tracewell/test/system/record"
)

// Split cuts three tenths of the peers off, and then kills and restarts all. The clients of each side ask for what has
// a copy there. Meanwhile a bridge on the small side stores blocks, which the large side must find once it is healed.
func Split(ctx context.Context, c drive.Setup) error { return split(ctx, c, 0, 1) }

// OneWay is Split, but one side still hears the other. The seed says which.
func OneWay(ctx context.Context, c drive.Setup) error { return split(ctx, c, int(c.Seed%2)) }

// split loses what the given sides send to the other. Side 0 is the small one.
func split(ctx context.Context, c drive.Setup, mute ...int) error {
	const more, calm = 64, 15 * time.Second
	n := design(c, largeBlocks+more, large, fifthOf(large)...)
	addrs := [2][]netip.Addr{{n.clientAddr(0)}, {n.clientAddr(1)}}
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
	var heals []func() error
	for _, side := range mute {
		heal, err := machine.UserOf(side).Cut(addrs[1-side])
		if err != nil {
			return err
		}
		heals = append(heals, heal)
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
	for _, heal := range heals {
		if err := heal(); err != nil {
			return err
		}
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
