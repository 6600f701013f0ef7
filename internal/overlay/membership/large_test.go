package membership_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/membership"
	"github.com/larchain/tracewell/internal/overlay/reach"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
)

// A chorus is a large network around one real member. All its peers answer from one table, 20 ms away.
type chorus struct {
	truth, table *routing.Table
	peers        []transport.Contact
	rng          *rand.Rand
	// lists and bytes count the member's calls for lists of peers, and their replies.
	lists, bytes atomic.Int64
	pings        atomic.Int64
}

func (c *chorus) Do(ctx context.Context, to transport.Contact, ask transport.Ask) (transport.Reply, error) {
	if err := beat.Sleep(ctx, 20*time.Millisecond); err != nil {
		return transport.Reply{}, err
	}
	if to.ID == 0 {
		to = c.peers[0]
	} else if !c.truth.Has(to) && !slices.Contains(c.peers, to) {
		<-ctx.Done()
		return transport.Reply{}, ctx.Err()
	}
	if wire.Type(ask.Body[0]) == wire.TypePing {
		c.pings.Add(1)
		return transport.Reply{From: to, Body: wire.Pong{Reach: wire.Reachable, Hint: c.truth.Hint(to)}.Encode()}, nil
	}
	body := c.truth.Answer(transport.Request{Proved: true, Body: ask.Body}, hint.Entry{}).Body
	if body == nil {
		return transport.Reply{}, transport.ErrReset
	}
	c.lists.Add(1)
	c.bytes.Add(int64(len(body)))
	return transport.Reply{From: to, Body: body}, nil
}

// joinChorus starts a member that knows nobody.
func joinChorus(t *testing.T, size int) *chorus {
	self := contactOf(size)
	c := &chorus{truth: routing.NewTable(0, history.ByAddress), table: routing.NewTable(self.ID, history.ByAddress), rng: rand.New(rand.NewPCG(1, 1))}
	entries := make([]hint.Entry, size)
	for i := range entries {
		entries[i] = hint.Entry{Contact: transport.Contact{ID: transport.ID(c.rng.Uint64()), Addr: addr(i)}, Hint: hint.From([hint.Size]byte{0, 0, 0, 10, 0})}
	}
	c.peers = routing.Contacts(entries)
	c.truth.MergeEntries(wire.Slice{}, entries)
	member := membership.New(membership.Config{Config: reach.Config{
		Table: c.table, Bootstrap: []string{addr(0).String()}, Local: []netip.Addr{self.Addr.Addr()}, Port: self.Addr.Port(), Finding: reach.Finding{Addr: self.Addr},
	}})
	var running sync.WaitGroup
	running.Go(func() { member.Run(t.Context(), c) })
	t.Cleanup(running.Wait)
	return c
}

func (c *chorus) flip(peer transport.Contact) {
	h := c.truth.Hint(peer)
	h.Settled = !h.Settled
	c.truth.SetHint(peer, h)
}

// churn lets some minutes pass, in each of which a share of the hints changes. It returns the member's calls for lists, and their bytes.
func (c *chorus) churn(minutes int, share float64) (lists, bytes int) {
	c.lists.Store(0)
	c.bytes.Store(0)
	for range 6 * minutes {
		for range int(share * float64(len(c.peers)) / 6) {
			c.flip(c.peers[c.rng.IntN(len(c.peers))])
		}
		time.Sleep(10 * time.Second)
	}
	return int(c.lists.Load()), int(c.bytes.Load())
}

// right returns the share of the peers that the member has with their present hints.
func (c *chorus) right() float64 {
	return float64(routing.OverlapOf(c.table.EntriesIn(wire.Slice{}), c.truth.EntriesIn(wire.Slice{})).Agree) / float64(len(c.peers))
}

func TestALargeTableCostsWhatChangesInIt(t *testing.T) {
	t.Parallel()
	for _, size := range []int{2000, 10_000, 20_000} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c, whole := joinChorus(t, size), float64(19*size)
				check := func(stage string, minutes int, share, mostTables, leastRight float64) {
					lists, bytes := c.churn(minutes, share)
					tables, right := float64(bytes)/whole, c.right()
					if t.Logf("%s: %d calls brought %.2f tables, and %.1f%% is right", stage, lists, tables, 100*right); tables > mostTables || right < leastRight {
						t.Errorf("want at most %.2f tables, and %.1f%%", mostTables, 100*leastRight)
					}
				}
				check("the join", 1, 0, 1.5, 1)
				check("ten minutes of calm", 10, 0, 0.5, 1)
				for _, peer := range c.peers {
					c.flip(peer)
				}
				check("after every hint has changed", 1, 0, 2.5, 0.99)
				for _, peer := range c.peers {
					c.flip(peer)
				}
				check("again, while 2% change in a minute", 2, 0.02, 3.5, 0.9)
				check("ten minutes more of that", 10, 0.02, 2.5, 0.88)
			})
		})
	}
}

func TestANewcomerToALargeNetworkPingsFewPeers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := joinChorus(t, 10_000)
		time.Sleep(30 * time.Second)
		if t.Logf("%d pings", c.pings.Load()); c.pings.Load() > 400 || c.right() < 1 {
			t.Fail()
		}
	})
}

// Too few to be sampled as they enter, they would stay until their districts' turns.
func TestAFewInventedPeersLeaveANewcomersTableAtOnce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const size = 20_000
		c := joinChorus(t, size)
		for c.table.Len() < size {
			time.Sleep(10 * time.Millisecond)
		}
		far := wire.SliceOf(^uint64(c.table.Self()), 1)
		for i := range size / 200 {
			c.table.Merge(far, []transport.Contact{{ID: transport.ID(far.Prefix | c.rng.Uint64()>>1), Addr: addr(size + 1 + i)}})
		}
		time.Sleep(30 * time.Second)
		if got := c.table.Len(); got != size {
			t.Errorf("the table has %d contacts", got)
		}
	})
}

// When all start together, word of the last peers reaches some sources after it has reached this member.
func TestSourcesThatLagTakeNoLivePeersOutOfANewTable(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const size = 2000
		c := joinChorus(t, size)
		time.Sleep(30 * time.Second)
		for _, peer := range c.peers[size-size/200:] {
			c.truth.Remove(peer)
		}
		time.Sleep(90 * time.Second)
		if got := c.table.Len(); got != size {
			t.Errorf("the table has %d contacts", got)
		}
	})
}

// A storm, such as a start on full cores, uses up any budget for copies. The copies that follow are then far enough apart to find news each time.
func TestCopyingDiesDownAfterAStormOfHints(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const size = 10_000
		c := joinChorus(t, size)
		c.churn(1, 0)
		c.churn(5, 1)
		c.churn(10, 0.05)
		lists, bytes := c.churn(10, 0.05)
		tables := float64(bytes) / (19 * size)
		if t.Logf("%d calls brought %.2f tables, and %.1f%% is right", lists, tables, 100*c.right()); tables > 5 || c.right() < 0.85 {
			t.Fail()
		}
	})
}
