package fetch_test

import (
	"bytes"
	"context"
	"errors"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

// The control has half as much again, and so has its blobs named in the first try.
func TestTriesAddUpForAMiddlingAmountOfCode(t *testing.T) {
	for name, contracts := range map[string]int{"control": 130, "middling": 82} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const most = 14 // tries of 10 s, where the line needs 16 s for the smaller item
				w := heldBy(t, clientLine(netsim.Mbit, 300*time.Millisecond, 40*time.Millisecond), 8, codeItem(noiseBlobs(contracts, 24<<10)))
				c := w.client()
				for try := 1; try <= most; try++ {
					if w.get(c, 0, 0) == nil {
						t.Logf("it took %d tries", try)
						return
					}
				}
				t.Errorf("%d tries did not bring it", most)
			})
		})
	}
}

// triesFor returns how many tries of a gateway's 7.5 s bring block 0, or one more than most. It calls between after each that fails.
func triesFor(t *testing.T, c *client, most int, between func()) (tries int) {
	for tries = 1; tries <= most; tries++ {
		ctx, cancel := context.WithTimeout(t.Context(), 7500*time.Millisecond)
		_, err := c.Get(ctx, fetch.Want{Key: item.BundleKey(0)})
		if cancel(); err == nil {
			break
		}
		between()
	}
	return tries
}

// triesNeeded is how many would do if each had the whole line for the whole time.
func triesNeeded(it item.Item, down netsim.Rate) int {
	return 1 + int(float64(item.Size(it.Parts))*8/float64(down)/7.5)
}

func TestTriesAddUpForAnyShapeOnAnyLine(t *testing.T) {
	longtest.Skip(t)
	lossy := clientLine(2*netsim.Mbit, 100*time.Millisecond, 600*time.Millisecond)
	lossy.Loss = 0.02
	lines := map[string]lastMile{
		"0.4 Mbit":      clientLine(netsim.Mbit*2/5, 300*time.Millisecond, 60*time.Millisecond),
		"a long queue":  clientLine(netsim.Mbit, time.Second, 40*time.Millisecond),
		"far and lossy": lossy,
	}
	for shape, it := range map[string]item.Item{
		"a little code":  codeItem(noiseBlobs(16, 24<<10)),
		"much code":      codeItem(noiseBlobs(82, 24<<10)),
		"tiny contracts": codeItem(slices.Concat(noiseBlobs(6400, 5), noiseBlobs(20, 24<<10))),
		"a long part":    listItem(0, 2<<20, someBlobs(1)...),
		"a long head":    listItem(0, 100, someBlobs(3000)...),
	} {
		for name, line := range lines {
			t.Run(shape+"/"+name, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					c, needed := heldBy(t, line, 8, it).client(), triesNeeded(it, line.client.Down)
					most := 3*needed + 6
					tries := triesFor(t, c, most, func() {})
					if t.Logf("it took %d tries, where the line needs %d", tries, needed); tries > most || len(c.banned) > 0 {
						t.Errorf("%d tries did not bring it, or some of %v are banned", most, c.banned)
					}
				})
			})
		}
	}
}

func slowLine() lastMile { return clientLine(netsim.Mbit, 300*time.Millisecond, 40*time.Millisecond) }

func TestNothingThatComesBetweenTriesUndoesThem(t *testing.T) {
	longtest.Skip(t)
	between := map[string]func(*world, *client){
		"a read of the head": func(w *world, c *client) { w.mustGet(c, 0, 1) },
		"a try with no memory": func(w *world, c *client) {
			_, _ = c.Get(w.t.Context(), fetch.Want{Key: item.BundleKey(0), Room: func(int) error { return errors.New("no room") }})
		},
		"a try on a dead line": func(w *world, c *client) {
			w.net.Block(func(_, _ netip.AddrPort) bool { return true })
			_ = w.get(c, 0, 0)
			w.net.Block(func(_, _ netip.AddrPort) bool { return false })
		},
	}
	for shape, it := range largeItems() {
		for name, do := range between {
			t.Run(shape+"/"+name, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					const most = 16
					w := heldBy(t, slowLine(), 8, it)
					c := w.client()
					tries := triesFor(t, c, most, func() { do(w, c) })
					if t.Logf("it took %d tries", tries); tries > most {
						t.Fail()
					}
				})
			})
		}
	}
}

// Each liar changes the start of a part, which comes tries before its check.
func TestAPartThatTookManyTriesHasOneAuthor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const liars, most = 6, 60
		it := listItem(0, 1<<20, someBlobs(1)...)
		w, start := heldBy(t, slowLine(), 8, it), it.Parts[1].Data[:32]
		for _, p := range w.peers[:liars] {
			p.behave(func(_ context.Context, _ wire.Read, reply []byte) []byte {
				return bytes.Replace(reply, start, make([]byte, len(start)), 1)
			})
		}
		c := w.client()
		tries := triesFor(t, c, most, func() {})
		if t.Logf("it took %d tries", tries); tries > most || slices.ContainsFunc(w.peers[liars:], func(p *testPeer) bool { return c.banned[p.Addr] }) {
			t.Errorf("%v are banned", c.banned)
		}
	})
}

// The part would take the first holder 30 tries. A fast one gets it after four.
func TestTriesDoNotStayWithASlowSender(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const most = 5
		line := clientLine(100*netsim.Mbit, 100*time.Millisecond, 40*time.Millisecond)
		w := heldBy(t, slowSenders{line, netsim.Mbit / 5, netip.AddrFrom4([4]byte{127, 1, 0, 7})}, 1, listItem(0, 6<<20, someBlobs(1)...))
		c := w.client()
		triesFor(t, c, 4, func() {})
		w.place(0, w.peers[7:])[0].blobs = w.peers[0].blobs
		tries := triesFor(t, c, most, func() {})
		if t.Logf("it took %d tries", tries); tries > most {
			t.Fail()
		}
	})
}
