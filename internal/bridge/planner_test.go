package bridge

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A conduct is how a modelled peer ends every offer.
type conduct struct {
	answer  answer
	verdict verdict
	// takes is how long that takes at least. A staller takes for as long as it is let.
	takes time.Duration
}

var (
	honestly    = conduct{signed, passed, 100 * time.Millisecond}
	misconducts = []conduct{
		{tooBusy, unchecked, 0}, {noRoom, unchecked, 0}, {silent, unchecked, 5 * time.Second}, {stalled, unchecked, 0}, {failed, unchecked, 0},
		{signed, unreachable, 10 * time.Second}, {signed, withheld, 5 * time.Second}, {signed, refuted, 0},
	}
)

// A model drives a planner with no network.
type model struct {
	random   *rand.Rand
	conducts map[transport.ID]conduct
	contacts []transport.Contact
	lots     []*lot
	// onStored and onSettled, if not nil, see each lot as it is stored, and settled.
	onStored, onSettled func(*lot)
	// onRound, if not nil, sees the planner after each round, and the time since the first.
	onRound func(*planner, time.Duration)
	// lifetimes says after how long some peers fall silent.
	lifetimes map[transport.ID]time.Duration
	// outage is from when to when the bridge is cut off.
	outage [2]time.Duration
	// pressed is what the planner is told of its lanes.
	pressed [priorities]bool
	// uplink is the bytes that the backfill may have the bridge send at once.
	uplink int
}

func newModel(seed uint64) *model {
	return &model{random: rand.New(rand.NewPCG(seed, 0)), conducts: map[transport.ID]conduct{}, uplink: 4 << 20}
}

func (m *model) addPeer(id uint64, host int, c conduct) {
	addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(host >> 8), byte(host)}), uint16(len(m.contacts)+1))
	m.contacts, m.conducts[transport.ID(id)] = append(m.contacts, transport.Contact{ID: transport.ID(id), Addr: addr}), c
}

func (m *model) addLot(point uint64, pr priority) {
	key, size := item.LocatorKey([32]byte{}), 500
	if m.random.IntN(2) == 0 {
		key, size = item.BundleKey(1), 200_000
	}
	m.lots = append(m.lots, &lot{records: []*item.Record{{Key: key}}, size: size, point: point, priority: pr, direct: pr == urgent && key.Kind == item.Locator})
}

// A modelRun is how long a model's lots took, and a digest of all that the planner did.
type modelRun struct {
	stored, settled time.Duration
	offers          int
	digest          uint64
}

// run places the lots among peers of which size are in no Sybil cluster. Every lot must be stored on honest
// hosts outside any, or else have gone to every honest peer.
func (m *model) run(t *testing.T, size int) (r modelRun) {
	type ending struct {
		at time.Time
		outcome
	}
	var (
		began    = time.Unix(1e9, 0)
		now      = began
		pl       = newPlanner(history.ByAddress, rand.New(rand.NewPCG(m.random.Uint64(), 1)))
		endings  []ending
		trace    = fnv.New64()
		nextTick = now.Add(minBackoff)
	)
	pl.pressed = m.pressed
	pl.meet(newDirectory(m.contacts, size), now)
	pl.add(m.lots, now)
	for left := len(m.lots); left > 0; {
		do := pl.take(wideBudget(m.uplink))
		for _, o := range do.offers {
			c := m.conducts[o.peer.ID]
			cutOff := m.outage[0] <= now.Sub(began) && now.Sub(began) < m.outage[1]
			if life, ends := m.lifetimes[o.peer.ID]; cutOff || ends && now.Sub(began) >= life {
				c = conduct{answer: silent, takes: time.Second}
			}
			e := ending{now.Add(c.takes + time.Duration(m.random.Int64N(int64(300*time.Millisecond)))), outcome{offer: o, answer: c.answer, cutOff: cutOff}}
			switch c.answer {
			case stalled:
				e.at = now.Add(o.timeout)
			case signed:
				if e.held = slices.Repeat([]bool{true}, len(o.lots)); o.check != noProof {
					e.verdict, e.shown = c.verdict, o.check
				}
			}
			endings, r.offers = append(endings, e), r.offers+1
			fmt.Fprintln(trace, now, o.peer.ID, len(o.lots))
		}
		for _, l := range do.stored {
			if r.stored = now.Sub(began); m.onStored != nil {
				m.onStored(l)
			}
			liar := slices.ContainsFunc(l.placings, func(at placing) bool { return l.counts(at) && m.conducts[at.peer.ID].verdict != passed })
			sybilCluster := slices.ContainsFunc(l.placings, func(at placing) bool { return l.counts(at) && l.region.sybilClusters.Has(uint64(at.peer.ID)^l.point) })
			passedOver := slices.ContainsFunc(pl.listing, func(p *peer) bool { return m.conducts[p.ID] == honestly && l.stage(p) != sound })
			if liar || l.holders() < item.Quorum || sybilCluster && passedOver {
				t.Fatalf("a lot was stored on %d hosts; a liar counted: %v; a crowd counted: %v", l.holders(), liar, sybilCluster)
			}
		}
		for _, l := range do.settled {
			if !l.stored {
				t.Fatalf("a lot was settled on %d hosts, and never stored", l.holders())
			}
			if left, r.settled = left-1, now.Sub(began); m.onSettled != nil {
				m.onSettled(l)
			}
		}
		if m.onRound != nil {
			m.onRound(pl, now.Sub(began))
		}
		if now.Sub(began) > time.Hour || left > 0 && !pl.busy() {
			t.Fatalf("after %v, %d lots are not settled", now.Sub(began), left)
		}
		slices.SortStableFunc(endings, func(a, b ending) int { return cmp.Compare(a.at.UnixNano(), b.at.UnixNano()) })
		if len(endings) > 0 && endings[0].at.Before(nextTick) {
			now = endings[0].at
			pl.conclude(endings[0].outcome, now)
			endings = endings[1:]
		} else {
			now, nextTick = nextTick, nextTick.Add(minBackoff)
			pl.tick(now)
		}
	}
	r.digest = trace.Sum64()
	return r
}

func TestThePlannerStoresAllAmongEveryFaultAndReplaysExactly(t *testing.T) {
	for seed := range uint64(40) {
		run := func() modelRun {
			m := newModel(seed)
			peers, perHost := 40+m.random.IntN(100), 1+m.random.IntN(3)
			for i := range peers {
				c := honestly
				if m.random.IntN(3) == 0 {
					c = misconducts[m.random.IntN(len(misconducts))]
				}
				m.addPeer(m.random.Uint64(), i/perHost, c)
			}
			for range 100 {
				m.addLot(m.random.Uint64(), priority(m.random.IntN(int(priorities))))
			}
			return m.run(t, peers)
		}
		if first, second := run(), run(); first != second || first.stored > time.Minute {
			t.Errorf("seed %d ran as %+v, and then as %+v", seed, first, second)
		}
	}
}

func TestThreeHundredIdentitiesRoundAKeyHardlyDelayStoring(t *testing.T) {
	const peers, point = 200, 0x1234 << 48
	for _, c := range append(slices.Clip(misconducts), honestly) {
		for _, bits := range []int{5, 20} { // all over the radius, and on the point
			for pr := range priorities {
				m := newModel(1)
				for i := range peers {
					m.addPeer(m.random.Uint64(), i, honestly)
				}
				for i := range 300 {
					m.addPeer(point^m.random.Uint64()>>bits, peers+i, c)
				}
				m.addLot(point, pr)
				if r := m.run(t, peers); r.stored > 2*time.Second {
					t.Errorf("a crowd that shares %d bits and acts as %+v: %+v", bits, c, r)
				}
			}
		}
	}
}

// Eight identities lie nearest to the key, too loosely to be seen.
func TestAnUnseenSybilClustersReceiptsAloneStoreNothing(t *testing.T) {
	const peers, gap = 200, math.MaxUint64 / 200
	for seed := range uint64(200) {
		m := newModel(seed)
		for i := 3; i < peers; i++ {
			m.addPeer(uint64(i)*gap, i, honestly)
		}
		for i := range item.Copies {
			m.addPeer(uint64(i+1)*(gap/3), peers+i, honestly)
		}
		m.addLot(0, priority(seed)%priorities)
		m.onStored = func(l *lot) {
			if !slices.ContainsFunc(l.placings, func(at placing) bool { return l.counts(at) && at.peer.ID >= 3*gap }) {
				t.Fatalf("a lot is stored on %d hosts, all of the crowd", l.holders())
			}
		}
		m.run(t, peers)
	}
}

// The only hosts with room lie in a Sybil cluster, where nothing tells an honest one from those that will delete the item.
func TestASybilClusterCountsOnlyOnceEveryPeerInItHasBeenOfferedTheItem(t *testing.T) {
	const peers, point = 200, 0x1234 << 48
	for _, c := range append(slices.Clip(misconducts), honestly) {
		for pr := range priorities {
			m := newModel(1)
			for i := range peers {
				m.addPeer(m.random.Uint64(), i, conduct{answer: noRoom})
			}
			for i := range 300 {
				if i%60 == 0 {
					m.addPeer(point^m.random.Uint64()>>5, peers+i, honestly)
				} else {
					m.addPeer(point^m.random.Uint64()>>5, peers+i, c)
				}
			}
			m.addLot(point, pr)
			if r := m.run(t, peers); r.stored > 5*time.Minute {
				t.Errorf("a crowd that acts as %+v: %+v", c, r)
			}
		}
	}
}

func TestARunOfDeadPeersIsNotTriedOneByOne(t *testing.T) {
	const peers = 100
	m := newModel(1)
	for i := range uint64(peers) {
		c := honestly
		if i < item.Copies {
			c = conduct{answer: silent, takes: 5 * time.Second}
		}
		m.addPeer(i*(math.MaxUint64/peers)+1, int(i), c)
	}
	m.addLot(0, backfill)
	m.lots[0].size = 1 << 20
	if r := m.run(t, peers); r.stored > item.Copies*5*time.Second { // one silence for each, where each gets two
		t.Errorf("%+v", r)
	}
}

// Half of the peers die amid a backfill, and a few slow ones keep their lots unsettled until that is known.
func TestALotIsNotSettledOnSignersThatAreKnownToBeDead(t *testing.T) {
	for seed := range uint64(20) {
		m := newModel(seed)
		m.lifetimes = map[transport.ID]time.Duration{}
		peers, perHost := 60, 1+int(seed%3)
		for i := range peers {
			id, c := m.random.Uint64(), honestly
			if i%10 == 1 {
				c.takes = 3 * time.Second
			} else if i%2 == 0 {
				m.lifetimes[transport.ID(id)] = 2 * time.Second
			}
			m.addPeer(id, i/perHost, c)
		}
		for range 500 {
			m.addLot(m.random.Uint64(), backfill)
		}
		bereft, signers := 0, map[*lot][]*peer{}
		m.onStored = func(l *lot) {
			for _, at := range l.placings {
				if at.stage == sound {
					signers[l] = append(signers[l], at.peer)
				}
			}
		}
		m.onSettled = func(l *lot) {
			var live hostSet
			for _, at := range l.placings {
				if at.stage == sound && at.peer.standing != down {
					live = live.with(at.peer.host.prefix)
				}
			}
			if slices.ContainsFunc(signers[l], func(p *peer) bool { return p.standing == down }) {
				bereft++
			}
			if len(live) < item.Copies {
				t.Fatalf("seed %d: a lot is settled on %d hosts, of which %d may be alive", seed, l.holders(), len(live))
			}
		}
		if m.run(t, peers); bereft == 0 {
			t.Errorf("seed %d: no signer was known to be dead in time", seed)
		}
	}
}

func TestAPeerThatDripsHoldsUpNoMoreThanOneThatStalls(t *testing.T) {
	settled := func(c conduct) time.Duration {
		m := newModel(1)
		for i := range uint64(20) {
			m.addPeer(i<<59+1, int(i), c)
			c = honestly
		}
		m.addLot(0, backfill)
		m.lots[0].direct = true
		return m.run(t, 20).settled
	}
	if stall, drip := settled(conduct{answer: stalled}), settled(conduct{signed, passed, 10 * time.Minute}); drip > stall+time.Second {
		t.Errorf("the lot was settled after %v, and with a staller after %v", drip, stall)
	}
}

func TestFiveHostsWithRoomAreFoundAmongThousands(t *testing.T) {
	const peers = 2000
	m := newModel(1)
	for i := range peers {
		c := conduct{answer: noRoom}
		if i < item.Quorum {
			c = honestly
		}
		m.addPeer(m.random.Uint64(), i, c)
	}
	for range 50 { // as many as a block has
		m.addLot(m.random.Uint64(), urgent)
	}
	if r := m.run(t, peers); r.stored > time.Minute {
		t.Errorf("%+v", r)
	}
}

func TestTheBacklogGivesNewerStretchesFirstAndEachBlockOnce(t *testing.T) {
	b := newBacklog(1, blockset.Of(blockset.Through(1, 5000)))
	run, _ := b.take(blockset.All)
	first := run.From
	b.add(blockset.Of(blockset.Through(5001, 5003), blockset.Through(5010, 5010)))
	var got []uint64
	for run, ok := b.take(blockset.All); ok; run, ok = b.take(blockset.All) {
		got = slices.AppendSeq(got, blockset.Set{run}.Values())
	}
	if first != 5001-tipDepth || got[0] != 5010 || slices.Index(got, 5001) > 2*tipDepth || slices.Index(got, 1) < 5000-maxStretch {
		t.Errorf("after %d came %v...", first, got[:2*tipDepth])
	}
	if got = slices.Sorted(slices.Values(append(got, first))); !slices.Equal(got, slices.Collect(blockset.Of(blockset.Through(1, 5003), blockset.Through(5010, 5010)).Values())) {
		t.Errorf("%d blocks were given", len(got))
	}
}

func TestAReceiptForANewBlockLeavesNoBackfillForgotten(t *testing.T) {
	m := newModel(1)
	for i := range item.Quorum {
		m.addPeer(m.random.Uint64(), i, honestly)
	}
	m.addLot(0, backfill)
	m.addLot(0, urgent)
	m.lots[0].direct, m.lots[1].direct = true, true
	pl, now := newPlanner(history.ByAddress, m.random), time.Unix(1e9, 0)
	pl.meet(newDirectory(m.contacts, item.Quorum), now)
	for _, h := range pl.hosts {
		h.window = window{size: minWindow, next: now.Add(time.Second)}
	}
	pl.add(m.lots, now)
	for range 10 {
		for _, o := range pl.take(wideBudget(4 << 20)).offers {
			pl.conclude(outcome{offer: o, held: []bool{true}, verdict: passed, shown: bundleProof}, now)
		}
		now = now.Add(minBackoff)
		pl.tick(now)
	}
	if !m.lots[0].stored {
		t.Error("hosts were not asked again after their pause")
	}
}

func TestALotWaitsForAStragglerThatNobodyCanStandInFor(t *testing.T) {
	m := newModel(1)
	for i := range item.Copies {
		m.addPeer(m.random.Uint64(), i, honestly)
	}
	m.addLot(0, backfill)
	l, pl, now := m.lots[0], newPlanner(history.ByAddress, m.random), time.Unix(1e9, 0)
	pl.meet(newDirectory(m.contacts, item.Copies), now)
	l.direct, pl.listing[0].lagsUntil = true, now.Add(time.Minute)
	pl.add(m.lots, now)
	offers := pl.take(wideBudget(4 << 20)).offers
	for _, lags := range []bool{false, true} {
		for _, o := range offers {
			if o.peer.lags(now) == lags {
				pl.conclude(outcome{offer: o, held: []bool{true}, verdict: passed, shown: bundleProof}, now)
			}
		}
		if l.settled != lags {
			t.Errorf("on %d hosts, settled is %v", l.holders(), l.settled)
		}
	}
}

// A slice offers to a few dozen of the table's peers. If all of those are slow, that is the network's pace.
func TestASliceOutOfRoomLeavesBehindOnlyAFewOfItsOwnPeers(t *testing.T) {
	const peers = 2000
	m := newModel(1)
	for i := range peers {
		m.addPeer(m.random.Uint64(), i, honestly)
	}
	for range 20 {
		m.addLot(m.random.Uint64()>>7, backfill)
	}
	pl, now := newPlanner(history.ByAddress, m.random), time.Unix(1e9, 0)
	pl.meet(newDirectory(m.contacts, peers), now)
	pl.add(m.lots, now)
	pl.press(backfill, true)
	pl.tick(now.Add(minSoftTimeout))
	if slices.ContainsFunc(pl.listing, func(p *peer) bool { return p.lags(pl.now) }) {
		t.Error("all of its peers are stragglers")
	}
}

func TestLatePeersCostOnlySoManyStandIns(t *testing.T) {
	const peers, lots = 2000, 400
	m := newModel(1)
	for i := range peers {
		m.addPeer(m.random.Uint64(), i, honestly)
	}
	for range lots {
		m.addLot(m.random.Uint64()>>7, backfill)
	}
	pl, now := newPlanner(history.ByAddress, m.random), time.Unix(1e9, 0)
	pl.meet(newDirectory(m.contacts, peers), now)
	pl.add(m.lots, now)
	queued := func() (size int) {
		for _, l := range m.lots {
			size += l.size * len(l.placings)
		}
		return size
	}
	before := queued()
	const waited = 10 * time.Minute
	for end := now.Add(waited); now.Before(end); now = now.Add(time.Second) {
		for _, o := range pl.take(wideBudget(4 << 20)).offers {
			pl.conclude(outcome{offer: o, answer: tooBusy}, now)
		}
		pl.tick(now)
	}
	if added, most := queued()-before, 2*(maxStandIns+int(waited.Seconds())*standInTrickle); added > most {
		t.Errorf("%d MB were queued, and %d MB more since every peer was busy", before>>20, added>>20)
	}
}

// Five hosts near the lot have room, and so many peers have none that trying each would take minutes.
func TestAStoredLotDoesNotSearchTheWholeTable(t *testing.T) {
	const peers, gap = 2000, math.MaxUint64 / 2000
	m := newModel(1)
	for i := range peers {
		c := conduct{answer: noRoom}
		if i < item.Quorum {
			c = honestly
		}
		m.addPeer(uint64(i)*gap+1, i, c)
	}
	m.addLot(0, backfill)
	if r := m.run(t, peers); r.offers > 2*farShells*item.Copies {
		t.Errorf("%+v", r)
	}
}
