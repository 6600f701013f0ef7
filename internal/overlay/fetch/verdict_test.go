package fetch_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

var unknownHash = item.LocatorKey([32]byte{1})

// refusalAfter returns the error of a fetch that is given so long.
func refusalAfter(t *testing.T, c *client, key item.Key, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	_, err := c.Get(ctx, fetch.Want{Key: key})
	return err
}

func answering(status wire.Status) func(context.Context, wire.Read, []byte) []byte {
	return func(context.Context, wire.Read, []byte) []byte { return wire.Answer{Status: status}.Encode() }
}

// One busy peer keeps a search going to its deadline, and the others are asked again meanwhile.
func TestADenialStandsWhileItsPeerIsAskedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, c := warmClient(t)
		w.rankedFor(unknownHash)[3].behave(answering(wire.StatusBusy))
		for limit := time.Second; limit < 3*time.Second; limit += 25 * time.Millisecond {
			if err := refusalAfter(t, c, unknownHash, limit); !errors.Is(err, fetch.ErrNotFound) {
				t.Errorf("after %v: %v", limit, err)
			}
		}
	})
}

func TestALaterAnswerTakesADenialBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, c := warmClient(t)
		nearest := w.rankedFor(unknownHash)
		nearest[0].behave(answering(wire.StatusBusy))
		for _, p := range nearest[1:8] {
			var asked atomic.Bool
			p.behave(func(_ context.Context, _ wire.Read, denial []byte) []byte {
				if asked.Swap(true) {
					return wire.Answer{Status: wire.StatusBehind}.Encode()
				}
				return denial
			})
		}
		if err := refusalAfter(t, c, unknownHash, 8*time.Second); !errors.Is(err, fetch.ErrUnavailable) {
			t.Errorf("error = %v", err)
		}
	})
}

func TestAHashWhoseHoldersAreOutOfReachIsUnavailable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, c := warmClient(t)
		// The others, the two nearest among them, say "not here".
		for _, p := range w.rankedFor(unknownHash)[2:8] {
			p.ep.Close()
		}
		for limit := time.Second; limit < 10*time.Second; limit += 450 * time.Millisecond {
			if err := refusalAfter(t, c, unknownHash, limit); !errors.Is(err, fetch.ErrUnavailable) || fetch.IsLie(err) {
				t.Errorf("after %v: %v", limit, err)
			}
		}
	})
}

func TestAFewQuickDenialsDoNotEndANewClientsSearch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		locator := listItem(0, 0)
		locator.Key = item.LocatorKey(sha256.Sum256(nil))
		w := newWorld(t, delayed(10*time.Millisecond), 20, locator)
		ranked := w.rankedFor(locator.Key)
		w.place(0, ranked[2:8])
		w.root.Bootstrap = []string{ranked[0].Addr.String()}
		for _, p := range ranked[2:] {
			p.behave(late(4 * time.Second))
		}
		if err := refusalAfter(t, w.client(), locator.Key, 8*time.Second); err != nil {
			t.Error(err)
		}
	})
}

func TestSlicesThatNoTwoPeersAgreeOnAreSoonCopiedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, delayed(10*time.Millisecond), 200, listItem(0, 10))
		w.place(0, w.ranked(0)[:8])
		c := w.client()
		invented := func() (n int) {
			for _, known := range c.Table().In(wire.Slice{}) {
				if known.Addr.Port() == inventedPort {
					n++
				}
			}
			return n
		}
		for _, p := range w.peers {
			p.invents.Store(true)
		}
		w.mustGet(c, 0, 0)
		time.Sleep(time.Minute)
		if invented() == 0 {
			t.Fatal("the liars have not spoilt the table")
		}
		for _, p := range w.peers {
			p.invents.Store(false)
		}
		for range 20 {
			w.mustGet(c, 0, 0)
			time.Sleep(10 * time.Second)
		}
		if n := invented(); n > 0 {
			t.Errorf("%d invented peers are left in a table of %d", n, c.Table().Len())
		}
	})
}

// The first fetch can end when just one peer has answered, besides the bootstrap entry.
func TestOneLiarDoesNotFillANewClientsTable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, delayed(10*time.Millisecond), 40, listItem(0, 10))
		ranked := w.ranked(0)
		liar := w.place(0, ranked[:8])[0]
		liar.invents.Store(true)
		for _, p := range ranked[1:30] {
			p.behave(late(100 * time.Millisecond))
		}
		w.root.Bootstrap = []string{ranked[30].Addr.String()}
		c := w.client()
		w.mustGet(c, 0, 0)
		time.Sleep(5 * time.Second)

		var spoilt []wire.Slice
		for _, known := range c.Table().In(wire.Slice{}) {
			if slice := wire.SliceOf(uint64(known.ID), routing.SurveyBits); known.Addr.Port() == inventedPort && !slices.Contains(spoilt, slice) {
				spoilt = append(spoilt, slice)
			}
		}
		if len(spoilt) > 2 || c.Table().Len() < len(w.peers) {
			t.Errorf("%d slices have invented peers, in a table of %d", len(spoilt), c.Table().Len())
		}
	})
}

func TestARefusedClientDoesNotWaitForItsTable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, delayed(10*time.Millisecond), 20, listItem(0, 10))
		for _, p := range w.peers[3:] {
			p.ep.Close()
		}
		c, start := w.client(), time.Now()
		err := refusalAfter(t, c, item.BundleKey(0), 2*time.Second)
		if c.Close(); !errors.Is(err, context.DeadlineExceeded) || time.Since(start) != 2*time.Second {
			t.Errorf("the client ended after %v of simulated time, with %v", time.Since(start), err)
		}
	})
}

func TestAClientDoesNotWaitForItsTablePastItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 300 * time.Millisecond
		w := newWorld(t, delayed(10*time.Millisecond), 5, listItem(0, 10))
		w.place(0, w.peers)
		c, start := w.client(), time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		_, err := c.Get(ctx, fetch.Want{Key: item.BundleKey(0)})
		for _, p := range w.peers {
			p.ep.Close()
		}
		if c.Close(); err != nil || time.Since(start) > timeout {
			t.Errorf("the client ended after %v of simulated time, with %v", time.Since(start), err)
		}
	})
}

// With a wrong root file every peer that answers seems to lie. Once they are banned, nothing
// shows whether the network is alive. So later refusals claim no lie, but still name the root file.
func TestTheDeadDoNotHideThatEveryoneElseIsBanned(t *testing.T) {
	for _, dead := range []int{2, 1, 0} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, delayed(10*time.Millisecond), 8, listItem(0, 0))
			w.root.Bootstrap = nil
			for i, p := range w.peers {
				w.root.Bootstrap = append(w.root.Bootstrap, p.Addr.String())
				if p.behave(func(context.Context, wire.Read, []byte) []byte { return []byte{byte(wire.StatusParts)} }); i < dead {
					p.ep.Close()
				}
			}
			c := w.client()
			for i, key := range []item.Key{item.BundleKey(0), item.BundleKey(0), unknownHash, item.BundleKey(0)} {
				if err := refusalAfter(t, c, key, 8*time.Second); !errors.Is(err, fetch.ErrUnavailable) || fetch.IsLie(err) != (i == 0) {
					t.Errorf("%d dead, request %d: %v", dead, i+1, err)
				} else if i > 0 && !strings.Contains(err.Error(), fmt.Sprint(8-dead, " are banned for proofs that do not fit the root file")) {
					t.Errorf("%d dead, request %d: %v", dead, i+1, err)
				}
			}
		})
	}
}

func TestADeadNetworkIsUnavailableThoughHalfOfItIsBanned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, delayed(10*time.Millisecond), 20, listItem(0, 0), listItem(1, 0))
		c := w.client()
		w.place(0, w.peers)
		w.mustGet(c, 0, 0)
		time.Sleep(5 * time.Second) // the client fills its table

		for i, p := range w.ranked(1) {
			if p.ep.Close(); i < 10 {
				c.Ban(t.Context(), p.Contact, transport.PublicKey{}, item.ErrInvalid)
			}
		}
		for _, key := range []item.Key{item.BundleKey(1), unknownHash} {
			for _, limit := range []time.Duration{200 * time.Millisecond, 8 * time.Second} {
				if err := refusalAfter(t, c, key, limit); !errors.Is(err, fetch.ErrUnavailable) || fetch.IsLie(err) {
					t.Errorf("%v after %v: %v", key, limit, err)
				}
			}
		}
	})
}

// A client with a whole table can reach one peer, which it knows only as the last to answer, or from the root file.
func TestATableOfTheDeadDoesNotHideAPeerThatIsKnownToAnswer(t *testing.T) {
	for _, known := range []string{"as the last to answer", "from the root file"} {
		t.Run(known, func(t *testing.T) {
			for rank := 20; rank < 100; rank += 10 {
				synctest.Test(t, func(t *testing.T) {
					w := newWorld(t, delayed(20*time.Millisecond), 100, listItem(0, 2000), listItem(1, 2000))
					w.place(0, w.ranked(0)[:8])
					live := w.place(1, w.ranked(1)[rank:rank+1])[0]
					if known == "from the root file" {
						w.root.Bootstrap = []string{w.ranked(1)[0].Addr.String(), live.Addr.String()}
					}
					c := w.client()
					w.mustGet(c, 0, 0)
					time.Sleep(time.Second)
					if known == "as the last to answer" {
						c.Time(live.Contact)
					}
					w.net.Block(func(_, to netip.AddrPort) bool { return to != live.Addr && to.Addr().As4()[1] == 1 })
					if w.mustGet(c, 1, 0); c.last.Done > 3*time.Second {
						t.Errorf("peer %d: it took %v of simulated time", rank, c.last.Done)
					}
				})
			}
		})
	}
}

func TestOneLivePeerInASavedTableIsEnough(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, wan, 24, listItem(0, 0))
		live := w.place(0, w.peers[23:])[0]
		for _, p := range w.peers[:23] {
			p.ep.Close()
		}
		for range 8 {
			c := w.client()
			for _, p := range w.peers {
				c.Table().Add(p.Contact)
			}
			if w.mustGet(c, 0, 0); !c.Table().Has(live.Contact) {
				t.Error("the live peer is forgotten")
			}
		}
	})
}

func TestAHashWaitsForItsOnlyHolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		locator := listItem(0, 0)
		locator.Key = item.LocatorKey(sha256.Sum256(nil))
		w := newWorld(t, delayed(10*time.Millisecond), 30, locator)
		w.place(0, w.rankedFor(locator.Key)[9:10])[0].behave(late(3 * time.Second))
		if err := refusalAfter(t, w.client(), locator.Key, 10*time.Second); err != nil {
			t.Error(err)
		}
	})
}

func TestAHashIsFoundThoughItsOnlyHolderIsAwayForMostOfTheTime(t *testing.T) {
	for _, timeout := range []time.Duration{10 * time.Second, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			locator := listItem(0, 0)
			locator.Key = item.LocatorKey(sha256.Sum256(nil))
			w := newWorld(t, delayed(10*time.Millisecond), 30, locator)
			holder := w.place(0, w.rankedFor(locator.Key)[9:10])[0]
			w.net.Partition(func(addr netip.AddrPort) bool { return addr == holder.Addr })
			time.AfterFunc(timeout-4*time.Second, w.net.Heal)
			c := w.client()
			var searches sync.WaitGroup
			defer searches.Wait()
			for range 20 {
				searches.Go(func() {
					if err := refusalAfter(t, c, locator.Key, timeout); err != nil {
						t.Errorf("within %v: %v", timeout, err)
					}
				})
			}
		})
	}
}

// The holder has yet to learn of the deaths, so it has left no pointers.
func TestAHashIsFoundPastARegionThatHasJustDied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		locator := listItem(0, 0)
		locator.Key = item.LocatorKey(sha256.Sum256(nil))
		w := newWorld(t, delayed(10*time.Millisecond), 200, locator, listItem(1, 4000, someBlobs(3)...))
		w.place(1, w.ranked(1)[:8])
		c, ranked := w.client(), w.rankedFor(locator.Key)
		w.mustGet(c, 1, 0)
		time.Sleep(time.Minute)
		for _, p := range ranked[:26] {
			p.ep.Close()
		}
		for rank := 30; rank < 120; rank += 15 {
			holder := w.place(0, ranked[rank:rank+1])[0]
			if err := refusalAfter(t, c, locator.Key, 10*time.Second); err != nil {
				t.Errorf("with its holder at rank %d: %v", rank, err)
			}
			holder.ep.Close()
		}
	})
}

// lateReader ends a fetch as its second part is read, and counts the parts.
type lateReader struct {
	fetch.Unobserved
	end  context.CancelFunc
	read int
}

func (l *lateReader) Consumed(context.Context, fetch.Consumption) {
	if l.read++; l.read == 2 {
		l.end()
	}
}

func TestAClientReadsNoPartOnceItsTimeIsUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, delayed(10*time.Millisecond), 20, listItem(0, 10, someBlobs(30)...))
		w.place(0, w.ranked(0)[:8])
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		reader := &lateReader{end: cancel}
		f := fetch.New(fetch.Config{Root: w.root, Endpoint: w.client().ep, Verifier: listVerifier{}, Observer: reader})
		defer f.Close()
		if _, err := f.Get(ctx, fetch.Want{Key: item.BundleKey(0)}); !errors.Is(err, context.Canceled) || reader.read != 2 {
			t.Errorf("it read %d parts, and ended with %v", reader.read, err)
		}
	})
}
