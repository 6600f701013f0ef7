package drills

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/larchain/tracewell/test/system/drive"
	"github.com/larchain/tracewell/test/system/folder"
)

// Rescue kills all holders of a block but one, while a bridge writes older blocks and clients ask. It counts copies
// on the disks of the peers that serve. The running bridge has none of the watched blocks, so only repair can copy them.
func Rescue(ctx context.Context, c drive.Setup) error {
	const backfill, blocks, peers = 6000, 256, 60
	n := design(c, backfill+blocks, peers, fifthOf(peers)...)
	if !n.Settings.Public {
		n.keepNoMirrors()
	}
	if err := n.launch(ctx); err != nil {
		return err
	}
	if err := n.load(ctx, backfill+1, backfill+blocks); err != nil {
		return err
	}
	watched := map[string]bool{}
	for item := range n.holders(everyShard) {
		watched[item.Shard] = true
	}
	stop, err := n.offerLoad(ctx)
	if err != nil {
		return err
	}
	defer stop()
	if _, err := n.startBridge("backfill", fmt.Sprint("--to ", backfill)); err != nil {
		return err
	}
	if err := awaitStored(ctx, "backfill", func(uint64) bool { return true }); err != nil {
		return err
	}

	holders := n.holdersWhere(func(shard string) bool { return watched[shard] })
	maps.DeleteFunc(holders, func(item folder.Item, _ []*peer) bool { return item.Block <= backfill })
	doomed, err := n.doom(holders, 1)
	if err != nil {
		return err
	}
	from := time.Now()
	if err := n.kill(doomed); err != nil {
		return err
	}
	n.watch(ctx, from, holders, doomed)
	progress, err := folder.ReadProgress("backfill")
	n.expect("the backfill outlasted the rescue", err == nil && len(progress.Stored) < backfill, err)
	return ctx.Err()
}

// keepNoMirrors makes every copy in a folder a durable one. A mirror would look the same there.
func (n *network) keepNoMirrors() {
	for _, p := range n.designed {
		p.flags += " --no-mirrors"
	}
}

// kill ends peers for good.
func (n *network) kill(doomed []*peer) (err error) {
	for _, p := range doomed {
		err = errors.Join(err, p.process.Kill())
	}
	n.peers = without(n.peers, doomed)
	return err
}

// everyShard matches the files of every kind of item, but not of blobs. blockShards matches only bundles and locators.
const everyShard, blockShards = "*[er]s-*", "[bl]*[er]s-*"

// holders finds the live peers that serve and have each item of the shards that match a pattern.
func (n *network) holders(shards string) map[folder.Item][]*peer {
	return n.holdersWhere(func(shard string) bool {
		matches, _ := filepath.Match(shards, shard)
		return matches
	})
}

func (n *network) holdersWhere(wanted func(shard string) bool) map[folder.Item][]*peer {
	// All folders are read at once: on a busy machine, one after another takes longer than a rescue.
	found := make([][]folder.Item, len(n.peers))
	var readers sync.WaitGroup
	for i, p := range n.peers {
		if p.serves() {
			readers.Go(func() { found[i] = folder.ItemsWhere(p.name, wanted) })
		}
	}
	readers.Wait()
	holders := map[folder.Item][]*peer{}
	for i, p := range n.peers {
		for _, item := range found[i] {
			if !slices.Contains(holders[item], p) {
				holders[item] = append(holders[item], p)
			}
		}
	}
	return holders
}

func without(peers, others []*peer) []*peer {
	return slices.DeleteFunc(slices.Clone(peers), func(p *peer) bool { return slices.Contains(others, p) })
}

func left(holders, doomed []*peer) int { return len(without(holders, doomed)) }

// survivable reports whether every item has a holder that is not doomed.
func survivable(holders map[folder.Item][]*peer, doomed []*peer) bool {
	for _, some := range holders {
		if left(some, doomed) == 0 {
			return false
		}
	}
	return true
}

// doom draws all holders but one of some block from first on, so that every item keeps a copy, and under a quarter of the network dies.
func (n *network) doom(holders map[folder.Item][]*peer, first uint64) ([]*peer, error) {
	items := slices.Collect(maps.Keys(holders))
	items = slices.DeleteFunc(items, func(item folder.Item) bool { return !strings.HasPrefix(item.Shard, "bundles") || item.Block < first })
	slices.SortFunc(items, func(a, b folder.Item) int { return cmp.Compare(a.Block, b.Block) })
	for _, i := range n.random.Perm(len(items)) {
		doomed := slices.Clone(holders[items[i]])
		spared := n.random.IntN(len(doomed))
		doomed = slices.Delete(doomed, spared, spared+1)
		if 4*len(doomed) < len(n.peers) && survivable(holders, doomed) {
			return doomed, nil
		}
	}
	return nil, errors.New("no block can be left with one copy")
}
