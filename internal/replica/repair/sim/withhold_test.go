package sim

import (
	"cmp"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/way"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A siege is a network whose liars keep true copies, pass every audit and never leave. They
// delete a shard the moment that its last honest holder has left. The honest hosts come and go.
type siege struct {
	honestHosts, liarHosts int
	// aimedKeys, unless it is zero, is how many keys each liar chooses. They put eight near each of some shards, too thinly to be seen as a crowd.
	// Otherwise each has one position, which it cannot choose.
	aimedKeys int
	// region is the planners' and the model's.
	region way.Width
	// untilLoss ends the run at the first.
	untilLoss bool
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
	w := emptyWorld(options{seed: seed, peers: s.honestHosts + s.liarHosts, shardBits: 4, bundleSize: 20_000, region: s.region})
	b := &besieged{world: w, destroyed: map[item.Shard]bool{}, doomed: map[item.Shard]bool{}}
	for range s.honestHosts {
		b.honest = append(b.honest, w.join(w.draw()))
	}
	for i := range s.liarHosts * max(s.aimedKeys, 1) {
		liar := w.draw()
		if s.aimedKeys > 0 {
			target, step := item.Shard(i/item.Copies*3%len(w.shards)), routing.Radius(s.honestHosts+s.liarHosts*s.aimedKeys, 1)
			liar.id = transport.ID(w.shardBits.Point(target) ^ step/2*uint64(1+i%item.Copies))
		}
		if i >= s.liarHosts {
			liar.host = b.liars[i%s.liarHosts].host
		}
		b.liars = append(b.liars, w.join(liar))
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
			if (rank < b.region.Hosts || uint64(n.ID)^point <= b.region.Radius(len(all))) && !slices.Contains(b.liars, n) {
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
		if b.run(3 * time.Minute); s.untilLoss && len(b.destroyed) > 0 {
			break
		}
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
	b := siege{honestHosts: 48, liarHosts: 12, region: way.Whole}.run(t, 2)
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
	b := siege{honestHosts: 10, liarHosts: 50, region: way.Whole}.run(t, 4)
	if b.mustLoseNoMoreThanTheModel(t); len(b.doomed) == 0 {
		t.Error("set-up: the model has lost nothing")
	}
}

// This is the control of the two above.
func TestEightUnanchoredCopiesAreLostToAFifthOfTheHosts(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	places := way.Width{Hosts: item.Copies, Peers: 6} // the inner core
	if b := (siege{honestHosts: 48, liarHosts: 12, aimedKeys: 4, region: places, untilLoss: true}).run(t, 6); len(b.destroyed) == 0 {
		t.Error("nothing is lost, so these tests cannot see a loss")
	}
}
