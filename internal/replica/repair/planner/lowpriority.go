package planner

import (
	"slices"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/placement"
)

// Low-priority work protects no data that is in danger: making copies past the
// eighth, and freeing room that is not yet needed. Twenty peers may share one
// processor with their clients, so a peer runs one such job at a time, and
// pauses after each. A job takes longer on a busy machine, at either end, and
// the pause grows with it.

// The pause after a low-priority job is pauseFactor times as long as the job,
// up to half a [normalTimeout].
const pauseFactor = 3

// mayStartLowPriority reports whether work that can wait, such as a ninth copy
// or an early drop, may start now. It may only if the peer has no backfill,
// congestion or other repair in hand, and its last pause is over.
func (p *Planner) mayStartLowPriority() bool {
	return !p.inBackfill && !p.local.Congested && !p.waitsForTurn() && p.proofs == 0 && !p.before(p.lowPriorityAt) && !slices.ContainsFunc(p.syncs, func(j *Sync) bool { return !j.Mirror && !j.slow })
}

// On a machine that is short of CPU, peers take turns at low-priority work and
// at mirrors. Each may start them only during one [pingCycle] of every
// turnCycle.
const turnCycle = recordLife / 2

// waitsForTurn reports whether low-priority work must wait, because the machine
// is short of CPU and it is not this peer's turn in the [turnCycle].
func (p *Planner) waitsForTurn() bool {
	return p.local.CPUContended && p.nextTurn().Sub(p.now) <= turnCycle-pingCycle
}

// nextTurn returns when this peer's next turn at low-priority work begins. The
// seed sets the phase, so the peers of one machine spread out without talking
// to each other.
func (p *Planner) nextTurn() Time {
	const cycle = Time(turnCycle)
	return p.now + cycle - (p.now+Time(p.Seed%uint64(cycle)))%cycle
}

// pauseLowPriority delays the next low-priority job, in proportion to the
// length of a job that has just ended, so that clients keep most of the
// machine's time.
func (p *Planner) pauseLowPriority(began Time) {
	p.lowPriorityAt = p.now.Add(min(pauseFactor*p.now.Sub(began), normalTimeout/2))
}

// isExtra reports whether this peer is to copy a shard that has eight owners
// without it, which makes the sync low-priority work.
func (s *shard) isExtra() bool {
	return s.state.Owns() && !s.mostlyComplete && s.owners >= item.Copies && s.retiree == nil && s.duty != placement.Chosen
}

// needsRoomNow reports whether handing shards over is too pressing to be
// low-priority work: the peer is retiring, its disk is full or faulty, or
// shortBy leaves it under 10% free. On a machine that is short of CPU, the
// limit is 5%.
func (l *Local) needsRoomNow(shortBy int64) bool {
	return l.Retiring || l.Full || l.Faulty || shortBy > l.Capacity/100*freePercent/3*int64(1+bit(l.CPUContended))
}
