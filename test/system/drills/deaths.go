package drills

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/larchain/tracewell/test/system/drive"
	"github.com/larchain/tracewell/test/system/machine"
)

// Deaths has two slices share a backfill. As it advances, four waves of peers die and are replaced by
// empty ones, and one bridge is killed and started again.
func Deaths(ctx context.Context, c drive.Setup) error {
	const backfill, waves, wave, sample = 1600, 4, 12, 10
	n := design(c, backfill+largeBlocks, large+waves*wave, fifthOf(large+waves*wave)...)
	n.peers = n.designed[:large]
	stop, err := n.open(ctx, backfill+1, backfill+largeBlocks)
	if err != nil {
		return err
	}
	defer stop()

	var bridges [2]*machine.Process
	startSlice := func(i int) (err error) {
		bridges[i], err = n.start(fmt.Sprint("slice-", i), "bridge --root root.json --data slice-%d --source %s --to %d --slice %[1]d/2", i, archive, backfill)
		return err
	}
	if err := errors.Join(startSlice(0), startSlice(1)); err != nil {
		return err
	}
	// A block that has just been counted must be on 5 hosts that serve, or that did until they died.
	counted := map[uint64]bool{}
	var short []error
	awaitCounted := func(blocks int) error {
		var fresh []uint64
		var tally struct{ Placed [][2]uint64 }
		_ = json.Unmarshal([]byte(n.run(ctx, "tally --root root.json --json slice-0 slice-1").Stdout), &tally) // it prints nothing until both have begun
		for _, run := range tally.Placed {
			for block := run[0]; block <= run[1]; block++ {
				if !counted[block] {
					fresh = append(fresh, block)
				}
			}
		}
		if len(fresh) > 0 {
			ever := network{peers: n.designed}
			copies := map[uint64]int{}
			for item, holders := range ever.holders("bundles-*") {
				copies[item.Block] = len(holders)
			}
			for _, block := range fresh {
				if counted[block] = true; copies[block] < 5 {
					short = append(short, fmt.Errorf("block %d was on %d", block, copies[block]))
				}
			}
		}
		if len(counted) < blocks {
			return fmt.Errorf("%d blocks are stored", len(counted))
		}
		return nil
	}
	for i := range waves {
		if err := drive.Await(ctx, timeout, func() error { return awaitCounted(1 + i*backfill/6) }); err != nil {
			return err
		}
		if err := errors.Join(n.kill(n.honest()[:wave]), n.join(n.designed[large+i*wave:][:wave])); err != nil {
			return err
		}
		if i == 1 {
			if err := errors.Join(bridges[1].Kill(), startSlice(1)); err != nil {
				return err
			}
		}
	}
	from := time.Now()
	n.expect("the backfill outlasted the deaths", len(counted) < backfill, len(counted))
	n.within(ctx, "the backfill is stored", from, func() error { return awaitCounted(backfill) })
	n.expect("a block that is counted is on 5 hosts that serve", len(short) == 0, fmt.Sprint(len(short), " that were not: ", short[:min(len(short), 5)]))
	for block := uint64(1); block <= backfill; block += sample {
		if err := n.learn(ctx, block, block); err != nil {
			return err
		}
	}
	if err := n.conclude(ctx, from, stop); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	n.Log.Probe("the slices exit with 0", errors.Join(bridges[0].Wait(ctx), bridges[1].Wait(ctx)))
	return nil
}
