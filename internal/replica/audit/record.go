package audit

import "time"

const (
	// An honest peer fails an audit now and then, through a bad sector or a
	// congested link, so one strike condemns nobody.
	strikesToFail = 2
	maxStrikes    = 6
	// firstRetry is the wait after one strike, which lets a queue drain. Each further strike triples it.
	firstRetry = 2 * time.Second
)

// A Record is how a peer has done in audits. The zero Record has had none.
type Record struct {
	strikes int
	passed  bool
	failing bool
}

// Pass returns the record after a passed audit. A failing peer must pass once
// for each strike, so one that keeps half of its data does not come back.
func (r Record) Pass() Record {
	r.strikes = max(r.strikes-1, 0)
	r.passed, r.failing = true, r.failing && r.strikes > 0
	return r
}

// Fail returns the record after a failed audit.
func (r Record) Fail() Record {
	r.strikes = min(r.strikes+1, maxStrikes)
	r.failing = r.failing || r.strikes >= strikesToFail
	return r
}

// Condemn returns the record after an invalid proof, which is no accident.
func (Record) Condemn() Record { return Record{strikes: maxStrikes, failing: true} }

// Sound reports whether the peer's copies count.
func (r Record) Sound() bool { return r.passed && !r.failing }

// Failing reports whether the peer's place must go to another.
func (r Record) Failing() bool { return r.failing }

// Faulted reports whether the peer's copies do not count, and it has a strike.
func (r Record) Faulted() bool { return !r.Sound() && r.strikes > 0 }

// Retry returns how soon after its last audit the peer needs another. It
// returns false for a peer that has passed, and has no strike.
func (r Record) Retry() (time.Duration, bool) {
	if r.strikes == 0 {
		return 0, !r.passed
	}
	wait := firstRetry
	for range r.strikes - 1 {
		wait *= 3
	}
	return wait, true
}
