package membership_test

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/membership"
	"github.com/larchain/tracewell/internal/overlay/reach"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
)

// forward passes packets between callers and a peer, with no key, until conn is closed.
func forward(conn *netsim.Conn, peer netip.AddrPort) {
	callers, buf := map[[8]byte]netip.AddrPort{}, make([]byte, 1500)
	for {
		size, from, err := conn.ReadFromUDPAddrPort(buf)
		if err != nil {
			return
		}
		call, to := [8]byte(buf[1:]), peer
		if from == peer {
			to = callers[call]
		} else {
			callers[call] = from
		}
		_, _ = conn.WriteToUDPAddrPort(buf[:size], to)
	}
}

func TestAForwarderEntersNoTable(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n, nodes := network(t, 20)
		time.Sleep(20 * time.Second)
		thief := transport.New(listen(t, n, addr(99)), transport.Config{})
		defer thief.Close()
		var stolen []transport.Contact
		for i, p := range nodes {
			conn := listen(t, n, addr(100+i))
			defer conn.Close()
			go forward(conn, p.Addr)
			stolen = append(stolen, transport.Contact{ID: p.ID, Addr: addr(100 + i)})
		}
		if _, err := thief.Do(t.Context(), stolen[0], transport.Ask{Body: wire.Ping{}.Encode()}); err != nil {
			t.Fatal("the forwarder does not work:", err)
		}
		for range 5 {
			var claims sync.WaitGroup
			for _, p := range nodes {
				claims.Go(func() {
					for _, c := range stolen {
						_, _ = thief.Do(t.Context(), p.Contact, transport.Ask{Body: wire.Ping{From: c}.Encode()})
					}
				})
			}
			claims.Wait()
			during(t, 3*time.Second, nodes, "free of stolen addresses", func(p *node) bool { return !slices.ContainsFunc(stolen, p.table.Has) })
		}
		if share := known(nodes, nodes); share < 1 {
			t.Errorf("tables have %.1f%% of the true addresses", 100*share)
		}
		// Nor does a peer's own list of a slice, if it is asked for through the forwarder.
		entries, err := routing.AskSlice(t.Context(), thief, stolen[0], wire.Slice{})
		if contacts := routing.Contacts(entries); err != nil || slices.Contains(contacts, stolen[0]) || !slices.Contains(contacts, nodes[0].Contact) {
			t.Errorf("the slice is %v (%v)", contacts, err)
		}
	})
}

// namesakes answer pings under keys that are taken to have one ID, which no test could grind.
type namesakes struct {
	mu   sync.Mutex
	keys map[transport.Contact]transport.PublicKey
}

func (s *namesakes) set(keys map[transport.Contact]transport.PublicKey) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.keys = keys
}

func (s *namesakes) Do(_ context.Context, to transport.Contact, _ transport.Ask) (transport.Reply, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	key, ok := s.keys[to]
	if !ok {
		return transport.Reply{}, transport.ErrTimeout
	}
	return transport.Reply{From: to, Key: key, Body: wire.Pong{Reach: wire.Reachable}.Encode()}, nil
}

func TestAMatchingIDDisplacesNobody(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		type keys = map[transport.Contact]transport.PublicKey
		honest, rival, moved := transport.Contact{ID: 9, Addr: addr(1)}, transport.Contact{ID: 9, Addr: addr(2)}, transport.Contact{ID: 9, Addr: addr(3)}
		table, peers := routing.NewTable(1, history.ByAddress), &namesakes{}
		member := membership.New(membership.Config{Config: reach.Config{Table: table}})
		go member.Run(t.Context(), peers)
		for _, step := range []struct {
			what         string
			up           keys
			wait         time.Duration
			calls, stays transport.Contact
		}{
			{"the first comer", keys{honest: {1}}, 0, honest, honest},
			{"a rival", keys{honest: {1}, rival: {2}}, 0, rival, honest},
			{"a rival during a restart", keys{rival: {2}}, 30 * time.Second, rival, honest},
			{"the same key at a new address", keys{rival: {2}, moved: {1}}, 0, moved, moved},
			{"a rival after it has left", keys{rival: {2}}, 3 * time.Minute, rival, rival},
		} {
			member.Watch(table.In(wire.Slice{}))
			peers.set(step.up)
			time.Sleep(step.wait)
			member.Serve(t.Context(), transport.Request{From: step.calls.Addr, Proved: true, Body: wire.Ping{From: step.calls}.Encode()})
			if time.Sleep(time.Second); !table.Has(step.stays) {
				t.Fatalf("after %s the table is %v", step.what, table.In(wire.Slice{}))
			}
		}
	})
}
