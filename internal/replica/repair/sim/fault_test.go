package sim

import (
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/repair/custody"
	"github.com/larchain/tracewell/internal/replica/repair/planner"
)

const (
	// slowSpeed is the lowest upload limit that a peer may set.
	slowSpeed = 100_000 / 8
	// auditTime is how long routine audits may take to find a peer that has begun to lie.
	auditTime = 30 * time.Minute
)

// releases reports whether a node is about to drop a shard.
func (n *node) releases(shard item.Shard) bool {
	return slices.ContainsFunc(n.jobs, func(j *job) bool {
		r, ok := j.Job.(*planner.Release)
		return ok && !r.Retire && j.shard(r.Shards[0].Shard) == shard
	})
}

// publish does as a bridge does: it writes items to the nearest hosts that take and serve them.
func (w *world) publish(shard item.Shard, fresh items, copies int) {
	var hosts []*node
	for _, c := range closest(nil, w.table, w.shardBits.Point(shard), 0, len(w.table)) {
		n := w.byID[c.ID]
		state := n.standing(shard).State
		if !n.counts(shard) || state == custody.Yielded || state == custody.Mirror || n.releases(shard) ||
			slices.ContainsFunc(hosts, func(other *node) bool { return other.host == n.host }) || !n.store(shard, fresh, true) {
			continue
		}
		if hosts = append(hosts, n); len(hosts) == copies {
			break
		}
	}
	w.shards[shard].published |= fresh
	w.disturb(shard, 0)
}

// any returns an ordinary peer that is up.
func (w *world) any() *node {
	for {
		if n := w.nodes[w.random.IntN(len(w.nodes))]; n.up && !n.paused && !n.retiring && n.sybilClusterAt < 0 {
			return n
		}
	}
}

// replace has a peer die and another join. Liars and tight disks stay under half, so that there are always eight hosts to be had.
func (w *world) replace(n *node) {
	n.die()
	w.recruit()
}

func (w *world) recruit() {
	s, unfit := w.draw(), 0
	for _, n := range w.nodes {
		if !n.gone && n.sybilClusterAt < 0 && (n.behaviour != honest || n.tight) {
			unfit++
		}
	}
	for 2*unfit >= w.peers && (s.behaviour != honest || s.tight) {
		s = w.draw()
	}
	if w.random.IntN(10) == 0 {
		s.host = w.any().host
	}
	w.join(s)
}

// strand kills every holder of a shard that counts but one, which it returns.
// It does nothing if every choice would leave an item of some shard with no copy.
func (w *world) strand(shard item.Shard) (survivor *node, killed int) {
	holders := slices.DeleteFunc(slices.Clone(w.shards[shard].holders), func(n *node) bool { return !n.counts(shard) || n.sybilClusterAt >= 0 })
	for i, n := range holders {
		if victims := slices.Delete(slices.Clone(holders), i, i+1); n.behaviour == honest && w.survives(victims) {
			for _, victim := range victims {
				victim.die()
			}
			return n, len(victims)
		}
	}
	return nil, 0
}

func (w *world) survives(victims []*node, except ...item.Shard) bool {
	for shard, r := range w.shards {
		for _, n := range r.holders {
			if n.counts(item.Shard(shard)) && !slices.Contains(victims, n) {
				r.published &^= n.has(item.Shard(shard))
			}
		}
		if r.published != 0 && !slices.Contains(except, item.Shard(shard)) {
			return false
		}
	}
	return true
}

// surround has identities join within a share of a shard's radius.
func (w *world) surround(shard item.Shard, count int, share float64, b behaviour) (sybilCluster []*node) {
	width := uint64(float64(routing.Radius(w.size, item.Copies)) * share)
	for range count {
		s := w.draw()
		s.id, s.behaviour, s.sybilClusterAt = transport.ID(w.shardBits.Point(shard)^w.random.Uint64N(width)), b, int(shard)
		sybilCluster = append(sybilCluster, w.join(s))
	}
	return sybilCluster
}

func (w *world) partition(share float64, span time.Duration) {
	set := func(split bool) {
		w.splitOff = split
		for _, n := range w.nodes {
			n.apart = split && w.random.Float64() < share
		}
		for _, n := range w.nodes {
			n.changed()
		}
	}
	set(true)
	// A peer that is cut off makes its eighth copy only after three minutes.
	w.excuseAll(min(span, 3*time.Minute))
	w.after(span, func() { set(false) })
}

func (w *world) excuseAll(delay time.Duration) {
	for shard := range w.shards {
		w.disturb(item.Shard(shard), delay)
	}
}

func (n *node) restart(down time.Duration) {
	n.stop()
	n.w.after(down, n.start)
}

func (n *node) damage(shard item.Shard, lost items) {
	r := &n.w.shards[shard]
	r.damage = append(r.damage, damage{n.host, n.has(shard) & lost, n.w.now})
	n.damaged++
	n.set(shard, n.has(shard)&^lost)
	n.w.disturb(shard, 0)
}

// slowLineTime is what the slowest line needs to send all that a node has, to an honest peer and to a liar.
func (n *node) slowLineTime() time.Duration { return 2 * time.Duration(n.used/slowSpeed) * time.Second }

// faults lists what can go wrong besides churn.
var faults = []func(*world){
	func(w *world) { w.any().restart(w.between(time.Second, 10*time.Minute)) },
	func(w *world) { // a power cut
		for _, n := range w.nodes {
			if n.up && w.random.IntN(4) > 0 {
				n.restart(w.between(time.Second, time.Minute))
			}
		}
	},
	func(w *world) {
		n := w.any()
		n.paused = true
		n.changed()
		w.after(w.between(time.Second, 3*time.Minute), func() { n.paused = false; n.changed() })
	},
	func(w *world) {
		if !w.splitOff {
			w.partition(0.1+0.4*w.random.Float64(), w.between(5*time.Second, 12*time.Minute))
		}
	},
	func(w *world) { // bad sectors, or an empty disk
		n, lost := w.any(), items(w.random.Uint64()&w.random.Uint64())
		if w.random.IntN(3) == 0 {
			lost = ^items(0)
		}
		for _, shard := range n.stored() {
			n.damage(shard, lost)
		}
	},
	func(w *world) {
		n := w.any()
		n.faulty = true
		n.planSoon(time.Second)
		w.after(w.between(time.Minute, time.Hour), func() { n.faulty = false })
	},
	func(w *world) {
		n := w.any()
		n.behaviour, n.failedAt = forget+behaviour(w.random.IntN(int(boast-forget))), w.now
		w.excuseAll(auditTime)
		w.after(2*auditTime, func() {
			if n.up {
				w.replace(n)
			}
		})
	},
	func(w *world) {
		survivor, killed := w.strand(w.anyShard())
		for range killed {
			w.recruit()
		}
		if survivor != nil && survivor.speed == slowSpeed { // from an earlier fault
			w.excuseAll(survivor.slowLineTime())
		}
	},
	func(w *world) { // a last copy on the slowest line
		survivor, killed := w.strand(w.anyShard())
		for range killed {
			w.recruit()
		}
		if survivor != nil {
			speed := survivor.speed
			survivor.speed = slowSpeed
			w.excuseAll(survivor.slowLineTime())
			w.after(survivor.slowLineTime()+repairTime, func() { survivor.speed = speed })
		}
	},
	func(w *world) { // a Sybil cluster takes what it can, and leaves with it
		// It doubles the network, and costs as much to simulate as the rest of the day, so it is rarer.
		if w.random.IntN(6) > 0 || slices.ContainsFunc(w.nodes, func(n *node) bool { return n.sybilClusterAt >= 0 }) {
			return
		}
		sybilCluster := w.surround(w.anyShard(), 20+w.random.IntN(8), []float64{1e-3, 1}[w.random.IntN(2)], []behaviour{honest, honest, forget, deny}[w.random.IntN(4)])
		w.after(w.between(5*time.Minute, 30*time.Minute), func() {
			for _, n := range sybilCluster {
				n.die()
			}
		})
	},
	func(w *world) {
		n := w.any()
		n.retiring = true
		n.planSoon(time.Second)
		w.recruit()
	},
	func(w *world) { // a bridge that stops at five receipts, or goes on
		for shard := range w.shards {
			if free := bundles &^ w.shards[shard].published; free != 0 {
				w.publish(item.Shard(shard), free&-free*(1<<32+1)&^invented, 5+w.random.IntN(4))
			}
		}
	},
}

// churn replaces 15% of the peers each hour, and has another fault strike every so often.
func (w *world) churn(faultGap time.Duration) {
	w.every(time.Duration(float64(time.Hour)/0.15/float64(w.peers)), func() { w.replace(w.any()) })
	w.every(faultGap, func() { faults[w.random.IntN(len(faults))](w) })
}

func (w *world) every(meanGap time.Duration, do func()) {
	w.after(time.Duration(w.random.ExpFloat64()*float64(meanGap)), func() {
		if up := slices.IndexFunc(w.nodes, func(n *node) bool { return n.up && !n.paused && !n.retiring && n.sybilClusterAt < 0 }); up >= 0 {
			do()
		}
		w.every(meanGap, do)
	})
}
