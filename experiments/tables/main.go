// Command tables counts what it costs peers to keep their tables, in the stages of the test on many machines.
// The peers have no stores, 20 share a slow core, and the clock is simulated.
//
//	go run ./tables -peers 2000
package main

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"os"
	"runtime"
	"runtime/pprof"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/experiments/simkit"
	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/lab/dishonest"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/plan"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/membership"
	"github.com/larchain/tracewell/internal/overlay/reach"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/proof/history"
)

var (
	seed       = flag.Uint64("seed", 1, "draws the identities and the links")
	size       = flag.Int("peers", 1000, "how many start")
	spread     = flag.Duration("spread", 10*time.Second, "how long after the first machine the typical one starts")
	packetCost = flag.Duration("packet", 240*time.Microsecond, "what a datagram takes of a core, at each end")
	stages     = flag.String("stages", "calm,load,delays,mirrors,calm,deaths", "what follows the join")
	length     = flag.Duration("for", 2*time.Minute, "how long each of those lasts")
	liars      = flag.Bool("liars", true, "have a fifth of the peers lie")
	verbose    = flag.Bool("v", false, "give the join's calls for every 5 s")
	profile    = flag.String("profile", "", "write a CPU profile to this file")
)

const bootstrapPeers, sampled = 16, 50

type node struct {
	transport.Contact
	key       ed25519.PrivateKey
	behaviour workload.Behaviour
	socket    socket
	table     *routing.Table
	member    *membership.Member
	endpoint  atomic.Pointer[transport.Endpoint]
	status    atomic.Uint32
	stop      context.CancelFunc
	reported  uint64 // bytes sent
}

type rig struct {
	network  *netsim.Network
	model    netsim.Model // nil while there are no delays
	nodes    []*node      // the living
	machines []*machine
	calls    calls
	random   *rand.Rand
	last     totals
}

func main() {
	flag.Parse()
	if file, err := os.Create(*profile); err == nil {
		_ = pprof.StartCPUProfile(file)
	}
	simkit.Main(func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			r := start(t)
			r.join()
			for stage := range strings.SplitSeq(*stages, ",") {
				if stage != "" {
					r.run(stage)
				}
			}
			pprof.StopCPUProfile()
			os.Exit(0)
		})
	})
}

func start(t *testing.T) *rig {
	r := &rig{network: netsim.NewCoarse(netsim.LAN(), *seed, tick), random: rand.New(rand.NewPCG(*seed, 0))}
	r.calls.take(1)
	var (
		bootstrap   []string
		accomplices []transport.Contact
	)
	for i := range *size {
		secret := make([]byte, ed25519.SeedSize)
		binary.BigEndian.PutUint64(secret, r.random.Uint64())
		n := &node{key: ed25519.NewKeyFromSeed(secret), behaviour: workload.Honest}
		n.Contact = transport.Contact{ID: routing.IDOf(n.key), Addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 1, byte(i >> 8), byte(i)}), 7000)}
		if n.table = routing.NewTable(n.ID, history.ByAddress); i%perMachine == 0 {
			r.machines = append(r.machines, &machine{})
			if len(bootstrap) < bootstrapPeers {
				bootstrap = append(bootstrap, n.Addr.String())
			}
		}
		if n.socket.machine = r.machines[i/perMachine]; *liars && i%5 == 4 {
			n.behaviour, accomplices = workload.Mixed()[i/5%len(workload.Mixed())], append(accomplices, n.Contact)
		}
		r.nodes = append(r.nodes, n)
	}
	for machine := range slices.Chunk(r.nodes, perMachine) {
		delay := time.Duration(min(r.random.ExpFloat64(), 2) / math.Ln2 * float64(*spread))
		for _, n := range machine {
			r.prepare(t, n, delay, bootstrap, accomplices)
		}
	}
	return r
}

// prepare starts a node after a delay.
func (r *rig) prepare(t *testing.T, n *node, delay time.Duration, bootstrap []string, accomplices []transport.Contact) {
	sent := reach.NewSentLog()
	n.member = membership.New(membership.Config{
		Config: reach.Config{Table: n.table, Bootstrap: bootstrap, Sent: sent, Local: []netip.Addr{n.Addr.Addr()}, Port: n.Addr.Port()},
		Status: func() []byte { return binary.BigEndian.AppendUint32(nil, n.status.Load()) },
	})
	ctx, stop := context.WithCancel(context.Background())
	n.stop = stop
	time.AfterFunc(beat.Align(delay), func() {
		var err error
		if n.socket.Conn, err = r.network.Listen(n.Addr, netsim.Peer); err != nil {
			t.Error(err)
			return
		}
		conduct := peer.Config{Root: &history.Root{}, Conn: &n.socket, Key: n.key}
		dishonest.Infect(&conduct, dishonest.Config{
			Behaviour: n.behaviour, Seed: uint64(n.ID), Dead: plan.DeadAddr, Accomplices: func() []transport.Contact { return accomplices },
		}).SetLying(true)
		serve := transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
			n.member.CalledBy(req.From)
			return n.member.Serve(ctx, req)
		})
		endpoint := transport.New(conduct.Conn, transport.Config{Key: n.key, Handler: conduct.Wrap(serve), OnSend: sent.Record})
		defer endpoint.Close()
		n.endpoint.Store(endpoint)
		n.member.Run(ctx, counted{endpoint, &r.calls})
	})
}

// join waits until tables have all but one peer in 2,000, and then has each peer watch its fellow holders.
func (r *rig) join() {
	began := time.Now()
	for full := 0.0; full < 0.9995 && time.Since(began) < 5*time.Minute; {
		time.Sleep(5 * time.Second)
		full, _, _ = r.look()
		reachable := 0
		for _, n := range r.nodes {
			if n.member.Reach() == wire.Reachable {
				reachable++
			}
		}
		fmt.Fprintf(os.Stderr, "%v: %d reachable, tables %.2f%% full\n", time.Since(began), reachable, 100*full)
		if *verbose {
			fmt.Fprintln(os.Stderr, r.calls.take(len(r.nodes)))
		}
	}
	r.report("join", time.Since(began))
	for _, n := range r.nodes {
		n.member.Watch(n.table.Nearest(uint64(n.ID), 36))
	}
}

func (r *rig) run(stage string) {
	// each is called for each peer every second.
	each := func(*node) {}
	switch stage {
	case "calm":
	case "load": // the cores are full, statuses change all the time, and a hint every few minutes
		for _, m := range r.machines {
			m.stall.Store(int64(60 * math.Exp(r.random.NormFloat64()*0.7) * float64(time.Millisecond)))
			defer m.stall.Store(0)
		}
		each = func(n *node) {
			if n.status.Add(1); r.random.IntN(300) == 0 {
				n.member.SetStanding(hint.Hint{Settled: !n.member.Hint().Settled})
			}
		}
	case "delays":
		r.model = netsim.WAN{Seed: *seed}
		r.network.SetModel(r.model)
	case "mirrors": // most hints change once, in the first minute
		each = func(n *node) {
			if r.random.IntN(30) == 0 {
				n.member.SetStanding(hint.Hint{Settled: true, Spares: true, Level: hint.FirstMirrors})
			}
		}
	case "deaths":
		for _, n := range r.nodes[len(r.nodes)*9/10:] {
			n.stop()
		}
		r.nodes = r.nodes[:len(r.nodes)*9/10]
	default:
		panic("no stage is called " + stage)
	}
	for range *length / time.Second {
		for _, n := range r.nodes {
			each(n)
		}
		time.Sleep(time.Second)
	}
	r.report(stage, *length)
}

// look reads some honest peers' tables. It returns the shares of the living that they have, of others beside those, and of honest peers' hints that are right.
func (r *rig) look() (full, ghosts, right float64) {
	truth := map[transport.Contact]*node{}
	for _, n := range r.nodes {
		truth[n.Contact] = n
	}
	var known, invented, honest, agreed float64
	for i := range sampled {
		for _, e := range r.nodes[i*len(r.nodes)/sampled/5*5+1].table.EntriesIn(wire.Slice{}) {
			n := truth[e.Contact]
			if n == nil {
				invented++
			} else if known++; n.behaviour == workload.Honest {
				if honest++; e.Agrees(n.member.Hint()) {
					agreed++
				}
			}
		}
	}
	all := float64(sampled * (len(r.nodes) - 1))
	return known / all, invented / all, agreed / honest
}

// misfit returns a percentile of the error in the round trips that honest peers' places predict.
func (r *rig) misfit(share float64) float64 {
	var errors []float64
	for range 5000 {
		a, b := r.nodes[r.random.IntN(len(r.nodes))], r.nodes[r.random.IntN(len(r.nodes))]
		if a != b && a.behaviour == workload.Honest && b.behaviour == workload.Honest {
			rtt := 2*r.model.Between(a.Addr, b.Addr).Delay + tick
			errors = append(errors, math.Abs(float64(a.member.Hint().Place.RTT(b.member.Hint().Place)-rtt))/float64(rtt))
		}
	}
	return simkit.Percentile(errors, share)
}

type totals struct{ datagrams, bytes, allocated, cpu float64 }

func (r *rig) report(stage string, took time.Duration) {
	var (
		usage  syscall.Rusage
		memory runtime.MemStats
	)
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	runtime.ReadMemStats(&memory)
	now, peers := totals{allocated: float64(memory.TotalAlloc), cpu: float64(usage.Utime.Nano() + usage.Stime.Nano())}, float64(len(r.nodes))
	for _, n := range r.nodes {
		if endpoint := n.endpoint.Load(); endpoint != nil {
			now.datagrams += float64(n.socket.sent.Swap(0))
			now.bytes += float64(endpoint.Stats().Sent - n.reported)
			n.reported = endpoint.Stats().Sent
		}
	}
	full, ghosts, right := r.look()
	if r.model != nil {
		defer fmt.Printf("  places predict round trips to within %.1f%% at the median, and %.1f%% for nine in ten\n", 100*r.misfit(0.5), 100*r.misfit(0.9))
	}
	fmt.Printf("%s, %v: a peer sent %.0f datagrams and %.0f KB, allocated %.1f MB and computed %.0f ms; tables %.2f%% full, %.2f%% false, hints %.1f%% right\n  calls:%s\n",
		stage, took, now.datagrams/peers, now.bytes/peers/1e3, (now.allocated-r.last.allocated)/peers/1e6, (now.cpu-r.last.cpu)/peers/1e6,
		100*full, 100*ghosts, 100*right, r.calls.take(len(r.nodes)))
	r.last = now
}
