package repair

import (
	"context"
	"errors"
	"time"

	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

// resume makes a pull that goes on where earlier ones broke off, from this source or any other, and keeps where it breaks off itself.
func (t *transfer) resume(ctx context.Context, pull holdings.Pull, b fetch.Batch) error {
	source, began := t.job.Peer, time.Now()
	wanted := func(it item.Item) bool { return pull.Asks(it, t.cfg.Sharding) && b.Wanted(it.Key) }
	answered := false
	b.BrokeOff = func(s wire.Stump) {
		if answered = true; wanted(item.Item{Key: s.Key, Block: s.Block}) {
			t.run.unfinished.Add(int64(t.unfinished.Keep(source.Addr, s, time.Since(began))))
		}
	}
	if b.Stumps = t.unfinished.For(source.Addr, wanted); len(b.Stumps) > 0 {
		marked := pull
		for _, s := range b.Stumps {
			marked.Bookmarks = append(marked.Bookmarks, s.Bookmark())
		}
		b.Ask.Body = marked.Append(nil)
		if err := t.cfg.Fetcher.Items(ctx, source, b); answered || !errors.Is(err, transport.ErrReset) {
			return err
		}
	}
	b.Ask.Body, b.Stumps = pull.Append(nil), nil // the last holder may be one that takes no bookmarks
	return t.cfg.Fetcher.Items(ctx, source, b)
}
