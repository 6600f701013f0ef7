package routing

import (
	"bytes"
	"context"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/larchain/tracewell/internal/beat"
	"github.com/larchain/tracewell/internal/hint"
	"github.com/larchain/tracewell/internal/recent"
	"github.com/larchain/tracewell/internal/transport"
	"github.com/larchain/tracewell/internal/wire"
)

// MemberConfig sets up a [Member].
type MemberConfig struct {
	Table *Table
	// Bootstrap holds the root file's entries.
	Bootstrap []string
	// Known is other peers to join through.
	Known []transport.Contact
	// Sent must be told of all that the peer's endpoint sends.
	Sent *SentLog
	// Local is the machine's IP addresses on which the peer listens, at Port.
	Local []netip.Addr
	Port  uint16
	// Advertise is where others reach this peer, if it is not to find that out.
	Advertise netip.AddrPort
	// MappedPort, if not nil, returns the port that a router has agreed to forward, or zero.
	MappedPort func() uint16
	// NewSocket, if not nil, opens a socket on another port, from which to dial a peer that asks.
	NewSocket func() (transport.Conn, error)
	// FilteredUntil is when a router will have forgotten whom the peer called
	// before it was restarted, if it was unreachable then. It is silent until that time.
	FilteredUntil time.Time
	// Place is where the peer is, if that is known at the start.
	Place hint.Place
	// Uplink, if not nil, returns the measured speed of the peer's line, in bytes a second, or zero.
	Uplink func() int
	// Status returns what to say in answer to a ping: at most wire.MaxStatus bytes.
	Status func() []byte
}

// A Neighbour is a peer that has answered its latest ping, and said that strangers reach it at that address.
type Neighbour struct {
	transport.Contact
	Key transport.PublicKey
	// Status is from that answer.
	Status []byte
	// Since is when the present run of answers began.
	Since time.Time
}

// A Member keeps a peer's place in the overlay. It joins, makes itself known,
// pings the peers near it, and keeps the rest of its table fresh. Route
// [Types] to it, and call Run. It is safe for concurrent use.
type Member struct {
	cfg     MemberConfig
	table   *Table
	changed chan struct{}
	wake    chan struct{}
	// remeasure wakes the measuring of its place, and recopy the copying of the table.
	remeasure, recopy chan struct{}
	checker           *checker
	dials             *rate.Limiter
	caller            atomic.Pointer[Caller] // set by Run

	mu       sync.Mutex
	live     map[transport.ID]*live
	watched  []transport.Contact
	heirs    map[transport.Contact]transport.Contact // by the peer that is being pinged because they have its ID
	guests   map[transport.Contact]Neighbour
	callers  *recent.Map[transport.Contact, time.Time] // who asked for a check, and when
	toVerify []transport.Contact                       // heard of, and worth a ping
	pinging  map[transport.Contact]bool                // queued or in flight
	called   map[transport.Contact]bool                // those of them that have pinged this peer meanwhile
	silent   *recent.Map[transport.Contact, silence]
	lost     []transport.Contact // answered once and then failed, oldest first
	news     int                 // unknown peers that answered since the last round
	lostAt   time.Time
	alarms   [2]time.Time  // the last two, oldest first
	pingTime time.Duration // a running mean
	hints
}

type live struct {
	Neighbour
	seen, pinged time.Time
	// owed says that it has yet to be told that this peer's hint has changed.
	owed bool
	// said is its last word on itself.
	said   hint.Hint
	rtt    hint.RoundTrip
	misses int // excused, in a row
	// doubted says that its last answer is too old to go by, and it is being pinged.
	doubted bool
}

// Types lists the requests that a [Member] serves.
var Types = []wire.Type{wire.TypePing, wire.TypeNearest, wire.TypeSlice, wire.TypeObserve, wire.TypeDialBack, wire.TypeDial}

// NewMember returns a member that has not yet joined.
func NewMember(cfg MemberConfig) *Member {
	if cfg.Sent == nil {
		cfg.Sent = NewSentLog()
	}
	m := &Member{
		cfg:       cfg,
		table:     cfg.Table,
		changed:   make(chan struct{}, 1),
		wake:      make(chan struct{}, 1),
		remeasure: make(chan struct{}, 1),
		recopy:    make(chan struct{}, 1),
		live:      map[transport.ID]*live{},
		pinging:   map[transport.Contact]bool{},
		called:    map[transport.Contact]bool{},
		silent:    newSilent(),
		hints:     newHints(cfg.Place),
		heirs:     map[transport.Contact]transport.Contact{},
		guests:    map[transport.Contact]Neighbour{},
		callers:   recent.New[transport.Contact, time.Time](callersKept),
		dials:     rate.NewLimiter(dialsASecond, dialBurst),
	}
	m.checker = newChecker(cfg, m.announce)
	return m
}

// Neighbours returns the live peers among the nearest and the watched, nearest
// first. One that dies leaves this list within 15 seconds.
func (m *Member) Neighbours() []Neighbour {
	contacts := m.closeWatch()
	m.mu.Lock()
	defer m.mu.Unlock()
	neighbours := make([]Neighbour, 0, len(contacts))
	for _, c := range contacts {
		if l := m.live[c.ID]; l != nil && l.Contact == c && !l.doubted {
			neighbours = append(neighbours, l.Neighbour)
		}
	}
	return neighbours
}

// Changed signals one receiver after a peer near this one has come, gone or
// changed its status, or [Member.Reach] has changed.
func (m *Member) Changed() <-chan struct{} { return m.changed }

// Suggest has peers pinged soon, unless they are known to be alive. Those that answer join the table.
func (m *Member) Suggest(contacts ...transport.Contact) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.suggest(contacts, false)
}

// Guests returns the watched peers that answer this one, though strangers cannot
// reach them. Their copies can be read from here, and must not be counted.
func (m *Member) Guests() []Neighbour {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Collect(maps.Values(m.guests))
}

// Reach returns whether strangers can call this peer. Unless they can, it is in no table.
func (m *Member) Reach() Reach {
	_, reach := m.checker.state()
	return reach
}

// Checked is closed once [Member.Reach] is no longer [Unchecked].
func (m *Member) Checked() <-chan struct{} { return m.checker.decided }

// Addr returns the address to which [Member.Reach] applies, if one has been tried.
func (m *Member) Addr() netip.AddrPort {
	addr, _ := m.checker.state()
	return addr
}

// CalledBy must be told where each request comes from, before it is answered.
func (m *Member) CalledBy(from netip.AddrPort) { m.checker.calledBy(from) }

// self returns this peer's entry, or the zero one unless strangers can reach it.
func (m *Member) self() hint.Entry {
	if addr, reach := m.checker.state(); reach == Reachable {
		return hint.Entry{Contact: transport.Contact{ID: m.table.self, Addr: addr}, Hint: m.Hint()}
	}
	return hint.Entry{}
}

// announce pings the live peers, who then ping back and learn of this one's new reach or address.
func (m *Member) announce() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, l := range m.live {
		m.queue(l.Contact)
	}
	beat.Signal(m.changed)
}

const maxToVerify = 512

// suggest queues pings. firstHand means that the peers themselves have just called.
func (m *Member) suggest(contacts []transport.Contact, firstHand bool) {
	for _, c := range contacts {
		s, _ := m.silent.Get(c)
		if c.ID != m.table.self && !m.isLive(c) && (firstHand || time.Since(s.last) > silentFor) {
			m.queue(c)
		}
	}
}

// queue reports whether a ping of a peer is on its way, as it is unless too many are.
func (m *Member) queue(c transport.Contact) bool {
	if !m.pinging[c] && len(m.toVerify) < maxToVerify {
		m.pinging[c] = true
		m.toVerify = append(m.toVerify, c)
		beat.Signal(m.wake)
	}
	return m.pinging[c]
}

func (m *Member) isLive(c transport.Contact) bool {
	l := m.live[c.ID]
	return l != nil && l.Contact == c
}

// Serve implements [transport.Handler].
func (m *Member) Serve(ctx context.Context, req transport.Request) transport.Response {
	if q, err := wire.DecodePing(req.Body); err == nil {
		return m.pong(req, q)
	}
	if q, err := wire.DecodeObserve(req.Body); err == nil {
		return m.observe(req, q)
	}
	if q, err := wire.DecodeDialBack(req.Body); err == nil {
		return m.dialBack(ctx, req, q)
	}
	if number, err := wire.DecodeDial(req.Body); err == nil {
		m.checker.dialed(number, req.From)
		return transport.Response{}
	}
	var entries []hint.Entry
	if q, err := wire.DecodeNearest(req.Body); err == nil {
		entries = m.table.EntriesAround(q.Point, q.Count)
	} else if s, err := wire.DecodeSlice(req.Body); err == nil {
		if !req.Proved && entrySize*m.table.Len()>>min(s.Bits, 32) > req.Room {
			return transport.Response{NeedProof: true}
		}
		entries = m.table.EntriesIn(s)
		if self := m.self(); self.ID != 0 && s.Contains(self.ID) {
			entries = append(entries, self)
		}
	} else {
		return transport.Response{}
	}
	return transport.Response{Body: wire.AppendEntries(nil, entries), Class: transport.Urgent}
}

func (m *Member) pong(req transport.Request, q wire.Ping) transport.Response {
	from := q.From
	m.mu.Lock()
	known := m.isLive(from)
	if known && req.Proved && q.News && req.From.Addr() == from.Addr.Addr() {
		m.queue(from)
	} else if !known && req.Proved {
		if m.pinging[from] {
			m.called[from] = true
		}
		m.suggest(Credible(req.From, []transport.Contact{from}), true)
	}
	m.mu.Unlock()
	if !known && !req.Proved && from.ID != 0 {
		return transport.Response{NeedProof: true} // or a forged source would draw our pings
	}
	pong := wire.Pong{Reach: m.checker.vouch(q.To), Hint: m.Hint()}
	if m.cfg.Status != nil {
		pong.Status = m.cfg.Status()
	}
	return transport.Response{Body: pong.Encode(), Class: transport.Urgent}
}

// ping calls a peer, and records whether it lives.
func (m *Member) ping(ctx context.Context, c Caller, to transport.Contact) {
	call, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	start := time.Now()
	if m.expects(to) {
		defer time.AfterFunc(overdue, m.alarm).Stop()
	}
	key, pong, err := askPing(call, c, to, wire.Ping{From: m.self().Contact, News: m.owesNews(to)})
	answer := Neighbour{Contact: to, Key: key, Status: pong.Status, Since: time.Now()}
	m.mu.Lock()
	defer m.mu.Unlock()
	called := m.called[to]
	delete(m.pinging, to)
	delete(m.called, to)
	if m.isLive(to) {
		l := m.live[to.ID]
		if l.pinged = start; l.doubted {
			l.doubted = false
			beat.Signal(m.changed)
		}
	}
	if !busy(err) {
		m.host(answer, err == nil && pong.Reach != Reachable)
	}
	switch {
	case err == nil && pong.Reach == Reachable:
		m.timePing(to, time.Since(start))
		m.answered(answer)
		m.measured(to, pong.Hint, answer.Since.Sub(start))
	case err == nil && pong.Reach != Unchecked:
		m.drop(to)
	case err == nil:
		// It is starting, and will call when it has a verdict. That call may have overtaken this answer.
		if m.failed(to); called {
			m.queue(to)
		}
	case ctx.Err() != nil, busy(err):
	case time.Since(start) > pingTimeout+time.Second: // it was this process that stood still
	case !m.excuse(to):
		// This ping may have left before the peer was up, and the peer will not call again for minutes.
		if m.failed(to); called {
			m.queue(to)
		}
	}
	// The heir takes the place if this peer has gone.
	if heir, ok := m.heirs[to]; ok && !m.isLive(to) {
		m.queue(heir)
	}
	delete(m.heirs, to)
}

func (m *Member) answered(n Neighbour) {
	now := n.Since
	if m.usurps(n) {
		return
	}
	if m.isLive(n.Contact) {
		l := m.live[n.ID]
		if l.seen, l.misses = now, 0; !bytes.Equal(l.Status, n.Status) {
			l.Status = n.Status
			beat.Signal(m.changed)
		}
		return
	}
	m.live[n.ID] = &live{Neighbour: n, seen: now, pinged: now}
	if !m.table.Has(n.Contact) {
		m.table.Add(n.Contact)
		m.news++
	}
	m.found(n.Contact)
	beat.Signal(m.changed)
}

// usurps reports whether another peer may have the same ID. An ID is only 64
// bits of a key's hash, so a rich attacker can match one. The peer that had it
// first keeps its place for as long as it answers, and is pinged to see whether it does.
func (m *Member) usurps(n Neighbour) bool {
	held, known := m.table.get(n.ID)
	old := held.Contact
	if l := m.live[n.ID]; l != nil {
		return l.Key != n.Key && m.challenge(l.Contact, n.Contact)
	}
	if !known || old == n.Contact {
		return false
	}
	if s, silent := m.silent.Get(old); silent {
		return s.heard && s.key != n.Key
	}
	return m.challenge(old, n.Contact)
}

func (m *Member) challenge(old, heir transport.Contact) bool {
	if m.queue(old) {
		m.heirs[old] = heir
	}
	return true
}

// host records whether a peer is a guest.
func (m *Member) host(n Neighbour, guest bool) {
	old, was := m.guests[n.Contact]
	switch guest = guest && slices.Contains(m.watched, n.Contact); {
	case guest && was && bytes.Equal(old.Status, n.Status), !guest && !was:
		return
	case guest:
		m.guests[n.Contact] = n
	default:
		delete(m.guests, n.Contact)
	}
	beat.Signal(m.changed)
}
