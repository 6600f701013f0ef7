package drills

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/larchain/tracewell/test/system/drive"
	"github.com/larchain/tracewell/test/system/folder"
	"github.com/larchain/tracewell/test/system/machine"
	"github.com/larchain/tracewell/test/system/plan"
	"github.com/larchain/tracewell/test/system/record"
)

// The drills that combine two kinds of trouble have a large network, with one block for each shard.
const large, largeBlocks = 200, 256

// fifthOf gives the behaviours of a fifth of some peers. None passes an audit and then withholds, so repair can
// be held to 8 copies that serve.
func fifthOf(peers int) []plan.Behaviour {
	return slices.Repeat([]plan.Behaviour{plan.Junk, plan.Misroute, "deny", "forget", "stall", "drip"}, peers)[:peers/5]
}

// open starts a designed network, loads some blocks, and has clients ask for them until stop.
func (n *network) open(ctx context.Context, from, to uint64) (stop func(), err error) {
	if err := n.launch(ctx); err != nil {
		return nil, err
	}
	if err := n.load(ctx, from, to); err != nil {
		return nil, err
	}
	return n.offerLoad(ctx)
}

// join adds peers to a running network.
func (n *network) join(peers []*peer) (err error) {
	for _, p := range peers {
		err = errors.Join(err, n.startPeer(p))
	}
	n.peers = slices.Concat(n.peers, peers)
	return err
}

// within records how long after from something came true, which must be within 5 minutes. It waits longer,
// to tell late from never.
func (n *network) within(ctx context.Context, name string, from time.Time, try func() error) {
	const limit, more, gap = plan.RepairLimit, 3 * time.Minute, 3 * time.Second
	wait := record.Wait{Name: name, Limit: limit}
	err := try()
	for err != nil && time.Since(from) < limit+more && drive.Sleep(ctx, gap) {
		wait.Before = err.Error()
		err = try()
	}
	if err != nil {
		wait.Problem = err.Error()
	}
	n.Log.Add(record.Event{From: from, Wait: &wait})
}

// exited gives a test of whether a process has exited with 0.
func exited(ctx context.Context, p *machine.Process) func() error {
	return func() error {
		ctx, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
		defer cancel()
		return p.Wait(ctx)
	}
}

// shortfall names an item that is on fewer hosts than wanted, if there is one.
func shortfall(items []folder.Item, holders map[folder.Item][]*peer, want int) error {
	short := slices.DeleteFunc(slices.Clone(items), func(item folder.Item) bool { return len(holders[item]) >= want })
	if len(short) == 0 {
		return nil
	}
	worst := slices.MinFunc(short, func(a, b folder.Item) int { return len(holders[a]) - len(holders[b]) })
	return fmt.Errorf("%d items are on under %d hosts, such as one of block %d in %s on %v", len(short), want, worst.Block, worst.Shard, holders[worst])
}

func (p *peer) String() string { return p.name }

// conclude waits for 8 copies of all that was ever on an honest disk, from the last fault on. A mirror looks like any
// copy there, so "tracewell status" must count 8 too. Then the load stops, and a new gateway traces everything.
func (n *network) conclude(ctx context.Context, from time.Time, stop func()) error {
	var items []folder.Item
	seen := map[folder.Item]bool{}
	for _, p := range n.designed {
		for _, item := range folder.Items(p.name, everyShard) {
			if !seen[item] && p.behaviour == plan.Honest {
				seen[item], items = true, append(items, item)
			}
		}
	}
	n.within(ctx, "8 copies on disks", from, func() error { return shortfall(items, n.holders(everyShard), 8) })
	n.within(ctx, "8 by status", from, func() error {
		r := n.run(ctx, "status --root root.json --json --check --grace 0s --max-age 0 --newest %d", largeBlocks)
		var status struct {
			Shards []int `json:"shards_by_copies"`
		}
		if json.Unmarshal([]byte(r.Stdout), &status) != nil || r.Code != 0 || slices.IndexFunc(status.Shards, func(n int) bool { return n > 0 }) < 8 {
			return fmt.Errorf("exit code %d: %.900s%s", r.Code, strings.TrimSpace(r.Stdout), r.Stderr)
		}
		return nil
	})
	stop()
	if err := n.sweep(ctx, 8603); err != nil {
		return err
	}
	n.checkMemory()
	n.checkBans()
	return ctx.Err()
}
