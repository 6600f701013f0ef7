package repair

import (
	"net/netip"
	"slices"

	"github.com/larchain/tracewell/internal/holdings"
	"github.com/larchain/tracewell/internal/placement"
	"github.com/larchain/tracewell/internal/transport"
)

// A claimant is a live partner that says it has some of a shard.
type claimant struct {
	*partner
	claim *holdings.Claim
	// ours is this peer's tally of the same blocks.
	ours  holdings.Contents
	whole bool
}

// counts reports whether the claimant's copy is one of the eight.
func (c claimant) counts() bool { return c.whole && c.record.Sound() }

// lacking returns about how many of its bytes this peer lacks.
func (c claimant) lacking() int64 { return max(c.claim.Contents.Bytes()-c.ours.Bytes(), 0) }

func (s *survey) claimant(p *partner) (claimant, bool) {
	for i := range s.claimants {
		if s.claimants[i].partner == p {
			return s.claimants[i], true
		}
	}
	return claimant{}, false
}

// findClaimants sorts the partners' claims by shard.
func (r *Repairer) findClaimants() {
	for _, s := range r.shards {
		s.claimants = s.claimants[:0]
	}
	for _, p := range r.partners {
		if !p.live || p.summary == nil {
			continue
		}
		for i := range p.summary.Claims {
			claim := &p.summary.Claims[i]
			if s := r.shards[claim.Shard]; s != nil {
				s.claimants = append(s.claimants, claimant{partner: p, claim: claim, ours: r.contents.of(s.id, p.below)})
			}
		}
	}
}

// weigh works out how large a shard is, and who has all of it: what this peer
// has, or the median of the sound claims if that is more.
func (r *Repairer) weigh(s *shard) {
	const usual = 32 // claimants, for which nothing is allocated
	bundles, locators, sizes := make([]int, 0, usual), make([]int, 0, usual), make([]int64, 0, usual)
	for _, c := range s.claimants {
		if has := c.claim.Contents; c.record.Sound() && has.Count() > 0 {
			bundles, locators, sizes = append(bundles, has[0].Count), append(locators, has[1].Count), append(sizes, has.Bytes())
		}
	}
	s.size = max(s.held.Bytes(), placement.Median(sizes))
	median := [...]int{placement.Median(bundles), placement.Median(locators)}
	isWhole := func(has, ours holdings.Contents) bool {
		return placement.Whole(has[0].Count, max(ours[0].Count, median[0])) &&
			placement.Whole(has[1].Count, max(ours[1].Count, median[1]))
	}
	counted, keeping := make([]transport.Contact, 0, usual), make([]transport.Contact, 0, usual)
	if s.whole = s.held.Count() > 0 && isWhole(s.held, s.held); s.whole {
		if counted = append(counted, r.self); s.taken {
			keeping = append(keeping, r.self)
		}
	}
	for i := range s.claimants {
		c := &s.claimants[i]
		if c.whole = isWhole(c.claim.Contents, c.ours); c.counts() {
			if counted = append(counted, c.contact); !c.claim.Surplus {
				keeping = append(keeping, c.contact)
			}
		}
	}
	s.copies, s.kept, s.likely = r.countHosts(counted), r.countHosts(keeping), r.countLikely(s)
}

// countLikely counts the hosts that claim three quarters of the largest claim,
// and are in no doubt. A false claim can lower the count for good, which
// only hurries repair; it can raise it only until the claimant is audited.
func (r *Repairer) countLikely(s *shard) int {
	largest := s.held.Bytes()
	for _, c := range s.claimants {
		if !c.record.Failing() {
			largest = max(largest, c.claim.Contents.Bytes())
		}
	}
	hasMost := func(has holdings.Contents) bool { return has.Count() > 0 && has.Bytes() >= largest-largest/4 }
	likely := make([]transport.Contact, 0, 32)
	if s.mostHere = hasMost(s.held); s.mostHere {
		likely = append(likely, r.self)
	}
	for _, c := range s.claimants {
		if !c.doubted() && c.misses == 0 && hasMost(c.claim.Contents) {
			likely = append(likely, c.contact)
		}
	}
	return r.countHosts(likely)
}

func (r *Repairer) countHosts(contacts []transport.Contact) int {
	hosts := make([]netip.Prefix, 0, 32)
	for _, c := range contacts {
		if host := r.cfg.Table.Host(c); !slices.Contains(hosts, host) {
			hosts = append(hosts, host)
		}
	}
	return len(hosts)
}
