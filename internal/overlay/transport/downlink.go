package transport

import (
	"math"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// lineQueue is the traffic that a home router queues before it drops any.
	lineQueue = 100 * time.Millisecond
	// minDepth, in pieces, keeps pulls from being smaller than they are worth.
	minDepth = 16
	// recoveryTime is the time in which a pace that has been cut grows e-fold, which is 4% in a tallyTime.
	recoveryTime = 5 * time.Second
	// lossSpan is the replies over which a burst of losses is forgotten. Where 1% of packets are lost so, one in six meets a burst.
	lossSpan = 32
)

// A downlink shares the endpoint's own line among its calls. Replies that all come
// at once overflow a router or the socket, and then all end late. So a piece is booked
// before it is asked for, from a bucket that fills at the pace of the line, and calls that
// find it empty take turns. A peer that stalls has cost only the time of what it was asked for.
//
// Its lock is taken after a Stream's.
type downlink struct {
	limit  int // on the pace
	buffer int // bytes of full datagrams that the socket holds

	mu      sync.Mutex
	pace    int
	level   int // of the bucket, in bytes; negative after pieces that came unbooked
	filled  time.Time
	waiting []*booking
	queued  time.Time // when one last had to
	shares  shares
	timer   *time.Timer // for the first of them

	breaker breaker

	meter  speedometer
	steady speedometer   // of longer samples, while calls wait
	tally  tally         // of pieces that came, and were lost
	losers [2]netip.Addr // the last two hosts whose replies overflowed the line
	hosts  lossByHost    // in that tally
	cutAt  int           // the best speed kept up then or since, or zero
	// uncutAt is the speed of a burst that would show a faster line. The more uneven the line, the more its bursts vary.
	uncutAt int
	// losses is the most pieces that a reply has lately lost to noise. It fades with each reply.
	losses float64
}

// A booking is one call's place at a downlink, whose lock guards it.
type booking struct {
	stream  *Stream
	class   Class
	since   time.Time // when its turn began
	granted int       // pieces
	want    int       // pieces for which it waits, or zero
	bytes   int       // booked, and not yet come
}

func newDownlink(limit, buffer int) *downlink {
	if limit <= 0 {
		limit = math.MaxInt32
	}
	d := &downlink{limit: limit, buffer: buffer, pace: min(assumedSpeed, limit), filled: time.Now(), hosts: lossByHost{}}
	d.level = d.depth()
	return d
}

// Downlink returns the best speed at which replies have lately arrived, in bytes a
// second, or zero until some have. The endpoint's line is at least that fast.
func (e *Endpoint) Downlink() int {
	e.line.mu.Lock()
	defer e.line.mu.Unlock()
	return min(e.line.meter.best, e.line.limit) // a burst can pass the cap
}

// DownlinkFull reports whether replies have had to take turns on the endpoint's line within the last few round trips.
func (e *Endpoint) DownlinkFull() bool {
	e.line.mu.Lock()
	defer e.line.mu.Unlock()
	return time.Since(e.line.queued) < 5*lineQueue
}

// depth is the most that may be asked for at once: what both the router and the socket can queue.
func (d *downlink) depth() int {
	return max(min(d.pace/int(time.Second/lineQueue), d.buffer), minDepth*MaxDatagram)
}

// fill brings the bucket and the pace up to date. The pace aims at twice the measured speed, or
// a faster line would never show. A slow speed may be the senders', until two have overflowed the line.
func (d *downlink) fill(now time.Time) {
	passed := now.Sub(d.filled)
	if passed < time.Millisecond/4 {
		return
	}
	d.filled = now
	aim, growth := 2*float64(d.meter.best), float64(passed)/float64(recoveryTime)
	if !d.losers[1].IsValid() {
		aim = max(aim, assumedSpeed)
	} else if d.pace > d.cutAt {
		growth /= 8 // it is filling the router's queue
	}
	if d.cutAt > 0 {
		aim = min(aim, float64(d.pace)*math.Exp(min(growth, 16)))
	}
	d.pace = max(d.pace, int(min(aim, float64(d.limit))))
	d.level = int(min(float64(d.level)+float64(d.pace)*passed.Seconds(), float64(d.depth())))
}

// grant books up to want pieces.
func (d *downlink) grant(b *booking, want int, now time.Time) int {
	n := d.breaker.most(b.stream.ask.Class, max(0, min(want, d.level/MaxDatagram)))
	d.breaker.charge(b.stream.ask.Class, n, now)
	d.level -= n * MaxDatagram
	b.bytes += n * MaxDatagram
	d.shares.charge(b.class, n)
	if b.granted += n; b.granted/turnPieces > (b.granted-n)/turnPieces {
		b.since, b.class = now, b.class.after(b.granted)
	}
	return n
}

// first returns the call whose turn it is, among those that wait and any newcomers, or nil.
// Of long downloads, only the one that is due first has turns. If they shared the line, all would end late.
func (d *downlink) first(now time.Time, newcomers ...*booking) *booking {
	var short, long *booking
	var soonest time.Time
	for _, list := range [...][]*booking{d.waiting, newcomers} {
		for _, b := range list {
			switch due := b.due(); {
			case d.breaker.holds(b.stream.ask.Class, now):
			case due.IsZero():
				short = d.earlier(short, b)
			case long == nil || due.Before(soonest):
				long, soonest = b, due
			case due.Equal(soonest):
				long = d.earlier(long, b)
			}
		}
	}
	return d.earlier(short, long)
}

func (b *booking) due() time.Time {
	if b.stream.ask.Due == nil {
		return time.Time{}
	}
	return b.stream.ask.Due()
}

// earlier returns the one whose turn is sooner. Either may be nil.
func (d *downlink) earlier(a, b *booking) *booking {
	if a == nil || b != nil && d.before(b, a) {
		return b
	}
	return a
}

// isNext reports whether a call need wait for no other.
func (d *downlink) isNext(b *booking, now time.Time) bool { return d.first(now, b) == b }

func (d *downlink) before(a, b *booking) bool {
	if a.class != b.class {
		return d.shares.before(a.class, b.class)
	}
	return a.since.Before(b.since)
}

// open books what it can of a first flight, and never waits. It also returns the
// pieces that are free beyond those, and the line's lossiness.
func (d *downlink) open(b *booking, want int, now time.Time) (granted, free int, _ lossiness) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.fill(now)
	d.settle(b, 0)
	if d.isNext(b, now) {
		granted = d.grant(b, want, now)
		free = d.breaker.most(b.stream.ask.Class, max(d.level/MaxDatagram, 0))
	}
	if granted < want {
		return granted, 0, 0 // spares would only add to the load on a line that is full
	}
	return granted, free, lossinessFor(int(d.losses))
}

// book returns how many of want pieces may be pulled now. If that is not all of
// them, more will be granted through [Stream.granted] when the call's turn comes.
func (d *downlink) book(b *booking, want int, now time.Time) (n int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.fill(now)
	if d.isNext(b, now) && d.lack(want) <= 0 {
		n = d.grant(b, want, now)
	}
	if b.want = want - n; b.want > 0 {
		d.waiting, d.queued = append(d.waiting, b), now
		d.schedule()
	}
	return n
}

// lack returns the bytes that the bucket lacks for a pull that is worth sending.
func (d *downlink) lack(want int) int { return min(want*MaxDatagram, d.depth()/4) - d.level }

// schedule sets the timer for the call whose turn it is.
func (d *downlink) schedule() {
	if len(d.waiting) == 0 {
		return
	}
	now := time.Now()
	wait := d.breaker.free.Sub(now)
	if first := d.first(now); first != nil {
		wait = timeFor(max(d.lack(first.want), 0), d.pace)
	}
	if wait += time.Millisecond / 4; d.timer == nil {
		d.timer = time.AfterFunc(wait, d.turn)
	} else {
		d.timer.Reset(wait)
	}
}

// turn grants pieces to the calls that wait, while the bucket has enough.
func (d *downlink) turn() {
	for {
		now := time.Now()
		d.mu.Lock()
		d.fill(now)
		b := d.first(now)
		if b == nil || d.lack(b.want) > 0 {
			d.schedule()
			d.mu.Unlock()
			return
		}
		n := d.grant(b, b.want, now)
		d.leave(b)
		d.mu.Unlock()
		b.stream.granted(n, now)
	}
}

func (d *downlink) leave(b *booking) {
	if b.want > 0 {
		d.waiting, b.want = slices.DeleteFunc(d.waiting, func(other *booking) bool { return other == b }), 0
	}
}

// settle sets what a call has booked. The debt is bounded, so that packets which nobody asked for cannot stop pulls for long.
func (d *downlink) settle(b *booking, bytes int) {
	d.level = min(max(d.level+b.bytes-bytes, -4*d.depth()), d.depth())
	b.bytes = bytes
}

// expect corrects a booking, once the length of its first flight is known.
func (d *downlink) expect(b *booking, bytes int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.settle(b, bytes)
	d.schedule()
}

// close gives back what a call has booked. Whatever still comes for it is counted on arrival.
// Its window, if it has one, tells what the line loses.
func (d *downlink) close(b *booking, w *window) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if w != nil && len(w.have) >= speedSample && len(w.have) <= coverSize {
		if d.losses -= d.losses / lossSpan; w.losses <= maxSpares && len(d.waiting) == 0 {
			d.losses = max(d.losses, float64(w.losses))
		}
	}
	d.leave(b)
	d.settle(b, 0)
	d.schedule()
}

// arrived counts a packet of a reply, which has waited so long in the socket. What was not booked is paid for now.
func (d *downlink) arrived(b *booking, size int, waited time.Duration, now time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if b.bytes -= size; b.bytes < 0 {
		d.fill(now)
		d.settle(b, 0)
	}
	if size == MaxDatagram {
		d.measure(now.Add(-waited)) // or packets that were read in one go would pass for a fast line
		if b.stream != nil {
			d.hosts.sent(HostOf(b.stream.to.Addr.Addr()).Addr())
		}
	}
}

// measure takes a full packet into the samples of the line's speed.
func (d *downlink) measure(now time.Time) {
	if d.tally.sent++; d.tally.sent >= tallyPieces && now.Sub(d.tally.start) >= tallyTime {
		d.tally = tally{start: now}
		clear(d.hosts)
	}
	samples := d.steady.samples
	if d.steady.add(now, lineQueue); len(d.waiting) == 0 {
		d.steady.pause()
	}
	if speed := d.steady.latest; d.steady.samples > samples && d.cutAt > 0 && speed > d.cutAt {
		// The cut went by too low a speed, as a lull in the only sample gives. It is put right in proportion.
		scaled := float64(d.pace) * float64(speed) / float64(d.cutAt)
		d.pace, d.cutAt = max(d.pace, int(min(scaled, float64(speed/8*7), float64(d.limit)))), speed
	}
	if d.meter.add(now, sampleTime); d.meter.best > d.uncutAt {
		d.cutAt, d.uncutAt, d.losers = 0, 0, [2]netip.Addr{} // those losses were not the line's
	}
}

// carried returns the speed that the line keeps up. Many deliver in bursts, which are up to burstiness times as fast.
func (d *downlink) carried() int {
	const burstiness = 3
	if len(d.waiting) == 0 || d.steady.best == 0 {
		return d.meter.best
	}
	return min(max(d.steady.best, d.meter.best/burstiness), d.meter.best)
}

// lost counts pieces from a host that did not come. If over 3% are lost while replies arrive at
// about the best speed known, the line is full, and the pace drops under that speed. A host that
// feigns losses can so take it down to half of the speed at which it sends, and no further.
func (d *downlink) lost(host netip.Addr, pieces int, now time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.settle(&booking{}, pieces*MaxDatagram) // they are pulled again at once
	t := &d.tally
	t.repeats += pieces
	d.hosts.lost(host)
	speed := max(d.carried(), 1)
	if t.settling || t.repeats*100 <= max(t.sent, 2*tallyPieces)*3 || d.meter.latest <= speed/2 {
		return
	}
	// A full line loses pieces of every reply, and a bad path only its own.
	if !d.hosts.mostLose() {
		return
	}
	d.fill(now)
	d.pace = min(max(min(d.pace, speed)/8*7, speed/2, minCeiling), d.pace)
	d.level = min(d.level, 0) // the router's queue is full
	d.uncutAt = int(min(1.5*float64(d.meter.best)*float64(d.meter.best)/float64(speed), math.MaxInt32))
	if d.cutAt, d.tally = speed, (tally{start: now, settling: true}); host != d.losers[0] {
		d.losers = [2]netip.Addr{host, d.losers[0]}
	}
}

// usable returns the speed at which replies are expected to arrive.
func (d *downlink) usable() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return min(d.pace, max(d.meter.best, assumedSpeed))
}

// lossByHost counts the pieces of each host that came, and were lost.
type lossByHost map[netip.Addr]struct{ came, lost int }

func (l lossByHost) sent(host netip.Addr) {
	n := l[host]
	n.came++
	l[host] = n
}

func (l lossByHost) lost(host netip.Addr) {
	n := l[host]
	n.lost++
	l[host] = n
}

// mostLose reports whether most pieces have come from hosts that lose some, or a third of many hosts do.
// A full line drops whole trains, so among many hosts those that lose pieces have had few come.
func (l lossByHost) mostLose() bool {
	const manyLosers = 4
	balance, losers := 0, 0
	for _, n := range l {
		if n.lost > 0 {
			balance, losers = balance+n.came, losers+1
		} else {
			balance -= n.came
		}
	}
	return balance >= 0 || losers >= max(len(l)/3, manyLosers)
}
