package drills

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/larchain/tracewell/test/system/drive"
	"github.com/larchain/tracewell/test/system/folder"
	"github.com/larchain/tracewell/test/system/plan"
)

// Crowds has two crowds of ground keys join a loaded network. One lies round a stored block, and denies everything.
// The other lies round a block that is yet to be written, acts honestly until the bridge has settled that, and vanishes.
func Crowds(ctx context.Context, c drive.Setup) error {
	const ordinary, crowd, more, calm = 160, 40, 64, 30 * time.Second
	n := design(c, largeBlocks+more, ordinary+2*crowd)
	n.peers = n.designed[:ordinary]
	liars := fifthOf(ordinary)
	for i, p := range n.honest()[:len(liars)] {
		p.behaviour = liars[i]
	}
	stop, err := n.open(ctx, 1, largeBlocks)
	if err != nil {
		return err
	}
	defer stop()

	unwritten := largeBlocks + 1 + n.random.Uint64N(more)
	stored := unwritten - largeBlocks + 1 // in the other half of the space
	deniers, vanishing := n.designed[ordinary:][:crowd], n.designed[ordinary+crowd:]
	if err := errors.Join(n.surround(ctx, stored, deniers, "deny"), n.surround(ctx, unwritten, vanishing, plan.Honest), n.awaitPeers(ctx, "serving")); err != nil {
		return err
	}
	drive.Sleep(ctx, calm)
	if err := n.load(ctx, largeBlocks+1, largeBlocks+more); err != nil {
		return err
	}
	from := time.Now()
	if err := n.kill(vanishing); err != nil {
		return err
	}
	holders := n.holders(everyShard)
	var signed []folder.Item
	for _, p := range vanishing {
		signed = append(signed, folder.Items(p.name, everyShard)...)
	}
	n.expect("the crowd was given the block", slices.ContainsFunc(signed, func(item folder.Item) bool { return item.Block == unwritten }), len(signed))
	n.Log.Probe("all that a crowd had is on 5 hosts outside it", shortfall(signed, holders, 5))
	return n.conclude(ctx, from, stop)
}

// surround has peers join with keys that lie nearer to a block's shard than others are likely to.
func (n *network) surround(ctx context.Context, block uint64, crowd []*peer, as plan.Behaviour) error {
	for _, p := range crowd {
		want, err := folder.GrindKey(p.name, bits.Reverse64(block), shardBits, n.random)
		if err != nil {
			return err
		}
		p.behaviour = as
		if err := n.join([]*peer{p}); err != nil {
			return err
		}
		if id, err := p.await(ctx, "joining", "serving"); id != fmt.Sprintf("%016x", want) {
			return errors.Join(fmt.Errorf("%s has the ID %q, and not the ground %016x", p, id, want), err)
		}
	}
	return nil
}
