package sim

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/replica/repair/planner"
)

// What the real peer's membership and driver do.
const (
	pingRound   = 10 * time.Second
	pingTimeout = 4500 * time.Millisecond
	callTimeout = 10 * time.Second
	tableLag    = 3 * time.Second
	tableGrace  = 90 * time.Second
	neighbours  = 12
	newsPause   = 200 * time.Millisecond
	downlink    = 50e6 / 8
	horizon     = 1 << 20
)

// A behaviour is how a peer answers. Every peer runs an honest planner inside.
type behaviour uint8

const (
	honest  behaviour = iota
	forget            // claims what it has, and serves nothing
	deny              // claims nothing
	junk              // sends invalid proofs
	stall             // sends nothing
	trickle           // sends a little for ever
	boast             // serves what it has, and claims an item more
	squat             // claims the shards that it takes, and copies none
	pester            // serves, and nudges peers about any shard
	behaviours
	// The rest are drawn only on purpose.
	shirk  // offers mirrors, and claims none
	feign  // claims mirrors, and serves none
	pad    // claims an item more in its mirrors, and serves none of those
	invent // serves what it has, and claims a bundle more
)

func (b behaviour) serves() bool { return b == honest || b >= boast }

// A spec is what a peer is made from.
type spec struct {
	id        transport.ID
	behaviour behaviour
	capacity  int64
	tight     bool
	speed     int // of its uplink, in bytes a second
	// unmeasured hides that speed from its planner, as for a peer with no upload limit that has never filled its line.
	unmeasured bool
	// fetchSpeed is that of its downlink, if that is slower than any uplink.
	fetchSpeed int
	// sybilClusterAt is the shard round which its identity was ground, or -1.
	sybilClusterAt int
	// host, if valid, is shared with another peer.
	host netip.Addr
}

// A node is one peer. Its disk outlasts a restart.
type node struct {
	transport.Contact
	spec
	w    *world
	disk map[item.Shard]items
	used int64
	// pulled counts the bytes that repair has brought.
	pulled int64
	// calls counts its polls and nudges.
	calls int
	hosts []transport.Contact // that it knows the network to have
	// rivals are what its table says of its own host.
	rivals []transport.Contact
	// sizeError is how far its estimate of the network's size is off.
	sizeError int
	// deaf says that it answers nudges, and ignores them, and mute that it answers only pings.
	deaf, mute bool
	// starved says that it queues for its processor, though replies come in time.
	starved bool
	// waits says that it queues for long enough to hold up its clients.
	waits bool
	// sending is the last sync that it has answered.
	sending *job
	// up is false while it is stopped, and gone true once it will not be back.
	up, gone, apart, paused          bool
	faulty, full, retiring, strained bool
	damaged                          uint64
	failedAt                         time.Duration // when it last stopped, paused or began to lie
	lineFree, downlinkFree           time.Duration
	watchers                         []*node
	// hint is what tables say of it, and moved is added to what decides its site.
	hint  hint.Hint
	moved uint64
	// accusers are those whose last verdict on it was that it fails.
	accusers []*node

	*life
}

// A life is what a peer loses when it stops.
type life struct {
	planner  *planner.Planner
	notice   planner.Notice
	uplink   holdings.Uplink
	backfill holdings.Backfill
	// counted has the shards that a bridge has written to since the last plan.
	counted []item.Shard
	held    []planner.Holding
	shards  []item.Shard // of the disk, in order
	planAt  time.Duration
	pings   map[transport.ID]*ping
	watch   []transport.Contact
	jobs    []*job
	// shown is what each holder has last passed a proof with, and when.
	shown map[showing]damage
}

type showing struct {
	shard  item.Shard
	holder transport.ID
}

// A ping is what one peer knows of another's presence.
type ping struct {
	planner.Presence
	due bool
	// watch numbers the last list that had it.
	watch int
}

// draw returns an ordinary newcomer.
func (w *world) draw() spec {
	s := spec{id: transport.ID(w.random.Uint64()), sybilClusterAt: -1, speed: []int{10, 20, 50, 100}[w.random.IntN(4)] * 1e6 / 8}
	share := w.bytes(^items(0)) * int64(w.shardBits.Count()) * item.Copies / int64(w.peers)
	if s.capacity = cmp.Or(w.capacity, 20*share); w.random.Float64() < w.tight {
		s.tight, s.capacity = true, share/8+w.random.Int64N(share)
	}
	if w.random.Float64() < w.liars {
		s.behaviour = forget + behaviour(w.random.IntN(int(behaviours-forget)))
	}
	return s
}

func (w *world) join(s spec) *node {
	if w.born++; !s.host.IsValid() {
		s.host = netip.AddrFrom4([4]byte{10, byte(w.born >> 16), byte(w.born >> 8), byte(w.born)})
	}
	n := &node{Contact: transport.Contact{ID: s.id, Addr: netip.AddrPortFrom(s.host, uint16(w.born))}, spec: s, w: w, disk: map[item.Shard]items{}}
	w.nodes, w.byID[n.ID] = append(w.nodes, n), n
	n.start()
	return n
}

func (n *node) String() string { return n.Addr.String()[len(n.host.String()):] }

func (n *node) start() {
	w := n.w
	n.life = &life{pings: map[transport.ID]*ping{}, shown: map[showing]damage{}, planAt: -1}
	n.planner = planner.New(planner.Config{Self: n.Contact, Sharding: w.sharding(), Overlay: n, Hints: n.hints(), Seed: w.random.Uint64(), Hosts: n.hosts})
	for shard := range item.Shard(w.shardBits.Count()) {
		if n.has(shard) != 0 {
			n.shards = append(n.shards, shard)
		}
	}
	n.up = true
	n.changed()
	n.planSoon(newsPause)
	n.later(tableLag/2, func() { w.list(n, true) })
	if n.behaviour == pester {
		n.pester()
	}
}

// stop ends a life without notice.
func (n *node) stop() {
	w := n.w
	n.rewatch(nil)
	n.up, n.paused, n.life = false, false, &life{}
	n.changed()
	stopped := n.life
	w.after(tableGrace, func() {
		if n.life == stopped {
			w.list(n, false)
		}
	})
}

func (n *node) die() {
	n.stop()
	n.gone = true
	n.w.after(2*tableGrace, func() {
		n.w.nodes = slices.DeleteFunc(n.w.nodes, func(other *node) bool { return other == n })
	})
}

// later does something after a time, unless the node has stopped by then. A pause puts it off.
func (n *node) later(wait time.Duration, do func()) {
	life := n.life
	n.w.after(wait, func() {
		switch {
		case n.life != life:
		case n.paused:
			n.later(time.Second, do)
		default:
			do()
		}
	})
}

func (n *node) reaches(other *node) bool { return other.up && !other.paused && n.apart == other.apart }

func (n *node) roundTrip() time.Duration {
	return n.w.between(30*time.Millisecond, 300*time.Millisecond)
}

// changed has those that watch a node find out how it is, at their next ping.
func (n *node) changed() {
	n.failedAt = n.w.now
	n.announce()
	for _, shard := range n.stored() {
		n.w.disturb(shard, 0)
	}
}

func (n *node) announce() {
	for _, watcher := range n.watchers {
		if p := watcher.pings[n.ID]; !p.due {
			watcher.ping(n, p, n.w.between(0, pingRound))
		}
	}
}

func (n *node) stored() (shards []item.Shard) {
	for shard := range n.disk {
		shards = append(shards, shard)
	}
	slices.Sort(shards)
	return shards
}

func (n *node) ping(other *node, p *ping, wait time.Duration) {
	p.due = true
	n.later(wait, func() {
		if n.reaches(other) {
			p.due, p.Presence = false, planner.Presence{Live: true, Status: other.notice.Status}
			if n.planner.Heard() {
				n.planSoon(newsPause)
			}
			return
		}
		n.later(pingTimeout, func() {
			if p.due = false; p.SilentSince == 0 {
				p.Presence = planner.Presence{SilentSince: n.w.clock()}
				n.planSoon(newsPause)
			}
			if n.reaches(other) {
				n.ping(other, p, pingRound-pingTimeout)
			}
		})
	})
}

// Presence implements [planner.Overlay].
func (n *node) Presence(c transport.Contact) planner.Presence {
	if p := n.pings[c.ID]; p != nil {
		return p.Presence
	}
	return planner.Presence{}
}

func (n *node) rewatch(watch []transport.Contact) {
	w := n.w
	if slices.Equal(watch, n.watch) {
		return
	}
	w.watches++
	for _, c := range watch {
		p := n.pings[c.ID]
		if other := w.byID[c.ID]; p == nil {
			p = &ping{}
			n.pings[c.ID], other.watchers = p, append(other.watchers, n)
			n.ping(other, p, n.roundTrip())
		}
		p.watch = w.watches
	}
	for _, c := range n.watch {
		if other := w.byID[c.ID]; n.pings[c.ID].watch != w.watches {
			delete(n.pings, c.ID)
			other.watchers = slices.DeleteFunc(other.watchers, func(watcher *node) bool { return watcher == n })
		}
	}
	n.watch = append(n.watch[:0], watch...)
}

func (n *node) planSoon(wait time.Duration) {
	at := n.w.now + max(wait, n.w.planPause)
	if !n.up || n.planAt >= 0 && n.planAt <= at {
		return
	}
	n.planAt = at
	n.later(at-n.w.now, func() {
		if n.planAt == at {
			n.plan()
		}
	})
}

func (n *node) holding(shard item.Shard, grain item.Grain) planner.Holding {
	h := planner.Holding{Shard: n.w.group(shard, grain), All: n.w.contents(n.has(shard))}
	h.Settled, h.Counted = h.All, slices.Contains(n.counted, shard)
	if !n.filling() {
		h.Positions = n.w.positions(n.has(shard))
	}
	return h
}

func (n *node) filling() bool { return n.w.time().Before(n.backfill.Ends()) }

func (n *node) has(shard item.Shard) items { return n.disk[shard] }

func (n *node) plan() {
	w, grain := n.w, n.grain()
	n.planAt, n.held = -1, n.held[:0]
	for _, shard := range n.shards {
		n.held = append(n.held, n.holding(shard, grain))
	}
	for _, j := range n.jobs {
		j.report()
	}
	local := planner.Local{Addr: n.Addr, Below: horizon, Grain: grain, Downlink: cmp.Or(n.fetchSpeed, downlink), Uplink: n.speed, Held: n.held, Filling: n.filling(), Capacity: n.capacity, Damaged: n.damaged, Full: n.full, Faulty: n.faulty, Retiring: n.retiring, Strained: n.strained, Starved: n.starved, Waits: n.waits}
	if w.noSpares && !n.tight {
		local.Capacity *= 5
	}
	if n.unmeasured {
		local.Uplink = 0
	}
	local.SetRescues(n.uplink.Rescues(), func(t time.Time) planner.Time { return planner.Start.Add(t.Sub(w.epoch)) })
	if !n.faulty || n.used > n.capacity {
		local.Free = n.capacity - n.used
	}
	ready := n.planner.Plan(w.clock(), local)
	w.plans++
	changed := ready.Notice.Status != n.notice.Status
	if n.notice, n.full, n.counted = ready.Notice, false, nil; changed {
		n.announce()
		for _, shard := range n.shards {
			w.touch(shard) // a mirror may have become a copy
		}
	}
	n.heed(ready)
	n.rewatch(ready.Watch)
	for _, stopped := range ready.Stop {
		i := slices.IndexFunc(n.jobs, func(j *job) bool { return j.Job == stopped })
		if i < 0 {
			w.violate("%v stopped a job that is not running", n)
			return
		}
		n.jobs[i].stop()
	}
	for _, started := range ready.Start {
		n.begin(started)
	}
	n.planSoon(max(ready.Wake.Sub(w.clock()), newsPause))
	n.hosts = n.notice.Hosts
	w.checkPlan(n)
}

// set changes what the disk has of a shard, if that fits.
func (n *node) set(shard item.Shard, has items) bool {
	growth := n.w.bytes(has) - n.w.bytes(n.has(shard))
	if growth > 0 && (n.faulty || n.retiring || n.used+growth > n.capacity) {
		n.full = !n.faulty
		return false
	}
	i, found := slices.BinarySearch(n.shards, shard)
	switch n.used += growth; {
	case has == 0 && found:
		n.shards = slices.Delete(n.shards, i, i+1)
		delete(n.disk, shard)
	case found:
		n.disk[shard] = has
	case has != 0:
		n.shards, n.disk[shard] = slices.Insert(n.shards, i, shard), has
		if r := &n.w.shards[shard]; !slices.Contains(r.holders, n) {
			r.holders = append(r.holders, n)
		}
	}
	n.w.touch(shard)
	n.planSoon(time.Second)
	return true
}

// store adds items to the disk, if they fit. They come from a bridge or by repair.
func (n *node) store(shard item.Shard, more items, byBridge bool) bool {
	if !n.set(shard, n.has(shard)|more) {
		return false
	}
	if byBridge {
		n.backfill.Wrote(n.w.time())
		n.counted = append(n.counted, shard)
		n.later(max(n.backfill.Ends().Sub(n.w.time()), 0), func() { n.planSoon(0) })
	}
	return true
}

func (n *node) summary(q holdings.SummaryRequest, asker *node) *holdings.Summary {
	groups := make([]item.Shard, len(n.shards))
	for i, shard := range n.shards {
		groups[i] = n.w.group(shard, q.Grain)
	}
	s := n.notice.Summary(q, asker.Addr, groups, func(group item.Shard) planner.Holding { return n.holding(n.w.shardIn(group, q.Grain), q.Grain) })
	s.Filling = n.filling()
	switch n.behaviour {
	case deny:
		s.Claims = nil
	case shirk:
		s.Claims = slices.DeleteFunc(s.Claims, func(c holdings.Claim) bool { return c.Mirror })
	case pad:
		for i, c := range s.Claims {
			if c.Mirror {
				s.Claims[i].Contents = n.w.contents(itemsOf(c.Contents) | invented)
			}
		}
	case boast:
		for i := range s.Claims {
			s.Claims[i].Contents = n.w.contents(itemsOf(s.Claims[i].Contents) | invented)
		}
	case invent:
		for i := range s.Claims {
			s.Claims[i].Contents = n.w.contents(itemsOf(s.Claims[i].Contents) | invented>>32)
		}
	}
	s.AddPositions(q, func(c holdings.Claim) holdings.Positions { return n.w.positions(itemsOf(c.Contents)) })
	return s
}

// invented is an item that no bridge publishes.
const invented items = 1 << 63

func (n *node) pester() {
	w := n.w
	n.later(w.between(time.Minute, time.Hour), func() {
		if victim := w.nodes[w.random.IntN(len(w.nodes))]; n.reaches(victim) {
			victim.planner.Nudged(w.clock(), n.Contact, holdings.Nudge{Shards: []item.Shard{w.anyShard(), w.anyShard(), item.Shard(w.random.Uint32())}, Grain: victim.notice.Grain})
			victim.planSoon(newsPause)
		}
		n.pester()
	})
}

func (w *world) anyShard() item.Shard { return item.Shard(w.random.Uint32N(w.shardBits.Count())) }
