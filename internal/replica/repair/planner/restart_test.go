package planner

import (
	"math/rand/v2"
	"net/netip"
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

// A comeback is a peer that has restarted among 2,000, with 64 shards of 4 MB on a disk of 350. Its table
// fills by sixteenths. Its partners answer pings and polls, and it takes itself to be alone at its site.
type comeback struct {
	*Planner
	table  *routing.Table
	others []hint.Entry
	clock  Time
	notice Notice
	// seen has every shard that a plan has ended with.
	seen map[weak.Pointer[shard]]bool
}

const comebackSharding item.Sharding = 13

func placeAt(x, y byte) hint.Place { return hint.From([hint.Size]byte{x, y, 0, 20}).Place }

// tableView shows the planner a real table.
type tableView struct{ *routing.Table }

func (v tableView) Nearest(point uint64, n int) []transport.Contact {
	return routing.Contacts(v.Walk(point, n))
}
func (tableView) Presence(transport.Contact) Presence { return Presence{Live: true} }
func (tableView) Own() hint.Hint                      { return hint.Hint{Place: placeAt(90, 90)} }

func newComeback() *comeback {
	random := rand.New(rand.NewPCG(1, 1))
	self := transport.Contact{ID: 1 << 40, Addr: netip.MustParseAddrPort("10.0.0.1:1")}
	c := &comeback{table: routing.NewTable(self.ID, history.HostRule{}), clock: Start, seen: map[weak.Pointer[shard]]bool{}}
	for i := range 2000 {
		contact := transport.Contact{ID: transport.ID(random.Uint64()), Addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{11, byte(i >> 8), byte(i), 1}), 1)}
		c.others = append(c.others, hint.Entry{Contact: contact, Hint: hint.Hint{Place: placeAt(byte(i%3*25), 0), Settled: true, Level: hint.AllMirrors}})
	}
	view := tableView{c.table}
	c.Planner = New(Config{Self: self, Sharding: comebackSharding, Overlay: view, Hints: view})
	return c
}

// learn fills so many sixteenths of the table, beginning with the peer's own.
func (c *comeback) learn(sixteenths int) {
	c.table.ReplaceEntries(wire.Slice{}, slices.DeleteFunc(slices.Clone(c.others), func(e hint.Entry) bool { return int(e.ID>>60) >= sixteenths }))
}

// bury forgets a tenth of the peers, from the next change of the table.
func (c *comeback) bury() { c.others = c.others[len(c.others)/10:] }

// holdingsOf returns the 64 shards that are nearest to a peer, at the planner's grain.
func holdingsOf(id transport.ID, grain item.Grain) (held []Holding) {
	const count = 64
	has, at := run(0, 2000<<min(grain, 6))
	first := item.Shard(id>>(64-comebackSharding)) &^ (count - 1)
	for group := grain.Group(first); group <= grain.Group(first+count-1); group++ {
		held = append(held, Holding{Shard: group, All: has, Settled: has, Positions: at})
	}
	return held
}

// plan makes so many plans, three seconds apart.
func (c *comeback) plan(count int) {
	for range count {
		c.clock = c.clock.Add(3 * time.Second)
		grain := c.Grain(200_000)
		ready := c.Plan(c.clock, Local{Below: 200_000, Grain: grain, Held: holdingsOf(c.Self.ID, grain), Capacity: 350e6, Free: 90e6})
		for _, s := range c.shards {
			c.seen[weak.Make(s)] = true
		}
		c.notice = ready.Notice
		for _, job := range slices.Clone(ready.Start) {
			result := Result{Outcome: Paused}
			switch job := job.(type) {
			case *Poll:
				result = Result{Summary: &holdings.Summary{LogSize: 200_000}}
				for _, h := range holdingsOf(job.Peer.ID, grain) {
					result.Summary.Claims = append(result.Summary.Claims, holdings.Claim{Shard: h.Shard, Contents: h.All, Positions: h.Positions})
				}
			case *Ping, *Audit, *Nudge:
				result = Result{}
			}
			c.Finish(c.clock, job, result)
		}
	}
}

// outgrowGrain takes the table from half of the network, which passes for a small one, to a little more, while some peers leave.
func (c *comeback) outgrowGrain() {
	c.learn(8)
	c.plan(20)
	c.bury()
	c.learn(10)
	c.plan(1)
}

// See journal/bugs/a-restarted-peer-kept-forgotten-shards.md.
func TestShardsThatAreForgottenAreFreed(t *testing.T) {
	c := newComeback()
	c.learn(16)
	var passing []item.Shard
	for id := range item.Shard(500) {
		passing = append(passing, id)
	}
	c.plan(2)
	c.Consider(c.clock, c.grain, passing)
	c.plan(30)
	runtime.GC()
	kept := 0
	for s := range c.seen {
		if s.Value() != nil {
			kept++
		}
	}
	if len(c.seen) < len(passing) || len(c.shards) > len(passing)/4 {
		t.Fatalf("the planner has had %d shards, and still has %d", len(c.seen), len(c.shards))
	}
	if kept > len(c.shards) {
		t.Errorf("%d shards are in memory, and the planner has %d", kept, len(c.shards))
	}
}

func TestNoShardKeepsAListOfATableThatIsStillFilling(t *testing.T) {
	c := newComeback()
	c.outgrowGrain()
	if s, _ := c.find(0); len(s.near.crowded) == 0 {
		t.Fatal("the table does not pass for a Sybil cluster")
	}
	for _, s := range c.shards {
		if listed := cap(s.near.crowded) + cap(s.near.candidates); listed > 2*firstLook {
			t.Fatalf("shard %d has room for %d of the table's %d peers", s.id, listed, c.table.Len())
		}
	}
}
