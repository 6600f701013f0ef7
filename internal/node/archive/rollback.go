package archive

import (
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/proof/history"
)

const (
	// hearing is the time in which every attester that runs is heard from, since each calls once a second.
	hearing = 2 * time.Second
	// longestLead bounds how long one attester, which may be faulty, holds back users' changes by being ahead.
	longestLead = 10 * time.Minute
)

// A rollbackCheck finds out whether a chain from a folder, which may be an old copy, has all that was signed. Two quorums
// overlap, so it has once a quorum's histories lie within it. Until then no attester may be led further along it.
// It is safe for concurrent use.
type rollbackCheck struct {
	tally     *history.Tally
	attesters int
	// published is set if these attesters are known to have signed, so that one with no history has lost it. It counts once it has taken the peers' checkpoint.
	published bool

	mu    sync.Mutex
	heard map[int]history.Standing
	// lacked is the longest checkpoint that was shown while the chain lacked it. One is proof, even if all others have been rolled back.
	lacked                []byte
	firstHeard, confirmed time.Time
}

// hear notes an attester's standing, and the checkpoint that came with it.
func (r *rollbackCheck) hear(s history.Standing, checkpoint []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.confirmed.IsZero() && history.CheckpointSize(checkpoint) > history.CheckpointSize(r.lacked) && r.tally.Lacks(checkpoint) {
		r.lacked = checkpoint
	}
	if !s.Sealed && (!s.Within || r.heard[s.Attester].Sealed) {
		return
	}
	if r.heard[s.Attester] = s; r.firstHeard.IsZero() {
		r.firstHeard = time.Now()
	}
}

func (r *rollbackCheck) suffices() bool {
	within := 0
	for _, s := range r.heard {
		if s.Within || s.Size == 0 && !r.published {
			within++
		}
	}
	return within >= history.MinQuorum(r.attesters)
}

// isConfirmed is true of a nil rollback check too, which is that of a new chain.
func (r *rollbackCheck) isConfirmed() bool {
	if r == nil {
		return true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.confirmed.IsZero() && r.hearingLeft() <= 0 && r.suffices() && !r.tally.Lacks(r.lacked) {
		r.confirmed = time.Now()
	}
	return !r.confirmed.IsZero()
}

// hearingLeft returns how long an attester that runs may yet be unheard. The caller holds the lock.
func (r *rollbackCheck) hearingLeft() time.Duration {
	for i := range r.attesters {
		if !r.heard[i].Sealed {
			return hearing - time.Since(r.firstHeard)
		}
	}
	return 0
}

// awaitHearing returns once every attester that runs has been heard, if any has.
func (r *rollbackCheck) awaitHearing() {
	if r != nil {
		r.mu.Lock()
		left := r.hearingLeft()
		r.mu.Unlock()
		time.Sleep(left)
	}
}

// furthest returns the most blocks that an attester has checked, for [longestLead] after the chain is confirmed.
func (r *rollbackCheck) furthest() (size uint64) {
	if r == nil {
		return 0
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.confirmed) < longestLead {
		for _, s := range r.heard {
			size = max(size, s.Size)
		}
	}
	return size
}

// vouched returns the most blocks that so many attesters have checked that one of them is sound.
func (r *rollbackCheck) vouched() uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	sizes := make([]uint64, r.attesters)
	for i, s := range r.heard {
		sizes[i] = s.Size
	}
	slices.Sort(sizes)
	return sizes[history.MinQuorum(r.attesters)-1]
}
