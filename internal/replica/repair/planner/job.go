package planner

import (
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

// A Job is work that waits on the network or the disk: a *[Ping], *[Poll], *[Nudge],
// *[Audit], *[Sync], *[Proof], *[Release] or *[Farewell]. Its exported fields never change, so
// another goroutine may read them.
type Job interface {
	// finish takes in the result, and reports whether that calls for a plan.
	finish(*Planner, Result) bool
}

// ClassOf returns the rank of a job's calls. A rescue of last copies asks as it is answered, ahead of clients.
func ClassOf(job Job) transport.Class {
	sync, _ := job.(*Sync)
	if nudge, _ := job.(*Nudge); sync != nil && sync.urgency == critical || nudge != nil && nudge.Need == holdings.GraveLoss {
		return transport.LastCopy
	}
	return transport.Background
}

// An Outcome is how a job ended.
type Outcome uint8

const (
	// Done means that the job did all that it was for.
	Done Outcome = iota
	// Paused means that it was stopped, or gave up its turn. Nobody is to blame.
	Paused
	// Busy means that the peer said "not now", or could not prove its items yet.
	Busy
	// Shed means that the peer turned away a client's read, and then served it as upkeep.
	Shed
	// Unanswered means that nothing came from the peer.
	Unanswered
	// Late means that the peer was too slow.
	Late
	// Failed means that the peer did not deliver what it had claimed.
	Failed
	// Lacking means that a holder does not claim or list all that a [Proof] or a [Release] is about.
	Lacking
	// Lied means that the peer sent an invalid proof.
	Lied
	// Unwritten means that this peer's own disk refused.
	Unwritten
)

// A Result is what a job has found.
type Result struct {
	Outcome Outcome
	// Summary is the answer to a [Poll].
	Summary *holdings.Summary
	// Items counts those that a [Sync] has stored, whatever its outcome.
	Items int
	// Unfinished counts the bytes that it has added to items in which it broke off, from which the next goes on. They may be junk.
	Unfinished int64
	// Verdicts are of the holders that a [Proof] or a [Release] has asked. Its own outcome is Done only if all of theirs are.
	Verdicts []Verdict
	// Retired is the answer to a [Farewell].
	Retired []transport.Contact
}

// Finish tells the planner that a job has ended. It reports whether a new plan is needed.
func (p *Planner) Finish(now Time, job Job, result Result) bool {
	p.now = now
	return job.finish(p, result)
}
