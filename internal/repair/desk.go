package repair

import (
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"maps"
	"math"
	"math/bits"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/beat"
	"github.com/larchain/tracewell/internal/disk"
	"github.com/larchain/tracewell/internal/history"
	"github.com/larchain/tracewell/internal/holdings"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/placement"
	"github.com/larchain/tracewell/internal/routing"
	"github.com/larchain/tracewell/internal/store"
	"github.com/larchain/tracewell/internal/transport"
	"github.com/larchain/tracewell/internal/wire"
)

// Types lists the requests that a [Desk] serves.
var Types = []wire.Type{holdings.TypeSummary, holdings.TypeNudge}

const (
	// fillingFor is how long after a bridge's write a shard counts as filling.
	fillingFor = 4 * time.Second
	// maxNudges bounds those that wait for the next plan.
	maxNudges = 128
	// nearHosts is how many hosts round a shard's point will take it if they
	// have room: as many as a client's widest search asks. Disks fill by whole
	// regions of the space, and copies must get past those.
	nearHosts = 88
	// statusSize is the length of a status. A slow peer adds a byte.
	statusSize = 8
)

// A role is what a peer does about a shard that belongs on it.
type role uint8

const (
	answered role = iota + 1
	yielded       // for lack of room
)

// A notice is what a plan has decided, as far as others need to know. It is
// never changed once posted.
type notice struct {
	shards map[item.Shard]role
	// last holds the shards of which no other copy is likely.
	last     map[item.Shard]bool
	spare    int64
	radius   uint64
	suspects []transport.ID
	// doubts holds the addresses of the partners whose copies do not count.
	doubts []netip.AddrPort
	stats  Stats
	// version is that of the store when the plan began.
	version uint64
}

// mail is what has happened at the desk since the last plan.
type mail struct {
	nudges  []nudge
	pullers []netip.AddrPort
	// filling holds the time until which each shard is.
	filling map[item.Shard]time.Time
	// full says that a write found no room.
	full     bool
	retiring bool
}

// A Desk is where the rest of a peer, and other peers, meet its [Repairer]. It
// answers from the last plan, so it never waits for one. All writes to the
// store go through it. It is safe for concurrent use.
type Desk struct {
	sharding item.Sharding
	self     transport.ID
	store    *store.Store
	log      *history.Log
	table    *routing.Table
	// slow says that this peer's upload limit is too low for ordinary pulls.
	slow bool
	// called and written wake the repairer, at once or at its leisure.
	called, written chan struct{}
	// retired is closed once a retiring peer has handed everything over.
	retired chan struct{}

	mu       sync.Mutex
	notice   notice
	status   []byte
	below    uint64
	mail     mail
	writers  map[item.Shard]int
	dropping map[item.Shard]bool
	// fills counts the items that made a shard filling. It is part of the status, which after a
	// write of nothing new would otherwise be as before: whoever saw that filling would not ask again.
	fills uint64

	backfillSince, backfillLast time.Time
}

func newDesk(cfg Config) *Desk {
	speed, _ := cfg.Endpoint.Load()
	return &Desk{
		slow:     speed < slowLine,
		sharding: cfg.Sharding, self: cfg.Self.ID, store: cfg.Store, log: cfg.Log, table: cfg.Table,
		called:   make(chan struct{}, 1),
		written:  make(chan struct{}, 1),
		retired:  make(chan struct{}),
		notice:   notice{spare: cfg.Store.Free()},
		mail:     mail{filling: map[item.Shard]time.Time{}},
		writers:  map[item.Shard]int{},
		dropping: map[item.Shard]bool{},
	}
}

// Serve implements [transport.Handler].
func (d *Desk) Serve(_ context.Context, req transport.Request) transport.Response {
	if !req.Proved {
		return transport.Response{NeedProof: true}
	}
	if q, err := holdings.ParseSummaryRequest(req.Body); err == nil {
		return transport.Response{Body: d.summary(q, req.From).Append(nil), Class: transport.Urgent}
	}
	n, err := holdings.ParseNudge(req.Body)
	if err != nil {
		return transport.Response{}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.mail.nudges) == maxNudges {
		return transport.Response{}
	}
	d.mail.nudges = append(d.mail.nudges, nudge{transport.Contact{ID: n.From, Addr: req.From}, n.Shards})
	beat.Signal(d.called)
	return transport.Response{Body: []byte{0}, Class: transport.Urgent}
}

// summary returns this peer's claims. The tallies are the store's own at this
// moment, so a peer never vouches for what it has lost or not yet fetched.
func (d *Desk) summary(q holdings.SummaryRequest, asker netip.AddrPort) *holdings.Summary {
	d.mu.Lock()
	n, filling, backfill := d.notice, maps.Clone(d.mail.filling), time.Since(d.backfillLast) < backfillLull
	d.mu.Unlock()
	shards := d.store.Shards()
	for shard, role := range n.shards {
		if role == answered {
			shards = append(shards, shard)
		}
	}
	slices.Sort(shards)
	s := &holdings.Summary{LogSize: d.log.Size(), Spare: roughly(n.spare), Suspects: n.suspects, Doubts: slices.Contains(n.doubts, asker)}
	now := time.Now()
	for _, shard := range q.Select(slices.Compact(shards)) {
		contents, err := holdings.ContentsOf(d.store, shard, q.Below)
		if err != nil {
			continue
		}
		s.Claims = append(s.Claims, holdings.Claim{
			Shard: shard, Surplus: n.shards[shard] != answered, Filling: backfill || now.Before(filling[shard]), Contents: contents,
		})
		if q.Below < s.LogSize && !s.Newer {
			all, err := holdings.ContentsOf(d.store, shard, everything)
			s.Newer = err == nil && !all.Same(contents)
		}
	}
	return s
}

// roughly rounds down to three significant bits, so that a peer's status does
// not change with every byte that it stores.
func roughly(n int64) int64 {
	drop := max(bits.Len64(uint64(n))-3, 0)
	return n >> drop << drop
}

// Status returns a few bytes for pongs, which change when the summary does.
func (d *Desk) Status() []byte {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.slow && len(d.status) == statusSize {
		return append(slices.Clip(d.status), 1)
	}
	return d.status
}

// Backfilling reports whether a bridge has lately written old items here.
func (d *Desk) Backfilling() bool {
	_, last, _ := d.backfill()
	return time.Since(last) < backfillLull
}

// IsLast reports whether this peer seems to have a shard's last copy.
func (d *Desk) IsLast(shard item.Shard) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.notice.last[shard]
}

// Stats returns what the last plan found.
func (d *Desk) Stats() Stats {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.notice.stats
}

// post publishes a plan.
func (d *Desk) post(n notice, below uint64) {
	d.mu.Lock()
	d.notice, d.below = n, below
	idle, fills := len(d.writers) == 0, d.fills
	d.mu.Unlock()
	summary := d.summary(holdings.SummaryRequest{Below: below, Limit: math.MaxInt}, netip.AddrPort{})
	summary.LogSize = 0
	hash := fnv.New64a()
	hash.Write(fmt.Append(summary.Append(nil), n.doubts, fills))
	d.mu.Lock()
	d.status = hash.Sum(nil)
	d.mu.Unlock()
	if n.stats.Retiring && n.stats.Shards == 0 && idle && n.version == d.store.Version() {
		select {
		case <-d.retired:
		default:
			close(d.retired)
		}
	}
}

func (d *Desk) collect() mail {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	maps.DeleteFunc(d.mail.filling, func(_ item.Shard, until time.Time) bool { return !until.After(now) })
	m := d.mail
	d.mail = mail{filling: maps.Clone(m.filling), retiring: m.retiring}
	return m
}

// Takes reports whether this peer will store a bridge's items of a shard. It
// is lenient, since a bridge sees other liars and full disks than this peer
// does. What turns out not to belong here is surplus, and gives way.
func (d *Desk) Takes(shard item.Shard) bool {
	d.mu.Lock()
	n, retiring := d.notice, d.mail.retiring
	d.mu.Unlock()
	switch {
	case retiring || n.shards[shard] == yielded:
		return false
	case n.shards[shard] == answered:
		return true
	}
	return n.spare > 0 && d.isNear(shard)
}

// isNear reports whether this peer is within a shard's radius or its nearHosts.
func (d *Desk) isNear(shard item.Shard) bool {
	d.mu.Lock()
	radius := d.notice.radius
	d.mu.Unlock()
	point := d.sharding.Point(shard)
	distance := point ^ uint64(d.self)
	if distance <= radius {
		return true
	}
	nearer := func(c transport.Contact) bool { return point^uint64(c.ID) < distance }
	if first := d.table.Nearest(point, nearHosts); len(first) < nearHosts || !nearer(first[nearHosts-1]) {
		return true
	}
	contacts := d.table.Nearest(point, lastReach)
	return (len(contacts) < lastReach || !nearer(contacts[lastReach-1])) &&
		len(placement.Choose(contacts, nearHosts, d.table.Host, nearer)) < nearHosts
}

// Get returns an item for which a bridge wants a receipt, as [store.Store.Get] does.
func (d *Desk) Get(key item.Key) (*item.Record, error) { return d.store.Get(key) }

// Put stores what a bridge has sent, as [store.Store.Put] does.
func (d *Desk) Put(items []item.Verified) error {
	backfill := d.isBackfill(items)
	defer func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		if backfill {
			d.noteBackfill()
		}
		until := time.Now().Add(fillingFor)
		for _, v := range items {
			if it := v.Item(); it.Block < d.below || d.below == 0 {
				d.mail.filling[d.sharding.Of(it.Key)] = until
				d.fills++
			}
		}
	}()
	return d.put(items)
}

var errLeaving = fmt.Errorf("%w: the shard is being given up", disk.ErrFull)

func (d *Desk) put(items []item.Verified) error {
	shards := map[item.Shard]bool{}
	for _, v := range items {
		shards[d.sharding.Of(v.Item().Key)] = true
	}
	if !d.beginWrite(shards) {
		return errLeaving
	}
	err := d.store.Put(items)
	d.mu.Lock()
	defer d.mu.Unlock()
	for shard := range shards {
		if d.writers[shard]--; d.writers[shard] == 0 {
			delete(d.writers, shard)
		}
	}
	d.mail.full = d.mail.full || errors.Is(err, disk.ErrFull)
	if len(items) > 0 {
		beat.Signal(d.written)
	}
	return err
}

func (d *Desk) beginWrite(shards map[item.Shard]bool) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	for shard := range shards {
		if d.dropping[shard] || d.mail.retiring {
			return false
		}
	}
	for shard := range shards {
		d.writers[shard]++
	}
	return true
}

// drop removes a shard, unless it has changed since others proved that they
// have it. So an item that was confirmed meanwhile is never lost.
func (d *Desk) drop(shard item.Shard, proved holdings.Contents) (dropped bool, err error) {
	d.mu.Lock()
	idle := d.writers[shard] == 0
	d.dropping[shard] = idle
	d.mu.Unlock()
	defer func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		delete(d.dropping, shard)
	}()
	if held, err := holdings.ContentsOf(d.store, shard, everything); !idle || err != nil || !held.Same(proved) {
		return false, err
	}
	return true, d.store.Drop(shard)
}

// Changed tells repair that the store has changed by itself, as when it finds damage.
func (d *Desk) Changed() { beat.Signal(d.written) }

// Retire makes the peer refuse new items, for good, and returns once others
// have proved that they hold all that it has. Nothing is removed.
func (d *Desk) Retire(ctx context.Context) error {
	d.mu.Lock()
	d.mail.retiring = true
	d.mu.Unlock()
	beat.Signal(d.called)
	select {
	case <-d.retired:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("%d shards are not yet handed over: %w", d.Stats().Shards, context.Cause(ctx))
	}
}
