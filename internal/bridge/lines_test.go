package bridge_test

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/proof/item"
)

// mineLong makes a block of about so many bytes final, and returns its number.
func (n *network) mineLong(size int) uint64 {
	var txs []map[string]string
	for data, random := make([]byte, 100_000), rand.NewChaCha8([32]byte{}); size > 0; size -= len(data) {
		_, _ = random.Read(data)
		txs = append(txs, map[string]string{"from": n.archive.Funded()[0].String(), "to": "0x" + strings.Repeat("77", 20), "data": fmt.Sprintf("%#x", data), "gas": "0x1a0000"})
	}
	call := must(json.Marshal(map[string]any{"jsonrpc": "2.0", "id": 1, "method": "larchain_sendBlock", "params": []any{txs}}))
	req, reply := httptest.NewRequest(http.MethodPost, "http://localhost/", strings.NewReader(string(call))), httptest.NewRecorder()
	req.Header.Set("Content-Type", "application/json")
	if n.archive.Handler().ServeHTTP(reply, req); !strings.Contains(reply.Body.String(), `"result"`) {
		n.tb.Fatal(reply.Body)
	}
	must(0, n.archive.Mine(archive.Depth))
	return n.archive.Final()
}

// mineEvery has a block become final every so often, and returns the longest that one has waited to be stored.
func (n *network) mineEvery(r *run, every time.Duration, until func() bool) (longest time.Duration) {
	mined := map[uint64]time.Time{}
	for !until() {
		must(0, n.archive.Mine(1))
		mined[n.archive.Final()] = time.Now()
		time.Sleep(every)
	}
	stored := r.stored()
	for block, at := range mined {
		if stored[block].IsZero() {
			stored[block] = time.Now()
		}
		longest = max(longest, stored[block].Sub(at))
	}
	return longest
}

// A thinUplink is a network in which only one bridge's line is slow.
type thinUplink struct {
	netsim.Uniform
	bridge int
	up     netsim.Rate
}

func (m thinUplink) AccessOf(addr netip.AddrPort, _ netsim.Role) netsim.Access {
	if addr == bridgeAddr(m.bridge) {
		return netsim.Access{Up: m.up, Queue: 100 * time.Millisecond}
	}
	return m.Access
}

func TestALongBlockTakesLittleMoreThanFiveCopiesOfASlowUplink(t *testing.T) {
	const size = 2_300_000
	for _, up := range []netsim.Rate{3 * netsim.Mbit / 2, 3 * netsim.Mbit} {
		t.Run(fmt.Sprint(up), func(t *testing.T) {
			model := thinUplink{netsim.Uniform{Path: netsim.Path{Delay: 10 * time.Millisecond}}, 1, up}
			simulate(t, layout{peers: 12, blocks: 1, model: model}, func(t *testing.T, n *network) {
				block, fiveCopies := n.mineLong(size), 5*8*size*time.Second/time.Duration(up)
				r, began := n.bridge(setup{From: block}), time.Now()
				others := n.mineEvery(r, 12*time.Second, func() bool {
					return r.Progress().Stored.Has(block) || time.Since(began) > 3*fiveCopies
				})
				took := r.stored()[block].Sub(began)
				if took < 0 || took > 2*fiveCopies || others > 30*time.Second {
					t.Errorf("it took %v, where five copies need %v, and later blocks up to %v", took, fiveCopies, others)
				}
			})
		})
	}
}

// The line is slower than the least pace that the transport takes on its callers' word.
func TestALongBlockIsStoredOverAnUplinkOfUnderAMegabit(t *testing.T) {
	const size, up = 1_200_000, netsim.Mbit / 3
	model := thinUplink{netsim.Uniform{Path: netsim.Path{Delay: 10 * time.Millisecond}}, 1, up}
	simulate(t, layout{peers: 12, blocks: 1, model: model}, func(t *testing.T, n *network) {
		block, softTimeout := n.mineLong(size), 2*5*8*size*time.Second/time.Duration(up)
		r, began := n.bridge(setup{From: block}), time.Now()
		n.mineEvery(r, 24*time.Second, func() bool { return r.Progress().Stored.Has(block) || time.Since(began) > softTimeout })
		if !r.Progress().Stored.Has(block) {
			t.Errorf("it is not stored in the time of 10 copies, %v: %+v", softTimeout, r.Status())
		}
	})
}

func TestSlowPeersStoreALongBlockAndLaterOnesMeanwhile(t *testing.T) {
	const size, limit = 2_300_000, 100_000 / 8
	simulate(t, layout{peers: 6, blocks: 1, blockScale: 0.02, configure: func(_ int, cfg *peer.Config) { cfg.DownloadLimit = limit }}, func(t *testing.T, n *network) {
		block, oneCopy := n.mineLong(size), size*time.Second/limit
		r, began := n.bridge(setup{From: block}), time.Now()
		others := n.mineEvery(r, 30*time.Second, func() bool {
			s := r.Status()
			if waited := time.Since(began); waited > 80*time.Second && waited < oneCopy && s.State != bridge.Slow {
				t.Errorf("after %v the bridge says %s: %s", waited, s.State, s.Advice)
			}
			return r.Progress().Stored.Has(block) || time.Since(began) > 3*oneCopy
		})
		took := r.stored()[block].Sub(began)
		// Once one peer has it, the others' repair fetches it too, over the same lines.
		if took < 0 || took > 3*oneCopy || others > time.Minute {
			t.Errorf("it took %v, where a peer's line needs %v, and later blocks up to %v", took, oneCopy, others)
		}
	})
}

// A thinPeers is a network in which some peers have a slow line, both ways.
type thinPeers struct {
	netsim.Uniform
	slow []netip.AddrPort
	rate netsim.Rate
}

// thinLines slows the last so many peers of a layout.
func thinLines(l layout, slow int, rate netsim.Rate) layout {
	m := thinPeers{Uniform: netsim.Uniform{Path: netsim.Path{Delay: 2 * time.Millisecond}}, rate: rate}
	l.perHost = 1
	for i := l.peers - slow; i < l.peers; i++ {
		m.slow = append(m.slow, l.addr(i))
	}
	l.model = m
	return l
}

func (m thinPeers) AccessOf(addr netip.AddrPort, _ netsim.Role) netsim.Access {
	switch {
	case slices.Contains(m.slow, addr):
		return netsim.Access{Up: m.rate, Down: m.rate, Queue: 100 * time.Millisecond}
	case addr == bridgeAddr(1):
		return netsim.Access{Up: 30 * netsim.Mbit, Queue: 100 * time.Millisecond}
	}
	return m.Access
}

// The blocks are more than a lane has room for.
func TestOneSlowPeerDoesNotStopABackfill(t *testing.T) {
	for name, slow := range map[string]int{"control": 0, "slow": 1} {
		t.Run(name, func(t *testing.T) { backfillPast(t, slow) })
	}
}

func backfillPast(t *testing.T, slow int) {
	const blocks, softTimeout = 700, 10 * time.Minute
	const longestPause = 20 // seconds: the whole of the control takes about that
	simulate(t, thinLines(layout{peers: 12, blocks: blocks, blockScale: 0.5, shardBits: 4}, slow, 3*netsim.Mbit/10), func(t *testing.T, n *network) {
		r, began, worst := n.bridge(setup{To: blocks}), time.Now(), bridge.Status{}
		for len(r.stored()) < blocks && time.Since(began) < softTimeout {
			time.Sleep(time.Second)
			if s := r.Status(); s.StoredAge > worst.StoredAge {
				worst = s
			}
		}
		health, _ := worst.Health()
		t.Logf("%d blocks were stored in %v; after %d of them none was for %d s, and the bridge said %q", len(r.stored()), time.Since(began), worst.Stored, worst.StoredAge, health)
		if len(r.stored()) < blocks || worst.StoredAge > longestPause {
			t.Fail()
		}
	})
}

// Peers with a download limit meet the same bound.
func TestALongBlockIsStoredOnPeersWithSlowLines(t *testing.T) {
	const size, rate = 2_400_000, 4 * netsim.Mbit / 10
	for name, slow := range map[string]int{"control": 0, "slow": 6} {
		t.Run(name, func(t *testing.T) {
			simulate(t, thinLines(layout{peers: 6, blocks: 1, blockScale: 0.3, shardBits: 3}, slow, rate), func(t *testing.T, n *network) {
				block, oneCopy := n.mineLong(size), 8*size*time.Second/time.Duration(rate)
				r, began := n.bridge(setup{From: block}), time.Now()
				r.until(t, block, 3*oneCopy)
				t.Logf("it took %v, where a slow line needs %v", time.Since(began), oneCopy)
			})
		})
	}
}

func TestStoringWaitsForNoSlowEighthHostAndSettlingDoes(t *testing.T) {
	var fast atomic.Bool
	l := eightHosts()
	l.onOffer = func(ctx context.Context, peer int) (transport.Response, bool) {
		if peer == l.peers-1 && !fast.Load() {
			_ = beat.Sleep(ctx, 18*time.Second)
		}
		return transport.Response{}, false
	}
	simulate(t, l, func(_ *testing.T, n *network) { n.storeAndThenSettle(time.Minute, func() { fast.Store(true) }) })
}

// unfetching has a last peer that says of each batch that it could not fetch it, until that is mended.
func unfetching(peers int, mended *atomic.Bool) layout {
	return layout{peers: peers, blocks: 20, onOffer: func(_ context.Context, peer int) (transport.Response, bool) {
		return transport.Response{Body: []byte{3}}, peer == peers-1 && !mended.Load()
	}}
}

func TestNothingIsSettledWithoutAPeerThatBreaksBatchesOff(t *testing.T) {
	var fast atomic.Bool
	simulate(t, unfetching(item.Copies, &fast), func(_ *testing.T, n *network) { n.storeAndThenSettle(time.Minute, func() { fast.Store(true) }) })
}

func TestAPeerThatNeverFetchesIsWaitedForOnlyIfNoneCanStandIn(t *testing.T) {
	for peers, within := range map[int]time.Duration{item.Copies: 6 * time.Minute, 12: 30 * time.Second} {
		t.Run(fmt.Sprint(peers), func(t *testing.T) {
			simulate(t, unfetching(peers, new(atomic.Bool)), func(_ *testing.T, n *network) {
				n.wantHosts("receipts", n.load(within).receipts, n.all(), min(peers-1, item.Copies))
			})
		})
	}
}

func TestAPeerThatFetchesAgainGetsNewBlocks(t *testing.T) {
	var mended atomic.Bool
	simulate(t, unfetching(item.Copies+1, &mended), func(t *testing.T, n *network) {
		r, began := n.bridge(setup{}), time.Now()
		time.AfterFunc(time.Minute, func() { mended.Store(true) })
		n.mineEvery(r, 10*time.Second, func() bool { return time.Since(began) > 2*time.Minute })
		r.stop()
		if !r.receipts[item.BundleKey(n.archive.Final())][n.addr(item.Copies).Addr()] {
			t.Error("it has not signed for the last")
		}
	})
}

// eightHosts has more blocks than a lane has room for, and no host that could stand in for another.
func eightHosts() layout {
	return layout{peers: item.Copies, blocks: 420, blockScale: 0.5, shardBits: 4}
}

// storeAndThenSettle wants all blocks stored while a peer is slow, and settled only once it has been sped up.
func (n *network) storeAndThenSettle(slowFor time.Duration, speedUp func()) {
	last := uint64(n.blocks)
	r := n.bridge(setup{To: last})
	if time.Sleep(slowFor); len(r.stored()) < n.blocks || r.Progress().Settled.Within(blockset.Through(1, last)).Len() == last {
		n.tb.Fatalf("after %v: %+v", slowFor, r.Progress())
	}
	speedUp()
	if err := r.wait(10 * time.Minute); err != nil {
		n.tb.Fatal(err)
	}
	n.wantHosts("receipts", r.receipts, n.all(), item.Copies)
}

// On a wide line the bridge sends 700 kbit/s for this chain, so this one can carry 78% of its blocks.
func TestALineThatIsALittleTooSlowCarriesWhatItCan(t *testing.T) {
	const blocks = 120
	model := thinUplink{netsim.Uniform{Path: netsim.Path{Delay: 5 * time.Millisecond}}, 1, 55 * netsim.Mbit / 100}
	simulate(t, layout{peers: item.Copies, blocks: 1, blockScale: 0.3, model: model, tick: 2 * time.Millisecond}, func(t *testing.T, n *network) {
		r := n.bridge(setup{})
		r.until(t, 1, time.Minute)
		n.mineEvery(r, time.Second, func() bool { return n.archive.Final() > blocks })
		if stored := r.Progress().Stored.Len(); stored < blocks/3 {
			t.Errorf("%d of %d blocks are stored", stored, blocks)
		}
	})
}
