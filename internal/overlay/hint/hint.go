// Package hint says where peers are and how well they serve, so that a client can
// ask a few near ones instead of all who might hold an item.
//
// A hint decides only who is asked first, and where mirrors are kept. A false one
// costs time. It never changes an answer, nor where the durable copies go.
package hint

import (
	"cmp"
	"math"
	"time"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

// Size is the length of an encoded [Hint].
const Size = 5

// FindingLife is how long a node goes by its own finding that a peer fails, after it last dealt
// with that peer. By then tables have been renewed, and a fault that lasts shows in the peer's hint.
const FindingLife = 10 * time.Minute

// A Hint is what a table knows of a peer beside its address. The zero Hint knows nothing.
type Hint struct {
	Place  Place
	Uplink Speed
	// Settled is set once the peer holds the shards that it should.
	Settled bool
	// Spares is set while it has the spare copies of the regions that it lies in.
	Spares bool
	// Level says which mirrors it keeps. While Filling is set, other peers leave them to it, and clients do not ask for them.
	Level   Level
	Filling bool
	// Failing is set if its neighbours have found that it does not deliver, or is not where it says.
	Failing bool
}

// An Entry is a contact and its hint.
type Entry struct {
	transport.Contact
	Hint
}

// Sound reports whether the peer is expected to deliver the shards that are its.
func (h Hint) Sound() bool { return h.Settled && !h.Failing }

// Agrees reports whether two hints differ by no more than a peer's own may between two copies of a table.
func (h Hint) Agrees(other Hint) bool {
	return h == other || h.Settled == other.Settled && h.Spares == other.Spares && h.Level == other.Level && h.Filling == other.Filling && h.Failing == other.Failing &&
		max(h.Uplink, other.Uplink)-min(h.Uplink, other.Uplink) <= 2 &&
		h.Place.Agrees(other.Place)
}

const speedBits = 5

// The flags follow the uplink in a hint's last byte. With flagMirrors, the lowest bits of the axes are the level, modulo 8.
const (
	flagSettled = 1 << (speedBits + iota)
	flagMirrors
	flagFailing
)

// These are the lowest and the highest bit of the height.
const flagSpares, flagFilling = 1, 1 << 7

// Append appends the hint's [Size] bytes. A level above zero moves the place by up to 3 ms on each axis.
func (h Hint) Append(b []byte) []byte {
	flags, p := byte(h.Uplink), h.Place
	if h.Settled {
		flags |= flagSettled
	}
	if h.Failing {
		flags |= flagFailing
	}
	if h.Spares {
		p.height |= flagSpares
	}
	if h.Filling {
		p.height |= flagFilling
	}
	if h.Level > 0 {
		flags |= flagMirrors
		for i := range p.axes {
			p.axes[i] = p.axes[i]&^1 | int8(h.Level>>i&1)
		}
	}
	return append(b, byte(p.axes[0]), byte(p.axes[1]), byte(p.axes[2]), p.height, flags)
}

// From returns the hint that [Hint.Append] wrote. Any bytes are one.
func From(b [Size]byte) Hint {
	h := Hint{Uplink: Speed(b[4] % (1 << speedBits)), Settled: b[4]&flagSettled != 0, Failing: b[4]&flagFailing != 0}
	h.Spares, h.Filling = b[3]&flagSpares != 0, b[3]&flagFilling != 0
	if b[4]&flagMirrors != 0 {
		h.Level = cmp.Or(Level(b[0]&1|b[1]&1<<1|b[2]&1<<2), AllMirrors)
		b[0], b[1], b[2] = b[0]&^1, b[1]&^1, b[2]&^1
	}
	h.Place = Place{[3]int8{int8(b[0]), int8(b[1]), int8(b[2])}, b[3] &^ (flagSpares | flagFilling)}
	return h
}

// Read reads a hint.
func Read(r *codec.Reader) Hint {
	var b [Size]byte
	r.Fill(b[:])
	return From(b)
}

// A Speed is a link's, to within a fifth. Zero is unknown.
type Speed uint8

// slowest is the bytes a second of Speed 1. Each next is √2 times that, up to 4 Gbit/s.
const slowest = 16 << 10

// SpeedOf rounds so many bytes a second.
func SpeedOf(bytes int) Speed {
	if bytes <= 0 {
		return 0
	}
	return Speed(min(max(math.Round(2*math.Log2(float64(bytes)/slowest)), 0)+1, 1<<speedBits-1))
}

// Bytes returns the bytes a second, or zero if they are unknown.
func (s Speed) Bytes() int {
	if s == 0 {
		return 0
	}
	return int(slowest * math.Exp2(float64(s-1)/2))
}

// A Place is a point in network coordinates, as in Vivaldi (Dabek and others, 2004):
// three axes for the way between sites, and a height for a node's own access line.
// The frame is whatever the peers have settled on. The zero Place is unknown.
type Place struct {
	axes   [3]int8
	height uint8 // in ms: even, from 2 to 126
}

// axisUnit, in ms, lets the axes span twice the longest round trip on Earth.
const axisUnit = 3

// Known reports whether the place has been measured.
func (p Place) Known() bool { return p.height > 0 }

// Agrees reports whether two places are too close for the difference to matter.
func (p Place) Agrees(q Place) bool {
	return p.Known() == q.Known() && p.Apart(q)+millis(math.Abs(float64(p.height)-float64(q.height))) < Near/2
}

// Apart returns the round trip between two sites, without their access lines.
func (p Place) Apart(q Place) time.Duration { return millis(p.point().apart(q.point())) }

// RTT returns the round trip that two places predict, or zero unless both are known.
func (p Place) RTT(q Place) time.Duration {
	if !p.Known() || !q.Known() {
		return 0
	}
	return millis(p.point().rtt(q.point()))
}

func millis(ms float64) time.Duration { return time.Duration(ms * float64(time.Millisecond)) }

// A point is a place, in ms, before it is rounded.
type point struct {
	axes   [3]float64
	height float64
}

func (p Place) point() point {
	return point{[3]float64{axisUnit * float64(p.axes[0]), axisUnit * float64(p.axes[1]), axisUnit * float64(p.axes[2])}, float64(p.height)}
}

func (p point) place() (rounded Place) {
	for i, x := range p.axes {
		rounded.axes[i] = int8(min(max(math.Round(x/axisUnit), math.MinInt8), math.MaxInt8))
	}
	rounded.height = uint8(2 * min(max(math.Round(p.height/2), 1), math.MaxInt8/2))
	return rounded
}

func (p point) apart(q point) float64 {
	x, y, z := p.axes[0]-q.axes[0], p.axes[1]-q.axes[1], p.axes[2]-q.axes[2]
	return math.Sqrt(x*x + y*y + z*z)
}

func (p point) rtt(q point) float64 { return p.apart(q) + p.height + q.height }
