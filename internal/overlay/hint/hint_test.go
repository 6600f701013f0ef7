package hint

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
)

func FuzzEveryHintHasOneEncoding(f *testing.F) {
	f.Add([]byte{0x80, 0x7f, 3, 9, 0xa5})
	f.Fuzz(func(t *testing.T, b []byte) {
		if len(b) == Size && string(From([Size]byte(b)).Append(nil)) != string(b) {
			t.Errorf("% x came back changed", b)
		}
	})
}

func TestEveryLevelIsEncodedWithinAStepOfThePlace(t *testing.T) {
	r := rand.New(rand.NewPCG(7, 7))
	for level := range AllMirrors + 1 {
		h := Hint{Place: point{}.scatter(100, r).place(), Uplink: 17, Settled: r.IntN(2) == 0, Level: level, Failing: r.IntN(2) == 0}
		if got := From([Size]byte(h.Append(nil))); !got.Agrees(h) || got.Place.Apart(h.Place) > 6*time.Millisecond {
			t.Errorf("%+v came back as %+v", h, got)
		}
	}
}

func TestSpeedsAreKeptToAFifth(t *testing.T) {
	for bytes := slowest; bytes < 500e6; bytes += bytes / 7 {
		if got := SpeedOf(bytes).Bytes(); got < bytes*4/5 || got > bytes*6/5 {
			t.Errorf("%d came back as %d", bytes, got)
		}
	}
}

// sites are far apart, and have 40, 35, 20 and 5% of the peers.
func somewhere(r *rand.Rand) (site int, p Place) {
	sites := [...][3]float64{{0, 0, 0}, {70, 0, 0}, {150, 90, 0}, {120, -100, 30}}
	for u := r.IntN(100); u >= [...]int{40, 75, 95, 100}[site]; {
		site++
	}
	return site, point{sites[site], 15 + 15*r.Float64()}.place()
}

func TestAFifthOfFalseSamplesDoNotMoveAFit(t *testing.T) {
	r, misplaced := rand.New(rand.NewPCG(1, 1)), 0
	const trials = 500
	for range trials {
		_, self := somewhere(r)
		samples := make([]Sample, 40)
		for i := range samples {
			_, p := somewhere(r)
			samples[i] = Sample{p, self.RTT(p) + time.Duration(r.ExpFloat64()*3e6)}
			if i%5 == 0 {
				_, samples[i].Place = somewhere(r)
			}
		}
		if Fit(samples).Apart(self) > Near/2 {
			misplaced++
		}
	}
	if misplaced > trials/25 {
		t.Errorf("%d of %d fits are out", misplaced, trials)
	}
}

func TestEverySiteHasAHolderAtLittleCost(t *testing.T) {
	r := rand.New(rand.NewPCG(2, 2))
	const shards = 500
	mirrored, unserved := 0, 0
	for range shards {
		walk, sites := make([]Entry, Depth), map[transport.Contact]int{}
		for i := range walk {
			walk[i].Addr = netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, byte(i)}), 1)
			walk[i].Hint = Hint{Settled: true, Level: AllMirrors, Failing: r.IntN(5) == 0}
			sites[walk[i].Contact], walk[i].Place = somewhere(r)
		}
		durable, mirrors := Holders(walk, byAddress)
		served := map[int]bool{}
		for _, e := range append(durable, mirrors...) {
			if served[sites[e.Contact]] = true; e.Failing || len(durable) != item.Copies {
				t.Fatalf("the holders are %v and %v", durable, mirrors)
			}
		}
		mirrored, unserved = mirrored+len(mirrors), unserved+4-len(served)
	}
	if t.Logf("%.1f mirrors a shard; %d sites without a holder", float64(mirrored)/shards, unserved); mirrored > 5*shards || unserved > shards/50 {
		t.Fail()
	}
}

// scattered returns a walk of peers that are anywhere within some ms of a middle.
func scattered(r *rand.Rand, ms float64) []Entry {
	walk := make([]Entry, Depth)
	for i := range walk {
		walk[i].Addr = netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, byte(r.IntN(200))}), uint16(i))
		walk[i].Hint = Hint{Place: point{}.scatter(ms, r).place(), Uplink: Speed(r.IntN(24)), Settled: true, Level: min(Level(r.IntN(12)), AllMirrors), Failing: r.IntN(5) == 0}
	}
	return walk
}

func byAddress(c transport.Contact) netip.Prefix { return netip.PrefixFrom(c.Addr.Addr(), 32) }

func TestMirrorsAreBoundedOnAnyMapAndNoneIsRuledOut(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 3))
	for range 500 {
		walk := scattered(r, 100*r.Float64())
		_, mirrors := Holders(walk, byAddress)
		if len(mirrors) > MaxMirrors {
			t.Fatalf("%d mirrors", len(mirrors))
		}
		for _, e := range mirrors {
			if rank := slices.Index(walk, e); RulesOut(walk[:r.IntN(rank+1)], byAddress, e.Hint, rank) {
				t.Fatalf("the mirror at rank %d is ruled out", rank)
			}
		}
	}
}

func TestAPeerKeepsAMirrorFromItsLeastLevelUp(t *testing.T) {
	r := rand.New(rand.NewPCG(8, 8))
	for range 100 {
		walk := scattered(r, 60*r.Float64())
		for _, d := range Duties(walk, byAddress)[item.Copies:] {
			for _, level := range []Level{d.Least - 1, d.Least, AllMirrors} {
				changed, rank := slices.Clone(walk), slices.Index(walk, d.Entry)
				changed[rank].Level = level
				if _, mirrors := Holders(changed, byAddress); slices.Contains(mirrors, changed[rank]) != (level >= d.Least) {
					t.Fatalf("at level %d, %+v has the mirrors %v", level, d, mirrors)
				}
			}
		}
	}
}

func TestARemotePeerOutranksTheNeedsOfCrowdedSites(t *testing.T) {
	walk := scattered(rand.New(rand.NewPCG(4, 4)), 30)
	remote := &walk[Depth-1]
	remote.Addr, remote.Hint = netip.MustParseAddrPort("127.0.1.1:1"), Hint{Place: point{axes: [3]float64{300}}.place(), Settled: true, Level: AllMirrors}
	if _, mirrors := Holders(walk, byAddress); len(mirrors) != MaxMirrors-1 || !slices.Contains(mirrors, *remote) {
		t.Errorf("the mirrors are %v", mirrors)
	}
}

func TestAFastPeerJoinsSlowHolders(t *testing.T) {
	walk := scattered(rand.New(rand.NewPCG(6, 6)), 0)
	for i := range walk {
		walk[i].Uplink = SpeedOf(5e6 / 8)
	}
	if _, mirrors := Holders(walk, byAddress); len(mirrors) > 0 {
		t.Errorf("slow peers add %v", mirrors)
	}
	for i := Depth / 2; i < Depth; i++ {
		walk[i].Uplink = SpeedOf(50e6 / 8)
	}
	if _, mirrors := Holders(walk, byAddress); len(mirrors) != 1 || slices.Index(walk, mirrors[0]) < Depth/2 {
		t.Errorf("fast peers add %v", mirrors)
	}
}

func BenchmarkHolders(b *testing.B) {
	r := rand.New(rand.NewPCG(5, 5))
	walk := scattered(r, 0)
	for i := range walk {
		_, walk[i].Place = somewhere(r)
	}
	for b.Loop() {
		Holders(walk, byAddress)
	}
}
