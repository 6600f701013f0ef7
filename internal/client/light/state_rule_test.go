package light_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/client/light/lighttest"
	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A mood is how a peer treats reads.
type mood int

const (
	dead mood = iota
	resetting
	crowded
	wiped
	denying
	serving
)

// moods sets those of a network's peers.
type moods struct{ dead sync.Map }

func (m *moods) set(p *lighttest.Peer, to mood) {
	m.dead.Store(p.Addr, to == dead)
	p.Silent.Store(to == resetting)
	p.Crowded.Store(to == crowded)
	p.Wiped.Store(to == wiped)
	p.Denies.Store(to == denying)
}

func (m *moods) cuts(from, to netip.AddrPort) bool {
	sender, _ := m.dead.Load(from)
	receiver, _ := m.dead.Load(to)
	return sender == true || receiver == true
}

// Deniers can make a read a long chain of searches, which then misses the five seconds that a single one is held to: see the open test.
func TestStateIsReadOnceOneHolderServes(t *testing.T) { testStateRule(t, 24, 15*time.Second) }

// In these seeds a burst of reads takes over five seconds, if each of its searches must find the holder for itself.
func TestSearchesShareTheOneHolderThatServes(t *testing.T) {
	longtest.Skip(t)
	for _, seed := range []uint64{54, 146, 275, 432, 578} {
		synctest.Test(t, func(t *testing.T) { readThroughFaults(t, seed, 5*time.Second) })
	}
}

// In each seed, every peer has every item. All go through spells of faults, together or each in its own way, until one of them serves.
func testStateRule(t *testing.T, seeds uint64, within time.Duration) {
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { readThroughFaults(t, seed, within) })
		})
	}
}

func readThroughFaults(t *testing.T, seed uint64, within time.Duration) {
	random, chain := rand.New(rand.NewPCG(seed, 43)), lighttest.SmallChain
	chain.Blocks, chain.BlockScale = 330, 0.02 // too many to ask each of them
	sim, m := netsim.New(netsim.WAN{Seed: seed}, seed), new(moods)
	n, err := lighttest.Start(chain, lighttest.Simulated(sim, item.Copies))
	must(t, err)
	defer n.Close()
	client, conn := n.NewClient(sim)
	defer client.Close()
	w := world{n, client, conn, sim}
	draw := func() query.Question {
		q := query.Question{Block: larchain.Quantity(300 + random.IntN(30)), Address: larchain.Address{byte(random.Uint32()), 1}}
		if random.IntN(2) == 0 {
			q.Address = n.Archive.Funded()[random.IntN(len(n.Archive.Funded()))]
		}
		return q
	}
	lasting, slow, burst := random.IntN(2) == 0, random.IntN(3) == 0, []int{1, 1, 12}[random.IntN(3)]
	if lasting {
		prove(t, client, draw())
		time.Sleep(time.Duration(random.IntN(60)) * time.Second)
	}
	if sim.Block(m.cuts); slow {
		sim.Narrow(2*netsim.Mbit, 200*time.Millisecond)
	}
	t.Logf("lasting %v, slow %v, burst %d", lasting, slow, burst)
	spell := func() time.Duration {
		common, length, all := mood(random.IntN(int(serving))), time.Duration(random.IntN(6000))*time.Millisecond, []mood{}
		for mixed := random.IntN(2) == 0; len(all) < len(n.Peers); {
			if all = append(all, common); random.IntN(4) == 0 || mixed {
				all[len(all)-1] = mood(random.IntN(int(serving)))
			}
			m.set(n.Peers[len(all)-1], all[len(all)-1])
		}
		t.Logf("%v for %v", all, length)
		return length
	}
	holder := n.Peers[random.IntN(len(n.Peers))]
	var reads sync.WaitGroup
	ended := make([]time.Time, burst)
	for i := range 1 + random.IntN(3) {
		length := spell()
		m.set(holder, mood(random.IntN(int(wiped)))) // a read may end once all have denied
		for j := 0; i == 0 && j < burst; j++ {
			q := draw()
			reads.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				answer, err := query.Prove(ctx, client, q)
				if ended[j] = time.Now(); err != nil {
					t.Error(err)
				} else {
					w.wantArchives(t, answer)
				}
			})
		}
		time.Sleep(length)
	}
	m.set(holder, serving)
	from := time.Now()
	reads.Wait()
	for _, at := range ended {
		if took := at.Sub(from); took > within {
			t.Errorf("a read ended %v after a holder began to serve", took)
		}
	}
}
