package holdings

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/expected"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
	"github.com/larchain/tracewell/internal/storage/store"
)

func TestAFewListingsShowWhichItemsAPeerLacks(t *testing.T) {
	chain := store.Range{To: 5000}
	builder := historytest.NewBuilder(make([][32]byte, chain.To)...)
	for _, kind := range []item.Kind{item.Bundle, item.Page, item.Tile} {
		synctest.Test(t, func(t *testing.T) {
			const lost = 3
			list, random := expected.List{Kind: kind, Sharding: 1}, rand.New(rand.NewPCG(1, uint64(kind)))
			want := blockset.Of(list.Of(chain))
			for range lost {
				want = want.Minus(blockset.Of(blockset.One(random.Uint64N(list.Of(chain).To))))
			}
			var items []item.Verified
			for block, key := range list.Items(want) {
				items = append(items, must(item.Verify(anything{}, key, historytest.Header(builder, block), []item.Part{{Data: []byte{1}}})))
			}
			st := must(store.Open(must(disk.NewQuota(disktest.NewMem(), 1<<30)), store.Config{Sharding: 1}))
			must(0, st.Put(items))
			var asked atomic.Int32
			server := idleServer(t, st)
			remote := connect(t, transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
				asked.Add(1)
				return server.Serve(ctx, req)
			}))
			if got := must(remote.Listed(t.Context(), Section{Kind: kind, Blocks: chain})); !slices.Equal(got, want) || asked.Load() > 4*lost {
				t.Errorf("%v: %d listings give %v, want %v", kind, asked.Load(), got, want)
			}
		})
	}
}
