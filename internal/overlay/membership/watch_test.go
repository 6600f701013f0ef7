package membership_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/membership"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

func TestNeighboursThatDieTogetherAreNoticedWithinARound(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		_, nodes := network(t, 40)
		living, dead := nodes[:10], nodes[10:]
		var watched []transport.Contact
		for _, p := range dead {
			watched = append(watched, p.Contact)
		}
		for _, p := range living {
			p.member.Watch(watched)
		}
		time.Sleep(2 * time.Minute)
		for _, p := range dead {
			p.stop()
		}
		time.Sleep(9 * time.Second)
		for _, p := range living {
			for _, c := range watched {
				if _, silent := p.member.Silent(c); !silent {
					t.Fatalf("%v has not missed %v", p.ID, c.ID)
				}
			}
		}
	})
}

func TestAnOldAnswerMakesNoNeighbour(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		_, nodes := network(t, 40)
		time.Sleep(time.Minute)
		watcher := nodes[0]
		isNeighbour := func(p *node) bool {
			return slices.ContainsFunc(watcher.member.Neighbours(), func(n membership.Neighbour) bool { return n.Contact == p.Contact })
		}
		far := slices.DeleteFunc(slices.Clone(nodes[4:]), isNeighbour)
		living, dead := far[0], far[1]
		watched := []transport.Contact{living.Contact, dead.Contact}
		watcher.member.Watch(watched)
		time.Sleep(20 * time.Second)
		watcher.member.Watch(nil)
		dead.stop()
		time.Sleep(30 * time.Second)

		watcher.member.Watch(watched)
		time.Sleep(2 * time.Second)
		if !isNeighbour(living) || isNeighbour(dead) {
			t.Errorf("neighbours: the living %v, the dead %v", isNeighbour(living), isNeighbour(dead))
		}
		time.Sleep(3 * time.Second)
		if _, silent := watcher.member.Silent(dead.Contact); !silent {
			t.Error("the dead peer is not silent after one timeout")
		}
	})
}

// The stranger misses both its pings, and calls just before the second runs out.
func TestAPeerThatCallsWhileItsPingFailsIsNotGivenUp(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n, nodes := network(t, 2)
		time.Sleep(time.Minute)
		member, stranger, upAt := nodes[0], contactOf(4), time.Now().Add(8*time.Second)
		conn, err := n.Listen(stranger.Addr, netsim.Peer)
		if err != nil {
			t.Fatal(err)
		}
		pong := func(ctx context.Context, _ transport.Request) transport.Response {
			if time.Now().Before(upAt) {
				<-ctx.Done()
			}
			return transport.Response{Body: wire.Pong{Reach: wire.Reachable}.Encode()}
		}
		ep := transport.New(conn, transport.Config{Key: keyOf(4), Handler: transport.HandlerFunc(pong)})
		defer ep.Close()

		member.member.Watch([]transport.Contact{stranger})
		member.member.Watch(nil)
		time.Sleep(time.Until(upAt))
		ping := wire.Ping{From: stranger}
		if _, err := ep.Do(t.Context(), member.Contact, transport.Ask{Body: ping.Encode(), Limit: 1}); err != nil {
			t.Fatal(err)
		}
		if time.Sleep(3 * time.Second); !member.table.Has(stranger) {
			t.Error("it is not in the table")
		}
	})
}

// The earlier deaths use up the alarms, which would have had all neighbours pinged at the last.
func TestStaggeredDeathsAreEachNoticedWithinFifteenSeconds(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		_, nodes := network(t, 40)
		living, doomed := nodes[:10], nodes[10:26]
		var watched []transport.Contact
		for _, p := range doomed {
			watched = append(watched, p.Contact)
		}
		for _, p := range living {
			p.member.Watch(watched)
		}
		time.Sleep(2 * time.Minute)
		for _, dead := range [][]*node{doomed[:1], doomed[1:2], doomed[2:3], doomed[3:4], doomed[4:]} {
			for _, p := range dead {
				p.stop()
			}
			time.Sleep(15 * time.Second)
			missed := 0
			for _, p := range living {
				for _, d := range dead {
					if _, silent := p.member.Silent(d.Contact); !silent {
						missed++
					}
				}
			}
			if missed > 0 {
				t.Errorf("%d of %d deaths have gone unnoticed", missed, len(living)*len(dead))
			}
		}
	})
}
