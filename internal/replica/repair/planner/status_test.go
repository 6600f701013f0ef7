package planner_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/replica/repair/planner"
)

// alone is the overlay of a peer that knows no other.
type alone struct{}

func (alone) Nearest(uint64, int) []transport.Contact     { return nil }
func (alone) Version() uint64                             { return 0 }
func (alone) Rivals() []transport.Contact                 { return nil }
func (alone) Size() int                                   { return 1 }
func (alone) Host(c transport.Contact) netip.Prefix       { return netip.PrefixFrom(c.Addr.Addr(), 32) }
func (alone) Presence(transport.Contact) planner.Presence { return planner.Presence{} }

// A partner that has asked for a summary between two pongs asks again only if those differ.
func TestAStatusShowsAChangeThatWasUndone(t *testing.T) {
	p := planner.New(planner.Config{Self: transport.Contact{ID: 1, Addr: netip.MustParseAddrPort("10.0.0.1:1")}, Sharding: 2, Overlay: alone{}, Seed: 1})
	contents := holdings.Contents{{Count: 1, Bytes: 100, Digest: 7}}
	now := planner.Start
	var seen []uint64
	for _, hidden := range []bool{false, true, false} {
		plan := func() uint64 {
			now = now.Add(time.Second)
			return p.Plan(now, planner.Local{
				Below: 10, Capacity: 1 << 30, Free: 1 << 29, Hidden: hidden, Held: []planner.Holding{{All: contents, Settled: contents}},
			}).Notice.Status
		}
		status := plan()
		if slices.Contains(seen, status) {
			t.Errorf("status %x has come back, after %x", status, seen)
		}
		if seen = append(seen, status); plan() != status {
			t.Error("the status changed, and nothing else did")
		}
	}
}
