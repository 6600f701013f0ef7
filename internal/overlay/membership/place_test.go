package membership_test

import (
	"flag"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/hint"
)

var placed = flag.Int("placed", 80, "peers in the tests of places")

// slyNetwork starts a network in which one peer in five is sly.
func slyNetwork(t *testing.T, model netsim.Model, size int) (n *netsim.Network, honest, sly []*node) {
	n = netsim.New(model, 1)
	for i := range size {
		if i%5 == 4 {
			sly = append(sly, joinAs(t, n, i, workload.Sly))
		} else {
			honest = append(honest, join(t, n, i))
		}
	}
	return n, honest, sly
}

// A picture is how well some nodes know where they and others are.
type picture struct {
	// median is the error of the round trips that their own places predict.
	median float64
	// agreed is the share of their hints of each other that are right.
	agreed float64
	places []hint.Place
	sent   uint64
}

func look(model netsim.Model, nodes []*node) (p picture) {
	var errors []float64
	for i, a := range nodes {
		own := a.member.Hint()
		p.places, p.sent = append(p.places, own.Place), p.sent+a.ep.Stats().Sent/uint64(len(nodes))
		for j := 1; j <= 20; j++ {
			b := nodes[(i+j)%len(nodes)]
			rtt := 2 * model.Between(a.Addr, b.Addr).Delay
			errors = append(errors, math.Abs(float64(own.Place.RTT(b.member.Hint().Place)-rtt))/float64(rtt))
			if b.table.Hint(a.Contact).Agrees(own) {
				p.agreed++
			}
		}
	}
	slices.Sort(errors)
	p.median, p.agreed = errors[len(errors)/2], p.agreed/float64(len(errors))
	return p
}

func TestPeersFindTheirPlacesAmongLiars(t *testing.T) {
	t.Parallel()
	wan := netsim.WAN{Seed: 1}
	for name, c := range map[string]struct {
		first, then netsim.Model
		median      float64
	}{"wan": {wan, wan, 0.1}, "cities": {netsim.Cities{WAN: wan}, netsim.Cities{WAN: wan}, 0.2}, "lan, then wan": {netsim.LAN(), wan, 0.1}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n, honest, sly := slyNetwork(t, c.first, *placed)
				if c.first != c.then {
					time.Sleep(time.Minute)
					n.SetModel(c.then)
				}
				var p picture
				for start := time.Now(); time.Since(start) < time.Minute; {
					time.Sleep(10 * time.Second)
					p = look(c.then, honest)
					t.Logf("%v: median error %.1f%%, %.1f%% of hints agreed, %d KB sent", time.Since(start), 100*p.median, 100*p.agreed, p.sent/1000)
				}
				time.Sleep(time.Minute)
				later, moved, caught := look(c.then, honest), 0, 0
				for i := range p.places {
					if later.places[i] != p.places[i] {
						moved++
					}
				}
				for i, liar := range sly {
					if honest[i].table.Hint(liar.Contact).Failing {
						caught++
					}
				}
				t.Logf("a minute later %d have moved, %.1f%% are agreed, and %d of %d liars are marked; upkeep is %.1f kbit/s",
					moved, 100*later.agreed, caught, len(sly), float64(later.sent-p.sent)*8/60e3)
				if p.median > c.median || min(p.agreed, later.agreed) < 0.9 || moved > len(honest)/10 {
					t.Fail()
				}
			})
		})
	}
}

func TestStandingSpreads(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		_, nodes := network(t, 100)
		time.Sleep(time.Minute)
		mirror, failing := nodes[10], nodes[11]
		mirror.member.SetStanding(hint.Hint{Settled: true, Level: hint.FirstMirrors})
		for _, p := range nodes {
			if slices.Contains(failing.table.Nearest(uint64(failing.ID), 8), p.Contact) {
				p.member.SetFailing(failing.Contact, true)
			}
		}
		time.Sleep(2 * time.Minute)
		mirrors, fails := 0, 0
		for _, p := range nodes {
			if p.table.Hint(mirror.Contact).Level == hint.FirstMirrors {
				mirrors++
			}
			if p.table.Hint(failing.Contact).Failing {
				fails++
			}
		}
		if t.Logf("%d know of the mirror, and %d of the failure", mirrors, fails); mirrors < 95 || fails < 95 {
			t.Fail()
		}
	})
}
