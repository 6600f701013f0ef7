package sim

import (
	"cmp"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/overlay/peerselect"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A siege is a network whose liars keep true copies, pass every audit and never leave. They
// delete a shard the moment that its last honest holder has left. The honest hosts come and go.
type siege struct {
	honestHosts, liarHosts int
}

// A besieged world is followed by the model, in which copying takes no time and every peer knows all others.
type besieged struct {
	*world
	honest, liars []*node
	// modelled has each shard's honest holders by the model.
	modelled []map[*node]bool
	// The planners have lost the shards in destroyed, and the model those in doomed.
	destroyed, doomed map[item.Shard]bool
	// shortfall counts the times that a shard had fewer honest holders than the model's, of so many looks.
	shortfall, looks int
}

func (s siege) begin(seed uint64) *besieged {
	w := emptyWorld(options{seed: seed, peers: s.honestHosts + s.liarHosts, shardBits: 4, bundleSize: 20_000})
	b := &besieged{world: w, destroyed: map[item.Shard]bool{}, doomed: map[item.Shard]bool{}}
	for range s.honestHosts {
		b.honest = append(b.honest, w.join(w.draw()))
	}
	for range s.liarHosts {
		b.liars = append(b.liars, w.join(w.draw()))
	}
	w.load()
	for range w.shards {
		b.modelled = append(b.modelled, map[*node]bool{})
	}
	b.copyByModel()
	return b
}

// copyByModel gives each shard to the nearest hosts, and to all within the radius where as many are expected.
func (b *besieged) copyByModel() {
	all := slices.Concat(b.honest, b.liars)
	for shard, holders := range b.modelled {
		point := b.shardBits.Point(item.Shard(shard))
		slices.SortFunc(all, func(x, y *node) int { return cmp.Compare(uint64(x.ID)^point, uint64(y.ID)^point) })
		for rank, n := range all {
			if (rank < peerselect.RegionSize || uint64(n.ID)^point <= peerselect.RegionRadius(len(all))) && !slices.Contains(b.liars, n) {
				holders[n] = true
			}
		}
	}
}

// honestCopies counts the honest hosts that have all of a shard.
func (b *besieged) honestCopies(shard item.Shard) (copies int) {
	for _, n := range b.honest {
		if n.has(shard) == firstItems {
			copies++
		}
	}
	return copies
}

// replaceOne has an honest host leave, and another join.
func (b *besieged) replaceOne() {
	i := b.random.IntN(len(b.honest))
	leaver := b.honest[i]
	leaver.die()
	b.honest[i] = b.join(b.draw())
	for id, holders := range b.modelled {
		shard := item.Shard(id)
		if delete(holders, leaver); len(holders) == 0 {
			b.doomed[shard] = true
		}
		switch copies := b.honestCopies(shard); {
		case copies == 0:
			b.destroyed[shard] = true
			for _, n := range b.liars {
				n.damage(shard, firstItems)
			}
		case !b.doomed[shard]:
			if b.looks++; copies < len(holders) {
				b.shortfall++
			}
		}
	}
	b.copyByModel()
}

// run replaces each honest host so many times in the mean. Losses go by the number of hosts that leave, and not
// by the time, so one leaves every three minutes. That is faster than 15% an hour, and leaves less time to copy.
func (s siege) run(t *testing.T, turnovers int) *besieged {
	t.Helper()
	b := s.begin(*firstFlag)
	for range turnovers * int(*repeatFlag) * s.honestHosts {
		b.replaceOne()
		b.run(3 * time.Minute)
	}
	t.Logf("of %d shards the planners lost %v, and the model %v; %d of %d looks found fewer honest copies than the model's",
		len(b.shards), slices.Sorted(maps.Keys(b.destroyed)), slices.Sorted(maps.Keys(b.doomed)), b.shortfall, b.looks)
	return b
}

// mustLoseNoMoreThanTheModel also wants the model's honest copies to be there. The model's losses for a fifth
// of liars are too rare to simulate, and follow from those. One look in fifty may come while a copy is made.
func (b *besieged) mustLoseNoMoreThanTheModel(t *testing.T) {
	t.Helper()
	if b.violation != nil || len(b.destroyed) > len(b.doomed) || b.shortfall > b.looks/50 {
		t.Error("the planners fall short of the model", b.violation)
	}
}

func TestAFifthThatPassesAuditsAndThenWithholdsDestroysNothing(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	b := siege{honestHosts: 48, liarHosts: 12}.run(t, 2)
	if b.mustLoseNoMoreThanTheModel(t); len(b.destroyed) > 0 {
		t.Error("shards are lost")
	}
	// In the end all withhold at once. Enough honest copies are there already, so nothing waits for an audit.
	for _, n := range b.liars {
		n.behaviour = forget
		n.changed()
	}
	b.await(t, item.Copies, repairTime)
}

// With three quarters of liars the model does lose shards, so the comparison has something to count.
func TestLiarsPastTheAssumptionDestroyNoMoreThanTheModelSays(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	b := siege{honestHosts: 10, liarHosts: 50}.run(t, 4)
	if b.mustLoseNoMoreThanTheModel(t); len(b.destroyed) == 0 {
		t.Error("nothing is lost, so these tests cannot see a loss")
	}
}
