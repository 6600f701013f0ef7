package drills

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larchain/tracewell/test/system/drive"
	"github.com/larchain/tracewell/test/system/folder"
	"github.com/larchain/tracewell/test/system/machine"
)

// Routers has a seventh of the peers behind home routers. Then 30 retire at once, among them every holder of a
// block, just as 15 others that hold data lose their forwarded ports.
func Routers(ctx context.Context, c drive.Setup) (err error) {
	const hidden, retiring, closing, calm = 30, 30, 15, 15 * time.Second
	n := design(c, largeBlocks, large, fifthOf(large)...)
	l := &line{delay: 5 * time.Millisecond, random: rand.New(rand.NewPCG(c.Seed, 1))}
	remove, err := l.interpose()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, remove()) }()
	home := n.honest()[:hidden]
	for _, p := range home {
		p.hidden = true
		l.routers.Store(p.addr.Addr(), homeRouter)
	}
	n.peers = without(n.peers, home)
	if err := n.launch(ctx); err != nil {
		return err
	}
	for _, p := range home {
		err = errors.Join(err, n.startPeer(p))
	}
	if err := errors.Join(err, n.load(ctx, 1, largeBlocks)); err != nil {
		return err
	}
	stop, err := n.offerLoad(ctx)
	if err != nil {
		return err
	}
	defer stop()
	drive.Sleep(ctx, calm)

	first := slices.Collect(maps.Values(n.holders("bundles-*0")))[0]
	order := n.honest()
	order = slices.Concat(without(order, without(order, first)), without(order, first))
	leavers, closed := order[:retiring], order[retiring:][:closing]
	from := time.Now()
	commands := map[*peer]*machine.Process{}
	for _, p := range leavers {
		if commands[p], err = n.start("retire", "retire --data %s", p.name); err != nil {
			return err
		}
	}
	for _, p := range closed {
		l.routers.Store(p.addr.Addr(), homeRouter)
	}
	n.peers = without(n.peers, leavers)
	n.within(ctx, "all have retired", from, func() error {
		done := slices.DeleteFunc(slices.Collect(maps.Keys(commands)), func(p *peer) bool { return exited(ctx, commands[p])() != nil })
		holders := n.holders(everyShard) // A port that has just closed may still count.
		for _, p := range done {
			n.Log.Probe("a peer retires only once 8 others have all that it has", shortfall(folder.Items(p.name, everyShard), holders, 8))
			delete(commands, p)
		}
		if len(commands) > 0 {
			return fmt.Errorf("%v have not", slices.Collect(maps.Keys(commands)))
		}
		return nil
	})
	for _, p := range closed {
		p.hidden = true
	}
	if err := n.conclude(ctx, from, stop); err != nil {
		return err
	}
	for _, p := range slices.Concat(home, closed) {
		_, err := p.await(ctx, "unreachable")
		n.Log.Probe("a peer behind a router says so", err)
	}
	for _, p := range home {
		n.expect("it takes no data", len(folder.Items(p.name, everyShard)) == 0, p)
	}
	return nil
}
