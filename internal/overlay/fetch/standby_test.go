package fetch_test

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/proof/item"
)

// fewParts are too short to share among holders.
const fewParts = 4

// newRegular returns a client that has just read block 0, and the holder that it will read next.
func newRegular(t *testing.T) (*world, *client, *testPeer) {
	w, _ := newRootedWorld(t, rand.New(rand.NewPCG(1, 0)))
	c := w.client()
	for range 5 {
		w.mustGet(c, 0, fewParts)
		time.Sleep(time.Second)
	}
	result, err := c.Get(t.Context(), fetch.Want{Key: item.BundleKey(0), Parts: fewParts})
	if err != nil || c.last.Asked != 1 {
		t.Fatalf("%d peers were asked, though the best had just delivered; the error is %v", c.last.Asked, err)
	}
	for _, p := range w.peers {
		if p.Addr == result.From.Addr {
			return w, c, p
		}
	}
	panic("no peer has delivered")
}

func TestAHolderIsReadAloneOnlySoonAfterItHasServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, c, _ := newRegular(t)
		time.Sleep(time.Minute)
		if w.mustGet(c, 0, fewParts); c.last.Asked != 3 {
			t.Errorf("%d peers were asked a minute later", c.last.Asked)
		}
	})
}

func TestAHolderThatFailsAloneCostsOneRoundTripOnce(t *testing.T) {
	const roundTrip, margins = 40 * time.Millisecond, 35 * time.Millisecond
	for name, fail := range map[string]func(*testPeer){
		"dies":   func(p *testPeer) { p.ep.Close() },
		"denies": func(p *testPeer) { p.mu.Lock(); delete(p.held, item.BundleKey(0)); p.mu.Unlock() },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w, c, holder := newRegular(t)
				fail(holder)
				for _, limit := range []time.Duration{2*roundTrip + margins, roundTrip + margins} {
					if w.mustGet(c, 0, 1); c.last.Done > limit {
						t.Errorf("a fetch took %v, and %v would do", c.last.Done, limit)
					}
				}
			})
		})
	}
}

func TestNobodyIsProbedWhileAPushComes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newPassingWorld(t).tracer()
		c.age()
		time.Sleep(2 * time.Minute)
		before := c.conn.Stats().SentPackets
		c.trace(1)
		time.Sleep(time.Second)
		// Those are three reads of the locator, and the push's ask, pull and done.
		if sent := c.conn.Stats().SentPackets - before; sent > 6 {
			t.Errorf("a trace took %d datagrams", sent)
		}
	})
}
