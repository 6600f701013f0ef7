package drills

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchain/tracewell/test/system/machine"
)

// What docs/protocol/transport.md and routing.md say of the clear parts of packets.
const (
	ask, intro = 0x21, 0x24
	requestAt  = 53 // in an ask
	dial       = 0x0f
)

// A router lets a datagram in to a peer only from where the peer's socket has lately sent one.
type router int

const (
	noRouter router = iota
	homeRouter
	// flatterer also lets in the dials by which a peer checks itself, so the peer claims that all can reach it.
	flatterer
)

// A line carries all datagrams of a network. It loses some, has routers, and counts the reads that are passed on.
type line struct {
	delay  time.Duration // one way
	far    time.Duration // what it adds between two of its four sites
	loss   float64
	random *rand.Rand

	routers sync.Map     // of addresses
	cut     sync.Map     // the addresses that are cut off
	pushed  atomic.Int64 // replies that left a peer before any ask for them had come from the client

	called  map[[2]netip.AddrPort]time.Time
	arrives map[call]time.Time
}

type call struct {
	id   uint64
	peer netip.AddrPort
}

// clientHost is where the clients of a drill send from.
var clientHost = netip.MustParseAddr("127.0.0.1")

func (l *line) interpose() (remove func() error, err error) {
	l.called, l.arrives = map[[2]netip.AddrPort]time.Time{}, map[call]time.Time{}
	return machine.Interpose(l.carry)
}

func (l *line) delayOf(d machine.Datagram) time.Duration {
	if d.From.Addr().As4()[3]%4 != d.To.Addr().As4()[3]%4 {
		return l.delay + l.far
	}
	return l.delay
}

func (l *line) router(addr netip.Addr) router {
	value, _ := l.routers.Load(addr)
	r, _ := value.(router)
	return r
}

func (l *line) carry(d machine.Datagram) (delay time.Duration, arrives bool) {
	l.watch(d)
	_, fromCut := l.cut.Load(d.From.Addr())
	_, toCut := l.cut.Load(d.To.Addr())
	return l.delayOf(d), l.routes(d) && !fromCut && !toCut && l.random.Float64() >= l.loss
}

func (l *line) watch(d machine.Datagram) {
	if len(d.Payload) < 9 {
		return
	}
	id, now := binary.BigEndian.Uint64(d.Payload[1:]), time.Now()
	switch {
	case d.Payload[0] == ask && d.From.Addr() == clientHost:
		if c := (call{id, d.To}); l.arrives[c].IsZero() {
			l.arrives[c] = now.Add(l.delayOf(d))
		}
	case d.Payload[0] == intro && d.To.Addr() == clientHost:
		if c := (call{id, d.From}); l.arrives[c].IsZero() || now.Before(l.arrives[c]) {
			l.arrives[c] = now
			l.pushed.Add(1)
		}
	}
}

func (l *line) routes(d machine.Datagram) bool {
	const memory = 2 * time.Minute
	if l.router(d.From.Addr()) != noRouter {
		l.called[[2]netip.AddrPort{d.From, d.To}] = time.Now()
	}
	r := l.router(d.To.Addr())
	p := d.Payload
	ownCheck := len(p) >= requestAt+9 && p[0] == ask && p[requestAt] == dial && binary.BigEndian.Uint64(p[requestAt+1:]) != 0
	return r == noRouter || r == flatterer && ownCheck || time.Since(l.called[[2]netip.AddrPort{d.To, d.From}]) < memory
}
