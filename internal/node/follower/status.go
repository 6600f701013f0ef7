package follower

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/larchain/tracewell/internal/base/metrics"
	"github.com/larchain/tracewell/internal/proof/history"
)

// A State says whether a follower keeps up with its node, and if not, why.
type State string

// Only the first two are healthy. In each, the follower serves what it has.
const (
	// Following has all that the node last called final.
	Following State = "following"
	// CatchingUp is executing older blocks.
	CatchingUp State = "catching_up"
	// NoNode cannot read the node.
	NoNode State = "no_node"
	// Refusing was given another chain, or a block that its rules do not allow.
	Refusing State = "refusing"
)

var states = []State{Following, CatchingUp, NoNode, Refusing}

// Status is how a follower stands.
type Status struct {
	Version string `json:"version"`
	State   State  `json:"state"`
	// Advice says what is wrong, if anything is.
	Advice string `json:"advice,omitempty"`
	Final  uint64 `json:"final_block" gauge:"The newest block that the node has called final."`
	Stored uint64 `json:"stored_blocks" gauge:"Blocks that it has executed and stored, from block 0 on."`
	Signed uint64 `json:"signed_blocks" gauge:"Blocks that a quorum of attesters has signed since the start, from block 0 on."`
}

// Health implements [metrics.Status].
func (s Status) Health() (string, bool) {
	return fmt.Sprintf("%s: %s", s.State, cmp.Or(s.Advice, "all is well")), s.Advice == ""
}

// WriteMetrics implements [metrics.Status].
func (s Status) WriteMetrics(w io.Writer) {
	metrics.Info(w, "follower_", s.Version)
	metrics.States(w, "follower_state", "1 for the state that the follower is in.", states, s.State)
	metrics.Fields(w, "follower_", s)
}

// Status returns how the follower stands.
func (f *Follower) Status() Status {
	s := *f.status.Load()
	checkpoint, _ := f.Checkpoint(context.Background()) // at first there is none
	s.Final, s.Stored, s.Signed = f.final.Load(), f.stored.Load(), history.CheckpointSize(checkpoint)
	return s
}

// report sets the status, and logs a change of state.
func (f *Follower) report(state State, problem error) {
	s := &Status{Version: f.cfg.Version, State: state}
	if problem != nil {
		s.Advice = problem.Error()
	}
	switch old := f.status.Swap(s); {
	case old != nil && old.State == state:
	case problem != nil:
		f.cfg.Logger.Warn(string(state), "err", problem)
	default:
		f.cfg.Logger.Info(string(state), "blocks", f.stored.Load())
	}
}
