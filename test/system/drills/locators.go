package drills

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/larchain/tracewell/test/system/drive"
	"github.com/larchain/tracewell/test/system/folder"
	"github.com/larchain/tracewell/test/system/machine"
	"github.com/larchain/tracewell/test/system/plan"
)

// Locators deletes every copy of four shards' locators while the network is down, and no bridge runs again.
// The first peer that begins to rebuild any is killed.
func Locators(ctx context.Context, c drive.Setup) error {
	const blocks, peers, shards = 1000, 60, 4
	n := design(c, blocks, peers, fifthOf(peers)...)
	// A bridge may give a junk peer nothing to lie about, so those are honest until the restart.
	turncoats := slices.DeleteFunc(slices.Clone(n.peers), func(p *peer) bool { return p.behaviour != plan.Junk })
	for _, p := range turncoats {
		p.behaviour = plan.Honest
	}
	err := n.launch(ctx)
	if err != nil {
		return err
	}
	if err := errors.Join(n.load(ctx, 1, blocks), n.endPeers((*machine.Process).Stop)); err != nil {
		return err
	}
	for _, p := range turncoats {
		p.behaviour = plan.Junk
	}
	var lost []folder.Item
	all := slices.Clone(n.stored)
	for _, shard := range n.random.Perm(1 << shardBits)[:shards] {
		// Of finer shards it takes all that begin with the same bits.
		finer := n.Settings.ShardBits(shardBits) - shardBits
		pattern := fmt.Sprintf("locators-%0*x%s", 6-finer/4, shard, strings.Repeat("?", finer/4))
		for item := range n.holders(pattern) {
			lost = append(lost, item)
		}
		n.stored = slices.DeleteFunc(n.stored, func(q question) bool { return strings.HasPrefix(q.target, fmt.Sprintf("0x%02x", shard)) })
		err = errors.Join(err, removeAll("peer-*/"+pattern+".*"))
	}
	if err := errors.Join(err, removeAll("peer-*/journal.*"), n.startPeers(ctx, 0), n.awaitPeers(ctx, "serving")); err != nil {
		return err
	}
	from := time.Now()
	stop, err := n.offerLoad(ctx)
	if err != nil {
		return err
	}
	defer stop()
	if err := n.sweep(ctx, 8604); err != nil { // Clients soon stop asking the junk peers, whom hints mark as failing.
		return err
	}
	r := n.run(ctx, "status --root root.json --check --grace 0s --max-age 0")
	n.expect("status reports the loss", r.Code == 4 && strings.Contains(r.Stdout+r.Stderr, "lost"), r)

	// The docs give no limit, but say that a loss is believed two minutes after it is seen.
	var rebuilder int
	n.within(ctx, "a rebuild begins", from, func() error {
		if rebuilder = slices.IndexFunc(n.peers, rebuilds); rebuilder < 0 {
			return errors.New("no peer has a file of its progress")
		}
		return nil
	})
	if rebuilder < 0 {
		return ctx.Err()
	}
	if err := n.kill(n.peers[rebuilder : rebuilder+1]); err != nil {
		return err
	}
	err = drive.Await(ctx, 2*timeout, func() error {
		drive.Sleep(ctx, 3*time.Second)
		return shortfall(lost, n.holders("locators-*"), 1)
	})
	if n.Log.Probe("every locator is rebuilt", err); err != nil {
		return ctx.Err()
	}
	n.stored = all
	return n.conclude(ctx, time.Now(), stop)
}

func rebuilds(p *peer) bool {
	_, err := os.Stat(filepath.Join(p.name, "rebuild"))
	return err == nil
}

func removeAll(pattern string) error {
	paths, err := filepath.Glob(pattern)
	for _, path := range paths {
		err = errors.Join(err, os.Remove(path))
	}
	return err
}
