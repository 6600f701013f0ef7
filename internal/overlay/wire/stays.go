package wire

import (
	"encoding/binary"
	"time"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/hint"
)

// TypeStays is the whole of a request for the stays of the peers round the one that is asked.
const TypeStays Type = 0x0a

const (
	// MaxStays bounds a list of stays.
	MaxStays = 256
	// MaxStaysSize bounds its bytes.
	MaxStaysSize = 2 + 56*MaxStays
	// Any earlier time is sent as oldestStay ago.
	oldestStay = 48 * time.Hour
)

// A Stay says when a peer was there, and what it last said of itself.
type Stay struct {
	hint.Entry
	// Met and Heard are when it first and last answered. Gone is when it was missed, or zero.
	Met, Heard, Gone time.Time
	// Away is a gap in the stay, or zero.
	Away Absence
}

// An Absence lasts from when a peer was missed until it answered again.
type Absence struct{ From, Until time.Time }

// AppendStays appends a list, with its times as ages, so that clocks need not agree.
func AppendStays(b []byte, stays []Stay, now time.Time) []byte {
	b = binary.AppendUvarint(b, uint64(len(stays)))
	for _, s := range stays {
		b = s.Append(appendContact(b, s.Contact))
		for _, at := range [...]time.Time{s.Met, s.Heard, s.Gone, s.Away.From, s.Away.Until} {
			var age int64
			if !at.IsZero() {
				age = 1 + min(max(now.Sub(at), 0), oldestStay).Milliseconds()
			}
			b = binary.AppendUvarint(b, uint64(age))
		}
	}
	return b
}

// DecodeStays reads what [AppendStays] wrote at about the time given.
func DecodeStays(b []byte, now time.Time) ([]Stay, error) {
	r := codec.NewReader(b)
	readTime := func() (at time.Time) {
		if age := r.Int(1 + int(oldestStay.Milliseconds())); age > 0 {
			at = now.Add(-time.Duration(age-1) * time.Millisecond)
		}
		return at
	}
	stays := make([]Stay, r.Int(MaxStays))
	for i := range stays {
		stays[i] = Stay{Entry: hint.Entry{Contact: readContact(r), Hint: hint.Read(r)}, Met: readTime(), Heard: readTime(), Gone: readTime()}
		stays[i].Away = Absence{From: readTime(), Until: readTime()}
	}
	if err := r.Finish(); err != nil {
		return nil, err
	}
	return stays, nil
}
