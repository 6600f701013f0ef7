package drills

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/larchain/tracewell/test/system/drive"
	"github.com/larchain/tracewell/test/system/machine"
)

// Growth has 200 peers with no room join a loaded network of 20, which leaves its holders far from their shards. Half
// offer the least that is allowed, and half share a disk that fills. Then three old peers die, and a bridge writes more.
func Growth(ctx context.Context, c drive.Setup) error {
	const old, more, calm = 20, 64, 30 * time.Second
	n := design(c, largeBlocks+more, old+large, fifthOf(old+large)...)
	n.peers = n.designed[:old]
	for len(n.honest()) < 14 { // Enough must stay for 8 copies.
		n.peers = n.designed[:len(n.peers)+1]
	}
	founders, newcomers := n.honest(), n.designed[len(n.peers):]
	stop, err := n.open(ctx, 1, largeBlocks)
	if err != nil {
		return err
	}
	defer stop()

	disk, err := machine.NewDisk("shared-disk")
	if err != nil {
		return err
	}
	for i, p := range newcomers {
		if i%2 == 0 {
			p.flags = minCapacity
		} else {
			p.name = filepath.Join(disk.Dir, p.name)
		}
	}
	if err := errors.Join(n.join(newcomers), n.awaitPeers(ctx, "joining", "serving"), disk.Fill()); err != nil {
		return err
	}
	drive.Sleep(ctx, 2*calm)

	from := time.Now()
	if err := n.kill(founders[:3]); err != nil {
		return err
	}
	bridge, err := n.startBridge("bridge", fmt.Sprintf("--from %d --to %d", largeBlocks+1, largeBlocks+more))
	if err != nil {
		return err
	}
	n.within(ctx, "new blocks are settled", from, exited(ctx, bridge))
	if err := n.learn(ctx, largeBlocks+1, largeBlocks+more); err != nil {
		return err
	}
	return n.conclude(ctx, from, stop)
}
