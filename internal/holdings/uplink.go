package holdings

import (
	"net/netip"
	"time"

	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/recent"
)

const (
	// Plenty is the number of copies at which a block counts as stored. Pulls of shards with as many all rank alike.
	Plenty = 5
	// backlog is how much of the line's time may be booked for a pull to be answered.
	// It covers a puller's round trip and its write, so the line does not stand idle.
	backlog = time.Second
	// A faster line gets no longer a backlog than one of this many bytes a second, which bounds the memory.
	backlogSpeed = 3 << 20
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
}

// An Uplink decides which pulls a holder's line is spent on. It does no I/O.
//
// A pull ranks by the copies of its shard, counting what has just been sent and,
// unless it is from the shard's latest puller, the copy that that one is making.
// A pull is refused while the line is sending one of a better rank. So a last
// holder sends each shard once, to one peer, before it sends any twice; and since
// its line is never kept for a puller that has stopped, liars can only take their share.
type Uplink struct {
	// owed is the bytes that the line had yet to send at owedAt. It is not kept
	// as a time, so that it stays right when the speed turns out lower.
	owed   float64
	owedAt time.Time
	// rank is that of the last pull, which keeps worse ones off until rankUntil.
	rank      int
	rankUntil time.Time
	sent      *recent.Map[item.Shard, sending]
}

// A sending is what has lately gone out of a scarce shard.
type sending struct {
	to    netip.AddrPort
	bytes int64
	until time.Time
}

func (u *Uplink) rankOf(now time.Time, d Demand) (int, sending) {
	const scarceShards = 1024
	if u.sent == nil {
		u.sent = recent.New[item.Shard, sending](scarceShards)
	}
	s, _ := u.sent.Get(d.Shard)
	if now.After(s.until) {
		return min(d.Copies, Plenty), sending{}
	}
	rank := d.Copies + int(s.bytes/max(d.Size, 1))
	if s.to != d.From {
		rank++
	}
	return min(rank, Plenty), s
}

// Admits reports whether a line of some speed, in bytes a second, should take a pull now.
func (u *Uplink) Admits(now time.Time, speed int, d Demand) bool {
	u.owed, u.owedAt = max(u.owed-now.Sub(u.owedAt).Seconds()*float64(speed), 0), now
	rank, _ := u.rankOf(now, d)
	return u.owed <= backlog.Seconds()*float64(min(speed, backlogSpeed)) && (rank <= u.rank || !now.Before(u.rankUntil))
}

// Book notes the reply to a pull that was admitted.
func (u *Uplink) Book(now time.Time, speed int, d Demand, bytes int) {
	rank, s := u.rankOf(now, d)
	u.owed += float64(bytes)
	sent := now.Add(time.Duration(u.owed / float64(max(speed, 1)) * float64(time.Second)))
	// The line waits a moment, and on a slow line longer, for the rest of a long shard to be asked for.
	if u.rank, u.rankUntil = rank, sent; bytes >= PullSize/2 && s.bytes+int64(bytes) < d.Size {
		u.rankUntil = sent.Add(max(backlog/2, sent.Sub(now)/8))
	}
	if d.Copies < Plenty {
		u.sent.Put(d.Shard, sending{d.From, s.bytes + int64(bytes), sent.Add(sentFor)})
	}
}
