package plan_test

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/overlay/fetch/plan"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// A behaviour is what a modelled peer does with a read.
type behaviour int

const (
	serves behaviour = iota
	denies
	dead
	stalls // offers, and sends nothing
	drips  // sends the start of its reply, and no more
	refuses
	reneges // offers, and then says that it is busy
	lies
	behind // serves once it is asked a third time
	queues // is busy, unless a read will wait
	sheds  // turns a call away unread
)

func (b behaviour) String() string {
	return [...]string{"serves", "denies", "dead", "stalls", "drips", "refuses", "reneges", "lies", "behind", "queues", "sheds"}[b]
}

const (
	partSize  = 2500
	partCount = 40
	lineSpeed = 6_000_000
	deadline  = 8 * time.Second
)

var epoch = time.Unix(1e9, 0)

type node struct {
	plan.Peer
	does      behaviour
	rtt       time.Duration
	speed     int
	pointers  []*node
	caches    []*node // named when it is busy
	asked     int
	waitedFor bool
	unsure    bool // for good
	// Until its spell is over, it does atFirst.
	atFirst behaviour
	spell   time.Duration
}

// A world drives a planner against modelled peers, on a clock of its own.
type world struct {
	random *rand.Rand
	nodes  map[netip.AddrPort]*node
	// shortlist, members, keepers and guides are what the asker's table has.
	shortlist, members, keepers, guides []*node
	exists                              bool
	point                               uint64
	// beyond are the next peers outward.
	beyond []*node
	// delay is added to every round trip.
	delay time.Duration
	// restarting is how long peers know hardly anyone. The asker then has no table either.
	restarting time.Duration
	// forgotten has guides leave the dead out of their regions, and fresh makes the asker's own table up to date.
	forgotten, fresh bool
	// unsure is how long peers say that they have not caught up.
	unsure time.Duration
	// breaks is the share of replies that stop part of the way.
	breaks float64
	// pusher, if not nil, is said to be sending. failedWithin is the shortlist's.
	pusher       *node
	failedWithin time.Duration
	// entries, unless nil, are the root file's peers, and all that the asker knows.
	entries []*node
	// wait is the queue that every answer reports.
	wait        time.Duration
	gracePeriod time.Duration
	line        plan.Line
	deadline    time.Duration

	planner *plan.Planner
	now     time.Time
	agenda  agenda
	open    map[plan.CallID]*plan.Flow
	has     [partCount]bool

	log       []string // of every call
	reads     int      // the calls that were no probes
	partsSent int
}

func newWorld(seed uint64) *world {
	w := &world{random: rand.New(rand.NewPCG(seed, 1)), nodes: map[netip.AddrPort]*node{}, open: map[plan.CallID]*plan.Flow{}}
	w.guides, w.keepers = w.add(6, denies), w.add(12, denies)
	w.line.Down, w.deadline = lineSpeed, deadline
	return w
}

// add makes peers with round trips of 30 to 250 ms, each further from the key than the last.
func (w *world) add(n int, does behaviour) (added []*node) {
	for range n {
		i := len(w.nodes) + 1
		p := &node{does: does, rtt: time.Duration(30+w.random.IntN(220)) * time.Millisecond, speed: 1_250_000 << w.random.IntN(4)}
		p.Contact = transport.Contact{ID: transport.ID(i), Addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, byte(i >> 8), byte(i)}), 1)}
		p.RTT = p.rtt
		w.nodes[p.Addr], added = p, append(added, p)
	}
	return added
}

// region sets the peers round the key. The first 11 are its shortlist, nearest by round trip first.
func (w *world) region(members ...[]*node) {
	w.members = slices.Concat(members...)
	w.shortlist = slices.Clone(w.members[:min(11, len(w.members))])
	slices.SortFunc(w.shortlist, func(a, b *node) int { return int(a.rtt - b.rtt) })
}

func known(nodes []*node) (peers []plan.Peer) {
	for _, n := range nodes {
		peers = append(peers, n.Peer)
	}
	return peers
}

func (w *world) End() int           { return partCount }
func (w *world) Has(index int) bool { return w.has[index] }
func (w *world) Next() int {
	if i := slices.Index(w.has[:], false); i >= 0 {
		return i
	}
	return partCount
}

func sizes() []int { return slices.Repeat([]int{partSize}, partCount) }

// fetch runs until the item has come, the planner gives up, or the deadline.
func (w *world) fetch() (got bool, took time.Duration) {
	region := func() plan.Region { return plan.Region{Members: known(w.members), Keepers: known(w.keepers)} }
	goal := plan.Goal{Point: w.point, Sizes: sizes(), Exists: w.exists, Guides: func() []plan.Peer { return known(w.guides) }, Region: func() plan.Region { return plan.Region{} }}
	goal.Latest = func() []plan.Peer { return known(w.keepers[:1]) }
	if goal.GracePeriod = w.gracePeriod; w.entries != nil {
		nobody := func() []plan.Peer { return nil }
		goal.Guides, goal.Latest, goal.Shortlist.Gossip = nobody, nobody, true
	} else if w.restarting == 0 {
		goal.Shortlist, goal.Region = plan.Shortlist{Peers: known(w.shortlist), Width: 3, FailedWithin: w.failedWithin}, func() plan.Region {
			own := region()
			for i := range own.Members {
				own.Members[i].Vouched = w.fresh
			}
			return own
		}
	}
	w.now, w.planner = epoch, plan.New(goal, w.random.Uint64())
	if w.pusher != nil {
		w.planner.Pushed(w.pusher.ID, w.pusher.rtt/8)
	}
	entered := false
	for w.Next() < partCount && w.now.Sub(epoch) < w.deadline {
		for id, flow := range w.open {
			w.planner.Flowed(id, *flow)
		}
		next := w.planner.Step(w.now, w, w.line)
		if next.Absent {
			break
		}
		w.stop(next.Stop)
		for _, c := range next.Start {
			w.log = append(w.log, fmt.Sprint(w.now.Sub(epoch), c))
			w.call(c, region)
		}
		if next.Lost && !entered {
			entered = true
			entries := w.entries
			if entries == nil {
				entries = w.guides[4:]
			}
			w.after(0, func() { w.planner.AddEntries(known(entries)) })
		}
		if next.Beyond && w.beyond != nil {
			w.after(0, func() { w.planner.AddBeyond(known(w.beyond)) })
		}
		if w.now = next.Wake; len(w.agenda) > 0 && w.agenda[0].at.Before(w.now) {
			w.now = w.agenda[0].at
		}
		for len(w.agenda) > 0 && !w.agenda[0].at.After(w.now) {
			heap.Pop(&w.agenda).(event).do()
		}
	}
	return w.Next() == partCount, min(w.now.Sub(epoch), w.deadline)
}

func (w *world) stop(ids []plan.CallID) {
	for _, id := range ids {
		delete(w.open, id)
	}
}

func (w *world) call(c plan.Call, region func() plan.Region) {
	n, flow := w.nodes[c.To.Addr], &plan.Flow{}
	if w.open[c.ID] = flow; c.Mode != plan.Probe {
		w.reads++
	}
	at := func(delay time.Duration, do func()) {
		w.after(n.rtt+w.delay+delay, func() {
			if w.open[c.ID] != nil {
				do()
			}
		})
	}
	a := plan.Answer{From: n.Contact, Status: wire.StatusParts, Offer: wire.Offer{Speed: n.speed, Sizes: sizes(), Wait: w.wait}}
	if c.Referral {
		if a.Region = region(); w.forgotten {
			a.Region.Members = slices.DeleteFunc(a.Region.Members, func(p plan.Peer) bool { return w.nodes[p.Addr].does == dead })
		}
		if w.entries != nil {
			a.Shortlist = plan.Shortlist{Peers: known(w.shortlist), Width: len(w.shortlist)}
		}
		if w.now.Before(epoch.Add(w.restarting)) {
			a.Region = plan.Region{Members: known(w.guides[:2])}
		}
	}
	if n.asked++; n.does == behind && n.asked > 2 {
		n.does = serves
	}
	if n.waitedFor = n.waitedFor || c.Queues; n.does == queues && c.Queues {
		n.does = serves
	}
	does := n.does
	if w.now.Before(epoch.Add(n.spell)) {
		does = n.atFirst
	}
	switch {
	case does == sheds:
		at(0, func() {
			delete(w.open, c.ID)
			w.planner.Failed(c.ID, transport.ErrBusy, w.now)
		})
		return
	case does == behind:
		a.Status, a.Fallback = wire.StatusBehind, true
	case does == dead, does == stalls && c.Mode != plan.Probe:
		return
	case does == denies:
		a.Status, a.Named, a.Unsure = wire.StatusNotHere, known(n.pointers), n.unsure || w.now.Before(epoch.Add(w.unsure))
	case does == refuses, does == queues, does == reneges && c.Mode != plan.Probe:
		a.Status, a.Named = wire.StatusBusy, known(n.caches)
	case c.Mode == plan.Probe:
		a.Status = wire.StatusOffer
	}
	parts := min(c.Parts.To, partCount) - c.Parts.From
	at(0, func() {
		*flow = plan.Flow{Received: transport.MaxDatagram, Total: parts * partSize, Flight: parts * partSize, First: w.now, Last: w.now}
		if w.planner.Answered(c.ID, a, w.now); a.Status != wire.StatusParts {
			delete(w.open, c.ID)
		} else if does == lies {
			w.stop(w.planner.Lied(n.Addr))
		}
	})
	if a.Status != wire.StatusParts || does != serves {
		return
	}
	w.partsSent += parts
	sent := parts
	if w.random.Float64() < w.breaks {
		sent = w.random.IntN(parts)
		at(2*time.Second, func() {
			delete(w.open, c.ID)
			w.planner.Failed(c.ID, transport.ErrTimeout, w.now)
		})
	}
	for i := range sent {
		at(time.Duration(i+1)*partSize*time.Second/time.Duration(min(n.speed, lineSpeed)), func() {
			if flow.Received, flow.Last, w.has[c.Parts.From+i] = (i+1)*partSize, w.now, true; i == parts-1 {
				delete(w.open, c.ID)
				w.planner.Finished(c.ID, w.now)
			}
		})
	}
}

func (w *world) after(delay time.Duration, do func()) {
	heap.Push(&w.agenda, event{w.now.Add(delay), do})
}

type event struct {
	at time.Time
	do func()
}

type agenda []event

func (a agenda) Len() int           { return len(a) }
func (a agenda) Less(i, j int) bool { return a[i].at.Before(a[j].at) }
func (a agenda) Swap(i, j int)      { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(e any)        { *a = append(*a, e.(event)) }
func (a *agenda) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}
