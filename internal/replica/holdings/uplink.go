package holdings

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
)

const (
	// plentiful is their rank. Each count of copies has two before it, up to the item.Quorum that a scarce shard's items reach by being sent.
	plentiful = 2 * (item.Quorum + 1)
	// backlog is how much of the line's time may be booked for a pull to be answered.
	// It covers a puller's round trip and its write, so the line does not stand idle.
	backlog = time.Second
	// A faster line is treated as one of this many bytes a second. That bounds the
	// memory, and the harm from an estimate that was made before the line got slower.
	backlogSpeed = 2 << 20
	// sentFor is how long items that were sent count as one more copy. Their puller has been heard from by then.
	sentFor = time.Minute
	// askingGap is the longest that a refused puller of a scarce shard waits, with time for its listing.
	askingGap = 12 * time.Second
	// maxSent bounds the pulls that are remembered: sentFor of a line at backlogSpeed, in small ones.
	maxSent = 1024
)

// A Demand is a pull, and what its holder knows of it. The puller's word can only lower its rank.
type Demand struct {
	Pull
	From netip.AddrPort
	// Copies is how many hosts seem to have the shard, and Sound says that the puller passes this peer's audits.
	Copies int
	Sound  bool
	// Partners says the same of each partner, as it stands now.
	Partners map[netip.AddrPort]bool
}

// distrusts reports whether a peer is known not to be sound now.
func (d Demand) distrusts(peer netip.AddrPort) bool {
	sound, known := d.Partners[peer]
	return known && !sound
}

// An Uplink decides which pulls a holder's line is spent on. It does no I/O.
//
// A pull of a scarce shard ranks by the copies of its items, counting one for each
// other peer that has lately been sent them. Among equals a sound puller goes first,
// and for it only what went to sound peers counts. A peer that asks for the same
// items again goes last, unless it goes on inside one or has lost a short reply. A pull is refused while the line is taken by one of a better
// rank. So a last holder sends each item once, to a peer that will pass it on, before it sends any twice.
type Uplink struct {
	// owed is the bytes that the line had yet to send at owedAt.
	owed   float64
	owedAt time.Time
	// Until queuedBy, a long reply that has been booked may have yet to show in the queue.
	queuedBy time.Time
	// Pulls that rank worse than rank are kept off until rankUntil.
	rank      int
	rankUntil time.Time
	// soundAsked is when a sound peer last asked for a pull of each scarce rank.
	soundAsked [plentiful]time.Time
	sent       []sending // oldest first
	rescues    Rescues
}

// Rescues says, for each scarce count of copies, until when a line is or was
// taken by sound peers' pulls of shards with no more than so many.
type Rescues [item.Quorum]time.Time

// A sending is a pull that has lately been answered.
type sending struct {
	Demand
	// began is when the line was first booked for these items and this puller.
	began       time.Time
	bytes, rank int
	// goneAt is when its reply was first found to have left the queue, whole or not.
	goneAt time.Time
	// The line has sent it at ends. If it is scarce, the line waits until keptUntil for more that is.
	ends, keptUntil time.Time
	// code is the bytes of its blobs that have yet to be asked for. They take the line as the reply does, if the puller
	// asks for more by asking. At owing even a third of the line's speed would have sent them all.
	code          int
	asking, owing time.Time
}

// counts reports whether its items still pass for one more copy.
func (s *sending) counts(now time.Time) bool { return now.Sub(s.ends) < sentFor }

// isResumedBy reports whether it was lost, or it broke off and its puller has come far enough to keep the line: at a sixth of its speed.
func (s *sending) isResumedBy(now time.Time, speed int, d Demand) bool {
	return s.From == d.From && s.shares(d) && (s.mayBeLost(now, d) || now.Sub(s.began) < 6*timeFor(float64(d.Bookmarks.Longest()), speed))
}

// mayBeLost reports whether its puller's demand may be the same call. The transport keeps no short reply, and has the request served again.
func (s *sending) mayBeLost(now time.Time, d Demand) bool {
	return s.bytes-s.code <= transport.ShortReply && slices.Equal(s.Blocks, d.Blocks) && s.Skip == d.Skip && now.Sub(s.began) < transport.MaxSilence
}

// mayBeResumed reports whether it is long, and has only just ended.
func (s *sending) mayBeResumed(now time.Time, speed int) bool {
	return timeFor(float64(s.Bookmarks.Longest()+s.bytes), speed) > sentFor && now.Sub(s.goneAt) < askingGap
}

func (s *sending) shares(d Demand) bool { return s.overlaps(d.Pull) && s.repeats(d.Pull) }

// mayBeCounted reports whether a puller has finished, and is likely
// to be among a later demand's copies, though deaths have kept their count from rising.
func (u *Uplink) mayBeCounted(now time.Time, s sending, d Demand) bool {
	return 1 < d.Copies && d.Copies <= s.Copies && !slices.ContainsFunc(u.sent, func(later sending) bool {
		return later.From == s.From && later.overlaps(d.Pull) && now.Sub(later.ends) <= askingGap
	})
}

// rankOf returns a pull's rank, of which lower is better, and whether its puller has begun on the shard.
func (u *Uplink) rankOf(now time.Time, speed int, d Demand) (rank int, begun bool) {
	copies, sendings := d.Copies, 0
	for _, s := range u.sent {
		if !s.overlaps(d.Pull) || !s.counts(now) {
			continue
		}
		begun = begun || s.From == d.From
		switch {
		case !s.repeats(d.Pull), s.isResumedBy(now, speed, d):
		case s.From == d.From:
			return plentiful + 1, false
		case u.mayBeCounted(now, s, d):
			begun = begun || d.Sound
		case d.Partners[s.From], s.Sound && !d.distrusts(s.From), !d.Sound:
			if sendings++; s.Copies+sendings > copies { // or it has been counted since
				copies++
			}
		}
	}
	if d.Copies >= item.Quorum {
		return plentiful, false
	}
	if rank = 2 * min(copies, item.Quorum); !d.Sound {
		rank++
	}
	return rank, begun
}

// Admit decides whether a line takes a pull now, given its speed in bytes
// a second and the bytes in its queue. The speed is an estimate that may be
// twice too high, and pullers can keep bytes queued by taking them slowly. So
// the queue is believed for as long as a third of the speed would explain it.
func (u *Uplink) Admit(now time.Time, speed, queued int, d Demand) bool {
	speed = min(speed, backlogSpeed)
	if now.Before(u.queuedBy) {
		last := &u.sent[len(u.sent)-1]
		queued = max(queued, last.bytes-last.code)
	}
	u.owed, u.owedAt = min(max(u.owed-now.Sub(u.owedAt).Seconds()*float64(speed)/3, 0), float64(queued)), now
	if u.owed = max(u.owed, u.unasked(now, speed)); u.owed == 0 {
		u.cutShort(now)
	}
	u.recount(now, speed, d)
	rank, begun := u.rankOf(now, speed, d)
	if d.Sound && !d.Mirror && rank < plentiful {
		u.soundAsked[rank] = now
	}
	if len(u.sent) > 0 && !d.Mirror && u.sent[len(u.sent)-1].isResumedBy(now, speed, d) && rank/2 <= u.rank/2 {
		return true // the line is booked for this very item
	}
	begunByAnother := func(s sending) bool {
		return s.From != d.From && s.rank <= rank && s.mayBeResumed(now, speed) && s.shares(d)
	}
	if rank > u.rank && now.Before(u.rankUntil) || slices.ContainsFunc(u.sent, begunByAnother) {
		return false
	}
	room := backlog.Seconds() * float64(speed)
	if d.Mirror { // which is never worth a scarce shard's line, and leaves room for a durable copy
		return d.Copies >= item.Quorum && u.owed <= room/4
	}
	// A scarce shard that has been begun is finished first, so that it can be passed on.
	if rank < plentiful && !begun {
		room /= 3
	}
	booked := u.owed > room
	if booked && rank < u.rank { // the line is kept for when it asks again
		ends := u.drained(speed) // from a slow line, that may be ten seconds later
		u.rank, u.rankUntil = rank, ends.Add(max(backlog, ends.Sub(now)/4))
	}
	return !booked
}

// Displaced returns the puller whose reply would take the line for long, and must give way. It can go on later.
// One that has three other sources gives way to a last copy. One that may pass nothing on gives way to a sound puller, until it is half done.
func (u *Uplink) Displaced(now time.Time, speed, queued int, d Demand) (netip.AddrPort, bool) {
	if len(u.sent) == 0 || d.Mirror {
		return netip.AddrPort{}, false
	}
	last := &u.sent[len(u.sent)-1]
	rank, _ := u.rankOf(now, speed, d)
	left := last.ends.Sub(now)
	unsent := max(left, timeFor(float64(min(queued, last.bytes)), speed)) // a booking can end before its reply does
	hasPlenty := d.Copies <= 1 && rank/2 <= 1 && last.Copies >= item.Quorum-1 && !last.overlaps(d.Pull) && unsent > 2*backlog
	mayWaste := d.Sound && rank < plentiful && d.distrusts(last.From) && left > max(askingGap, now.Sub(last.began))
	return last.From, rank <= u.rank && (hasPlenty || mayWaste)
}

// Affords decides whether the line takes a pull that it has admitted, now that its size is known. A line falls
// idle between the tries of sound pullers. A peer that may pass nothing on can fill such a gap, but not stretch it.
func (u *Uplink) Affords(now time.Time, speed int, d Demand, bytes int) bool {
	rank, _ := u.rankOf(now, speed, d)
	lately := now.Add(-min(timeFor(float64(bytes), speed)/2, askingGap))
	return d.Sound || !slices.ContainsFunc(u.soundAsked[:min(rank, plentiful)], lately.Before)
}

// cutShort ends the bookings of an idle line, whose replies have broken off, as soon as a puller that is alive would be back.
func (u *Uplink) cutShort(now time.Time) {
	by := now.Add(askingGap)
	cut := func(t *time.Time) {
		if t.After(by) {
			*t = by
		}
	}
	cut(&u.rankUntil)
	for i := range u.sent {
		s := &u.sent[i]
		s.goneAt = cmp.Or(s.goneAt, now)
		cut(&s.ends)
		cut(&s.keptUntil)
	}
	for i := range u.rescues {
		cut(&u.rescues[i])
	}
}

func (u *Uplink) drained(speed int) time.Time {
	return u.owedAt.Add(timeFor(u.owed, speed))
}

func timeFor(bytes float64, speed int) time.Duration {
	return time.Duration(bytes / float64(max(speed, 1)) * float64(time.Second))
}

// Book notes the reply to a pull that has just been admitted.
func (u *Uplink) Book(now time.Time, speed int, d Demand, bytes int) {
	rank, _ := u.rankOf(now, speed, d)
	began := now
	u.sent = slices.DeleteFunc(u.sent[max(len(u.sent)+1-maxSent, 0):], func(s sending) bool {
		resumed := s.isResumedBy(now, speed, d)
		if resumed {
			began, u.owed = s.began, max(u.owed-float64(s.bytes), 0)
		}
		return resumed || !s.counts(now)
	})
	u.owed += float64(bytes)
	ends := u.drained(speed)
	if ends.Sub(now) > askingGap {
		u.queuedBy = now.Add(backlog / 4)
	}
	// It waits a moment, and a slow line longer.
	u.sent = append(u.sent, sending{
		Demand: d, began: began, bytes: bytes, rank: rank, ends: ends, keptUntil: ends.Add(max(backlog/2, ends.Sub(now)/4)), owing: now.Add(3 * ends.Sub(now)),
	})
	u.keep(rank, d.Copies)
}

// NameCode notes how many of the bytes that have just been booked are code, which the reply only names.
func (u *Uplink) NameCode(bytes int) { u.sent[len(u.sent)-1].code = bytes }

// SendCode notes a reply with blobs, and whether its puller is likely to ask for more. It returns the pull that named them, if any did.
func (u *Uplink) SendCode(now time.Time, speed int, to netip.AddrPort, bytes int, more bool) (Demand, bool) {
	for i := len(u.sent) - 1; i >= 0; i-- {
		if s := &u.sent[i]; s.From == to && s.code > 0 {
			if s.code, s.asking, u.queuedBy = s.code-bytes, now, now; more {
				s.asking = now.Add(3*timeFor(float64(bytes), speed) + backlog)
			}
			return s.Demand, true
		}
	}
	return Demand{}, false
}

// unasked returns the bytes of code that pullers are about to ask for, which no queue shows.
func (u *Uplink) unasked(now time.Time, speed int) (bytes float64) {
	for _, s := range u.sent {
		if now.Before(s.asking) {
			bytes += max(min(float64(s.code), s.owing.Sub(now).Seconds()*float64(speed)/3), 0)
		}
	}
	return bytes
}

// keep holds the line for the last pull that was booked, at a rank. Its shard has so many copies.
func (u *Uplink) keep(rank, copies int) {
	last := &u.sent[len(u.sent)-1]
	if u.rank, u.rankUntil = rank, last.ends; rank < plentiful {
		u.rankUntil = last.keptUntil
		for ; last.Sound && copies < item.Quorum; copies++ {
			u.rescues[copies] = u.rankUntil
		}
	}
}

// recount ranks the last pull again, if a new one shows that their shard has lost copies since. On a
// slow line that is usual, and a second pull of the same items would otherwise outrank the rest of the shard.
func (u *Uplink) recount(now time.Time, speed int, d Demand) {
	if len(u.sent) == 0 {
		return
	}
	last := &u.sent[len(u.sent)-1]
	if !last.overlaps(d.Pull) || d.Copies >= last.Copies || !now.Before(last.keptUntil) {
		return
	}
	rest := Demand{Pull{Shard: d.Shard, Grain: d.Grain}, last.From, d.Copies, last.Sound, d.Partners}
	if rank, _ := u.rankOf(now, speed, rest); rank < u.rank {
		u.keep(rank, d.Copies)
	}
}

// pullers returns a test for those that have lately been answered.
func (u *Uplink) pullers() func(netip.AddrPort) bool {
	answered := map[netip.AddrPort]bool{}
	for _, s := range u.sent {
		answered[s.From] = true
	}
	return func(addr netip.AddrPort) bool { return answered[addr] }
}

// Rescues returns those of the line.
func (u *Uplink) Rescues() Rescues { return u.rescues }
