package drills

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"github.com/larchain/tracewell/test/system/drive"
	"github.com/larchain/tracewell/test/system/folder"
	"github.com/larchain/tracewell/test/system/plan"
)

// Signers gives a bridge just four hosts that have room, serve, and can be reached. It must count no item that lacks a fifth,
// whoever else signs: first peers that falsely believe that they can be reached, and then liars. Then a fifth host comes.
func Signers(ctx context.Context, c drive.Setup) (err error) {
	const blocks, good, hidden, full, watch = 400, 4, 3, 12, 30 * time.Second
	behaviours := []plan.Behaviour{plan.Junk, "deny", "forget", "stall"}
	n := design(c, blocks, good+hidden+full+2+len(behaviours), behaviours...)
	liars := slices.DeleteFunc(slices.Clone(n.peers), func(p *peer) bool { return p.behaviour == plan.Honest })
	honest := n.honest()
	fifth, home, flattered := honest[0], honest[1], honest[2:][:hidden]
	l := &line{delay: time.Millisecond, random: rand.New(rand.NewPCG(c.Seed, 1))}
	l.routers.Store(home.addr.Addr(), homeRouter)
	for _, p := range flattered {
		l.routers.Store(p.addr.Addr(), flatterer)
	}
	for _, p := range honest[len(honest)-full:] {
		p.flags = minCapacity // They are dialers, and fit only a few items.
	}
	n.keepNoMirrors()
	remove, err := l.interpose()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, remove()) }()
	n.peers = honest[2:]
	if err := errors.Join(n.launch(ctx), n.startPeer(home)); err != nil {
		return err
	}
	if _, err := n.startBridge("bridge", fmt.Sprint("--to ", blocks)); err != nil {
		return err
	}
	countsNone := func(among []*peer, who string) error {
		for _, p := range among {
			if _, err := p.await(ctx, "serving"); err != nil {
				return err
			}
		}
		drive.Sleep(ctx, watch)
		progress, err := folder.ReadProgress("bridge")
		var short []string
		for item, holders := range n.holders(everyShard) {
			counted := progress.HasIndexed(item.Block)
			if ofBlock, _ := filepath.Match(blockShards, item.Shard); ofBlock {
				counted = slices.Contains(progress.Stored, item.Block)
			}
			if counted && left(holders, flattered) < 5 {
				short = append(short, fmt.Sprintf("block %d in %s on %d", item.Block, item.Shard, left(holders, flattered)))
			}
		}
		n.expect("a bridge counts no receipt of "+who, len(short) == 0, short)
		n.expect("it still waits for most blocks", len(progress.Stored) < blocks/2, progress.Stored)
		return err
	}
	if err := countsNone(flattered, "peers that strangers cannot reach"); err != nil {
		return err
	}
	for _, p := range liars {
		err = errors.Join(err, n.startPeer(p))
	}
	n.peers = append(n.peers, liars...)
	if err := errors.Join(err, n.awaitPeers(ctx, "joining", "serving"), countsNone(liars, "peers that fail spot checks")); err != nil {
		return err
	}
	_, err = home.await(ctx, "unreachable")
	n.Log.Probe("a peer behind a router says so", err)
	n.expect("it takes no data", len(folder.Items(home.name, "*s-*")) == 0, "items")

	if err := errors.Join(n.startPeer(fifth), n.learn(ctx, 1, blocks)); err != nil {
		return err
	}
	n.Log.Probe("five hosts with room are enough", drive.Await(ctx, timeout, func() error {
		progress, err := folder.ReadProgress("bridge")
		if err == nil && len(progress.Stored) < blocks {
			err = fmt.Errorf("%d blocks are stored", len(progress.Stored))
		}
		return err
	}))
	return n.sweep(ctx, 8601)
}
