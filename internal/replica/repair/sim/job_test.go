package sim

import (
	"cmp"
	"math/bits"
	"net/netip"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/audit"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/replica/repair/custody"
	"github.com/larchain/tracewell/internal/replica/repair/planner"
	"github.com/larchain/tracewell/internal/storage/store"
)

const (
	trickleSpeed = 2000
	syncTurn     = 30 * time.Second
	stallTimeout = time.Minute
)

// A job is one that a node is doing.
type job struct {
	// reset, if not nil, ends the reply that is coming, as closing a call does.
	reset func()
	planner.Job
	n     *node
	grain item.Grain
	began time.Duration
	ended bool
	// A sync has stored so many items and bytes. More has been coming since flowAt, at flow bytes a second.
	items   int
	checked int64
	flowAt  time.Duration
	flow    int64
}

func (n *node) begin(started planner.Job) {
	w, j := n.w, &job{Job: started, n: n, grain: n.notice.Grain, began: n.w.now}
	n.jobs = append(n.jobs, j)
	var peer transport.Contact
	switch job := started.(type) {
	case *planner.Ping:
		if peer = job.Peer; n.reaches(w.byID[peer.ID]) {
			j.fail(n.roundTrip(), planner.Done)
		} else {
			j.fail(pingTimeout, planner.Unanswered)
		}
	case *planner.Poll:
		w.polls++
		n.calls++
		peer = job.Peer
		j.call(peer, func(other *node) { j.end(planner.Result{Summary: other.summary(job.Request, n)}) })
	case *planner.Nudge:
		w.nudges++
		n.calls++
		peer = job.Peer
		j.call(peer, func(other *node) {
			for _, shard := range job.Shards {
				w.trace(j.shard(shard), "%v nudges %v", n, other)
			}
			if !other.deaf {
				other.planner.Nudged(w.clock(), n.Contact, holdings.Nudge{Shards: job.Shards, Grain: j.grain, Need: job.Need})
			}
			other.planSoon(newsPause)
			j.end(planner.Result{})
		})
	case *planner.Audit:
		w.audits++
		peer = job.Peer
		j.call(peer, func(other *node) { j.audit(job, other) })
	case *planner.Sync:
		peer = job.Peer
		w.trace(j.shard(job.Claim.Shard), "%v syncs from %v, for %d copies; salvage %v", n, w.byID[peer.ID], job.Copies, job.Salvage)
		if n.behaviour == squat {
			j.after(time.Hour, func() { j.end(planner.Result{Outcome: planner.Unwritten}) })
		} else {
			j.pull(job, 0)
		}
	case *planner.Proof:
		j.prove(job)
	case *planner.Release:
		j.release(job)
	case *planner.Farewell:
		peer = job.Peer
		j.call(peer, func(other *node) {
			other.planner.Leaving(w.clock(), n.Contact)
			other.planSoon(newsPause)
			j.end(planner.Result{Retired: other.notice.Retired})
		})
	}
	w.digest = bits.RotateLeft64(w.digest, 7)*31 + uint64(w.now) ^ uint64(n.ID)*3 ^ uint64(peer.ID)
}

func (j *job) after(wait time.Duration, do func()) {
	j.n.later(wait, func() {
		if !j.ended {
			do()
		}
	})
}

func (j *job) call(to transport.Contact, answer func(*node)) {
	n, other := j.n, j.n.w.byID[to.ID]
	j.after(n.roundTrip(), func() {
		if n.reaches(other) && !other.mute && n.w.random.Float64() >= n.w.loss {
			answer(other)
		} else {
			j.fail(callTimeout, planner.Unanswered)
		}
	})
}

func (j *job) fail(wait time.Duration, outcome planner.Outcome) {
	j.after(wait, func() { j.end(planner.Result{Outcome: outcome}) })
}

func (j *job) stop() {
	if j.ended = true; j.reset != nil {
		j.reset()
	}
	j.n.later(0, func() { j.end(planner.Result{Outcome: planner.Paused}) })
}

func (j *job) report() {
	if sync, ok := j.Job.(*planner.Sync); ok {
		j.n.planner.Progress(sync, j.checked+int64(max(j.n.w.now-j.flowAt, 0).Seconds()*float64(j.flow)), j.checked)
	}
}

func (j *job) end(result planner.Result) {
	n := j.n
	if !slices.Contains(n.jobs, j) {
		return
	}
	j.report()
	j.ended, result.Items = true, j.items
	n.jobs = slices.DeleteFunc(n.jobs, func(other *job) bool { return other == j })
	if sync, ok := j.Job.(*planner.Sync); ok {
		n.w.trace(j.shard(sync.Claim.Shard), "%v has %d items from %v: outcome %d", n, j.items, n.w.byID[sync.Peer.ID], result.Outcome)
	}
	if n.planner.Finish(n.w.clock(), j.Job, result) {
		n.planSoon(newsPause)
	}
}

// read returns how a read of some items from a node ends, and when.
func (n *node) read(shard item.Shard, wanted items) (planner.Outcome, time.Duration) {
	size := n.w.bytes(wanted)
	took := time.Duration(size) * time.Second / time.Duration(n.speed)
	switch {
	case n.behaviour == junk:
		return planner.Lied, 0
	case n.behaviour == stall, n.behaviour == trickle, took > audit.Allowance(size):
		return planner.Late, audit.Allowance(min(size, audit.Credit))
	case !n.behaviour.serves(), (n.behaviour == feign || n.behaviour == pad) && n.mirrors(shard), wanted&^n.has(shard) != 0:
		return planner.Failed, 0
	}
	return planner.Done, took
}

// oneOf draws an item of each kind from a set.
func (w *world) oneOf(set items) (drawn items) {
	for _, kind := range w.kinds(set) {
		if kind != 0 {
			for skip := w.random.IntN(w.sizeOf(kind)); skip >= w.sizeOf(kind&-kind); kind &= kind - 1 {
				skip -= w.sizeOf(kind & -kind)
			}
			drawn |= kind & -kind
		}
	}
	return drawn
}

func (j *job) audit(a *planner.Audit, other *node) {
	w := j.n.w
	claims := slices.DeleteFunc(slices.Clone(a.Claims), func(c holdings.Claim) bool { return c.Contents.Count() == 0 })
	if len(claims) == 0 {
		w.violate("%v made an audit of nothing", j.n)
		return
	}
	claim := claims[w.random.IntN(len(claims))]
	outcome, took := other.read(j.shard(claim.Shard), w.oneOf(itemsOf(claim.Contents)))
	j.fail(took+2*j.n.roundTrip(), outcome)
}

// pull gets the next batch of a sync, which has been refused so many times.
func (j *job) pull(sync *planner.Sync, refused int) {
	n, w, shard := j.n, j.n.w, j.shard(sync.Claim.Shard)
	j.call(sync.Peer, func(other *node) {
		lacking := itemsOf(sync.Claim.Contents) &^ n.has(shard)
		var batch items
		for rest := lacking & other.has(shard); rest != 0 && (batch == 0 || w.bytes(batch|rest&-rest) <= holdings.PullSize); rest &= rest - 1 {
			batch |= rest & -rest
		}
		demand := other.notice.Demand(j.pullOf(sync, batch), n.Addr)
		if puller, ok := other.uplink.Displaced(w.time(), other.speed, int(max(other.lineFree-w.now, 0).Seconds()*float64(other.speed)), demand); ok && batch != 0 {
			other.withdraw(puller)
		}
		switch {
		case lacking == 0:
			j.end(planner.Result{})
		case w.now-j.began > syncTurn && w.now-j.began < audit.Allowance(j.checked), sync.Turn > 0 && j.checked >= sync.Turn:
			j.end(planner.Result{Outcome: planner.Paused})
		case other.behaviour == junk:
			j.end(planner.Result{Outcome: planner.Lied})
		case other.behaviour == stall:
			j.fail(stallTimeout, planner.Late)
		case other.behaviour == trickle:
			j.flowAt, j.flow = w.now, trickleSpeed
			j.fail(item.MaxSize/trickleSpeed*time.Second, planner.Failed)
		case batch == 0 || !other.behaviour.serves():
			j.end(planner.Result{Outcome: planner.Failed})
		case other.uplink.Admit(w.time(), other.speed, int(max(other.lineFree-w.now, 0).Seconds()*float64(other.speed)), demand) &&
			other.uplink.Affords(w.time(), other.speed, demand, int(w.onLine(batch))):
			other.uplink.Book(w.time(), other.speed, demand, int(w.onLine(batch)))
			w.trace(shard, "%v sends %x to %v, for %d copies; sound %v", other, uint64(batch), n, demand.Copies, demand.Sound)
			j.receive(sync, other, batch)
		case j.items > 0 && refused < 10:
			j.after(300*time.Millisecond, func() { j.pull(sync, refused+1) })
		default:
			j.end(planner.Result{Outcome: planner.Busy})
		}
	})
}

// withdraw resets the last reply that a node has begun. What had come of it is lost here, though a real puller keeps that.
func (n *node) withdraw(puller netip.AddrPort) {
	if j := n.sending; j != nil && j.n.Addr == puller && j.reset != nil && !j.ended {
		j.reset()
		j.end(planner.Result{Outcome: planner.Busy})
	}
}

// pullOf asks for a batch. Every item has a block of its own here.
func (j *job) pullOf(sync *planner.Sync, batch items) holdings.Pull {
	pull := holdings.Pull{Shard: sync.Claim.Shard, Grain: j.grain, Mirror: sync.Mirror}
	for ; batch != 0; batch &= batch - 1 {
		block := uint64(bits.TrailingZeros64(uint64(batch)))
		pull.Blocks = append(pull.Blocks, store.Range{From: block, To: block + 1})
	}
	return pull
}

// onLine returns the bytes of a batch with its code.
func (w *world) onLine(batch items) int64 {
	return w.bytes(batch) + int64(w.sizeOf(batch&bundles))*w.codeSize
}

func (j *job) receive(sync *planner.Sync, from *node, batch items) {
	n, w, size := j.n, j.n.w, j.n.w.onLine(batch)
	j.flowAt, j.flow = max(from.lineFree, w.now), int64(from.speed)
	from.lineFree = j.flowAt + time.Duration(size)*time.Second/time.Duration(from.speed)
	from.sending = j
	began, ends := j.flowAt, from.lineFree
	arrives := ends
	if n.fetchSpeed != 0 {
		j.flowAt, j.flow = max(j.flowAt, n.downlinkFree), int64(n.fetchSpeed)
		arrives = max(ends, j.flowAt+time.Duration(size)*time.Second/time.Duration(n.fetchSpeed))
		n.downlinkFree = arrives
	}
	j.reset = func() {
		if n.downlinkFree == arrives {
			n.downlinkFree = max(j.flowAt, w.now)
		}
		if from.lineFree == ends { // or later replies keep their times
			from.lineFree = min(ends, max(began, w.now+n.roundTrip()))
		}
	}
	j.after(arrives-w.now, func() {
		switch j.flow, j.reset = 0, nil; {
		case !n.reaches(from):
			j.fail(callTimeout, planner.Unanswered)
		case !n.store(j.shard(sync.Claim.Shard), batch, false):
			j.end(planner.Result{Outcome: planner.Unwritten})
		default:
			j.items, j.checked, w.pulled = j.items+batch.count(), j.checked+size, w.pulled+size
			n.pulled += size
			j.pull(sync, 0)
		}
	})
}

// ask has some holders answer, each at a moment of its own, as real calls do. It then gives their verdicts to done.
func (j *job) ask(holders []transport.Contact, answer func(*node) (planner.Outcome, time.Duration), done func(planner.Result)) {
	n := j.n
	var result planner.Result
	for _, holder := range holders {
		j.after(n.roundTrip(), func() {
			outcome, took := planner.Unanswered, callTimeout
			if other := n.w.byID[holder.ID]; n.reaches(other) && n.w.random.Float64() >= n.w.loss {
				outcome, took = answer(other)
			}
			j.after(took, func() {
				result.Outcome = cmp.Or(result.Outcome, outcome)
				if result.Verdicts = append(result.Verdicts, planner.Verdict{Holder: planner.Holder{Contact: holder}, Outcome: outcome}); len(result.Verdicts) == len(holders) {
					done(result)
				}
			})
		})
	}
	if len(holders) == 0 {
		j.after(0, func() { done(result) })
	}
}

// owned returns what another node says that it answers for, of a group.
func (j *job) owned(other *node, group item.Shard) holdings.Contents {
	if claim, ok := other.summary(holdings.SummaryRequest{Limit: 1, Near: group, Grain: j.grain}, j.n).Claim(group); ok && !claim.Surplus {
		return claim.Contents
	}
	return holdings.Contents{}
}

func (j *job) prove(proof *planner.Proof) {
	n, w, shard, ours := j.n, j.n.w, j.shard(proof.Held.Shard), itemsOf(proof.Held.Contents)
	if n.standing(shard).State == custody.Owned {
		w.violate("%v began a proof of shard %d, which it still claims", n, shard)
	}
	var holders []transport.Contact
	for _, h := range proof.Holders {
		holders = append(holders, h.Contact)
	}
	j.ask(holders, func(other *node) (planner.Outcome, time.Duration) {
		outcome, took := other.read(shard, w.oneOf(ours))
		switch {
		case ours&^itemsOf(j.owned(other, proof.Held.Shard)) != 0:
			outcome, took = planner.Lacking, 0
		case outcome == planner.Done:
			n.shown[showing{shard, other.ID}] = damage{items: ours, at: w.now}
		}
		return outcome, took + 2*n.roundTrip()
	}, func(result planner.Result) {
		if result.Outcome == planner.Done { // it may have asked only those that had yet to pass
			w.checkCopies(n, planner.Proved{Shard: shard, Case: custody.Case{Copy: custody.Copy{Listed: proof.Held.Contents}}}, j.began, min(len(holders), item.Quorum))
		}
		j.end(result)
	})
}

func (j *job) release(release *planner.Release) {
	n, w := j.n, j.n.w
	var holders []transport.Contact
	for _, s := range release.Shards {
		if n.notice.Standing(s.Shard).State == custody.Owned {
			w.violate("%v began to release shard %d, which it still claims", n, s.Shard)
		}
		holders = append(holders, slices.DeleteFunc(slices.Clone(s.Provers), func(c transport.Contact) bool { return slices.Contains(holders, c) })...)
	}
	lacks := map[transport.ID][]item.Shard{}
	j.ask(holders, func(other *node) (outcome planner.Outcome, _ time.Duration) {
		for _, s := range release.Shards {
			if slices.Contains(s.Provers, other.Contact) && j.owned(other, s.Shard).Fewer(s.Case.Owed()) {
				outcome, lacks[other.ID] = planner.Lacking, append(lacks[other.ID], s.Shard)
			}
		}
		return outcome, 0
	}, func(result planner.Result) {
		for i, v := range result.Verdicts {
			result.Verdicts[i].Lacks = lacks[v.ID]
		}
		changed := func(s planner.Proved) bool { return n.has(j.shard(s.Shard)) != itemsOf(s.Case.Owed()) }
		if result.Outcome == planner.Done && (slices.ContainsFunc(release.Shards, changed) || release.Retire && len(release.Shards) != len(n.shards)) {
			result.Outcome = planner.Failed
		}
		if j.end(result); result.Outcome == planner.Done {
			j.letGo(release)
		}
	})
}

func (j *job) letGo(release *planner.Release) {
	n, w := j.n, j.n.w
	if release.Retire {
		for _, s := range release.Shards {
			s.Shard = j.shard(s.Shard)
			w.checkRelease(n, s, j.began, item.Quorum)
		}
		w.retired++
		n.die()
		return
	}
	s := release.Shards[0]
	s.Shard = j.shard(s.Shard)
	w.trace(s.Shard, "%v drops it", n)
	w.checkRelease(n, s, j.began, item.Copies)
	w.dropped++
	n.set(s.Shard, 0)
}
