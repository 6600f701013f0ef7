// Package plan makes a workload's random choices before it is run.
//
// A [Plan] names every peer that will ever exist, and what happens to each and
// when. It follows from the workload alone, so machines that share a run can
// each work it out, and do their own part with no word from the others.
package plan

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/larchain/tracewell/internal/lab/workload"
)

// The actions that a plan adds to a scenario's.
const (
	Leave        workload.Action = "leave" // churn: a kill without notice
	Restart      workload.Action = "restart"
	Resume       workload.Action = "resume"
	Heal         workload.Action = "heal"
	StartBridges workload.Action = "start_bridges"
	Defect       workload.Action = "defect" // dishonest peers stop behaving well
)

// A Peer is one peer's fixed traits.
type Peer struct {
	Host      int
	Addr      netip.AddrPort
	Capacity  int64
	Behaviour workload.Behaviour
	// Unreachable says that the peer is behind a router which admits only answers.
	Unreachable bool
	NoMirrors   bool
	MirrorFault workload.MirrorFault
}

// A Step is one thing that the lab does at one time.
type Step struct {
	At time.Duration
	Do workload.Action
	// Event is the scenario's event behind the step, if there is one. A step
	// that undoes another has the same pointer.
	Event *workload.Event
	// Peers holds the indexes of the peers concerned.
	Peers []int
	// ForGood says that Peers never come back.
	ForGood bool
	// Inside lists the hosts and clients that a partition cuts off.
	Inside []netip.Addr
}

// A Plan is a workload with its random choices made.
type Plan struct {
	*workload.Workload
	// Cast begins with the Workload.Peers that are there from the start.
	Cast []Peer
	// Steps is sorted by time.
	Steps []Step
	// Bootstrap holds the addresses in each edition of the root file, whether
	// honest or not. A network's keepers renew the list before most of it is
	// dead: every Renewal, which is an hour unless churn is high.
	Bootstrap [][]netip.AddrPort
	Renewal   time.Duration

	keys   *keyring
	bought int // how many addresses [Plan.BuyAddress] has looked at
}

// Reachable returns the peers that are there from the start, but for those behind a router.
func (p *Plan) Reachable() (peers []int) {
	for i, traits := range p.Cast[:p.Peers] {
		if !traits.Unreachable {
			peers = append(peers, i)
		}
	}
	return peers
}

// Random returns a generator that follows from the seed, a purpose and a number.
func (p *Plan) Random(purpose string, n int) *rand.Rand {
	return rand.New(rand.NewChaCha8(p.derive(purpose, n)))
}

func (p *Plan) derive(purpose string, n int) [32]byte {
	return sha256.Sum256(fmt.Appendf(nil, "tracewell lab %d %s %d", p.Seed, purpose, n))
}
