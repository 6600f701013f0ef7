package repair

import (
	"context"
	"time"

	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

// resume makes a pull that goes on where earlier ones broke off, from this source or any other, and keeps where it breaks off itself.
func (t *transfer) resume(ctx context.Context, pull holdings.Pull, b fetch.Batch) error {
	source, began := t.job.Peer, time.Now()
	wanted := func(it item.Item) bool { return pull.Asks(it, t.cfg.Sharding) && b.Wanted(it.Key) }
	b.BrokeOff = func(s wire.PartialRead) {
		if wanted(item.Item{Key: s.Key, Block: s.Block}) {
			t.run.unfinished.Add(int64(t.unfinished.Keep(source.Addr, s, time.Since(began))))
		}
	}
	b.PartialReads = t.unfinished.For(source.Addr, wanted)
	for _, s := range b.PartialReads {
		pull.Bookmarks = append(pull.Bookmarks, s.Bookmark())
	}
	b.Ask.Body, b.Ask.Class = pull.Append(nil), t.run.class
	return t.cfg.Fetcher.Items(ctx, source, b)
}
