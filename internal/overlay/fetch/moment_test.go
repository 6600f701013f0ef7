package fetch_test

import (
	"context"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/overlay/wire"
)

// A crowd of new clients can fill every bootstrap peer at once, and a line can drop out as a fetch begins.
func TestAFetchOutlastsAMomentInWhichNobodyServes(t *testing.T) {
	troubles := map[string]func(w *world, until time.Time){
		"busy": func(w *world, until time.Time) {
			for _, p := range w.peers {
				p.behave(func(_ context.Context, _ wire.Read, honest []byte) []byte {
					if time.Now().Before(until) {
						return wire.Answer{Status: wire.StatusBusy}.Encode()
					}
					return honest
				})
			}
		},
		"silent": func(w *world, until time.Time) {
			w.net.Block(func(_, _ netip.AddrPort) bool { return time.Now().Before(until) })
		},
	}
	for name, begin := range troubles {
		for _, warm := range []bool{false, true} {
			for _, moment := range []time.Duration{300 * time.Millisecond, time.Second, 3 * time.Second} {
				t.Run(fmt.Sprintf("%s for %v, warm %v", name, moment, warm), func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) {
						w := newWorld(t, delayed(40*time.Millisecond), 100, listItem(0, 2000), listItem(1, 2000))
						w.place(0, w.ranked(0)[:8])
						w.place(1, w.ranked(1)[:8])
						w.root.Bootstrap = nil
						for _, p := range w.ranked(1)[50:82] {
							w.root.Bootstrap = append(w.root.Bootstrap, p.Addr.String())
						}
						c := w.client()
						if warm {
							w.mustGet(c, 0, 0)
							time.Sleep(10 * time.Second)
						}
						begin(w, time.Now().Add(moment))
						w.mustGet(c, 1, 0)
						if c.last.Done > moment+2*time.Second {
							t.Errorf("it took %v of simulated time", c.last.Done)
						}
					})
				})
			}
		}
	}
}

// Many such clients once kept the root file's peers so busy saying "busy" that they served nobody.
func TestANewClientThatIsTurnedAwayAsksOneSearchAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, delayed(40*time.Millisecond), 12, listItem(0, 2000))
		w.place(0, w.ranked(0)[:8])
		w.root.Bootstrap = nil
		var turnedAway atomic.Int64
		until := time.Now().Add(4 * time.Second)
		for _, p := range w.peers {
			w.root.Bootstrap = append(w.root.Bootstrap, p.Addr.String())
			p.behave(func(_ context.Context, _ wire.Read, honest []byte) []byte {
				if time.Now().After(until) {
					return honest
				}
				turnedAway.Add(1)
				return wire.Answer{Status: wire.StatusBusy}.Encode()
			})
		}
		c := w.client()
		var fetches sync.WaitGroup
		for range 16 {
			fetches.Go(func() { w.mustGet(c, 0, 0) })
			time.Sleep(250 * time.Millisecond)
		}
		fetches.Wait()
		if asks := turnedAway.Load(); asks > 3*int64(len(w.peers)) {
			t.Errorf("%d asks were turned away", asks)
		}
	})
}
