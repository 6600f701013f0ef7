package planner

import "time"

// While a bridge fills a shard, its holders' tallies differ by whatever the slowest has yet to
// be sent, which can be minutes of writes. Most shards then look scarce, and none is: the bridge
// counts an item as stored only at five copies. So only deaths are taken as signs of danger.

// dangerousLosses is how many hosts round a shard must fall silent before an item may be left with under four copies.
const dangerousLosses = 2

// A backfill is how a shard stands with the bridges that write old items, as of the present plan.
type backfill struct {
	// filling says that one is writing to the shard, here or at a sound holder.
	filling bool
	// bridged says that what holders lack is left to one that is writing here.
	bridged bool
	// placing says that the choice of holders is too, which outlasts deaths that vacate no place.
	placing bool
	// bereftAt is when the first host round the shard fell silent, of those that have within bridgeTime.
	bereftAt Time
}

// inherits reports whether a partner has its place through a death that a bridge cannot make good.
func (b *backfill) inherits(t *candidate) bool {
	return b.bereftAt != 0 && t.placed && t.placedAt >= b.bereftAt
}

// observeBackfill works out whether bridges are filling this peer's shards. They may be passing it
// over, so its partners' word counts too, if most of them agree. Were it to catch up by itself,
// it would take every shard for scarce, and set its partners racing the bridges as well.
func (p *Planner) observeBackfill() {
	votes := 0
	for _, s := range p.shards {
		if s.state != Owned { // anyone can write surplus to a peer at any time
			continue
		}
		if s.held.Filling {
			p.filledAt = p.now
		}
		for _, t := range s.candidates {
			if t.owns() && !s.near.crowds.Has(s.distance(t.partner)) {
				votes += 2*int(bit(t.filling)) - 1
			}
		}
	}
	if p.filledAt == p.now || votes > 0 {
		p.loadedAt = p.now
	}
	if p.local.Strained {
		p.strainedAt = p.now
	}
	// While machines are busy, a pause may be a lull, or the bridges may be at work on other shards.
	p.busy = p.wakeAt(p.strainedAt.Add(absence))
	if p.loading = p.loadedAt == p.now || p.busy && p.wakeAt(p.loadedAt.Add(memory)); p.loading {
		p.wakeAt(p.now.Add(haste))
	}
}

func (p *Planner) weighBackfill(s *shard) {
	s.backfill = backfill{filling: s.held.Filling}
	loading := p.loading || s.held.Filling
	var lost hostSet
	for _, t := range s.candidates {
		s.filling = s.filling || t.claim != nil && t.claim.Filling && t.record.Sound()
		// A peer that never gave a summary may be a liar's invention.
		if loading && t.liveness == silent && t.summary != nil && p.wakeAt(t.since.Add(bridgeTime)) {
			if lost.add(t.host); s.bereftAt == 0 || t.since < s.bereftAt {
				s.bereftAt = t.since
			}
		}
	}
	s.bridged = loading && lost.len < dangerousLosses
	s.placing = s.bridged || loading && s.awaited == 0
	if loading && !s.bridged {
		for _, t := range s.candidates {
			t.needed = p.round
		}
	}
}

// bridgeLag returns how long a holder may stand still before a bridge is no longer expected to
// bring it anything. That is longer where machines are too busy to keep up with the bridges.
func (p *Planner) bridgeLag() time.Duration {
	if p.busy {
		return memory
	}
	return bridgeTime
}
