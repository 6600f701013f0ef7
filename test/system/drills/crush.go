package drills

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/larchain/tracewell/test/system/drive"
)

// Crush kills all holders of a block but one, while greedy hosts read again and again all that the deaths leave scarce.
// Every peer has a slow uplink.
func Crush(ctx context.Context, c drive.Setup) error {
	const greedy, calm = 16, 15 * time.Second
	n := design(c, largeBlocks, large, fifthOf(large)...)
	for _, p := range n.peers {
		p.flags = "--upload-limit 4Mbit/s"
	}
	stop, err := n.open(ctx, 1, largeBlocks)
	if err != nil {
		return err
	}
	defer stop()
	drive.Sleep(ctx, calm)
	holders := n.holders(everyShard)
	doomed, err := n.doom(holders, 1)
	if err != nil {
		return err
	}
	var hot strings.Builder
	for item, some := range holders {
		if strings.HasPrefix(item.Shard, "bundles") && left(some, doomed) < 5 {
			block, err := archive.Block(ctx, item.Block)
			if err != nil {
				return err
			}
			fmt.Fprintln(&hot, block.Hash)
		}
	}
	if err := os.WriteFile("hot.txt", []byte(hot.String()), 0o644); err != nil {
		return err
	}

	flooded := time.Now()
	flooding, ebb := context.WithCancel(ctx)
	var readers sync.WaitGroup
	defer readers.Wait()
	defer ebb()
	for i := range greedy {
		host, err := n.clientHost(i)
		if err != nil {
			return err
		}
		readers.Go(func() {
			for drive.Sleep(flooding, 100*time.Millisecond) {
				r := host.run(flooding, "trace --root root.json --state greedy-%d --tracer noopTracer --hashes hot.txt", i)
				n.expect("a greedy reader is refused only as unavailable", !untrue.MatchString(r.Stderr), untrue.FindString(r.Stderr))
			}
		})
	}
	drive.Sleep(ctx, calm)
	from := time.Now()
	if err := n.kill(doomed); err != nil {
		return err
	}
	n.watch(ctx, from, holders, doomed)
	ebb()
	n.overloaded(flooded)
	return n.conclude(ctx, from, stop)
}
