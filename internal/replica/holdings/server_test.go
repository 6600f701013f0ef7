package holdings

import (
	"context"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/store"
)

// copies is a planner that gives every shard so many.
type copies int

func (c copies) Demand(p Pull, from netip.AddrPort) Demand {
	return Demand{Pull: p, From: from, Copies: int(c)}
}
func (copies) Rescuing(Rescues) {}

// A rescue is a listing, a pull and its code. A flood must starve none of them, however long it has held the others up.
func TestALastCopysListingAndCodeGoAheadOfClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		from := netip.MustParseAddrPort("10.0.0.2:1")
		line := transport.New(must(netsim.New(netsim.LAN(), 1).Listen(netip.MustParseAddrPort("10.0.0.1:1"), netsim.Peer)), transport.Config{Handler: &Server{}})
		defer line.Close()
		st := filled(t, func(n int) bool { return n > 10 })
		for count, want := range map[copies]transport.Class{1: transport.LastCopy, item.Copies: transport.Urgent} {
			s := NewServer(st, nil, line, count)
			if got := s.list(Section{Kind: item.Locator, Blocks: store.All}, 0, from).Class; got != want {
				t.Errorf("with %d copies a listing has class %d, want %d", count, got, want)
			}
			s.uplink.Book(time.Now(), 1<<20, count.Demand(Pull{}, from), 1<<20)
			s.uplink.NameCode(1 << 20)
			time.Sleep(10 * time.Second)
			if got := s.code(wire.Blobs{{1}}, transport.Request{From: from}).Class; got != want {
				t.Errorf("with %d copies code has class %d, want %d", count, got, want)
			}
		}
	})
}

// distrusting is the planner of a last holder, for which one puller does not pass audits.
type distrusting struct{ liar netip.AddrPort }

func (d distrusting) Demand(p Pull, from netip.AddrPort) Demand {
	return Demand{Pull: p, From: from, Copies: 1, Sound: from != d.liar, Partners: map[netip.AddrPort]bool{d.liar: false}}
}
func (distrusting) Rescuing(Rescues) {}

func TestASlowLastHolderTakesItsLineBackForASoundPuller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const speed = 100_000 / 8
		network, at, liar := netsim.New(netsim.LAN(), 1), netip.MustParseAddrPort("10.0.0.1:1"), netip.MustParseAddrPort("10.0.0.2:1")
		var s *Server
		line := transport.New(must(network.Listen(at, netsim.Peer)), transport.Config{
			UploadLimit: speed,
			Handler:     transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response { return s.Serve(ctx, req) }),
		})
		defer line.Close()
		chain := historytest.NewBuilder(make([][32]byte, blocks)...)
		s = NewServer(filled(t, func(n int) bool { return n > 1000 }), historytest.NewLog(chain.Root(1), chain), line, distrusting{liar})
		pull := func(from netip.AddrPort) (bytes int) {
			caller := transport.New(must(network.Listen(from, netsim.Peer)), transport.Config{})
			defer caller.Close()
			ask := transport.Ask{Body: Pull{Kind: item.Locator, Blocks: blockset.Set{{To: blocks}}}.Append(nil), Limit: 2 * PullSize}
			for range 100 {
				if reply, err := caller.Do(t.Context(), transport.Contact{ID: line.ID(), Addr: at}, ask); err == nil {
					return len(reply.Body)
				}
				time.Sleep(time.Second)
			}
			return 0
		}
		var first sync.WaitGroup
		defer first.Wait()
		first.Go(func() { pull(liar) })
		time.Sleep(3 * time.Second)
		began, bytes := time.Now(), pull(netip.MustParseAddrPort("10.0.0.3:1"))
		if took, needed := time.Since(began), timeFor(float64(bytes), speed); took > needed+needed/4 {
			t.Errorf("it has waited %v for what the line sends in %v", took, needed)
		}
	})
}

func TestAPullWhoseShortReplyIsLostIsAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, at := netsim.New(netsim.LAN(), 1), netip.MustParseAddrPort("10.0.0.1:1")
		var s *Server
		var served atomic.Int32
		network.Block(func(from, _ netip.AddrPort) bool { return from == at && served.Load() == 1 })
		line := transport.New(must(network.Listen(at, netsim.Peer)), transport.Config{
			Handler: transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
				if req.Proved {
					served.Add(1)
				}
				return s.Serve(ctx, req)
			}),
		})
		defer line.Close()
		chain := historytest.NewBuilder(make([][32]byte, blocks)...)
		s = NewServer(filled(t, func(n int) bool { return n > 2 }), historytest.NewLog(chain.Root(1), chain), line, copies(1))
		caller := transport.New(must(network.Listen(netip.MustParseAddrPort("10.0.0.2:1"), netsim.Peer)), transport.Config{})
		defer caller.Close()
		pull := func() error {
			ask := transport.Ask{Body: Pull{Kind: item.Locator, Blocks: blockset.Set{{To: blocks}}}.Append(nil)}
			_, err := caller.Do(t.Context(), transport.Contact{ID: line.ID(), Addr: at}, ask)
			return err
		}
		began := time.Now()
		if err := pull(); err != nil || served.Load() < 2 {
			t.Fatalf("a pull that was served %d times gives %v", served.Load(), err)
		}
		for pull() == nil {
			if time.Sleep(100 * time.Millisecond); time.Since(began) > 2*transport.MaxSilence {
				t.Fatal("a peer keeps its rank by repeating a pull")
			}
		}
	})
}
