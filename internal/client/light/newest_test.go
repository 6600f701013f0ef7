package light_test

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/client/light"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/proof/history"
)

func (w world) newestWithin(t *testing.T, limit time.Duration) (uint64, error) {
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	return w.client.Newest(ctx)
}

func TestManyCallersAskADeadNetworkLittleForItsNewestBlock(t *testing.T) {
	sentFor := func(callers int) (sent int) {
		onWAN(t, func(t *testing.T, w world) {
			traceOf(t, w.client, query.ByBlock(2), "callTracer")
			for _, p := range w.Peers {
				p.Stop()
			}
			before := w.conn.Stats().SentPackets
			var asking sync.WaitGroup
			for range callers {
				time.Sleep(time.Millisecond)
				asking.Go(func() {
					start := time.Now()
					if _, err := w.newestWithin(t, timeout); !errors.Is(err, query.Unavailable) || time.Since(start) != timeout {
						t.Errorf("got %v after %v", err, time.Since(start))
					}
				})
			}
			asking.Wait()
			sent = int(w.conn.Stats().SentPackets - before)
		})
		return sent
	}
	if few, many := sentFor(10), sentFor(500); many > 2*few {
		t.Errorf("10 callers sent %d packets, and 500 sent %d", few, many)
	}
}

func TestNoCallerIsToldANewestBlockFromBeforeItAsked(t *testing.T) {
	onWAN(t, func(t *testing.T, w world) {
		var asking sync.WaitGroup
		for range 20 {
			must(t, errors.Join(w.Archive.Mine(1), w.Publish()))
			final := w.Archive.Final()
			for range 10 {
				asking.Go(func() { _, _ = w.newestWithin(t, 3*time.Millisecond) }) // gives up, and must fail no other
				time.Sleep(time.Millisecond)
				asking.Go(func() {
					if newest, err := w.newestWithin(t, timeout); err != nil || newest < final {
						t.Errorf("Newest = %d, %v; want at least %d", newest, err, final)
					}
				})
				time.Sleep(2 * time.Millisecond)
			}
		}
		asking.Wait()
	})
}

func TestOneLiveEntryGivesTheNewestBlock(t *testing.T) {
	onWAN(t, func(t *testing.T, w world) {
		var gone []string
		for i := range 32 {
			gone = append(gone, fmt.Sprintf("127.8.0.%d:1", 1+i))
		}
		for place := range len(gone) + 1 {
			conn, err := w.sim.Listen(netip.MustParseAddrPort(fmt.Sprintf("127.9.1.%d:1", 1+place)), netsim.Client)
			must(t, err)
			root := *w.Root
			root.Bootstrap = slices.Insert(slices.Clone(gone), place, w.Root.Bootstrap[0])
			w.client = light.New(light.Config{Root: &root, Conn: conn})
			first := 8 * time.Second
			if place == 0 {
				first = 2 * time.Second
			}
			for _, limit := range []time.Duration{first, 3 * time.Second} {
				if _, err := w.newestWithin(t, limit); err != nil {
					t.Errorf("as entry %d, within %v: %v", place, limit, err)
				}
			}
			w.client.Close()
		}
	})
}

// oneFar is a LAN on which one peer's packets take longer.
type oneFar struct {
	netsim.Uniform
	peer  netip.AddrPort
	delay time.Duration
}

func (m oneFar) Between(from, _ netip.AddrPort) (path netsim.Path) {
	if from == m.peer {
		path.Delay = m.delay
	}
	return path
}

func TestFastStalePeersCannotHoldTheNewestBlockBack(t *testing.T) {
	for _, delay := range []time.Duration{100 * time.Millisecond, 800 * time.Millisecond} {
		onWAN(t, func(t *testing.T, w world) {
			old := history.NewLog(w.Root)
			must(t, old.Pull(t.Context(), w.Archive))
			w.Root.Bootstrap = w.Root.Bootstrap[:6]
			for _, p := range w.Peers[:5] {
				p.Stale.Store(old)
			}
			w.sim.SetModel(oneFar{peer: w.Peers[5].Addr, delay: delay})
			for range 10 {
				must(t, errors.Join(w.Archive.Mine(1), w.Publish()))
				if newest, err := w.newestWithin(t, timeout); err != nil || newest != w.Archive.Final() {
					t.Fatalf("beside an honest peer %v away: %d, %v; want %d", delay, newest, err, w.Archive.Final())
				}
			}
		})
	}
}

func TestADeadPeerDelaysTheNewestBlockOnceAndHoldsUpNoOtherCaller(t *testing.T) {
	onWAN(t, func(t *testing.T, w world) {
		traceOf(t, w.client, query.ByBlock(2), "callTracer")
		time.Sleep(timeout)
		w.sim.SetModel(netsim.LAN())
		timed := func() time.Duration {
			start := time.Now()
			if _, err := w.newestWithin(t, timeout); err != nil || time.Since(start) > timeout/4 {
				t.Errorf("got %v after %v", err, time.Since(start))
			}
			return time.Since(start)
		}
		w.Peers[0].Stop()
		var waited time.Duration
		for range 50 {
			waited += timed()
		}
		if waited > timeout/4 {
			t.Errorf("50 calls waited %v for one dead peer", waited)
		}
		w.Peers[1].Stop()
		var asking sync.WaitGroup
		for range 100 {
			time.Sleep(10 * time.Millisecond)
			asking.Go(func() { timed() })
		}
		asking.Wait()
	})
}

func TestAPeerThatMissedAPollDelaysNoBatchAndIsSoonHeardAgain(t *testing.T) {
	onWAN(t, func(t *testing.T, w world) {
		old := history.NewLog(w.Root)
		must(t, old.Pull(t.Context(), w.Archive))
		w.Root.Bootstrap = w.Root.Bootstrap[:2]
		w.Peers[0].Stale.Store(old)
		must(t, errors.Join(w.Archive.Mine(1), w.Publish()))
		w.sim.SetModel(oneFar{peer: w.Peers[1].Addr, delay: 100 * time.Millisecond})
		w.sim.Partition(func(addr netip.AddrPort) bool { return addr == w.Peers[1].Addr })
		start := time.Now()
		for range 50 {
			if _, err := w.newestWithin(t, timeout); err != nil || time.Since(start) > timeout/4 {
				t.Fatalf("got %v after %v", err, time.Since(start))
			}
		}
		w.sim.Heal()
		time.Sleep(11 * time.Second)
		if newest, err := w.newestWithin(t, timeout); err != nil || newest != w.Archive.Final() {
			t.Errorf("got %d, %v; want %d", newest, err, w.Archive.Final())
		}
	})
}
