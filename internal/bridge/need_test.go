package bridge

import (
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// owning returns a planner of an owner with lots of one shard, among eight peers that have passed their checks and have been late.
func owning(lots int) (*planner, []*lot) {
	m := newModel(1)
	for i := range item.Copies {
		m.addPeer(m.random.Uint64(), i, honestly)
	}
	for range lots {
		m.lots = append(m.lots, &lot{records: []*item.Record{{Key: item.BundleKey(1)}}, size: 200_000, priority: backfill, owned: true, direct: true})
	}
	pl, now := newPlanner(history.ByAddress, m.random), time.Unix(1e9, 0)
	pl.meet(newDirectory(m.contacts, len(m.contacts)), now)
	for _, p := range pl.listing {
		p.signs, p.proof, p.trails, p.excused = true, bundleProof, true, true
	}
	pl.add(m.lots, now)
	return pl, m.lots
}

// round ends all the offers that are due after 3 s, and returns how many copies they had.
func (pl *planner) round(verdictOf func(*offer) verdict) (copies int) {
	offers, then := pl.take(wideBudget(laneData)).offers, pl.now.Add(3*time.Second)
	for _, o := range offers {
		copies += len(o.lots)
		pl.conclude(outcome{offer: o, held: slices.Repeat([]bool{true}, len(o.lots)), verdict: verdictOf(o), shown: bundleProof}, then)
	}
	pl.tick(then)
	return copies
}

func TestEveryQuorumIsMadeBeforeTheLastCopies(t *testing.T) {
	pl, lots := owning(1000)
	copies := 0
	for pl.yields = true; pl.unstored[backfill] > 0; {
		copies += pl.round(func(*offer) verdict { return unchecked })
	}
	if each := float64(copies) / float64(len(lots)); each > item.Quorum+0.25 {
		t.Errorf("it had made %.2f copies of each lot when the last was stored", each)
	}
}

func TestAnOwnerSettlesNothingWithoutAPeerThatWasSlowOverOneCheck(t *testing.T) {
	pl, _ := owning(0)
	m := newModel(2)
	m.contacts = slices.Clone(pl.directory.contacts)
	m.addPeer(1, item.Copies, honestly) // a ninth host, which is the nearest
	pl.meet(newDirectory(m.contacts, len(m.contacts)), pl.now)
	m.addLot(0, backfill)
	lots := m.lots
	lots[0].owned, lots[0].direct = true, true
	pl.add(lots, pl.now)
	nearest := pl.listing[0]
	for i := 0; i < 10 && !lots[0].settled; i++ {
		pl.round(func(o *offer) verdict {
			if o.peer == nearest && nearest.lapses == 0 {
				return withheld
			}
			return passed
		})
	}
	if !lots[0].settled || lots[0].stage(nearest) != sound {
		t.Errorf("settled: %v; the peer's stage is %d", lots[0].settled, lots[0].stage(nearest))
	}
}

func TestALotThatItsBuilderCannotCountGetsASixthCopyBeforeAnyOther(t *testing.T) {
	pl, lots := owning(200)
	unseen := func(*offer) verdict { return unchecked }
	for pl.yields = true; pl.unstored[backfill] > 0; {
		pl.round(unseen)
	}
	l, sharding := lots[slices.IndexFunc(lots, func(l *lot) bool { return l.holders() == item.Quorum })], item.Sharding(4)
	parcel, wanted := &delivery{shares: []share{{lot: l, keys: []item.Key{l.records[0].Key}}}}, []item.Shard{sharding.Of(l.records[0].Key)}
	parcel.unreported()
	parcel.hasten(pl, sharding, wanted)
	parcel.hasten(pl, sharding, wanted)
	if copies := pl.round(unseen); copies != 1 || l.holders() != item.Quorum+1 || !slices.Equal(pl.out.news, []*delivery{parcel}) {
		t.Errorf("%d copies were made, the lot is on %d hosts, and %d parcels have news", copies, l.holders(), len(pl.out.news))
	}
}
