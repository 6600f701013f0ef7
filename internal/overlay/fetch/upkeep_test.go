package fetch_test

import (
	"context"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/pointer"
	"github.com/larchain/tracewell/internal/proof/item"
)

// oneShard is a [pointer.Store].
type oneShard item.Shard

func (s oneShard) Shards() []item.Shard { return []item.Shard{item.Shard(s)} }
func (oneShard) Version() uint64        { return 1 }

func TestUpkeepFollowsPointers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, netsim.WAN{Seed: 1}, 220, listItem(0, 100), listItem(1, 100))
		key, sharding, ranked := item.BundleKey(1), item.Sharding(w.root.ShardBits), w.ranked(1)
		far, reader := w.place(1, ranked[190:191])[0], ranked[0]
		holder := pointer.Holder{
			ID: far.ID, Addr: func() netip.AddrPort { return far.Addr }, Sharding: sharding, Table: far.table, Store: oneShard(sharding.Of(key)),
		}
		ctx, stop := context.WithTimeout(t.Context(), time.Minute+10*time.Second)
		var announcing sync.WaitGroup
		defer announcing.Wait()
		defer stop()
		announcing.Go(func() { holder.Announce(ctx, far.ep) })
		time.Sleep(time.Minute)

		f := fetch.New(fetch.Config{Root: w.root, Endpoint: reader.ep, Verifier: listVerifier{}, Table: reader.table, Log: w.log})
		defer f.Close()
		if got, err := f.Get(ctx, fetch.Want{Key: key, Parts: 1, Upkeep: true}); err != nil || got.From != far.Contact {
			t.Errorf("from %v: %v", got.From, err)
		}
	})
}
