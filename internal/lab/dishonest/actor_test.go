package dishonest

import (
	"bytes"
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/plan"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

const (
	shardBits = 4
	partSize  = 10_000
)

var (
	read       = wire.Read{Key: item.BundleKey(1), To: 2}
	absent     = item.BundleKey(99)
	nearest    = wire.Nearest{Point: 7, Count: 8}
	honestPeer = transport.Contact{ID: 7, Addr: netip.MustParseAddrPort("10.1.0.1:1")}
	accomplice = transport.Contact{ID: 9, Addr: netip.MustParseAddrPort("10.1.0.2:1")}
)

// truth is what an honest peer that holds every item but one would say.
func truth(request []byte) []byte {
	if q, err := wire.DecodeRead(request); err == nil {
		if q.Key == absent {
			return wire.Answer{Status: wire.StatusNotHere, Contacts: []transport.Contact{honestPeer}}.Encode()
		}
		part := item.PackedPart{Data: bytes.Repeat([]byte{byte(q.Key.Block())}, partSize)}
		return q.EncodeParts([]byte("proof"), []item.PackedPart{part, part})
	}
	if wire.Type(request[0]) == holdings.TypeSummary {
		return (&holdings.Summary{Claims: []holdings.Claim{{Shard: 3}}}).Append(nil)
	}
	return wire.AppendContacts(nil, slices.Repeat([]transport.Contact{honestPeer}, nearest.Count))
}

// pulled counts the bytes that the liar has pulled from its caller. No two tests run at once.
var pulled atomic.Int64

// neighbour holds a shard, from which the liar may pull.
func neighbour(_ context.Context, req transport.Request) transport.Response {
	if !req.Proved {
		return transport.Response{NeedProof: true}
	}
	if wire.Type(req.Body[0]) == holdings.TypePull {
		pulled.Add(holdings.PullSize)
		return transport.Response{Body: make([]byte, holdings.PullSize)}
	}
	return transport.Response{Body: truth(req.Body)}
}

// against runs a test in a bubble, with a function that calls a peer which has a behaviour.
func against(t *testing.T, b workload.Behaviour, test func(t *testing.T, call func([]byte) ([]byte, error))) {
	synctest.Test(t, func(t *testing.T) {
		network := netsim.New(netsim.Uniform{Path: netsim.Path{Delay: 10 * time.Millisecond}}, 1)
		theirs, err1 := network.Listen(plan.BridgeAddr(), netsim.Peer)
		ours, err2 := network.Listen(plan.ClientAddr(0), netsim.Client)
		if err := errors.Join(err1, err2); err != nil {
			t.Fatal(err)
		}
		config := peer.Config{Root: &history.Root{ShardBits: shardBits}, Conn: theirs}
		actor := Infect(&config, Config{
			Behaviour: b, Dead: plan.DeadAddr, Accomplices: func() []transport.Contact { return []transport.Contact{accomplice} },
		})
		server := transport.New(config.Conn, transport.Config{Handler: config.Wrap(transport.HandlerFunc(
			func(_ context.Context, req transport.Request) transport.Response {
				return transport.Response{Body: truth(req.Body)}
			}))})
		defer server.Close()
		pulled.Store(0)
		client := transport.New(ours, transport.Config{Handler: transport.HandlerFunc(neighbour)})
		defer client.Close()
		call := func(request []byte) ([]byte, error) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			reply, err := client.Do(ctx, transport.Contact{Addr: plan.BridgeAddr()}, transport.Ask{Body: request})
			return reply.Body, err
		}
		truthful := func(request []byte) {
			start := time.Now()
			if reply, err := call(request); !bytes.Equal(reply, truth(request)) || time.Since(start) > time.Second {
				t.Errorf("request %#x got %d bytes after %v, and not the truth at once: %v", request[0], len(reply), time.Since(start), err)
			}
		}
		truthful(read.Encode())
		if actor.SetLying(true); b == workload.Misroute {
			truthful(read.Encode())
		} else {
			truthful(nearest.Encode())
		}
		test(t, call)
	})
}

func TestJunkIsNeverTheTruth(t *testing.T) {
	against(t, workload.Junk, func(t *testing.T, call func([]byte) ([]byte, error)) {
		var changed, shorter, swapped int
		for i := range uint64(200) {
			q, other := read, read
			q.Key, other.Key = item.BundleKey(1+i%2), item.BundleKey(2-i%2)
			reply, err := call(q.Encode())
			switch want := truth(q.Encode()); {
			case err != nil || bytes.Equal(reply, want):
				t.Fatalf("reply %d is true, or failed: %v", i, err)
			case bytes.Equal(reply, truth(other.Encode())):
				swapped++
			case len(reply) < len(want):
				shorter++
			default:
				changed++
			}
		}
		if min(changed, shorter, swapped) < 20 {
			t.Errorf("%d replies were changed, %d shorter and %d another block's", changed, shorter, swapped)
		}
	})
}

func TestStallKeepsTheCallerWaiting(t *testing.T) {
	against(t, workload.Stall, func(t *testing.T, call func([]byte) ([]byte, error)) {
		if _, err := call(read.Encode()); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("the read ended with %v", err)
		}
	})
}

func TestDripSendsTheTruthSlowly(t *testing.T) {
	against(t, workload.Drip, func(t *testing.T, call func([]byte) ([]byte, error)) {
		start := time.Now()
		reply, err := call(read.Encode())
		rate := float64(len(reply)) / time.Since(start).Seconds()
		if !bytes.Equal(reply, truth(read.Encode())) || rate < 0.8*dripBytesPerSecond || rate > 1.1*dripBytesPerSecond {
			t.Errorf("%d bytes at %.0f a second: %v", len(reply), rate, err)
		}
	})
}

func TestOnlyForgetClaimsWhatItWithholds(t *testing.T) {
	for b, claims := range map[workload.Behaviour]int{workload.Deny: 0, workload.Forget: 1} {
		against(t, b, func(t *testing.T, call func([]byte) ([]byte, error)) {
			reply, _ := call(read.Encode())
			if answer, _, err := wire.CutAnswer(reply); err != nil || answer.Status != wire.StatusNotHere {
				t.Errorf("%s answers a read with %+v: %v", b, answer, err)
			}
			reply, _ = call(holdings.SummaryRequest{}.Append(nil))
			if summary, err := holdings.ParseSummary(reply, shardBits); err != nil || len(summary.Claims) != claims {
				t.Errorf("%s sums up its holdings as %+v: %v", b, summary, err)
			}
		})
	}
}

func TestMisrouteNamesNoHonestPeer(t *testing.T) {
	against(t, workload.Misroute, func(t *testing.T, call func([]byte) ([]byte, error)) {
		for _, request := range [][]byte{nearest.Encode(), wire.SliceOf(nearest.Point, 4).Encode()} {
			reply, _ := call(request)
			named, err := wire.DecodeContacts(reply)
			if len(named) != nearest.Count || slices.Contains(named, honestPeer) || !slices.Contains(named, accomplice) {
				t.Errorf("named %v: %v", named, err)
			}
		}
	})
}

func TestSlyPassesAuditsAndFailsClients(t *testing.T) {
	against(t, workload.Sly, func(t *testing.T, call func([]byte) ([]byte, error)) {
		audit := read
		audit.Upkeep = true
		start := time.Now()
		if reply, err := call(audit.Encode()); !bytes.Equal(reply, truth(audit.Encode())) || time.Since(start) > time.Second {
			t.Errorf("an audit got %d bytes after %v: %v", len(reply), time.Since(start), err)
		}
		reply, _ := call(wire.Read{Key: absent, To: 2, Probe: true}.Encode())
		answer, _, err := wire.CutAnswer(reply)
		if answer.Status != wire.StatusOffer || answer.Offer.Speed < boastedSpeed*0.9 || !slices.Equal(answer.Contacts, []transport.Contact{accomplice}) {
			t.Errorf("a probe for an item that it lacks got %+v: %v", answer, err)
		}
		reply, _ = call(wire.Read{Key: absent, To: 1, Describe: 2}.Encode())
		if answer, _, err := wire.CutAnswer(reply); answer.Status != wire.StatusOffer {
			t.Errorf("a first read of an item that it lacks got %+v: %v", answer, err)
		}
		reply, _ = call(holdings.SummaryRequest{}.Append(nil))
		if s, err := holdings.ParseSummary(reply, shardBits); err != nil || !s.Distrusts || !slices.Contains(s.Suspects, honestPeer.ID) {
			t.Errorf("its summary is %+v: %v", s, err)
		}
		var stalled, dripped, late int
		for range 40 {
			start := time.Now()
			if _, err := call(read.Encode()); err != nil {
				stalled++
			} else if time.Since(start) > dripTime(partSize*3/2) {
				dripped++
			} else if time.Since(start) > dripTime(transport.MaxDatagram/2) {
				late++
			}
		}
		if min(stalled, dripped, late) == 0 || stalled+dripped+late < 40 {
			t.Errorf("of 40 reads, %d stalled, %d dripped, and %d slowed down late", stalled, dripped, late)
		}
	})
}

func TestClogStallsBridgesAndPullsWithoutEnd(t *testing.T) {
	against(t, workload.Clog, func(t *testing.T, call func([]byte) ([]byte, error)) {
		if _, err := call([]byte{byte(admit.TypeOffer)}); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("an offer ended with %v", err)
		}
		reply, _ := call(holdings.SummaryRequest{}.Append(nil))
		if s, err := holdings.ParseSummary(reply, shardBits); err != nil || !s.Filling {
			t.Fatalf("its summary is %+v: %v", s, err)
		}
		time.Sleep(3 * time.Second)
		if pulled.Load() < clogSpeed {
			t.Errorf("it pulled only %d bytes from a neighbour in 3 s", pulled.Load())
		}
	})
}
