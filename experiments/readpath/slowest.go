package main

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/larchain/tracewell/experiments/simkit"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A truth is what only the model knows of a peer.
type truth struct {
	behaviour workload.Behaviour
	dead      bool
	uplink    int
}

func (t truth) serves() bool { return !t.dead && t.behaviour == workload.Honest }

// An exchange is a run of packets of one kind, between a client and a peer.
type exchange struct {
	peer        netip.AddrPort
	call        uint64
	what        string
	first, last time.Time
	packets     int
}

// A story is one trace: its times from its start, and its packets.
type story struct {
	client                   netip.AddrPort
	tx                       transaction
	start                    time.Time
	located, firstByte, took time.Duration
	bytes                    int
	exchanges                []exchange
}

// These follow docs/protocol/transport.md.
const askHeader, pieceSize = 53, 1193

var packetNames = map[byte]string{0x22: "> pull", 0x23: "> done", 0x24: "< reply", 0x25: "< reply", 0x26: "< working", 0x27: "< busy", 0x28: "< reset", 0x29: "< token"}

func nameOf(packet []byte) string {
	if name := packetNames[packet[0]]; name != "" {
		return name
	} else if len(packet) == askHeader {
		return "> knock"
	}
	switch q, err := wire.DecodeRead(packet[askHeader:][:binary.BigEndian.Uint16(packet[askHeader-2:])]); {
	case err != nil:
		return "> other"
	case q.Key.Kind == item.Locator:
		return "> locator"
	case q.Probe:
		return "> probe"
	default:
		return fmt.Sprintf("> read %d-%d", q.From, q.To)
	}
}

func (s *story) note(packet []byte, peer netip.AddrPort) {
	e := exchange{peer, binary.BigEndian.Uint64(packet[1:]), nameOf(packet), time.Now(), time.Now(), 1}
	if i := slices.IndexFunc(s.exchanges, func(old exchange) bool { return old.call == e.call && old.peer == peer && old.what == e.what }); i >= 0 {
		s.exchanges[i].last = e.last
		s.exchanges[i].packets++
	} else {
		s.exchanges = append(s.exchanges, e)
	}
}

// A floor is the least that each stage of a trace could take: three legs through the best holders that serve, and the bytes at the client's speed.
// A stranger needs two more legs, for a token.
type floor struct{ located, firstByte, took, asStranger time.Duration }

func (n *network) floorOf(s *story) (f floor) {
	leg := func(a, b netip.AddrPort) time.Duration { return n.wan.Between(a, b).Delay }
	serving := func(key item.Key) []hint.Entry {
		return slices.DeleteFunc(slices.Clone(n.holdersOf(key)), func(e hint.Entry) bool { return !n.truths[e.Addr].serves() })
	}
	f.located, f.firstByte, f.asStranger = deadline, deadline, deadline
	for _, carrier := range serving(s.tx.locator) {
		f.located = min(f.located, 2*leg(s.client, carrier.Addr))
		for _, pusher := range serving(item.BundleKey(s.tx.block)) {
			pushed := leg(s.client, carrier.Addr) + leg(carrier.Addr, pusher.Addr) + leg(pusher.Addr, s.client)
			f.firstByte, f.asStranger = min(f.firstByte, pushed), min(f.asStranger, pushed+2*leg(s.client, pusher.Addr))
		}
	}
	size := n.prefixSize(s.tx)
	f.took = f.firstByte + time.Duration(min(size, s.bytes)*(transport.MaxDatagram+netsim.HeaderBytes)/pieceSize)*time.Second/time.Duration(n.wan.AccessOf(s.client, netsim.Client).Down/8)
	f.asStranger += f.took - f.firstByte
	return f
}

func (n *network) prefixSize(tx transaction) (size int) {
	for _, part := range n.records[item.BundleKey(tx.block)].Parts[:tx.index+2] {
		size += len(part.Data)
		for _, blob := range part.Blobs {
			size += len(blob.Packed)
		}
	}
	return size
}

// cause names the stage that lost the most against its floor, and what the client met there.
func (n *network) cause(s *story, f floor) string {
	failure := func(asks ...string) string {
		for _, e := range s.exchanges {
			if t := n.truths[e.peer]; !t.serves() && slices.ContainsFunc(asks, func(ask string) bool { return strings.HasPrefix(e.what, ask) }) {
				return map[bool]string{true: "a dead peer", false: "a liar"}[t.dead]
			}
		}
		return "only honest peers"
	}
	locating, waiting := s.located-f.located, s.firstByte-s.located-(f.firstByte-f.located)
	switch receiving := s.took - s.firstByte - (f.took - f.firstByte); max(locating, waiting, receiving) {
	case locating:
		return "locator, from " + failure("> locator")
	case waiting:
		return "first byte, from " + failure("> knock", "> read")
	}
	return "transfer, from " + failure("> read")
}

// explain breaks the slowest 1% down, and tells so many of them packet by packet.
func (n *network) explain(stories []*story, told int) string {
	slices.SortFunc(stories, func(a, b *story) int { return cmp.Compare(b.took, a.took) })
	var floors, asStranger []time.Duration
	for _, s := range stories {
		f := n.floorOf(s)
		floors, asStranger = append(floors, f.took), append(asStranger, f.asStranger)
	}
	pair := func(of []time.Duration) string {
		return fmt.Sprintf("p50 %d, p99 %d ms", simkit.Percentile(of, 0.5).Milliseconds(), simkit.Percentile(of, 0.99).Milliseconds())
	}
	var out strings.Builder
	slowest := stories[:len(stories)/100]
	var sum [7]time.Duration
	counts := map[string]int{}
	for i, s := range slowest {
		f := n.floorOf(s)
		for k, d := range []time.Duration{s.located, f.located, s.firstByte - s.located, f.firstByte - f.located, s.took - s.firstByte, f.took - f.firstByte, time.Duration(s.bytes)} {
			sum[k] += d / time.Duration(len(slowest))
		}
		counts[n.cause(s, f)]++
		counts["~ in "+n.wan.SiteOf(s.client).Region.String()]++
		if i >= len(slowest)-told {
			n.tell(&out, s, f)
		}
	}
	fmt.Fprintf(&out, "floor: %s; for a stranger %s\n", pair(floors), pair(asStranger))
	fmt.Fprintf(&out, "the slowest %d, means in ms (and floors): locator %d (%d), first byte %d (%d), transfer %d (%d) of %d KB\n", len(slowest),
		sum[0].Milliseconds(), sum[1].Milliseconds(), sum[2].Milliseconds(), sum[3].Milliseconds(), sum[4].Milliseconds(), sum[5].Milliseconds(), int(sum[6])/1000)
	for region := netsim.EU; region <= netsim.South; region++ {
		var stages [4][]time.Duration
		for _, s := range stories {
			for k, d := range []time.Duration{s.took, s.located, s.firstByte - s.located, s.took - s.firstByte} {
				if n.wan.SiteOf(s.client).Region == region {
					stages[k] = append(stages[k], d)
				}
			}
		}
		fmt.Fprintf(&out, "in %v: %s; locator %s; first byte %s; transfer %s\n", region, pair(stages[0]), pair(stages[1]), pair(stages[2]), pair(stages[3]))
	}
	for _, cause := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(&out, "%5d %s\n", counts[cause], cause)
	}
	return out.String()
}

func (n *network) tell(out *strings.Builder, s *story, f floor) {
	fmt.Fprintf(out, "%d ms (floor %d) in %v, %d KB: %s\n", s.took.Milliseconds(), f.took.Milliseconds(), n.wan.SiteOf(s.client).Region, n.prefixSize(s.tx)/1000, n.cause(s, f))
	for _, e := range s.exchanges {
		if t := n.truths[e.peer]; e.what != "> done" && e.what != "> pull" && e.first.Sub(s.start) < s.took {
			fmt.Fprintf(out, "  %3d-%3d %s x%d %s %dms %dM %s\n", e.first.Sub(s.start).Milliseconds(), e.last.Sub(s.start).Milliseconds(), e.what, e.packets,
				strings.TrimPrefix(e.peer.Addr().String(), "127.1."), 2*n.wan.Between(s.client, e.peer).Delay.Milliseconds(), t.uplink*8/1e6,
				map[bool]string{true: "dead", false: strings.TrimPrefix(fmt.Sprint(t.behaviour), fmt.Sprint(workload.Honest))}[t.dead])
		}
	}
}
