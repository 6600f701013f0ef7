package drills

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/test/system/drive"
	"github.com/larchain/tracewell/test/system/folder"
	"github.com/larchain/tracewell/test/system/plan"
)

// Mirrors spreads the peers over four far sites, so that they keep mirrors. Then the 8 nearest holders of a block
// die, and all its other holders but the farthest begin to serve forged items.
func Mirrors(ctx context.Context, c drive.Setup) (err error) {
	const owners = 8
	l := &line{delay: 2 * time.Millisecond, far: 48 * time.Millisecond, loss: 0.002, random: rand.New(rand.NewPCG(c.Seed, 1))}
	remove, err := l.interpose()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, remove()) }()
	n := design(c, largeBlocks, large, fifthOf(large)...)
	stop, err := n.open(ctx, 1, largeBlocks)
	if err != nil {
		return err
	}
	defer stop()
	if err := drive.Await(ctx, timeout, func() error { return n.mirrored(ctx) }); err != nil {
		return err
	}

	holders := n.holders(everyShard)
	var doomed []*peer
	for _, i := range n.random.Perm(largeBlocks) {
		if doomed = n.nearestHolders(ctx, i+1); len(doomed) >= owners+3 && survivable(holders, doomed[:len(doomed)-1]) {
			doomed = doomed[:len(doomed)-1]
			break
		}
		doomed = nil
	}
	if doomed == nil {
		return errors.New("no block has three mirrors")
	}
	forging, cancel := context.WithCancel(ctx)
	var forgers sync.WaitGroup
	defer forgers.Wait()
	defer cancel()
	for _, p := range doomed[owners:] {
		p.behaviour = plan.Forge
		forger := folder.NewForger(p.name, rand.New(rand.NewPCG(c.Seed, n.random.Uint64())))
		forge := func() {
			_, err := forger.Forge("bundles")
			_, errLocators := forger.Forge("locators")
			n.Log.Probe("forging", errors.Join(err, errLocators))
		}
		forge()
		forgers.Go(func() {
			for drive.Sleep(forging, time.Second) {
				forge()
			}
		})
	}
	from := time.Now()
	if err := n.kill(doomed[:owners]); err != nil {
		return err
	}
	n.watch(ctx, from, holders, doomed)
	return n.conclude(ctx, from, stop)
}

// mirrored fails until the honest peers say that they keep two mirrors for each shard.
func (n *network) mirrored(ctx context.Context) error {
	mirrors := 0
	for _, p := range n.honest() {
		kept, err := p.mirrors(ctx)
		if err != nil {
			return err
		}
		mirrors += kept
	}
	if mirrors < 2*largeBlocks {
		drive.Sleep(ctx, 5*time.Second)
		return fmt.Errorf("there are only %d mirrors", mirrors)
	}
	return nil
}

// nearestHolders lists the peers that serve a block, nearest first, as "tracewell status" finds them.
func (n *network) nearestHolders(ctx context.Context, block int) []*peer {
	var status struct {
		Holders []struct{ Addr netip.AddrPort }
	}
	_ = json.Unmarshal([]byte(n.run(ctx, "status --root root.json --json --block %d", block).Stdout), &status) // Else it has none.
	var holders []*peer
	for _, holder := range status.Holders {
		if i := slices.IndexFunc(n.peers, func(p *peer) bool { return p.addr == holder.Addr }); i >= 0 && n.peers[i].serves() {
			holders = append(holders, n.peers[i])
		}
	}
	return holders
}
