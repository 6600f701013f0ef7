package attester

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"github.com/larchain/tracewell/internal/base/metrics"
)

// stallLimit is far longer than a busy disk takes to sync a small file.
const stallLimit = 30 * time.Second

// A State says whether an attester is signing, and if not, why.
type State string

// Only the first two are healthy.
const (
	// Signing has checked all that the node last proposed.
	Signing State = "signing"
	// Checking is catching up with the node.
	Checking State = "checking"
	// NoSource cannot reach the node, is not one of its attesters, or is ahead of it.
	NoSource State = "no_source"
	// NoPeers has blocks to sign, and lacks the root file or the answers of enough peers.
	NoPeers State = "no_peers"
	// Refusing was offered a wrong block, or a second history.
	Refusing State = "refusing"
	// DiskFailing cannot save its history.
	DiskFailing State = "disk_failing"
)

var states = []State{Signing, Checking, NoSource, NoPeers, Refusing, DiskFailing}

// Status is how an attester stands.
type Status struct {
	Version string `json:"version"`
	State   State  `json:"state"`
	// Advice says what is wrong, if anything is.
	Advice  string `json:"advice,omitempty"`
	Checked uint64 `json:"checked_blocks" gauge:"Blocks that it has checked and saved, from block 0 on."`
	Indexed uint64 `json:"indexed_blocks" gauge:"Blocks that it has put in the index, from block 0 on."`
	// IndexAdvice says why the index is not being signed. Checkpoints do not depend on that.
	IndexAdvice string `json:"index_advice,omitempty"`
}

// Health implements [metrics.Status].
func (s Status) Health() (string, bool) {
	return fmt.Sprintf("%s: %s", s.State, cmp.Or(s.Advice, "all is well")), s.Advice == ""
}

// WriteMetrics implements [metrics.Status].
func (s Status) WriteMetrics(w io.Writer) {
	metrics.Info(w, "attester_", s.Version)
	metrics.States(w, "attester_state", "1 for the state that the attester is in.", states, s.State)
	metrics.Fields(w, "attester_", s)
}

// Status returns how the attester stands. It is safe at any time.
func (a *Attester) Status() Status {
	s := *a.status.Load()
	s.Indexed, s.IndexAdvice = a.indexed.Load(), *cmp.Or(a.indexProblem.Load(), new(string))
	if saving := a.saving.Load(); saving != nil && saving.Elapsed() > stallLimit {
		s.State, s.Advice = DiskFailing, fmt.Sprintf("the disk has not saved the history in %v, so nothing new is signed", saving.Elapsed())
	}
	return s
}

// report sets the status, and logs a change of state.
func (a *Attester) report(state State, problem error) {
	s := &Status{Version: a.Version, State: state, Checked: a.History.Size()}
	if problem != nil {
		s.Advice = problem.Error()
	}
	switch old := a.status.Swap(s); {
	case old != nil && old.State == state:
	case problem != nil:
		a.Logger.Warn(string(state), "err", problem)
	default:
		a.Logger.Info(string(state), "blocks", s.Checked)
	}
}
