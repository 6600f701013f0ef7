package drills

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"github.com/larchain/tracewell/test/system/drive"
	"github.com/larchain/tracewell/test/system/folder"
	"github.com/larchain/tracewell/test/system/plan"
)

// Crowds has two crowds with chosen addresses join a loaded network. One lies round a stored block, and denies everything.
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

// surround has peers join at addresses whose positions lie in a block's shard, and so nearer than others are likely to.
// Each must take an ID there, or it would not count.
func (n *network) surround(ctx context.Context, block uint64, crowd []*peer, as plan.Behaviour) error {
	const rest = 64 - shardBits
	shard, ip := bits.Reverse64(block)>>rest, netip.MustParseAddr("127.79.0.0")
	for _, p := range crowd {
		for ip = ip.Next(); position(ip)>>rest != shard; {
			ip = ip.Next()
		}
		p.addr, p.behaviour = netip.AddrPortFrom(ip, p.addr.Port()), as
		if err := n.join([]*peer{p}); err != nil {
			return err
		}
		text, err := p.await(ctx, "joining", "serving")
		if id, _ := strconv.ParseUint(text, 16, 64); id>>rest != shard {
			return errors.Join(fmt.Errorf("%s has the ID %q, which is not at its host's position %016x", p, text, position(ip)), err)
		}
	}
	return nil
}

// position returns the first position of an address that is a host, by docs/protocol/routing.md.
func position(ip netip.Addr) uint64 {
	host := ip.As16()
	sum := sha256.Sum256(append([]byte("tracewell position"), host[:]...))
	return binary.BigEndian.Uint64(sum[:])
}
