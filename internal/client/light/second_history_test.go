package light_test

import (
	"context"
	"errors"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/client/light"
	"github.com/larchain/tracewell/internal/client/light/lighttest"
	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/proof/history"
)

// The client's own checkpoint covers all that it asks for, so the peers answer with bare paths.
func TestPeersOfASecondHistoryAreNotBanned(t *testing.T) {
	longtest.Skip(t)
	for _, longer := range []int{-1, 0, 40} {
		onWAN(t, func(t *testing.T, w world) {
			must(t, errors.Join(w.Archive.Mine(archive.Depth+1), w.Publish()))
			last := w.Archive.Final()
			traceOf(t, w.client, query.ByBlock(last), "callTracer")
			questions := append(w.calls(t, 3, last-4), w.calls(t, 3, last-1)...)
			prove(t, w.client, questions[0])
			must(t, w.Close())

			fork, err := lighttest.Start(lighttest.SmallChain, lighttest.Simulated(w.sim, len(w.Peers)))
			must(t, err)
			defer fork.Close()
			must(t, errors.Join(fork.Archive.Reorg(10), fork.Archive.Mine(archive.Depth+1+longer), fork.Publish()))
			b, err := fork.Archive.Replay(t.Context(), last-3, 0)
			must(t, err)
			var requests sync.WaitGroup
			for _, target := range []query.Target{query.ByBlock(last - 3), query.ByBlock(last - 4), query.ByHash(b.TxHashes[0]), query.ByHash(b.Header.Hash)} {
				requests.Go(func() { wantRefusal(t, w.client, target, query.ConflictingCheckpoints, timeout/2) })
			}
			requests.Wait()
			for _, q := range questions {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				if answer, err := query.Prove(ctx, w.client, q); err == nil {
					w.wantArchives(t, answer)
				} else if !errors.Is(err, query.ConflictingCheckpoints) {
					t.Errorf("%d blocks longer, state at block %d: %v", longer, q.Block, err)
				}
				cancel()
			}
			w.client.Fetcher().Close() // it waits for the fork checks
			for _, p := range fork.Peers {
				if w.client.Fetcher().Banned(p.Contact) {
					t.Errorf("%d blocks longer: %v is banned", longer, p.Addr)
				}
			}
		})
	}
}

// The reader's pin is past the fork, and its evidence is from before. So the peers' links miss the pin.
func TestPeersThatLinkToASecondHistoryAreNotBannedForGood(t *testing.T) {
	longtest.Skip(t)
	onWAN(t, func(t *testing.T, w world) {
		r, err := query.FindWithin(t.Context(), timeout, w.client, query.ByBlock(w.Archive.Final()))
		must(t, err)
		file, err := r.Block.Evidence(r.Index)
		must(t, errors.Join(err, w.Archive.Reorg(archive.Depth-1), w.Archive.Mine(archive.Depth)))
		newer := w.Archive.Root(w.Root.ShardBits, w.Root.Hosts, w.Root.Bootstrap)
		must(t, w.Close())
		fork, err := lighttest.Start(lighttest.SmallChain, lighttest.Simulated(w.sim, len(w.Peers)))
		must(t, err)
		defer fork.Close()
		must(t, errors.Join(fork.Archive.Mine(archive.Depth), fork.Publish()))

		open := func(addr string) *light.Client {
			conn, err := w.sim.Listen(netip.MustParseAddrPort(addr), netsim.Client)
			must(t, err)
			return light.New(light.Config{Root: newer, Conn: conn})
		}
		reader, next := open("127.9.0.2:1"), open("127.9.0.3:1")
		defer next.Close()
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		if _, err := light.Verify(newer, file, func(short *history.Unlinked) (history.Proven, error) { return reader.Link(ctx, short) }); err == nil {
			t.Error("the evidence is linked")
		}
		must(t, errors.Join(reader.Close(), next.Fetcher().LoadBans(fetch.ThisRoot, reader.Fetcher().SaveBans(fetch.ThisRoot))))
		time.Sleep(11 * time.Minute) // an address's shortest shun
		for _, p := range fork.Peers {
			if next.Fetcher().Banned(p.Contact) {
				t.Errorf("%v is banned", p.Addr)
			}
		}
	})
}
