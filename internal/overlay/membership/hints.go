package membership

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/recent"
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// A peer tells its own hint to those in its home slice, who check it against the
// round trip, add what they have found, and give it to whoever copies the slice.

// hints is the part of a [Member]'s state that has to do with hints. Its lock guards it.
type hints struct {
	own, published hint.Hint
	// findings holds what this peer has itself found of others.
	findings *recent.Map[transport.Contact, finding]
	// These bound the pings that publish a change, those that check a doubtful round trip or hint, and the calls of inquiries.
	publishing, checking, inquiring *rate.Limiter
	// extraCopies bounds the slices that are copied before their turn.
	extraCopies *rate.Limiter
	landmarks   landmarks
	// changeShare is a moving average of the share of pongs that showed a new place or a changed path.
	changeShare float64
	// queueSeen is when a long round trip last proved to be a queue. On a full core most are, and timing each again would double the pings.
	queueSeen time.Time
}

// A finding says whether a peer failed an audit. It stands while the peer is a neighbour, and for [hint.FindingLife] after.
type finding struct {
	failing bool
	at      time.Time
}

// A member may copy one slice before its turn in each extraCopyGap. The burst goes twice round a table of 20,000.
// Without a bound, such copies fill the queues of small machines, which moves more hints.
const extraCopyGap, extraCopyBurst = round / 4, 160

// mayCopyMore takes a slice from that budget, and reports whether it could.
// A large table waits until this peer has stopped moving, since the others probably move with it.
func (m *Member) mayCopyMore() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return (m.table.Len() < largeTable || m.landmarks.calm()) && !m.strained() && m.extraCopies.Allow()
}

func newHints(cfg Config) hints {
	own := hint.Hint{Place: cfg.Place, Uplink: cfg.uplink(), Settled: true}
	return hints{
		own: own, published: own, findings: recent.New[transport.Contact, finding](MaxWatched),
		publishing: rate.NewLimiter(rate.Every(3*round), 4), checking: rate.NewLimiter(1, 16),
		inquiring: rate.NewLimiter(rate.Every(round/2), homeSize), extraCopies: rate.NewLimiter(rate.Every(extraCopyGap), extraCopyBurst),
	}
}

func (cfg Config) uplink() hint.Speed {
	if cfg.Uplink == nil {
		return 0
	}
	const fastest = 128e6 / 8 // few clients take in more, and reports of more are mostly noise
	return hint.SpeedOf(min(cfg.Uplink(), fastest))
}

// Hint returns what this peer says of itself.
func (m *Member) Hint() hint.Hint {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.own
}

// SetStanding takes from a hint what this peer holds: Settled, Spares, Level and Filling.
// Until it is called, the peer is settled, and has no spare copies and no mirrors.
func (m *Member) SetStanding(h hint.Hint) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if h.Place, h.Uplink = m.own.Place, m.own.Uplink; h != m.own {
		m.own = h
		beat.Signal(m.remeasure)
	}
}

// SetFailing says whether this peer has itself found that another does not deliver.
func (m *Member) SetFailing(c transport.Contact, failing bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.findings.Put(c, finding{failing, time.Now()})
	m.table.SetHint(c, m.applyFindings(c, m.table.Hint(c), false))
}

// publish tells the home slice of a change in this peer's hint. Only a move cannot wait for a neighbour's next ping.
func (m *Member) publish() {
	speed, home := m.cfg.uplink(), m.table.In(m.home())
	m.mu.Lock()
	defer m.mu.Unlock()
	if old := m.own.Uplink; old == 0 || max(speed, old)-min(speed, old) > 1 { // not at every rounding
		m.own.Uplink = speed
	}
	if m.own == m.published || !m.publishing.Allow() {
		return
	}
	// If this peer has moved far, all the others may have too.
	if from := m.published.Place; from.Known() && !from.Agrees(m.own.Place) {
		beat.Signal(m.recopy)
	}
	moved := m.own.Place != m.published.Place
	m.published = m.own
	for _, c := range home {
		_, willAsk := m.toldLately(c)
		if p := m.alive(c); p != nil && (moved || !willAsk) {
			p.mustTell = true
			m.ping(c)
		}
	}
}

// The methods below run with m.mu held.

// takePong records the hint and the round trip of a live peer's pong.
func (m *Member) takePong(p *peer, said hint.Hint, took time.Duration) {
	changed := p.rtt.Add(took)
	if changed || p.timedSince.IsZero() {
		p.timedSince = time.Now()
	}
	if p.said.Place.Known() {
		m.noteChange(changed || !p.said.Place.Agrees(said.Place))
	}
	m.takeOwnHint(p, said)
	// An unsure round trip is measured again only if it has grown, or contradicts the peer's place.
	rtt, sure := p.rtt.Get()
	if p.retimed && !changed && !p.rtt.Growing() {
		m.queueSeen = time.Now()
	}
	grown := took > rtt && time.Since(m.queueSeen) > round/2
	if p.retimed = false; !sure && (grown || m.landmarks.Contradicts(hint.Sample{Place: said.Place, RTT: rtt})) && m.checking.Allow() {
		p.retimed = grown
		m.pingUnlessStrained(p.Contact)
	}
}

// noteChange counts an answer, which is news if it shows a new place or a changed path.
func (m *Member) noteChange(news bool) {
	if m.changeShare -= m.changeShare / 8; news {
		m.changeShare += 1.0 / 8
	}
	if m.changeShare > maxChangeShare {
		beat.Signal(m.remeasure)
	}
}

// maxChangeShare is the share of such answers at which the place is measured again. Liars alone are too few for that.
const maxChangeShare = 1.0 / 3

// takeOwnHint records the hint that a peer gives for itself. If others have marked it as failing, that stays until its place changes.
func (m *Member) takeOwnHint(p *peer, said hint.Hint) {
	held := m.table.Hint(p.Contact)
	said.Place, said.Uplink = cmp.Or(said.Place, held.Place), cmp.Or(said.Uplink, held.Uplink) // one that has just restarted may not know them yet
	p.said = said
	m.table.SetHint(p.Contact, m.applyFindings(p.Contact, said, held.Failing && held.Place.Agrees(said.Place)))
}

// applyFindings returns a peer's hint with its Failing flag set by this peer's findings, or if it has none by gossip.
// It renews the finding on a peer that is still watched.
func (m *Member) applyFindings(c transport.Contact, h hint.Hint, gossip bool) hint.Hint {
	h.Failing = gossip
	if found, ok := m.findings.Get(c); ok && slices.Contains(m.watched, c) {
		h.Failing = found.failing
		m.findings.Put(c, finding{found.failing, time.Now()})
	} else if time.Since(found.at) < hint.FindingLife {
		h.Failing = found.failing
	}
	if p := m.alive(c); p != nil && m.landmarks.calm() {
		h.Failing = h.Failing || m.isMisplaced(p, h.Place)
	}
	return h
}

// queueLife is how long a queue may lengthen every round trip to a peer, as one does while its partners audit it.
const queueLife = 3 * round

// isMisplaced reports whether a live peer's round trips show that it is not at a place. No queue
// makes one shorter, but a long one counts only as the least of samples that span a [queueLife].
func (m *Member) isMisplaced(p *peer, place hint.Place) bool {
	rtt, sure := p.rtt.Get()
	return sure && m.landmarks.Contradicts(hint.Sample{Place: place, RTT: rtt}) &&
		(rtt < m.landmarks.Place().RTT(place) || p.heard.Sub(p.timedSince) >= queueLife)
}

// preferFirstHand returns the hint to keep for an entry in a copy: the one that its peer has given this one directly, if any.
// Where the two differ the peer is pinged, in case it has changed since.
func (m *Member) preferFirstHand(home wire.Slice, e hint.Entry) hint.Hint {
	if e.Hint == (hint.Hint{}) {
		return e.Hint
	}
	h, gossip := e.Hint, e.Failing
	if p := m.alive(e.Contact); p != nil && (home.Contains(e.ID) || p.quiet() < round) {
		h = p.said
		if e.Failing = h.Failing; !h.Agrees(e.Hint) && p.quiet() > round && m.checking.Allow() {
			m.pingUnlessStrained(e.Contact)
		}
	}
	return m.applyFindings(e.Contact, h, gossip)
}
