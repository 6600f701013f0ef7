package plan

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

const (
	// never stands for the finishing time of what is not coming. It is past any deadline, and can be added to.
	never = time.Hour
	// crawl is the finishing time past which it pays to look for more holders: several times the longest round trip.
	crawl = time.Second
	// dripShare of the asker's line is too little to be worth waiting for.
	dripShare = 64
	// amplification is how many bytes a peer sends for each byte of padding.
	amplification = 3
)

func timeFor(bytes, speed int) time.Duration {
	return min(time.Duration(bytes)*time.Second/time.Duration(max(speed, 1)), never)
}

// share returns what one fetch may hope for. What a line has shown is only a floor, set
// by its senders, so it is tried at half as much again. Any line is taken to carry two peers, or one slow sender would keep it from trying a second.
func (l Line) share() Line {
	l.Sharers = max(l.Sharers, 1)
	l.Down = max(l.Down*3/2, 2*hint.UsualSpeed)
	l.Up = max(l.Up*3/2, l.Down/4) / l.Sharers // short paddings say little, and few lines are more lopsided
	l.Down /= l.Sharers
	return l
}

// sizes returns the bytes in each part, by a peer's own account if it has given one.
// A liar's sizes thus misjudge nobody else.
func (p *Planner) sizes(q *peer) []int {
	if q.offer.Sizes != nil {
		return q.offer.Sizes
	}
	return p.goal.Sizes
}

func (p *Planner) size(q *peer, s Span) int { return sum(p.sizes(q), s) }

// Size returns the bytes of all the parts that are wanted, by the least account of those who send them, or zero.
func (p *Planner) Size() (least int) {
	for _, c := range p.calls {
		if size := sum(c.peer.offer.Sizes, Span{0, p.parts.End()}); size > 0 && (least == 0 || size < least) {
			least = size
		}
	}
	return least
}

func sum(sizes []int, s Span) (bytes int) {
	for _, n := range sizes[min(s.From, len(sizes)):min(max(s.From, s.To), len(sizes))] {
		bytes += n
	}
	return bytes
}

// intake is the most bytes a second that the asker can take from a peer: what its
// line carries, or at first what its padding pays for.
func (p *Planner) intake(q *peer) int {
	if q.Proved {
		return p.line.Down
	}
	return min(p.line.Down, amplification*p.line.Up)
}

// speed believes a hint that a peer is slow, but only its own offer that it is fast.
// Sharing the parts with a second peer costs little, and a stale hint would cost much.
func (p *Planner) speed(q *peer) int {
	speed := cmp.Or(q.offer.Speed, min(cmp.Or(q.Speed, hint.UsualSpeed), hint.UsualSpeed))
	if p.brokenOffers > 0 && !q.delivered && !p.begun(q) {
		speed = min(speed, hint.UsualSpeed/2) // those who do not deliver make the best offers
	}
	return min(cmp.Or(q.shown, speed), p.intake(q))
}

// A flight is the bytes of a reply that come at once. The rest is pulled, and comes a round trip after they began.
type flight struct {
	bytes int
	rtt   time.Duration
}

// flight returns that of a peer's next reply. Sizes that are only a guess may be half as large again, with code that the asker lacks.
func (p *Planner) flight(q *peer) flight {
	if q.offer.Sizes == nil {
		return flight{transport.FirstFlight * 2 / 3, p.rtt(q)}
	}
	return flight{transport.FirstFlight, p.rtt(q)}
}

func (f flight) timeFor(bytes, speed int) time.Duration {
	if bytes <= f.bytes {
		return timeFor(bytes, speed)
	}
	return max(timeFor(bytes, speed), f.rtt+timeFor(bytes-f.bytes, speed))
}

// A replyEstimate predicts the rest of one reply.
type replyEstimate struct {
	delay           time.Duration // before bytes flow on
	speed           int
	total, received int
	flight          flight
	paused          bool // its bytes have stopped coming, so no share of them can be left to it
}

// until returns the time until the first share of the reply, from 0 to 1, has come.
func (o replyEstimate) until(share float64) time.Duration {
	return min(o.delay+o.flight.timeFor(o.left(share), o.speed), never)
}

func (o replyEstimate) left(share float64) int { return max(int(share*float64(o.total))-o.received, 0) }

// replyEstimate goes by a holder's word at first, and then by what it does.
func (p *Planner) replyEstimate(c *call) replyEstimate {
	q, f := c.peer, c.flow
	o := replyEstimate{speed: p.speed(q), total: cmp.Or(f.Total, p.size(q, c.Parts)), received: f.Received}
	if f.Received == 0 {
		o.flight = p.flight(q)
		o.delay = max(c.sent.Add(max(p.rtt(q), c.ahead)).Sub(p.now), 0)
		if c.Pushed && f.Admitted.IsZero() {
			o.delay = max(o.delay-p.rtt(q)/2, 0)
		}
		if wait := p.tokenWait(q); wait > 0 {
			o.delay = wait + p.rtt(q)
		}
		return o
	}
	flowing, pulled := p.now.Sub(f.First), p.now.Sub(f.First)-p.rtt(q)
	// What follows the first flight is pulled when that begins to arrive, so it comes a round trip later.
	flown := f.Total > f.Flight && f.Received >= f.Flight*3/4
	switch {
	case f.Held || flowing <= p.slack():
	case flown && pulled <= p.slack():
		o.delay = max(-pulled, 0)
	default:
		o.delay = max(p.now.Sub(f.Last)-p.slack(), 0) // a pause is expected to last as long again
		if flown {
			o.delay = min(o.delay, pulled)
		}
		o.paused = o.delay > 0
		// The first piece took none of that time, and would make a drip look like a slow line.
		o.speed = int(float64(max(f.Received-transport.MaxDatagram, 0)) / flowing.Seconds())
		if flown {
			o.speed = max(o.speed, int(float64(f.Received-f.Flight)/pulled.Seconds()))
		}
	}
	return o
}

// share returns how much of a call's reply lies before part end.
func (p *Planner) share(c *call, end int) float64 {
	return float64(p.size(c.peer, Span{c.Parts.From, end})+1) / float64(p.size(c.peer, c.Parts)+1)
}

// forecast returns a call's reply estimate, when its wanted parts will have come, and their bytes that have not.
// It records when the reply first ran past the sizes that its holder gave.
func (p *Planner) forecast(c *call) (o replyEstimate, finish time.Duration, left int) {
	o = p.replyEstimate(c)
	wanted := p.share(c, c.wanted.To)
	// Bytes that keep coming after the parts should have ended are no progress.
	if o.received > 0 && o.left(wanted) == 0 && !c.flow.Held {
		c.overdue = cmp.Or(c.overdue, p.now)
		o.delay, o.paused = max(o.delay, p.now.Sub(c.overdue)), true
	}
	// A holder that claims a huge reply must not make the line look full.
	return o, o.until(wanted), min(o.left(wanted), p.size(c.peer, c.wanted))
}

// drips reports whether a reply that has begun is as good as stalled.
func (p *Planner) drips(c *call) bool {
	o, finish, _ := p.forecast(c)
	rtt := p.rtt(c.peer)
	// After a pause of half a round trip, another holder is as quick as the repair of a loss.
	return o.speed < p.line.Down/dripShare && finish > rtt || o.paused && o.left(1) > 0 && o.delay > rtt/2+p.slack()
}

// freeIn returns when a holder will have sent what it has been asked for.
func (p *Planner) freeIn(q *peer) (free time.Duration) {
	for _, c := range p.calls {
		if c.peer == q && !c.wanted.empty() {
			free = max(free, p.replyEstimate(c).until(1))
		}
	}
	return free
}

// risk returns what it is expected to cost that a peer is only a mirror.
func (p Peer) risk() time.Duration {
	if p.Owner || p.Cache {
		return 0
	}
	return p.RTT / hint.MirrorRisk
}

// Rank sorts peers by how soon each would deliver its half of so many bytes. Those with no known round trip go last.
func Rank(peers []Peer, bytes int) {
	cost := func(p Peer) time.Duration {
		return cmp.Or(p.RTT, never) + p.risk() + timeFor(bytes/2, min(cmp.Or(p.Speed, hint.UsualSpeed), 2*hint.UsualSpeed))
	}
	slices.SortStableFunc(peers, func(a, b Peer) int { return cmp.Compare(cost(a), cost(b)) })
}

// A bid is what a peer would make of a new request.
type bid struct {
	peer   *peer
	start  time.Duration // when the first byte would come
	speed  int
	flight flight
}

// tokenWait returns how long a read of a peer must wait for a token. Those that are asked beside a push send theirs unasked.
func (p *Planner) tokenWait(q *peer) time.Duration {
	switch {
	case q.Proved, sum(p.goal.Sizes, Span{0, len(p.goal.Sizes)}) <= transport.ShortReply:
		return 0
	case p.pusher != nil:
		return p.rtt(q) / 2
	case q.tries == 0:
		return p.rtt(q)
	}
	return max(q.firstAsked.Add(p.rtt(q)).Sub(p.now), margin)
}

func (p *Planner) bid(q *peer) bid {
	b := bid{q, max(p.tokenWait(q)+p.rtt(q)+q.offer.Wait, p.freeIn(q)), p.speed(q), p.flight(q)}
	switch {
	case q.overran:
		b.start += crawl
	case q.Unreliable && !q.delivered:
		b.start += p.rtt(q) // it will probably cost another round trip
	case q.standing != holds:
		b.start += p.rtt(q)/8 + q.risk() // one in eight of the likely holders turns out to lack the item
	}
	return b
}

func (b bid) finish(bytes int) time.Duration { return b.start + b.flight.timeFor(bytes, b.speed) }
