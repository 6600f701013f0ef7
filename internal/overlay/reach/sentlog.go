package reach

import (
	"hash/maphash"
	"net/netip"
	"sync/atomic"
	"time"
)

// A SentLog remembers when this peer last sent to each IP address, and so whom
// a router in front of it would let in. Addresses may share an entry, which can
// only make one look called that was not. It is safe for concurrent use.
type SentLog struct {
	seed  maphash.Seed
	start time.Time
	// last holds seconds since start, plus one, or zero for never. A peer at
	// full load sends to some 200 addresses in a router's memory.
	last [4096]atomic.Int32
}

// NewSentLog returns an empty log.
func NewSentLog() *SentLog { return &SentLog{seed: maphash.MakeSeed(), start: time.Now()} }

// Record notes that a datagram goes to an address. It is a [transport.Config.OnSend].
func (l *SentLog) Record(to netip.Addr) { l.entry(to).Store(l.now()) }

// QuietFor reports whether nothing has gone to an address for so long.
func (l *SentLog) QuietFor(to netip.Addr, d time.Duration) bool {
	last := l.entry(to).Load()
	return last == 0 || time.Duration(l.now()-last)*time.Second > d
}

// compare orders addresses by when something last went to them.
func (l *SentLog) compare(a, b netip.Addr) int { return int(l.entry(a).Load() - l.entry(b).Load()) }

func (l *SentLog) now() int32 { return int32(time.Since(l.start)/time.Second) + 1 }

func (l *SentLog) entry(to netip.Addr) *atomic.Int32 {
	return &l.last[maphash.Comparable(l.seed, to.As16())%uint64(len(l.last))]
}
