package bridge

import (
	"context"
	"slices"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A rescan reads blocks again, to offer the locators of some shards or of all. The zero one reads nothing.
type rescan struct {
	shards []item.Shard // in order
	all    bool
}

func (r rescan) plus(other rescan) rescan {
	shards := slices.Concat(r.shards, other.shards)
	slices.Sort(shards)
	return rescan{slices.Compact(shards), r.all || other.all}
}

func (r rescan) run(ctx context.Context, l *lane, blocks blockset.Set) error {
	if len(r.shards) == 0 && !r.all {
		return nil
	}
	return l.publish(ctx, l.newBacklog(blocks), func(key item.Key) bool {
		_, found := slices.BinarySearch(r.shards, l.sharding.Of(key))
		return key.Kind == item.Locator && (found || r.all)
	})
}

// A rescanQueue has room for one rescan, which stands for all that are due. One goroutine may add to it.
type rescanQueue chan rescan

func (q rescanQueue) add(r rescan) {
	select {
	case waiting := <-q:
		r = r.plus(waiting)
	default:
	}
	q <- r
}

// run makes each rescan over all settled blocks, which can take days.
func (q rescanQueue) run(ctx context.Context, l *lane) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case r := <-q:
			if err := r.run(ctx, l, l.Progress().Settled); err != nil {
				return err
			}
		}
	}
}
