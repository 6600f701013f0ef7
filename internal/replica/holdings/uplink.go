package holdings

import (
	"net/netip"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
)

const (
	// normalRank is the rank of a pull of a shard that is not scarce. Lower
	// ranks go first. Each count of copies up to item.Quorum has two below
	// this: one for pullers that pass audits, and one for the rest.
	normalRank = 2 * (item.Quorum + 1)
	// backlog is how much sending time may already be booked when a pull is
	// admitted. It covers a puller's round trip and its write, so the link does
	// not stand idle.
	backlog = time.Second
	// A faster link is treated as one of backlogSpeed bytes a second. That
	// bounds the memory, and the harm from an estimate that was made before the
	// link got slower.
	backlogSpeed = 2 << 20
	// sentFor is how long items that were sent count as one more copy. By then
	// the puller's own claim shows them.
	sentFor = time.Minute
	// askingGap is the longest that a refused puller of a scarce shard waits
	// before it asks again, with time for its listing.
	askingGap = 12 * time.Second
	// maxSent bounds the pulls that are remembered: enough small ones to fill
	// sentFor at backlogSpeed.
	maxSent = 1024
)

// A Demand is a pull, with what this peer knows of its shard and its sender.
// Nothing that the puller says can improve its rank.
type Demand struct {
	Pull
	From netip.AddrPort
	// Copies is how many hosts seem to have the shard, and Passing says that
	// the puller passes this peer's audits.
	Copies  int
	Passing bool
}

// An Uplink decides which pulls a holder's upload bandwidth is spent on. It
// does no I/O.
//
// A pull of a scarce shard is ranked by the copies of its items, counting one
// more for each peer that has lately been sent them. Among equals, a puller
// that passes audits goes first, and for it only what went to other passing
// peers counts. A peer that asks for the same items again goes last. A pull is
// refused while the link is reserved for a better rank. So a last holder sends
// each item once, to a peer that will pass it on, before it sends any item
// twice.
type Uplink struct {
	// booked is the bytes that the link had yet to send at bookedAt.
	booked   float64
	bookedAt time.Time
	// Pulls that rank worse than rank are refused until rankUntil.
	rank      int
	rankUntil time.Time
	// passingAsked is when a peer that passes audits last sent a pull of each
	// scarce rank.
	passingAsked [normalRank]time.Time
	sent         []sentPull // oldest first
	rescues      Rescues
}

// Rescues says when an uplink is done with scarce shards. Element n is the end
// of its last reservation for a passing peer's pull of a shard with at most n
// copies.
type Rescues [item.Quorum]time.Time

// A sentPull is a pull that has lately been answered.
type sentPull struct {
	Demand
	// The link will have sent the reply at ends. After a scarce shard's pull,
	// it waits until reservedUntil for another.
	ends, reservedUntil time.Time
	// code is the bytes of the reply's blobs that the puller has yet to ask
	// for. They count as booked if it asks for more by askBy. By sentBy, even a
	// third of the link's speed would have sent them all.
	code          int
	askBy, sentBy time.Time
}

// counts reports whether the items that were sent still count as one more copy.
func (s *sentPull) counts(now time.Time) bool { return now.Sub(s.ends) < sentFor }

// mayBeCounted reports whether the puller of s has finished, and is probably
// among d.Copies already, although deaths have kept that count from rising. It
// must then not be counted twice.
func (u *Uplink) mayBeCounted(now time.Time, s sentPull, d Demand) bool {
	return 1 < d.Copies && d.Copies <= s.Copies && !slices.ContainsFunc(u.sent, func(later sentPull) bool {
		return later.From == s.From && later.overlaps(d.Pull) && now.Sub(later.ends) <= askingGap
	})
}

// rankOf returns a pull's rank, of which lower is better, and whether its
// puller has already been sent some of the shard.
func (u *Uplink) rankOf(now time.Time, d Demand) (rank int, begun bool) {
	copies, sendings := d.Copies, 0
	for _, s := range u.sent {
		if !s.overlaps(d.Pull) || !s.counts(now) {
			continue
		}
		begun = begun || s.From == d.From
		switch {
		case !s.repeats(d.Pull):
		case s.From == d.From:
			return normalRank + 1, false
		case u.mayBeCounted(now, s, d):
			begun = begun || d.Passing
		case s.Passing || !d.Passing:
			if sendings++; s.Copies+sendings > copies { // Otherwise d.Copies includes that puller already.
				copies++
			}
		}
	}
	if d.Copies >= item.Quorum {
		return normalRank, false
	}
	if rank = 2 * min(copies, item.Quorum); !d.Passing {
		rank++
	}
	return rank, begun
}

// Admit decides whether to answer a pull now, given the link's speed in bytes a
// second and the bytes in its queue. The speed is an estimate that may be twice
// too high, and pullers can keep bytes queued by reading slowly. So queued
// bytes count only for as long as a third of the speed would take to send them.
func (u *Uplink) Admit(now time.Time, speed, queued int, d Demand) bool {
	speed = min(speed, backlogSpeed)
	u.booked, u.bookedAt = min(max(u.booked-now.Sub(u.bookedAt).Seconds()*float64(speed)/3, 0), float64(queued)), now
	u.booked = max(u.booked, u.pendingCode(now, speed))
	u.rerankLast(now, d)
	rank, begun := u.rankOf(now, d)
	if d.Passing && !d.Mirror && rank < normalRank {
		u.passingAsked[rank] = now
	}
	if rank > u.rank && now.Before(u.rankUntil) {
		return false
	}
	room := backlog.Seconds() * float64(speed)
	if d.Mirror { // A mirror never gets a scarce shard, and leaves room for a durable copy's pull.
		return d.Copies >= item.Quorum && u.booked <= room/4
	}
	// A scarce shard that has been begun is finished first, so that it can be passed on.
	if rank < normalRank && !begun {
		room /= 3
	}
	booked := u.booked > room
	if booked && rank < u.rank { // Reserve the link for when this puller asks again.
		ends := u.drained(speed) // on a slow link, ten seconds from now
		u.rank, u.rankUntil = rank, ends.Add(max(backlog, ends.Sub(now)/4))
	}
	return !booked
}

// Affords decides whether to send an admitted pull's reply, now that its size
// is known. The link falls idle between the tries of pullers that pass audits.
// Any other peer may never pass the items on, so it may fill such a gap, but
// not with a reply that would keep a better puller waiting.
func (u *Uplink) Affords(now time.Time, speed int, d Demand, bytes int) bool {
	rank, _ := u.rankOf(now, d)
	lately := now.Add(-min(timeFor(float64(bytes), speed)/2, askingGap))
	return d.Passing || !slices.ContainsFunc(u.passingAsked[:min(rank, normalRank)], lately.Before)
}

func (u *Uplink) drained(speed int) time.Time {
	return u.bookedAt.Add(timeFor(u.booked, speed))
}

func timeFor(bytes float64, speed int) time.Duration {
	return time.Duration(bytes / float64(max(speed, 1)) * float64(time.Second))
}

// Book records the reply to a pull that has just been admitted, and reserves
// the link until it is sent.
func (u *Uplink) Book(now time.Time, speed int, d Demand, bytes int) {
	rank, _ := u.rankOf(now, d)
	u.booked += float64(bytes)
	ends := u.drained(speed)
	u.sent = slices.DeleteFunc(u.sent[max(len(u.sent)+1-maxSent, 0):], func(s sentPull) bool { return !s.counts(now) })
	// The reservation outlasts the reply by a moment, and by more on a slow
	// link.
	u.sent = append(u.sent, sentPull{
		Demand: d, ends: ends, reservedUntil: ends.Add(max(backlog/2, ends.Sub(now)/4)), sentBy: now.Add(3 * ends.Sub(now)),
	})
	u.reserve(rank, d.Copies)
}

// NoteCode records how many of the bytes just booked are blobs, which the
// puller must ask for separately.
func (u *Uplink) NoteCode(bytes int) { u.sent[len(u.sent)-1].code = bytes }

// SendCode notes a reply with blobs, and whether its puller is likely to ask for more. It returns the pull that named them, if any did.
func (u *Uplink) SendCode(now time.Time, speed int, to netip.AddrPort, bytes int, more bool) (Demand, bool) {
	for i := len(u.sent) - 1; i >= 0; i-- {
		if s := &u.sent[i]; s.From == to && s.code > 0 {
			if s.code, s.askBy = s.code-bytes, now; more {
				s.askBy = now.Add(3*timeFor(float64(bytes), speed) + backlog)
			}
			return s.Demand, true
		}
	}
	return Demand{}, false
}

// pendingCode returns the bytes of blobs that pullers are about to ask for,
// which no queue shows yet.
func (u *Uplink) pendingCode(now time.Time, speed int) (bytes float64) {
	for _, s := range u.sent {
		if now.Before(s.askBy) {
			bytes += max(min(float64(s.code), s.sentBy.Sub(now).Seconds()*float64(speed)/3), 0)
		}
	}
	return bytes
}

// reserve keeps pulls that rank worse than rank off the link, until the last
// booked pull is done. copies is how many that pull's shard has.
func (u *Uplink) reserve(rank, copies int) {
	last := &u.sent[len(u.sent)-1]
	if u.rank, u.rankUntil = rank, last.ends; rank < normalRank {
		u.rankUntil = last.reservedUntil
		for ; last.Passing && copies < item.Quorum; copies++ {
			u.rescues[copies] = u.rankUntil
		}
	}
}

// rerankLast ranks the last booked pull again, if d shows that the same shard
// has lost copies since. On a slow link that is usual, and a second pull of the
// same items would otherwise outrank the rest of the shard.
func (u *Uplink) rerankLast(now time.Time, d Demand) {
	if len(u.sent) == 0 {
		return
	}
	last := &u.sent[len(u.sent)-1]
	if !last.overlaps(d.Pull) || d.Copies >= last.Copies || !now.Before(last.reservedUntil) {
		return
	}
	rest := Demand{Pull{Shard: d.Shard, Grain: d.Grain}, last.From, d.Copies, last.Passing}
	if rank, _ := u.rankOf(now, rest); rank < u.rank {
		u.reserve(rank, d.Copies)
	}
}

// Rescues returns until when the link is reserved for scarce shards.
func (u *Uplink) Rescues() Rescues { return u.rescues }
