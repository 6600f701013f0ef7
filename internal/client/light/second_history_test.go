package light_test

import (
	"context"
	"errors"
	"sync"
	"testing"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/client/light/lighttest"
	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/node/archive"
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
			for _, target := range []query.Target{query.ByBlock(last - 3), query.ByBlock(last - 4), query.ByHash(b.TxHashes[0]), query.ByHash(b.Header.Hash())} {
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
			w.client.Fetcher().Close() // it waits for the hearings
			for _, p := range fork.Peers {
				if w.client.Fetcher().Banned(p.Contact) {
					t.Errorf("%d blocks longer: %v is banned", longer, p.Addr)
				}
			}
		})
	}
}
