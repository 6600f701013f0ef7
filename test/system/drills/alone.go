package drills

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/test/system/drive"
)

// Alone kills every peer but one. New clients join through it, while its table still names the dead. They
// must get all that it has, while others keep a gateway busy with what is lost.
func Alone(ctx context.Context, c drive.Setup) error {
	const blocks, peers, hopeless, lasting = 128, 20, 8, 30 * time.Second
	n, err := create(ctx, c, blocks, peers)
	if err != nil {
		return err
	}
	if err := n.load(ctx, 1, blocks); err != nil {
		return err
	}
	all, everyone := n.stored, n.peers
	n.peers = []*peer{everyone[n.random.IntN(peers)]}
	n.stored = n.inReachOf(0)
	lost := slices.DeleteFunc(all, func(q question) bool { return slices.Contains(n.stored, q) })
	if len(lost) == 0 {
		return errors.New("one peer has everything")
	}
	root, err := os.ReadFile("root.json")
	if err := errors.Join(err, os.WriteFile("root.json", drive.BootstrapFrom(root, n.peers[0].addr.String()), 0o644), n.kill(without(everyone, n.peers))); err != nil {
		return err
	}
	stop, err := n.offerLoad(ctx)
	if err != nil {
		return err
	}
	defer stop()

	asking, cancel := context.WithTimeout(ctx, lasting)
	defer cancel()
	var askers sync.WaitGroup
	for _, i := range n.random.Perm(len(lost))[:min(len(lost), hopeless)] {
		askers.Go(func() {
			for drive.Sleep(asking, 100*time.Millisecond) {
				drive.Node("http://127.0.0.1:8601").Ask(asking, lost[i].call)
			}
		})
	}
	askers.Wait()
	stop()
	n.expect("the last peer lives", n.peers[0].process.Stop() == nil, n.peers[0])
	return ctx.Err()
}
