package routing

import (
	"bytes"
	"context"
	"net/netip"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/beat"
	"github.com/larchain/tracewell/internal/recent"
	"github.com/larchain/tracewell/internal/transport"
	"github.com/larchain/tracewell/internal/wire"
)

// MemberConfig sets up a [Member].
type MemberConfig struct {
	Table *Table
	// Bootstrap holds the root file's entries.
	Bootstrap []string
	// Advertise is where others reach this peer, if not where its packets come from.
	Advertise netip.AddrPort
	// Status returns what to say in answer to a ping: at most wire.MaxStatus bytes.
	Status func() []byte
}

// A Neighbour is a peer that has answered its latest ping.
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

	mu       sync.Mutex
	live     map[transport.ID]*live
	watched  []transport.Contact
	toVerify []transport.Contact        // heard of, and worth a ping
	pinging  map[transport.Contact]bool // queued or in flight
	called   map[transport.Contact]bool // those of them that have pinged this peer meanwhile
	silent   *recent.Map[transport.Contact, silence]
	lost     []transport.Contact // answered once and then failed, oldest first
	news     int                 // unknown peers that answered since the last round
	lostAt   time.Time
	reached  time.Time
	alarms   [2]time.Time  // the last two, oldest first
	pingTime time.Duration // a running mean
}

type live struct {
	Neighbour
	seen, pinged time.Time
	misses       int // excused, in a row
	// doubted says that its last answer is too old to go by, and it is being pinged.
	doubted bool
}

// Types lists the requests that a [Member] serves.
var Types = []wire.Type{wire.TypePing, wire.TypeNearest, wire.TypeSlice}

// NewMember returns a member that has not yet joined.
func NewMember(cfg MemberConfig) *Member {
	return &Member{
		cfg:     cfg,
		table:   cfg.Table,
		changed: make(chan struct{}, 1),
		wake:    make(chan struct{}, 1),
		live:    map[transport.ID]*live{},
		pinging: map[transport.Contact]bool{},
		called:  map[transport.Contact]bool{},
		silent:  newSilent(),
	}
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

// Changed signals one receiver after a peer near this one has come, gone or changed its status.
func (m *Member) Changed() <-chan struct{} { return m.changed }

// Suggest has peers pinged soon, unless they are known to be alive. Those that answer join the table.
func (m *Member) Suggest(contacts ...transport.Contact) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.suggest(contacts, false)
}

// Reached returns when a peer last said that it can reach this one.
func (m *Member) Reached() time.Time {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.reached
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
func (m *Member) Serve(_ context.Context, req transport.Request) transport.Response {
	if ping, err := wire.DecodePing(req.Body); err == nil {
		return m.pong(req, ping.From)
	}
	var contacts []transport.Contact
	if q, err := wire.DecodeNearest(req.Body); err == nil {
		contacts = m.table.Around(q.Point, q.Count)
	} else if s, err := wire.DecodeSlice(req.Body); err == nil {
		if !req.Proved && contactSize*m.table.Len()>>min(s.Bits, 32) > req.Room {
			return transport.Response{NeedProof: true}
		}
		contacts = m.table.In(s)
	} else {
		return transport.Response{}
	}
	return transport.Response{Body: wire.AppendContacts(nil, contacts), Class: transport.Urgent}
}

func (m *Member) pong(req transport.Request, from transport.Contact) transport.Response {
	if !from.Addr.IsValid() {
		from.Addr = req.From
	}
	m.mu.Lock()
	known := m.isLive(from)
	if !known && req.Proved {
		if m.pinging[from] {
			m.called[from] = true
		}
		m.suggest(Credible(req.From, []transport.Contact{from}), true)
	}
	m.mu.Unlock()
	if !known && !req.Proved && from.ID != 0 {
		return transport.Response{NeedProof: true} // or a forged source would draw our pings
	}
	pong := wire.Pong{Known: known}
	if m.cfg.Status != nil {
		pong.Status = m.cfg.Status()
	}
	return transport.Response{Body: pong.Encode(), Class: transport.Urgent}
}

// ping calls a peer, and records whether it lives.
func (m *Member) ping(ctx context.Context, c Caller, to transport.Contact) {
	call, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	from := transport.Contact{ID: m.table.self, Addr: m.cfg.Advertise}
	start := time.Now()
	if m.expects(to) {
		defer time.AfterFunc(overdue, m.alarm).Stop()
	}
	reply, err := c.Do(call, to, transport.Ask{Body: wire.Ping{From: from}.Encode(), Expect: 1 + wire.MaxStatus, Limit: 1})
	var pong wire.Pong
	if err == nil {
		pong, err = wire.DecodePong(reply.Body)
	}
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
	switch {
	case err == nil:
		m.timePing(to, time.Since(start))
		m.answered(Neighbour{Contact: to, Key: reply.Key, Status: pong.Status, Since: time.Now()}, pong.Known)
	case ctx.Err() != nil, busy(err):
	case time.Since(start) > pingTimeout+time.Second: // it was this process that stood still
	case !m.excuse(to):
		// This ping may have left before the peer was up, and the peer will not call again for minutes.
		if m.failed(to); called {
			m.queue(to)
		}
	}
}

func (m *Member) answered(n Neighbour, knowsUs bool) {
	now := n.Since
	if knowsUs {
		m.reached = now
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
