// Command crowd starts many whole peers at one instant, a fifth of them
// dishonest, on the wan model and a simulated clock, and follows their tables.
//
//	go run ./crowd -peers 20000 -first-packet 3s
package main

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/experiments/simkit"
	"github.com/larchain/tracewell/internal/lab/dishonest"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/plan"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

var (
	seed        = flag.Uint64("seed", 1, "draws the identities, the liars and the links")
	size        = flag.Int("peers", 1000, "how many start")
	firstPacket = flag.Duration("first-packet", 0, "the longest that an idle path takes to be set up")
	duration    = flag.Duration("for", 90*time.Second, "how long to follow them")
)

const (
	bootstrapPeers = 16
	maxSampled     = 200 // honest peers whose tables are read
)

type member struct {
	transport.Contact
	key       ed25519.PrivateKey
	behaviour workload.Behaviour
	peer      *peer.Peer
	handler   transport.Handler
	conn      countedConn
}

type countedConn struct {
	transport.Conn
	sent atomic.Int64
}

func (c *countedConn) WriteToUDPAddrPort(b []byte, to netip.AddrPort) (int, error) {
	c.sent.Add(1)
	return c.Conn.WriteToUDPAddrPort(b, to)
}

func main() {
	flag.Parse()
	simkit.Main(measure)
}

func measure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		members := start(t)
		for at := 10 * time.Second; at <= *duration; at += 10 * time.Second {
			time.Sleep(10 * time.Second)
			report(t, at, members)
		}
	})
}

func start(t *testing.T) []*member {
	var model netsim.Model = netsim.WAN{Seed: *seed}
	if *firstPacket > 0 {
		model = netsim.Cold(model, *firstPacket)
	}
	network, random := netsim.NewCoarse(model, *seed, 20*time.Millisecond), rand.New(rand.NewPCG(*seed, 0))
	root := historytest.NewBuilder([32]byte{}).Root(16)
	root.Hosts = history.ByAddress
	members, liars := make([]*member, *size), []transport.Contact{}
	for i := range members {
		secret := sha256.Sum256(binary.AppendUvarint(nil, random.Uint64()))
		m := &member{key: ed25519.NewKeyFromSeed(secret[:])}
		m.ID = transport.PublicKey(m.key[ed25519.SeedSize:]).ID()
		m.Addr = netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 1, byte(i >> 8), byte(i)}), 7000)
		if members[i] = m; i < bootstrapPeers {
			root.Bootstrap = append(root.Bootstrap, m.Addr.String())
		}
		if i%5 == 4 {
			m.behaviour, liars = workload.Mixed()[(i/5+4)%len(workload.Mixed())], append(liars, m.Contact)
		}
	}
	for _, m := range members {
		var err error
		if m.conn.Conn, err = network.Listen(m.Addr, netsim.Peer); err != nil {
			t.Fatal(err)
		}
		cfg := peer.Config{Root: root, Conn: &m.conn, FS: disktest.NewMem(), Capacity: 2 << 30, Verifier: bundle.Verifier{}, Key: m.key}
		dishonest.Infect(&cfg, dishonest.Config{
			Behaviour: m.behaviour, Seed: uint64(m.ID), Dead: plan.DeadAddr, Accomplices: func() []transport.Contact { return liars },
		}).SetLying(true)
		distort := cfg.Wrap
		cfg.Wrap = func(h transport.Handler) transport.Handler {
			m.handler = h
			return distort(h)
		}
		if m.peer, err = peer.Start(cfg); err != nil {
			t.Fatal(err)
		}
	}
	t.Cleanup(func() {
		var closing sync.WaitGroup
		for _, m := range members {
			closing.Go(func() { _ = m.peer.Close() })
		}
		closing.Wait()
	})
	return members
}

func report(t *testing.T, at time.Duration, members []*member) {
	exists, all := map[transport.Contact]bool{}, make([]transport.Contact, len(members))
	var sent uint64
	var datagrams, busiest int64
	for i, m := range members {
		exists[m.Contact], all[i] = true, m.Contact
		sent, datagrams = sent+m.peer.Stats().Transport.Sent, datagrams+m.conn.sent.Load()
		if i < bootstrapPeers {
			busiest = max(busiest, m.conn.sent.Load())
		}
	}
	const near = 24
	sampled := min(maxSampled, len(members)/5)
	known, ghosts, neighbours, least := 0, 0, 0, len(members)
	for i := range sampled {
		m := members[len(members)-1-5*i-len(members)%5-1]
		reply := m.handler.Serve(t.Context(), transport.Request{Proved: true, Body: wire.Slice{}.Encode()})
		table, _ := wire.DecodeContacts(reply.Body)
		has := map[transport.Contact]bool{}
		for _, c := range table {
			if exists[c] {
				has[c] = true
			}
		}
		routing.SortByDistance(all, uint64(m.ID))
		for _, c := range all[1 : 1+near] {
			if has[c] {
				neighbours++
			}
		}
		known, ghosts, least = known+len(has), ghosts+len(table)-len(has), min(least, len(has))
	}
	percent := func(n, of int) float64 { return 100 * float64(n) / float64(of) }
	others := len(members) - 1
	fmt.Printf("%v: tables %.2f%% full (least %.1f%%), with %.1f%% more that are false; %.2f%% of the nearest %d; "+
		"a peer has sent %d KB in %d datagrams, the busiest bootstrap peer %d datagrams\n",
		at, percent(known, sampled*others), percent(least, others), percent(ghosts, sampled*others), percent(neighbours, sampled*near), near,
		sent/uint64(len(members))/1000, datagrams/int64(len(members)), busiest)
}
