package fetch_test

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/hint"
)

// nearAndFar has every client, and some peers, at one site. The other peers are far from it.
type nearAndFar struct {
	netsim.Model
	far map[netip.AddrPort]bool
}

const withinSite, betweenSites = 10 * time.Millisecond, 100 * time.Millisecond

func (m nearAndFar) Between(from, to netip.AddrPort) netsim.Path {
	path := m.Model.Between(from, to)
	if m.far[from] != m.far[to] {
		path.Delay = betweenSites
	}
	return path
}

// The owners are all far. One peer of the region is near, and no hint says that it has its spare copies.
func TestANearPeerOfTheRegionIsTriedBesideFarOwners(t *testing.T) {
	for name, c := range map[string]struct {
		holds, dead, lures bool
		most               time.Duration
	}{
		"it has the block":     {holds: true, most: 5 * withinSite},
		"it lacks it":          {most: 4*betweenSites + withinSite},
		"it offers and stalls": {holds: true, lures: true, most: 4*betweenSites + withinSite},
		"it is dead":           {dead: true, most: 4*betweenSites + withinSite},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				sites := nearAndFar{delayed(withinSite), map[netip.AddrPort]bool{}}
				w := newWorld(t, sites, 100, listItem(0, 2000, someBlobs(10)...), listItem(1, 2000))
				ranked := w.ranked(0)
				near := ranked[12]
				w.root.Bootstrap = nil
				for i, p := range ranked {
					place := [hint.Size]byte{3: 10}
					if sites.far[p.Addr] = i < 50 && p != near; sites.far[p.Addr] {
						place[0] = 60
					} else if i >= 90 {
						w.root.Bootstrap = append(w.root.Bootstrap, p.Addr.String())
					}
					p.hint = hint.From(place)
					p.hint.Settled = true
					for _, other := range w.peers {
						other.table.SetHint(p.Contact, p.hint)
					}
				}
				w.place(0, ranked[:8])
				w.place(1, w.ranked(1)[:8])
				client := w.client()
				w.mustGet(client, 1, 0)
				time.Sleep(10 * time.Second)
				if c.holds {
					w.place(0, []*testPeer{near})
				} else if c.dead {
					near.ep.Close()
				}
				if c.lures {
					near.lure()
				}
				if w.mustGet(client, 0, 0); client.last.Done > c.most {
					t.Errorf("it took %v of simulated time", client.last.Done)
				}
			})
		})
	}
}
