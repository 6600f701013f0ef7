package drills

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/larchain/tracewell/test/system/drive"
)

// Largest stores blocks of nearly the greatest legal weight on peers that send 20 Mbit/s. Then it kills all holders of
// one but the last, while a client asks for it.
func Largest(ctx context.Context, c drive.Setup) error {
	const blocks, peers, heavy = 100, 60, 3
	const sendOnce = 5 * time.Second // what the last holder's line needs for such a block
	n := design(c, blocks, peers, fifthOf(peers)...)
	for _, p := range n.peers {
		p.flags = "--upload-limit 20Mbit/s"
	}
	if err := n.launch(ctx); err != nil {
		return err
	}
	last, err := n.mineHeavy(ctx, heavy)
	if err != nil {
		return err
	}
	first := last - heavy + 1
	if err := errors.Join(n.load(ctx, 1, last), n.sweep(ctx, 8604)); err != nil {
		return err
	}
	n.checkMemory() // The record's times then say whether the rescue made a peak.
	all := slices.Clone(n.stored)
	n.stored = slices.DeleteFunc(n.stored, func(q question) bool { return q.block > blocks })
	stop, err := n.offerLoad(ctx)
	if err != nil {
		return err
	}
	defer stop()

	holders := n.holders(everyShard)
	doomed, err := n.doom(holders, first)
	if err != nil {
		return err
	}
	from := time.Now()
	if err := n.kill(doomed); err != nil {
		return err
	}
	traced := make(chan drive.Result)
	go func() {
		traced <- n.run(ctx, "trace --root root.json --state patient --timeout 50s --tracer noopTracer %d..%d", first, last)
	}()
	n.watch(ctx, from.Add(sendOnce), holders, doomed)
	r := <-traced
	n.expect("a patient client gets the heavy blocks during the rescue", r.Code == 0, r)
	n.stored = all
	return n.conclude(ctx, from, stop)
}

// mineHeavy makes some final blocks that each call 12 MB of code which does not compress, and returns the last one's number.
func (n *network) mineHeavy(ctx context.Context, count int) (last uint64, err error) {
	const contracts = 500
	m := n.newMiner(ctx)
	for some := range slices.Chunk(m.deploy(m.inert(count*contracts, longestCode)...), contracts) {
		m.fill(contracts, func(size int) []transaction { return []transaction{m.create(callEach(some[contracts-size:]))} })
	}
	return m.finalise()
}
