//go:build open

package fetch_test

import (
	"context"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

func TestAStoredBlockIsServedAsSoonAsAnOverloadEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, c := warmClient(t)
		stop := turnAway(w.peers)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		want := fetch.Want{Key: item.BundleKey(0)}
		for range 4 {
			if _, err := c.Get(ctx, want); err == nil {
				t.Fatal("a swamped network served a block")
			}
		}
		stop()
		if _, err := c.Get(ctx, want); err != nil {
			t.Errorf("with every peer idle again: %v", err)
		}
	})
}

func TestNewKeysBuyALiarFewLies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keys, most = 30, 11
		w := newWorld(t, wan, 8, listItem(0, 0))
		c, liar, chances := w.client(), w.place(0, w.peers[7:])[0], 0
		for old := range byte(keys) {
			c.Ban(t.Context(), transport.Contact{ID: liar.ID + 1 + transport.ID(old), Addr: liar.Addr}, transport.PublicKey{1 + old}, item.ErrInvalid)
			if _, err := c.Get(t.Context(), fetch.Want{Key: item.BundleKey(0)}); err == nil {
				chances++
			}
		}
		if chances > most {
			t.Errorf("an address that had just lied was read again %d times of %d", chances, keys)
		}
	})
}

func TestALieFromThePathDoesNotShunAnHonestKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, wan, 4, listItem(0, 0))
		c, honest := w.client(), w.place(0, w.peers[:1])[0].Contact
		w.mustGet(c, 0, 0)
		c.Ban(t.Context(), transport.Contact{ID: honest.ID + 1, Addr: honest.Addr}, transport.PublicKey{1}, item.ErrInvalid)
		if c.Banned(honest) {
			t.Error("a peer that has just served is shunned for a lie under another key")
		}
	})
}

func TestOneRequestMakesNoPeerFetchForItsCache(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, wan, 40, listItem(0, 0))
		var reads atomic.Int64
		for _, p := range w.place(0, w.peers[1:]) {
			p.behave(func(_ context.Context, _ wire.Read, honest []byte) []byte {
				reads.Add(1)
				return honest
			})
		}
		q := wire.Keep{Key: item.BundleKey(0), Parts: 1}
		defer w.client().ep.Open(t.Context(), w.peers[0].Contact, transport.Ask{Body: q.Encode(), Expect: 400}).Close()
		if time.Sleep(20 * time.Second); reads.Load() > 0 {
			t.Errorf("a stranger's one request caused %d reads", reads.Load())
		}
	})
}

func TestSavedBansStopGrowing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batch = 5000
		c := newWorld(t, wan, 4, listItem(0, 0)).client()
		var sizes []int
		for round := range byte(3) {
			for i := range batch {
				liar := transport.Contact{ID: transport.ID(int(round)*batch + i + 1), Addr: netip.MustParseAddrPort("127.3.0.1:1")}
				c.Ban(t.Context(), liar, transport.PublicKey{1 + round, byte(i >> 8), byte(i)}, item.ErrInvalid)
			}
			sizes = append(sizes, len(c.SaveBans(fetch.ThisChain)))
		}
		if sizes[2] > sizes[1]*11/10 {
			t.Errorf("one address's new keys grew the saved bans to %v bytes", sizes)
		}
	})
}
