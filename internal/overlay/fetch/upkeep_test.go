package fetch_test

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/packet"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/pointer"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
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

// A sliceCounter counts the asks for slices of the table.
type sliceCounter struct {
	transport.Conn
	asks *atomic.Int64
}

func (c sliceCounter) WriteToUDPAddrPort(b []byte, to netip.AddrPort) (int, error) {
	if _, err := wire.DecodeSlice(packet.Body(b)); err == nil {
		c.asks.Add(1)
	}
	return c.Conn.WriteToUDPAddrPort(b, to)
}

// Its table is a minute old, and would be renewed a slice at a time after 20. Holders that only stall are no reason to copy it all.
func TestAClientRenewsItsTableOnceManyPeersHaveDied(t *testing.T) {
	for name, c := range map[string]struct {
		die       bool
		mostCalls int64
	}{"a fifth die": {true, 60}, "holders stall": {false, 8}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w, _ := newRootedWorld(t, rand.New(rand.NewPCG(1, 0)))
				var calls atomic.Int64
				client := w.clientBehind(func(conn *netsim.Conn) transport.Conn { return sliceCounter{conn, &calls} })
				w.mustGet(client, 0, 0)
				time.Sleep(time.Minute)
				var dead []transport.Contact
				for i, p := range w.ranked(0) {
					if i < 8 {
						p.behave(func(ctx context.Context, _ wire.Read, _ []byte) []byte {
							<-ctx.Done()
							return nil
						})
					}
					if c.die && (i < 4 || i%5 == 0) {
						p.ep.Close()
						dead = append(dead, p.Contact)
						for _, other := range w.peers {
							other.table.Remove(p.Contact)
						}
					}
				}
				w.place(0, w.ranked(0)[11:12])
				calls.Store(0)
				for range 6 {
					w.mustGet(client, 0, 0)
					time.Sleep(20 * time.Second)
				}
				left := len(slices.DeleteFunc(dead, func(gone transport.Contact) bool { return !client.Table().Has(gone) }))
				if left > 0 || calls.Load() > c.mostCalls {
					t.Errorf("it still lists %d of the dead, after %d calls for slices", left, calls.Load())
				}
			})
		})
	}
}
