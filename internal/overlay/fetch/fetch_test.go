package fetch_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"go.uber.org/goleak"

	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

var wan = netsim.WAN{Seed: 1}

// get fetches the first parts of a block, and fails the test if they are not the block's own.
func (w *world) get(c *client, block uint64, parts int) error {
	ctx, cancel := context.WithTimeout(w.t.Context(), 10*time.Second)
	defer cancel()
	result, err := c.Get(ctx, fetch.Want{Key: item.BundleKey(block), Parts: parts})
	if err != nil {
		return err
	}
	want := w.items[block].Parts
	if parts > 0 {
		want = want[:min(parts, len(want))]
	}
	if !slices.EqualFunc(result.Parts, want, func(a, b item.Part) bool { return bytes.Equal(a.Data, b.Data) }) {
		w.t.Errorf("block %d came out wrong", block)
	}
	return nil
}

func (w *world) mustGet(c *client, block uint64, parts int) {
	w.t.Helper()
	if err := w.get(c, block, parts); err != nil {
		w.t.Errorf("block %d: %v", block, err)
	}
}

func isParts(reply []byte) bool { return wire.Status(reply[0]) == wire.StatusParts }

func TestPrefixesAndWholeItems(t *testing.T) {
	longtest.Skip(t)
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, wan, 60, listItem(0, 0), listItem(1, 100, someBlobs(3)...), listItem(2, 3000, someBlobs(50)...), listItem(3, 9000, someBlobs(300)...))
		c := w.client()
		for block := range uint64(4) {
			w.place(block, w.ranked(block)[:8])
			for _, parts := range []int{0, 1, 2, 30, 1000} {
				w.mustGet(c, block, parts)
				w.mustGet(w.client(), block, parts)
			}
		}
		time.Sleep(10 * time.Second)
		idle := c.ep.Stats()
		time.Sleep(time.Hour)
		if c.Table().Len() != 60 || c.ep.Stats() != idle {
			t.Errorf("the client knows %d of 60 peers, and its traffic went from %v to %v while idle", c.Table().Len(), idle, c.ep.Stats())
		}
	})
}

func TestClientsThatEndWithEachTraceFillTheirTable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, wan, 200, listItem(0, 3000, someBlobs(50)...))
		w.place(0, w.ranked(0)[:8])
		var saved []byte
		known := 0
		for range 20 {
			c := w.client()
			_ = c.LoadRoutes(saved) // the first has none
			w.mustGet(c, 0, 0)
			c.Close()
			saved, known = c.SaveRoutes(), c.Table().Len()
		}
		if known != len(w.peers) {
			t.Errorf("after 20 runs a client knows %d of %d peers", known, len(w.peers))
		}
	})
}

func TestOneTraceLeavesAClientMoreThanItsBootstrapPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, netsim.Uniform{Path: netsim.Path{Delay: time.Millisecond}}, 20, listItem(0, 10))
		w.root.Bootstrap = []string{w.place(0, w.ranked(0)[:8])[0].Addr.String()}
		c := w.client()
		w.mustGet(c, 0, 0)
		if c.Close(); c.Table().Len() < item.Copies {
			t.Errorf("the client knows %d peers", c.Table().Len())
		}
	})
}

func TestEveryLieIsCaughtAndOnlyLiarsAreBanned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, wan, 40, listItem(0, 2000, someBlobs(40)...), listItem(1, 50, someBlobs(2)...))
		var mu sync.Mutex
		rng := rand.New(rand.NewPCG(1, 1))
		lie := func(_ context.Context, _ wire.Read, reply []byte) []byte {
			mu.Lock()
			defer mu.Unlock()
			if !isParts(reply) {
				return reply
			}
			if rng.IntN(2) == 0 {
				return reply[:rng.IntN(len(reply))]
			}
			reply[1+rng.IntN(len(reply)/2)]++
			return reply
		}
		for block := range uint64(2) {
			for _, p := range w.peers {
				p.behave(nil)
			}
			holders := w.place(block, w.ranked(block)[:8])
			for _, p := range holders[1:] {
				p.behave(lie)
			}
			bans := 0
			for range 30 {
				c := w.client()
				w.mustGet(c, block, 0)
				w.mustGet(c, block, 0)
				synctest.Wait()
				for _, p := range w.peers {
					if c.banned[p.Addr] && !slices.Contains(holders[1:], p) {
						t.Errorf("honest %v was banned", p.ID)
					}
				}
				if bans += len(c.banned); c.askedBan > 0 {
					t.Errorf("%d requests went to banned peers", c.askedBan)
				}
			}
			if bans == 0 {
				t.Error("no liar was met")
			}
		}
	})
}

func TestOnlyLiarsMeansRefusalAndBansSurviveARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, wan, 30, listItem(0, 2000, someBlobs(10)...))
		liars := w.place(0, w.ranked(0)[:8])
		for _, p := range liars {
			p.behave(func(_ context.Context, _ wire.Read, reply []byte) []byte {
				if isParts(reply) {
					reply[len(reply)-100]++
				}
				return reply
			})
		}
		c := w.client()
		for _, when := range []string{"as they lie", "once they are banned"} {
			if err := w.get(c, 0, 0); !errors.Is(err, fetch.ErrUnavailable) || !errors.Is(err, item.ErrInvalid) {
				t.Errorf("%s: error = %v", when, err)
			}
		}
		next := w.client()
		if err := errors.Join(next.LoadBans(fetch.ThisChain, c.SaveBans(fetch.ThisChain)), next.LoadRoutes(c.SaveRoutes()), next.LoadBlobs(c.SaveBlobs())); err != nil {
			t.Fatal(err)
		}
		for _, p := range liars {
			if !next.Banned(p.Contact) {
				t.Errorf("%v is not banned after a restart", p.ID)
			}
		}
	})
}

func TestAStallerAmongLiarsDoesNotHideThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, wan, 30, listItem(0, 2000, someBlobs(10)...))
		for i, p := range w.place(0, w.ranked(0)[:8]) {
			p.behave(func(ctx context.Context, q wire.Read, reply []byte) []byte {
				if i == 0 && !q.Probe {
					<-ctx.Done()
				} else if isParts(reply) {
					reply[len(reply)-100]++
				}
				return reply
			})
		}
		if err := w.get(w.client(), 0, 0); !errors.Is(err, item.ErrInvalid) {
			t.Errorf("error = %v", err)
		}
	})
}

func TestStallersCostRoundTripsAndAreNotBanned(t *testing.T) {
	longtest.Skip(t)
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, wan, 40, listItem(0, 2000, someBlobs(40)...))
		for _, p := range w.place(0, w.ranked(0)[:8])[1:] {
			p.behave(func(ctx context.Context, q wire.Read, reply []byte) []byte {
				if !q.Probe {
					<-ctx.Done()
				}
				return reply
			})
		}
		for range 30 {
			c := w.client()
			if w.mustGet(c, 0, 0); len(c.banned) > 0 || c.last.Done > 3*time.Second {
				t.Errorf("%d bans, in %v of simulated time", len(c.banned), c.last.Done)
			}
		}
	})
}

func TestANewClientLooksPastAGuideThatHasTheItem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, netsim.Uniform{Path: netsim.Path{Delay: 10 * time.Millisecond}}, 40, listItem(0, 2000, someBlobs(40)...))
		ranked := w.ranked(0)
		guide := w.place(0, append(ranked[:8:8], ranked[30]))[8]
		w.root.Bootstrap = []string{guide.Addr.String()}
		guide.behave(func(ctx context.Context, q wire.Read, reply []byte) []byte {
			if !q.Probe {
				<-ctx.Done()
			}
			return reply
		})
		c := w.client()
		if w.mustGet(c, 0, 0); c.last.Done > 15*20*time.Millisecond {
			t.Errorf("it took %v of simulated time, which is over 15 round trips", c.last.Done)
		}
	})
}

func TestAFalseIdentityDoesNotHideTheHolderAtItsAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, wan, 30, listItem(0, 2000, someBlobs(10)...))
		ranked := w.ranked(0)
		holder := w.place(0, ranked[5:6])[0]
		c, former := w.client(), holder.Contact
		former.ID = ranked[0].ID ^ 1
		c.Table().Add(former)
		w.mustGet(c, 0, 0)
	})
}

func TestSearchWidensPastDenialsAndTheDead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, wan, 150, listItem(0, 2000, someBlobs(10)...))
		ranked := w.ranked(0)
		w.place(0, ranked[70:71])
		for _, p := range ranked[:7] {
			p.ep.Close()
		}
		w.mustGet(w.client(), 0, 0)
	})
}

func TestUnknownKeyIsRefusedBeforeTheDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, wan, 150, listItem(0, 0))
		_, err := w.client().Get(t.Context(), fetch.Want{Key: item.LocatorKey([32]byte{1})})
		if !errors.Is(err, fetch.ErrNotFound) {
			t.Errorf("error = %v", err)
		}
	})
}

// All honest peers say that they lack a known block. One liar's offer must not send the user to the root file.
func TestOneLiarDoesNotMakeAnUnstoredBlockAnInvalidProof(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, wan, 28, listItem(0, 0), listItem(1, 0))
		c, key := w.client(), item.BundleKey(1)
		w.place(0, w.peers)
		w.mustGet(c, 0, 0)
		time.Sleep(5 * time.Second) // the client fills its table

		w.rankedFor(key)[0].behave(func(context.Context, wire.Read, []byte) []byte { return []byte{byte(wire.StatusParts)} })
		for _, when := range []string{"as it lies", "once it is banned"} {
			ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
			_, err := c.Get(ctx, fetch.Want{Key: key})
			if cancel(); !errors.Is(err, fetch.ErrNotFound) || fetch.IsLie(err) {
				t.Errorf("%s: error = %v", when, err)
			}
		}
	})
}

// Behind a partition the only peer that offers anything may be a liar. That must not send the user to the root file.
func TestOneLiarAmongTheSilentIsNoInvalidProof(t *testing.T) {
	for _, key := range []item.Key{item.LocatorKey([32]byte{1}), item.BundleKey(1)} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, wan, 20, listItem(0, 0), listItem(1, 0))
			c := w.client()
			w.place(0, w.peers)
			w.mustGet(c, 0, 0)
			time.Sleep(5 * time.Second) // the client fills its table

			nearest := w.rankedFor(key)
			nearest[0].behave(func(context.Context, wire.Read, []byte) []byte { return []byte{byte(wire.StatusParts)} })
			for _, p := range nearest[1:8] {
				p.behave(func(ctx context.Context, _ wire.Read, reply []byte) []byte {
					<-ctx.Done()
					return reply
				})
			}
			ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
			defer cancel()
			_, err := c.Get(ctx, fetch.Want{Key: key})
			if !errors.Is(err, fetch.ErrUnavailable) || fetch.IsLie(err) || !c.Banned(nearest[0].Contact) {
				t.Errorf("%v: error = %v, and the bans are %v", key, err, c.banned)
			}
		})
	}
}

func TestOldBansDoNotMakeADeadNetworkAnInvalidProof(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, wan, 20, listItem(0, 0), listItem(1, 0))
		c := w.client()
		w.place(0, w.peers)
		w.mustGet(c, 0, 0)
		time.Sleep(5 * time.Second) // the client fills its table

		for _, p := range w.ranked(1)[:6] {
			c.Ban(t.Context(), p.Contact, transport.PublicKey{}, item.ErrInvalid)
		}
		for _, p := range w.peers {
			p.ep.Close()
		}
		if err := w.get(c, 1, 0); !errors.Is(err, fetch.ErrUnavailable) || fetch.IsLie(err) {
			t.Errorf("error = %v", err)
		}
	})
}

func TestShortHashCollisionIsNoLie(t *testing.T) {
	seen := map[wire.ShortHash]item.Blob{}
	var a, b item.Blob
	for i := 0; a.Bytes() == nil; i++ {
		b = item.NewBlob(fmt.Append(nil, i))
		a, seen[wire.Short(b.Hash())] = seen[wire.Short(b.Hash())], b
	}
	for _, size := range []int{10, 20_000} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, wan, 20, listItem(0, size, a), listItem(1, size, b))
			c := w.client()
			for block := range uint64(2) {
				w.place(block, w.ranked(block)[:8])
				w.mustGet(c, block, 0)
			}
			if len(c.banned) > 0 {
				t.Errorf("banned %v", c.banned)
			}
		})
	}
}

func TestHotItemSpreadsAndShrinks(t *testing.T) {
	longtest.Skip(t)
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, wan, 80, listItem(0, 3000, someBlobs(40)...))
		w.place(0, w.ranked(0)[:1]) // at most 100 Mbit/s, for a demand of 190
		var wg sync.WaitGroup
		for range 800 {
			c := w.client()
			wg.Go(func() { w.mustGet(c, 0, 0) })
			time.Sleep(5 * time.Millisecond)
		}
		wg.Wait()
		copies := func() (n int) {
			for _, p := range w.peers {
				if _, err := w.client().From(t.Context(), p.Contact, fetch.Want{Key: item.BundleKey(0), Parts: 1}); err == nil {
					n++
				}
			}
			return n
		}
		hot := copies()
		time.Sleep(time.Minute)
		if cold := copies(); hot < 8 || cold != 1 {
			t.Errorf("%d copies while hot, and %d a minute later", hot, cold)
		}
	})
}

// liveHeap returns the bytes in use by the heap's profile. The tables of [recent.Map] are counted apart, but not what they point to:
// they have bounds, within which their size is chance.
func liveHeap() (live, tables int64) {
	n, _ := runtime.MemProfile(nil, false)
	records := make([]runtime.MemProfileRecord, 2*n)
	n, _ = runtime.MemProfile(records, false)
	for _, r := range records[:n] {
		frames := runtime.CallersFrames(r.Stack())
		frame, more := frames.Next()
		for more && !strings.Contains(frame.Function, "/tracewell/") {
			frame, more = frames.Next()
		}
		if strings.Contains(frame.Function, "/base/recent.") {
			tables += r.InUseBytes()
		} else {
			live += r.InUseBytes()
		}
	}
	return live, tables
}

func TestAbandonedFetchesLeaveNothing(t *testing.T) {
	longtest.Skip(t)
	defer func(rate int) { runtime.MemProfileRate = rate }(runtime.MemProfileRate)
	runtime.MemProfileRate = 1
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2)) // the runtime keeps some 20 KB of heap for each processor that it has used
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, netsim.Uniform{Path: netsim.Path{Delay: time.Millisecond}}, 4, listItem(0, 1000, someBlobs(8)...), listItem(1, 0))
		w.place(0, w.peers)
		c := w.client()
		usage := func() (live, tables int64) {
			time.Sleep(time.Minute)
			runtime.GC()
			runtime.GC()
			defer synctest.Wait()
			return liveHeap()
		}
		w.mustGet(c, 0, 0)
		heap, tables := usage()
		goroutines := goleak.IgnoreCurrent()
		for i := range 10_000 {
			limit := time.Duration(i%7) * 500 * time.Microsecond
			ctx, cancel := context.WithTimeout(t.Context(), limit)
			if _, err := c.Get(ctx, fetch.Want{Key: item.BundleKey(uint64(i % 2))}); err == nil && limit < 2*time.Millisecond {
				t.Fatal("a fetch ended in under a round trip")
			}
			cancel()
		}
		if h, ts := usage(); h > heap+128<<10 || ts > tables+1<<20 {
			t.Errorf("a heap of %d bytes, from %d, and tables of %d, from %d", h, heap, ts, tables)
		}
		// A peer keeps two idle workers, which need not be those that it had. One that is stuck in a request has another function on top.
		goleak.VerifyNone(t, goroutines, goleak.IgnoreTopFunction("github.com/larchain/tracewell/internal/overlay/transport.(*server).work"))
	})
}

func FuzzSavedState(f *testing.F) {
	f.Add([]byte{0, 0})
	f.Add(bytes.Repeat([]byte{1}, 60))
	f.Fuzz(func(t *testing.T, body []byte) {
		synctest.Test(t, func(t *testing.T) {
			c := newWorld(t, netsim.LAN(), 4, listItem(0, 0)).client()
			for _, version := range []byte{1, 2} {
				for _, saved := range [][]byte{body, fetch.Seal(version, body)} {
					_, _, _ = c.LoadBans(fetch.ThisChain, saved), c.LoadRoutes(saved), c.LoadBlobs(saved)
				}
			}
			if err := errors.Join(c.LoadBans(fetch.ThisChain, c.SaveBans(fetch.ThisChain)), c.LoadRoutes(c.SaveRoutes()), c.LoadBlobs(c.SaveBlobs())); err != nil {
				t.Errorf("saved state does not load: %v", err)
			}
		})
	})
}
