package transport

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"math"
	"net/netip"
	"testing"
	"time"
)

// A sink is a socket that costs nothing, and signals the end of each answer.
type sink struct {
	deafConn
	last int // the sequence number that ends a reply
	salt chan uint64
}

func (s sink) WriteToUDPAddrPort(b []byte, to netip.AddrPort) (int, error) {
	s.WriteTrain(b, MaxDatagram, to)
	return len(b), nil
}

func (s sink) WriteTrain(train []byte, size int, _ netip.AddrPort) bool {
	if p, err := decodePiece(train[(len(train)-1)/size*size:]); err != nil || p.seq == s.last {
		s.salt <- p.salt
	}
	return true
}

// BenchmarkAnswer counts a peer's own work for a call, without system calls or waking. Run it with -cpu 1.
func BenchmarkAnswer(b *testing.B) {
	for _, c := range []struct {
		name           string
		size           int
		stranger, busy bool
	}{
		{name: "busy", size: 130_000, stranger: true, busy: true},
		{name: "short", size: 100},
		{name: "short to a stranger", size: 100, stranger: true},
		{name: "130 KB", size: 130_000},
		{name: "130 KB to a stranger", size: 130_000, stranger: true},
	} {
		b.Run(c.name, func(b *testing.B) {
			conn, body := sink{deafConn{closed: make(chan struct{})}, 0, make(chan uint64, 1)}, make([]byte, c.size)
			if total := pieces(c.size); total > shortPieces {
				conn.last = firstSpare + sparesFor(total, 0) - 1
			}
			e := New(conn, Config{Handler: HandlerFunc(func(context.Context, Request) Response { return Response{Body: body, Class: Client} })})
			defer e.Close()
			from := netip.MustParseAddrPort("127.0.0.1:1")
			ask := askPacket{caller: e.exchange.public, token: e.server.mint(from), class: Client, flags: flagLong, window: maxFirstWindow}
			e.server.mu.Lock()
			e.server.sender.link = uplink{limit: math.MaxInt32, speed: math.MaxInt32, count: 1, tally: tally{start: time.Now().Add(time.Hour)}}
			if c.busy {
				e.server.handling.free = 0
			}
			e.server.mu.Unlock()
			rand.Read(ask.caller[:])
			for call := callID(0); b.Loop(); call++ {
				if c.stranger {
					binary.BigEndian.PutUint64(ask.caller[:], uint64(call))
				}
				e.dispatch(ask.encode(call, 100), from)
				if salt := <-conn.salt; c.size > MaxDatagram && !c.busy {
					e.dispatch(feedback{salt: salt, latest: noPiece}.encode(typeDone, call), from)
				}
			}
		})
	}
}
