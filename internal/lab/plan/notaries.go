package plan

import (
	"crypto/ed25519"
	"slices"

	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/proof/history"
)

const notaries = 4

// Notaries returns those that every edition of the root file names: peers of the first cast, on hosts of
// their own. The network's keepers run them, so they are honest and do not leave. A scenario's faults still hit them.
func (p *Plan) Notaries() (named []history.Notary) {
	want := workload.Honest
	switch p.NotaryFault {
	case workload.NotariesUnnamed:
		return nil
	case workload.NotariesLying:
		want = workload.Junk
	}
	passed := map[int]bool{} // hosts
	for _, s := range p.Steps {
		if s.Do == Leave {
			passed[p.Cast[s.Peers[0]].Host] = true
		}
	}
	for _, i := range p.Random("notaries", 0).Perm(p.Peers) {
		traits := p.Cast[i]
		if len(named) == notaries || passed[traits.Host] || traits.Behaviour != want || traits.Unreachable {
			continue
		}
		if passed[traits.Host] = true; p.NotaryFault == workload.NotariesDead {
			traits.Addr = DeadAddr(uint16(len(named)))
		}
		named = append(named, history.Notary{Key: [32]byte(p.Key(i).Public().(ed25519.PublicKey)), Addr: traits.Addr.String()})
	}
	return slices.Clip(named)
}
