package holdings

import (
	"net/netip"
	"time"

	"github.com/larchain/tracewell/internal/base/recent"
	"github.com/larchain/tracewell/internal/proof/item"
)

const (
	// Plenty is the number of copies at which a block counts as stored. Pulls of shards with as many all rank alike.
	Plenty = 5
	// backlog is how much of the line's time may be booked for a pull to be answered.
	// It covers a puller's round trip and its write, so the line does not stand idle.
	backlog = time.Second
	// A faster line is treated as one of this many bytes a second. That bounds the
	// memory, and the harm from an estimate that was made before the line got slower.
	backlogSpeed = 2 << 20
	// sentFor is how long a shard that was sent counts as one more copy. Its puller has been heard from by then.
	sentFor = time.Minute
)

// A Demand is a pull, as far as its rank goes.
type Demand struct {
	From  netip.AddrPort
	Shard item.Shard
	// Copies is how many the holder knows of, and Size the bytes of its own. The puller's word counts for nothing.
	Copies int
	Size   int64
	// Mirror is the puller's word, which can only lower its rank.
	Mirror bool
}

// An Uplink decides which pulls a holder's line is spent on. It does no I/O.
//
// A pull of a scarce shard ranks by its copies, counting one for each other peer
// that has lately been sent some. A peer that has had a shard twice over ranks
// last. A pull is refused while the line is taken by one of a better rank. So a
// last holder sends each shard once, to one peer, before it sends any twice, and
// a liar that pulls without end wastes two copies' worth.
type Uplink struct {
	// owed is the bytes that the line had yet to send at owedAt.
	owed   float64
	owedAt time.Time
	// Pulls that rank worse than rank are kept off until rankUntil.
	rank      int
	rankUntil time.Time
	sent      *recent.Map[item.Shard, []sending]
}

// A sending is what one peer has lately had of a shard.
type sending struct {
	to    netip.AddrPort
	bytes int64
	until time.Time
}

// lookUp returns a pull's rank, and the shard's sendings with the puller's last.
func (u *Uplink) lookUp(now time.Time, d Demand) (int, []sending) {
	const shards, pullers = 512, 4 * item.Copies
	if u.sent == nil {
		u.sent = recent.New[item.Shard, []sending](shards)
	}
	old, _ := u.sent.Get(d.Shard)
	own := sending{to: d.From}
	var others []sending
	for _, s := range old[max(len(old)-pullers, 0):] {
		if s.until.After(now) && s.to == own.to {
			own = s
		} else if s.until.After(now) {
			others = append(others, s)
		}
	}
	rank := Plenty
	if own.bytes > 2*d.Size+PullSize {
		rank++
	} else if d.Copies < Plenty {
		rank = min(d.Copies+len(others), Plenty-1)
	}
	return rank, append(others, own)
}

// Admits reports whether a line should take a pull now, given its speed in bytes
// a second and the bytes in its queue. The speed is an estimate that may be
// twice too high, and pullers can keep bytes queued by taking them slowly. So
// the queue is believed for as long as a third of the speed would explain it.
func (u *Uplink) Admits(now time.Time, speed, queued int, d Demand) bool {
	speed = min(speed, backlogSpeed)
	u.owed, u.owedAt = min(max(u.owed-now.Sub(u.owedAt).Seconds()*float64(speed)/3, 0), float64(queued)), now
	rank, sendings := u.lookUp(now, d)
	if rank > u.rank && now.Before(u.rankUntil) {
		return false
	}
	room := backlog.Seconds() * float64(speed)
	if d.Mirror { // which is never worth a scarce shard's line, and leaves room for a durable copy
		return d.Copies >= Plenty && u.owed <= room/4
	}
	// A scarce shard that has been begun is finished first, so that it can be passed on.
	if had := sendings[len(sendings)-1].bytes; rank < Plenty && (had == 0 || had > d.Size) {
		room /= 3
	}
	booked := u.owed > room
	if booked && rank < u.rank { // the line is kept for when it asks again
		u.rank, u.rankUntil = rank, u.drained(speed).Add(backlog)
	}
	return !booked
}

func (u *Uplink) drained(speed int) time.Time {
	return u.owedAt.Add(time.Duration(u.owed / float64(max(speed, 1)) * float64(time.Second)))
}

// Book notes the reply to a pull that has just been admitted.
func (u *Uplink) Book(now time.Time, speed int, d Demand, bytes int) {
	rank, sendings := u.lookUp(now, d)
	u.owed += float64(bytes)
	own, sent := &sendings[len(sendings)-1], u.drained(speed)
	own.bytes, own.until = own.bytes+int64(bytes), sent.Add(sentFor)
	u.sent.Put(d.Shard, sendings)
	// The line waits a moment, and on a slow line longer, for the rest of a long shard to be asked for.
	if u.rank, u.rankUntil = rank, sent; bytes >= PullSize/2 && own.bytes < d.Size {
		u.rankUntil = sent.Add(max(backlog/2, sent.Sub(now)/8))
	}
}
