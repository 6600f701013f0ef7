package sim

import (
	"container/heap"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sort"
	"time"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/replica/repair/planner"
)

// items is a set of one shard's items. The low half are bundles, and the high half locators, or pages and tiles too.
// Each bit is one item, or a run of them: see [options].
type items uint64

const (
	bundles     items = 1<<32 - 1
	locatorSize       = 300
	// firstItems is what each shard has at the start. Bridges add the rest.
	firstItems items = 0xff<<32 | 0xff
)

func (s items) count() int { return bits.OnesCount64(uint64(s)) }

// options describes a network.
type options struct {
	seed       uint64
	peers      int
	shardBits  item.Sharding
	bundleSize int64
	// runs says how many items each of the first bits of a kind stands for. Those come and go together.
	runs []int
	// blind is the share of the table that each peer lacks. Which part changes every ten minutes.
	blind float64
	// liars is the share of peers that are, and tight the share with room for little more than their part.
	liars, tight float64
	// capacity, unless it is zero, is what every peer offers.
	capacity int64
	// noSpares fills four fifths of each larger disk with other files, which leaves no room for spare copies.
	noSpares bool
	// loss is the share of calls that go unanswered.
	loss float64
	// planPause is the least that a plan waits, as on a real peer whose plans take long.
	planPause time.Duration
	// spread puts the peers at sites that are far apart, so that they keep mirrors.
	spread bool
	// index makes pages and tiles of half of the locators.
	index bool
	// codeSize is what a line carries with each bundle, and no tally shows.
	codeSize int64
	// grained gives the network [fineSharding], so that each peer chooses a grain. It needs shardBits of 6 at most.
	grained bool
}

// A world is a network of planners, and the clock that they share.
type world struct {
	options
	random *rand.Rand
	epoch  time.Time
	now    time.Duration
	queue  queue
	posted uint64

	// nodes holds those that are up, or have lately been.
	nodes []*node
	born  int
	byID  map[transport.ID]*node
	// table is what every peer knows, in order of identity. It lags behind joins and deaths.
	table    []transport.Contact
	version  uint64
	hints    uint64 // counts their changes
	size     int
	nearest  [][]transport.Contact // by shard, for this version
	splitOff bool                  // there is a partition

	sets map[items]blockset.Set // remembers [world.positions]

	checker
	// digest sums up every job that was started, and when.
	digest                uint64
	plans, watches        int
	polls, audits, nudges int
	pulled                int64
	traced                int // a shard, or -1
}

type event struct {
	at    time.Duration
	order uint64
	do    func()
}

type queue []event

func (q queue) Len() int { return len(q) }
func (q queue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].order < q[j].order
}
func (q queue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *queue) Push(any)     {}
func (q *queue) Pop() any     { *q = (*q)[:len(*q)-1]; return nil }

// newWorld returns a network that has been loaded, and has had time to settle.
func newWorld(o options) *world {
	w := emptyWorld(o)
	for range o.peers {
		w.join(w.draw())
	}
	w.load()
	return w
}

func emptyWorld(o options) *world {
	w := &world{
		options: o, random: rand.New(rand.NewPCG(o.seed, 1)), epoch: time.Unix(1e9, 0),
		byID: map[transport.ID]*node{}, nearest: make([][]transport.Contact, o.shardBits.Count()), traced: *traceFlag,
		sets: map[items]blockset.Set{},
	}
	w.shards = make([]shardRecord, o.shardBits.Count())
	return w
}

// load publishes every shard's first items, and lets the network settle.
func (w *world) load() {
	if w.blind > 0 {
		w.reshuffle()
	}
	w.run(tableLag)
	for shard := range w.shards {
		w.publish(item.Shard(shard), firstItems, item.Copies)
	}
	w.run(5 * time.Minute)
	w.pulled, w.repairs, w.rescues = 0, nil, nil
}

func (w *world) time() time.Time { return w.epoch.Add(w.now) }

func (w *world) clock() planner.Time { return planner.Start.Add(w.now) }

func (w *world) after(wait time.Duration, do func()) {
	w.posted++
	w.queue = append(w.queue, event{w.now + wait, w.posted, do})
	heap.Push(&w.queue, nil)
}

// between draws a time.
func (w *world) between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.random.Int64N(int64(most-least)))
}

// run lets time pass, and checks the world after every event. It stops at the first violation.
func (w *world) run(span time.Duration) {
	end := w.now + span
	for len(w.queue) > 0 && w.queue[0].at <= end && w.violation == nil {
		e := w.queue[0]
		heap.Pop(&w.queue)
		w.now = e.at
		e.do()
		w.check()
	}
	w.now = end
}

func (w *world) trace(shard item.Shard, format string, args ...any) {
	if int(shard) == w.traced {
		fmt.Printf("%v %s\n", w.now.Round(time.Second/10), fmt.Sprintf(format, args...))
	}
}

// runOf returns how many items a bit stands for.
func (o *options) runOf(bit int) int {
	if bit %= 32; bit < len(o.runs) {
		return o.runs[bit]
	}
	return 1
}

// sizeOf returns how many items a set stands for.
func (o *options) sizeOf(s items) int {
	n := s.count()
	for i, run := range o.runs {
		n += (run - 1) * (s & ((1<<32 + 1) << i)).count()
	}
	return n
}

func (w *world) bytes(s items) int64 {
	return int64(w.sizeOf(s&bundles))*w.bundleSize + int64(w.sizeOf(s&^bundles))*locatorSize
}

// kinds splits a set by [holdings.Kinds].
func (o *options) kinds(s items) [len(holdings.Kinds)]items {
	var pages, tiles items
	if o.index {
		pages, tiles = s&(0x44444444<<32), s&(0x88888888<<32)
	}
	return [...]items{s & bundles, s &^ (bundles | pages | tiles), pages, tiles, 0}
}

func (w *world) contents(s items) (c holdings.Contents) {
	for k, part := range w.kinds(s) {
		c[k] = holdings.Tally{Count: w.sizeOf(part), Bytes: w.bytes(part), Digest: uint64(part)}
	}
	return c
}

// positions returns those of a set's bundles.
func (w *world) positions(s items) holdings.Positions {
	s &= bundles
	set, known := w.sets[s]
	if !known {
		var next blockset.Range
		for i := range 32 {
			if next = (blockset.Range{From: next.To, To: next.To + uint64(w.runOf(i))}); s>>i&1 == 1 {
				set.Add(next)
			}
		}
		w.sets[s] = set
	}
	return holdings.Positions{set}
}

// itemsOf undoes contents. A real peer learns as much from listings.
func itemsOf(c holdings.Contents) items { return items(c.Total().Digest) }

// list puts a node in every table, or takes it out.
func (w *world) list(n *node, listed bool) {
	i, found := sort.Find(len(w.table), func(i int) int { return compareIDs(n.ID, w.table[i].ID) })
	if found == listed {
		return
	}
	change := 1
	if listed {
		w.table = slices.Insert(w.table, i, n.Contact)
	} else {
		w.table, change = slices.Delete(w.table, i, i+1), -1
	}
	if w.version++; n.sybilClusterAt < 0 {
		w.size += change
	}
	clear(w.nearest)
	for _, c := range closest(nil, w.table, uint64(n.ID), 0, neighbours) {
		w.byID[c.ID].planSoon(newsPause)
	}
}

func compareIDs(a, b transport.ID) int {
	if a < b {
		return -1
	}
	return int(min(a-b, 1))
}

// closest appends contacts, nearest to a point first, until found has n. They are
// in order of identity, and share the bits above one.
func closest(found, contacts []transport.Contact, point uint64, bit, n int) []transport.Contact {
	if len(found) >= n || len(contacts) == 0 {
		return found
	}
	if len(contacts) == 1 {
		return append(found, contacts[0])
	}
	mask := uint64(1) << (63 - bit)
	split := sort.Search(len(contacts), func(i int) bool { return uint64(contacts[i].ID)&mask != 0 })
	first, second := contacts[:split], contacts[split:]
	if point&mask != 0 {
		first, second = second, first
	}
	return closest(closest(found, first, point, bit+1, n), second, point, bit+1, n)
}

// Nearest, Version, Size and Host implement [planner.Overlay].
func (n *node) Nearest(point uint64, count int) []transport.Contact {
	w, shard := n.w, point>>(64-n.w.shardBits)
	near, wanted := w.nearest[shard], count
	if w.blind > 0 {
		count = len(w.table)
	}
	if point != w.shardBits.Point(item.Shard(shard)) {
		near = closest(nil, w.table, point, 0, count+1)
	} else if len(near) <= count && len(near) < len(w.table) {
		near = closest(nil, w.table, point, 0, count+1)
		w.nearest[shard] = near
	}
	others := make([]transport.Contact, 0, min(count, len(near))+1)
	for _, c := range near {
		if c.ID != n.ID && len(others) < wanted && n.knows(c) {
			others = append(others, c)
		}
	}
	return others
}

// blindSpell is how long a peer's table lacks the same peers.
const blindSpell = 10 * time.Minute

func (n *node) knows(c transport.Contact) bool {
	return n.w.blind == 0 || rand.New(rand.NewPCG(uint64(n.ID)+uint64(n.w.now/blindSpell), uint64(c.ID))).Float64() >= n.w.blind
}

func (w *world) reshuffle() {
	w.version++
	w.after(blindSpell, w.reshuffle)
}

func (n *node) Version() uint64 { return n.w.version }
func (n *node) Size() int       { return n.w.size + n.sizeError }

func (n *node) Rivals() []transport.Contact { return n.rivals }

func (n *node) Host(c transport.Contact) netip.Prefix { return netip.PrefixFrom(c.Addr.Addr(), 32) }
