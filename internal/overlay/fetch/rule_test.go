package fetch_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

var ruleSeeds = flag.Uint64("rule-seeds", 60, "worlds in which a trace must end within 5 s of a spell")

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// spells are what can befall a whole network. Each returns what ends it.
var spells = map[string]func(*world, netsim.Uniform) (end func()){
	"a partition": func(w *world, _ netsim.Uniform) func() {
		w.net.Block(func(_, _ netip.AddrPort) bool { return true })
		return w.net.Heal
	},
	"busy peers": func(w *world, _ netsim.Uniform) func() {
		all := func(wire.Read, bool) bool { return true }
		w.each(func(p *testPeer) { p.sheds.Store(&all) })
		return func() { w.each(func(p *testPeer) { p.sheds.Store(nil) }) }
	},
	"a long queue": func(w *world, usual netsim.Uniform) func() {
		w.net.SetModel(netsim.Uniform{Access: usual.Access, Path: netsim.Path{Delay: time.Second, Loss: 0.5}})
		return func() { w.net.SetModel(usual) }
	},
}

func (w *world) each(do func(*testPeer)) {
	for _, p := range w.peers {
		do(p)
	}
}

// The planner has a test of this rule too. This one adds what lies around the planner: the transport's back-off, lines with
// a speed, a locator before each bundle, searches side by side, and all that a client remembers from one to the next.
func TestATraceEndsWithinFiveSecondsOfASpell(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	seeds := []uint64{982, 1031, 1162} // a stall just too short to swamp a client
	for seed := range *ruleSeeds {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { traceThroughASpell(t, rand.New(rand.NewPCG(seed, 43))) })
		})
	}
}

func traceThroughASpell(t *testing.T, r *rand.Rand) {
	items := make([]item.Item, 1+oneOf(r, 1, 1, 4, 24))
	for i := range items {
		items[i] = listItem(uint64(i), 2000, someBlobs(3)...)
	}
	speed := oneOf(r, 4*netsim.Mbit, 50*netsim.Mbit)
	lines := netsim.Uniform{Access: netsim.Access{Up: speed, Down: speed, Queue: 200 * time.Millisecond}, Path: netsim.Path{Delay: oneOf(r, 10*time.Millisecond, 60*time.Millisecond)}}
	w := newWorld(t, lines, 60, items...)
	c, lasting, deaths := w.client(), r.IntN(2) == 0, oneOf(r, 0, 0.3, 0.8)
	spared := []*testPeer{oneOf(r, w.peers[:len(w.root.Bootstrap)]...)}
	for _, it := range items {
		w.placeWithLocator(it.Block)
		spared = append(spared, oneOf(r, w.ranked(it.Block)[:item.Copies]...), oneOf(r, w.rankedFor(w.locator(it.Block))[:item.Copies]...))
	}
	trace := func(ctx context.Context, block uint64) error {
		_, err := c.Get(ctx, fetch.Want{Key: w.locator(block), Parts: 1, Onward: true})
		if err == nil {
			_, err = c.Get(ctx, fetch.Want{Key: item.BundleKey(block)})
		}
		return err
	}
	if lasting {
		if err := trace(t.Context(), 0); err != nil {
			t.Fatal(err)
		}
		time.Sleep(10 * time.Second)
	}
	w.each(func(p *testPeer) {
		if r.Float64() < deaths && !slices.Contains(spared, p) {
			p.ep.Close()
		}
	})

	spell, lasts := oneOf(r, "a partition", "busy peers", "a long queue"), time.Duration(r.IntN(12_000))*time.Millisecond
	t.Logf("%s for %v; %d traces, lasting %t, deaths %v, %+v", spell, lasts, len(items)-1, lasting, deaths, lines)
	over := time.Now().Add(lasts)
	defer time.AfterFunc(lasts, spells[spell](w, lines)).Stop()
	ctx, cancel := context.WithDeadline(t.Context(), over.Add(20*time.Second))
	defer cancel()
	var traces sync.WaitGroup
	defer traces.Wait()
	for _, it := range items[1:] {
		traces.Go(func() {
			err := trace(ctx, it.Block)
			// Only a swamped network may be refused early, and only until the last "busy" has arrived.
			for err != nil && strings.Contains(err.Error(), "overloaded") && spell == "busy peers" && time.Since(over) < time.Second {
				err = trace(ctx, it.Block)
			}
			if late := time.Since(over); err != nil || late > 5*time.Second {
				t.Errorf("block %d, %v after the spell: %v", it.Block, late, err)
			}
		})
	}
}
