package sim

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/repair/planner"
)

const (
	// repairTime is how long a shard may be short of eight copies after the last fault that touched it.
	repairTime = 5 * time.Minute
	// proofAge is how old a proof may be when a copy goes: five minutes, and the time to make a node's proofs again.
	proofAge = 7 * time.Minute
	// maxJobs is more than a planner's bounds allow, with a nudge for every peer that it watches.
	maxJobs = 400
)

// A checker sees every disk. It holds the planners to two rules: no copy goes
// without proof, and a shard with a copy in reach gets back to eight.
type checker struct {
	shards    []shardRecord
	touched   []item.Shard
	violation error

	dropped, retired int
	// lost counts the items whose last copy a fault took before repair was due.
	// overdue describes those losses that came after the last holder's line could have passed everything on.
	lost            int
	losses, overdue []string
	// repairs and rescues hold how long shards were under eight and five copies, from the last fault.
	repairs, rescues []time.Duration
}

type shardRecord struct {
	// published is the items that should exist, and holders the nodes that have had any.
	published items
	holders   []*node
	touched   bool
	// copies is those in reach of the item that has fewest, but for the unreachable, which have none.
	copies      int
	unreachable items
	// disturbedAt is the time of the last fault that touched it, and excusedUntil the end of any that is slow to show.
	disturbedAt, excusedUntil time.Duration
	watched                   bool
	// rescueDue is when a last copy should have a second. forestalled has the items that a further fault put out of reach before then.
	rescueDue   time.Duration
	forestalled items
	// damage holds what faults have lately taken from disks, which a proof may have seen.
	damage []damage
}

type damage struct {
	host netip.Addr
	items
	at time.Duration
}

func (w *world) violate(format string, args ...any) {
	if w.violation == nil {
		w.violation = fmt.Errorf("seed %d, at %v: %s", w.seed, w.now.Round(time.Second), fmt.Sprintf(format, args...))
	}
}

func (w *world) touch(shard item.Shard) {
	if r := &w.shards[shard]; !r.touched {
		r.touched, w.touched = true, append(w.touched, shard)
	}
}

// disturb starts a shard's time for repair again, after a delay for a fault that takes time to show.
func (w *world) disturb(shard item.Shard, delay time.Duration) {
	r := &w.shards[shard]
	r.disturbedAt, r.excusedUntil = w.now, max(r.excusedUntil, w.now+delay)
	w.touch(shard)
}

// counts reports whether a node's copy of a shard is one that a client could read, and that no one owner could take away.
func (n *node) counts(shard item.Shard) bool {
	return n.up && !n.paused && !n.apart && n.behaviour.serves() && n.sybilClusterAt != int(shard)
}

// fewest returns the copies of the rarest of some items that has any, and the items that have none.
func fewest(of items, copies []damage) (least int, none items) {
	// atLeast[i] holds the items that are on over i hosts.
	var atLeast [item.Copies]items
	for i, c := range copies {
		for _, other := range copies[:i] {
			if other.host == c.host {
				c.items &^= other.items
			}
		}
		for k := len(atLeast) - 1; k > 0; k-- {
			atLeast[k] |= atLeast[k-1] & c.items
		}
		atLeast[0] |= c.items
	}
	for least < len(atLeast) && of&atLeast[0]&^atLeast[least] == 0 {
		least++
	}
	return least, of &^ atLeast[0]
}

// check looks at the shards that the last event has touched.
func (w *world) check() {
	var stranded []*shardRecord
	for _, shard := range w.touched {
		r := &w.shards[shard]
		r.touched = false
		r.holders = slices.DeleteFunc(r.holders, func(n *node) bool { return n.has(shard) == 0 || n.gone && !slices.Contains(w.nodes, n) })
		var inReach []damage
		var kept, mirrored items
		for _, n := range r.holders {
			if !n.gone {
				kept |= n.has(shard)
			}
			if n.counts(shard) && n.mirrors(shard) {
				mirrored |= n.has(shard)
			} else if n.counts(shard) {
				inReach = append(inReach, damage{host: n.host, items: n.has(shard)})
			}
		}
		if lost := r.published &^ kept; lost != 0 {
			w.lost, w.losses = w.lost+lost.count(), append(w.losses, fmt.Sprintf("seed %d, at %v: shard %d lost %x", w.seed, w.now.Round(time.Second), shard, uint64(lost)))
			if w.now > r.rescueDue && lost&^r.forestalled != 0 {
				w.overdue = append(w.overdue, w.losses[len(w.losses)-1])
			}
		}
		r.published &= kept
		before := r.copies
		if r.copies, r.unreachable = fewest(r.published, inReach); r.unreachable&mirrored != 0 {
			r.copies, r.unreachable = 0, r.unreachable&^mirrored
		}
		if r.forestalled &= r.unreachable; w.now <= r.rescueDue {
			r.forestalled = r.unreachable
		}
		if r.copies > 1 {
			r.rescueDue = 0
		} else if before > 1 {
			stranded = append(stranded, r)
		}
		if before != r.copies {
			w.trace(shard, "%d copies", r.copies)
		}
		if took := w.now - r.disturbedAt; r.excusedUntil <= r.disturbedAt && took > 0 {
			if before < item.Copies && r.copies == item.Copies {
				w.repairs = append(w.repairs, took)
			}
			if before < item.Quorum && r.copies >= item.Quorum {
				w.rescues = append(w.rescues, took)
			}
		}
		if r.copies < item.Copies && !r.watched {
			w.awaitRepair(shard)
		}
	}
	w.touched = w.touched[:0]
	for _, r := range stranded {
		r.rescueDue = w.now + secondCopyTime(w.lineTimeFor(0, 1))
	}
}

func (w *world) awaitRepair(shard item.Shard) {
	r := &w.shards[shard]
	left := r.excusedUntil + repairTime - w.now
	if r.watched = r.copies < item.Copies; r.watched && left > 0 {
		w.after(left, func() { w.awaitRepair(shard) })
	} else if r.watched && w.splitOff && w.everyHostHas(shard) {
		w.after(time.Second, func() { w.awaitRepair(shard) })
	} else if r.watched {
		w.violate("shard %d has had %d copies for too long%s", shard, r.copies, w.describe(shard))
	}
}

// everyHostHas reports whether each host in reach that would copy a shard has a durable copy of all of it that is in reach.
func (w *world) everyHostHas(shard item.Shard) bool {
	r, held := &w.shards[shard], map[netip.Addr]items{}
	for _, n := range r.holders {
		if n.counts(shard) && !n.mirrors(shard) {
			held[n.host] |= n.has(shard)
		}
	}
	return !slices.ContainsFunc(w.nodes, func(n *node) bool {
		lacking := r.published &^ r.unreachable &^ held[n.host]
		return n.counts(shard) && n.behaviour != squat && lacking != 0 && (n.hasRoomFor(shard, lacking) || slices.ContainsFunc(n.stored(), n.couldHandOver))
	})
}

// hasRoomFor allows for the 4% that a node keeps free. To take a shard it keeps 6%, and a quarter of the items' size for their code, which the model lacks.
func (n *node) hasRoomFor(shard item.Shard, lacking items) bool {
	usable, needed := n.capacity*96/100, n.w.bytes(lacking)
	if !n.standing(shard).State.Owns() {
		usable, needed = n.capacity*94/100, needed+n.w.bytes(lacking&^n.has(shard))/4
	}
	return needed <= usable-n.used+n.notice.Counts.MirrorBytes
}

// couldHandOver reports whether eight other hosts in reach have a node's items of a shard, or room for them.
func (n *node) couldHandOver(shard item.Shard) bool {
	hosts := map[netip.Addr]bool{}
	for _, other := range n.w.nodes {
		lacking := n.has(shard) &^ other.has(shard)
		if other.host != n.host && other.counts(shard) && other.behaviour != squat && (lacking == 0 || other.hasRoomFor(shard, lacking)) {
			hosts[other.host] = true
		}
	}
	return len(hosts) >= item.Copies
}

// checkRelease is called when a node lets go of its copy.
func (w *world) checkRelease(n *node, s planner.Proved, began time.Duration, needed int) {
	for _, c := range s.Provers {
		if shown := n.shown[showing{s.Shard, c.ID}]; n.has(s.Shard)&^shown.items != 0 || began-shown.at > proofAge {
			w.violate("%v let shard %d go without a proof: it has %x, and %v showed %x at %v", n, s.Shard, uint64(n.has(s.Shard)), w.byID[c.ID], uint64(shown.items), shown.at)
		}
	}
	w.checkCopies(n, s, began, needed)
}

// checkCopies sees whether others really have what has been proved. It excuses the faults since
// the check began, and a holder that has begun to lie since its own proof, which no summary shows.
func (w *world) checkCopies(n *node, s planner.Proved, began time.Duration, needed int) {
	r, shard := &w.shards[s.Shard], s.Shard
	r.damage = slices.DeleteFunc(r.damage, func(d damage) bool { return w.now-d.at > repairTime })
	copies := slices.DeleteFunc(slices.Clone(r.damage), func(d damage) bool { return d.at < began })
	for _, other := range r.holders {
		excused := other.apart && other.up || other.failedAt >= began || other.up && !other.paused && slices.Contains(s.Provers, other.Contact)
		if other != n && (other.counts(shard) || excused) && other.sybilClusterAt != int(shard) {
			copies = append(copies, damage{host: other.host, items: other.has(shard)})
		}
	}
	if least, none := fewest(itemsOf(s.Case.Owed()), copies); none != 0 || least < needed {
		w.violate("%v let shard %d go without %d other copies%s", n, shard, needed, w.describe(shard))
	}
}

func (w *world) checkPlan(n *node) {
	if len(n.jobs) > maxJobs {
		w.violate("%v runs %d jobs", n, len(n.jobs))
	}
	for _, j := range n.jobs {
		if _, pulls := j.Job.(*planner.Sync); pulls && !j.ended && n.faulty {
			w.violate("%v pulls to a faulty disk", n)
		}
	}
}

// describe lists the peers nearest to a shard.
func (w *world) describe(shard item.Shard) (text string) {
	for _, c := range closest(nil, w.table, w.shardBits.Point(shard), 0, 40) {
		n := w.byID[c.ID]
		text += fmt.Sprintf("\n%v up %v behaviour %d crowd %d speed %d spare %d faulty %v has %x: %+v",
			n, n.up, n.behaviour, n.sybilClusterAt, n.speed, n.notice.Spare, n.faulty, uint64(n.has(shard)), n.standing(shard))
	}
	return text
}
