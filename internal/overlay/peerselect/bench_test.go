package peerselect_test

import (
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/peerselect"
	"github.com/larchain/tracewell/internal/overlay/pointer"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// BenchmarkDirections times what a peer works out for a new client, among 2,000 peers in four regions.
func BenchmarkDirections(b *testing.B) {
	random, table := rand.New(rand.NewPCG(1, 1)), routing.NewTable(0, history.HostRule{})
	entries := make([]hint.Entry, 2000)
	for i := range entries {
		h := hint.From([hint.Size]byte{byte(20 * random.IntN(4)), byte(random.IntN(3)), 0, 15})
		h.Settled, h.Spares, h.Level, h.Uplink = true, true, hint.AllMirrors, hint.SpeedOf(1<<20<<random.IntN(4))
		addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, byte(i >> 10), byte(i >> 2), 1}), uint16(1+i%4))
		entries[i] = hint.Entry{Contact: transport.Contact{ID: transport.ID(random.Uint64()), Addr: addr}, Hint: h}
	}
	table.ReplaceEntries(wire.Slice{}, entries)
	for name, list := range map[string]func(point uint64){
		"shortlist": func(point uint64) { peerselect.Shortlist(table, point) },
		"members":   func(point uint64) { peerselect.Members(table, point, len(entries)) },
		"keepers":   func(point uint64) { pointer.Keepers(table, 12, item.Shard(point>>52)) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				list(random.Uint64())
			}
		})
	}
}
