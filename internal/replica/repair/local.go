package repair

import (
	"cmp"
	"maps"
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/background"
	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/base/runqueue"
	"github.com/larchain/tracewell/internal/overlay/membership"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/replica/repair/planner"
	"github.com/larchain/tracewell/internal/storage/store"
)

const (
	// horizonStep is how long the newest blocks are left to the bridge, which
	// places one in a few seconds: at least this, and at most twice as long.
	horizonStep = 20 * time.Second
	// everything is a horizon that leaves nothing out.
	everything = math.MaxUint64
	// strainedLateness is the queue, on this peer's line or machine, at which its timeouts stop meaning much.
	strainedLateness = 100 * time.Millisecond
)

// An inventory is the store's tallies, which are read again only when it or the horizon has changed.
type inventory struct {
	// below is the horizon, which trails the log. It moves to next at the time at.
	below, next uint64
	at          time.Time
	// resuming is set from a restart until the log first grows. The bridge has placed those blocks without this peer, so the horizon jumps.
	resuming bool
	// grown, if not nil, is closed when the log grows past next.
	grown <-chan struct{}

	grain item.Grain
	held  []planner.Holding
	// version is the store's when held was read, and complete says that all of it could be.
	version  uint64
	complete bool
	// lost has the blocks that it leaves out.
	lost blockset.Set
}

// local returns how this peer stands, and when that will change by itself.
func (r *Repairer) local() (planner.Local, time.Time) {
	in, st := &r.inventory, r.cfg.Store
	grain := r.planner.Grain(r.cfg.Log.Size())
	groups := r.service.provable(grain)
	if moved := r.moveHorizon(); moved || !in.complete || in.version != st.Version() || in.grain != grain || !slices.Equal(in.lost, groups.lost) {
		in.version, in.grain, in.lost = st.Version(), grain, groups.lost
		in.held, in.complete = takeStock(groups, in.held[:0], in.below)
	}
	stats, queue := st.Stats(), runqueue.Short
	if r.cfg.Queue != nil {
		queue = r.cfg.Queue()
	}
	local := planner.Local{
		Addr: r.cfg.Member.Addr(), Below: in.below, Grain: grain, Held: in.held, Capacity: stats.Capacity, Free: stats.Free - stats.Over,
		Damaged: stats.Damaged + uint64(stats.Unread+stats.SetAside)<<32,
		Hidden:  r.cfg.Member.Reach() == wire.Unreachable, Faulty: st.Fault() != nil, NoMirrors: r.cfg.NoMirrors || r.pastBound,
		Downlink: r.cfg.Endpoint.Downlink(), Strained: r.cfg.Endpoint.Lateness() > strainedLateness || r.cfg.Endpoint.HeldBack(),
		Starved: queue == runqueue.Starving, Waits: queue >= runqueue.Long, Unasked: r.cfg.Queue != nil && !background.HasClients(),
		PromptHosts: r.cfg.Member.PromptHosts(strainedLateness), Uplink: r.cfg.Endpoint.LineSpeed(),
	}
	stale := r.service.describe(&local, r.overlay.clock)
	for i, h := range local.Held {
		if local.Held[i].Positions = (holdings.Positions{}); !local.Filling && len(in.lost) == 0 {
			local.Held[i].Positions = r.service.positions.of(st, grain, h.Shard, in.below, h.Settled)
		}
	}
	r.service.stock.Store(&stock{in.version, in.complete && len(in.lost) == 0, planner.Local{Below: in.below, Grain: grain, Held: slices.Clone(in.held)}})
	if in.next > in.below && in.at.Before(stale) {
		stale = in.at
	}
	return local, stale
}

// takeStock appends what a store has or may have, in order of shard, and reports whether all its tallies could be read.
func takeStock(st provable, held []planner.Holding, below uint64) (_ []planner.Holding, complete bool) {
	shards, suspectedLosses := st.Shards(), st.SuspectedLosses()
	_, err := holdings.ContentsOf(st, 0, 0)
	if complete = err == nil; !complete { // a folder that cannot be read lists no shards, and may have any
		shards = append(shards, 0)
	}
	for _, d := range suspectedLosses {
		shards = append(shards, d.Shard)
	}
	slices.Sort(shards)
	for _, shard := range slices.Compact(shards) {
		h, err := holdingOf(st, suspectedLosses, shard, below)
		held, complete = append(held, h), complete && err == nil
	}
	return held, complete
}

// holdingOf returns what a store has or may have of a shard. With an error, that is unknown.
func holdingOf(st holdings.Stock, suspectedLosses []store.SuspectedLoss, shard item.Shard, below uint64) (planner.Holding, error) {
	all, err := holdings.ContentsOf(st, shard, everything)
	settled, err2 := holdings.ContentsOf(st, shard, below)
	suspectedLoss, err := holdings.SuspectedLossOf(suspectedLosses, shard), cmp.Or(err, err2)
	return planner.Holding{Shard: shard, All: all, Settled: settled, Unread: holdings.Unread(suspectedLoss), Unknown: suspectedLoss.Unknown || err != nil}, err
}

func (r *Repairer) moveHorizon() (moved bool) {
	in, before := &r.inventory, r.inventory.below
	// A peer whose root file lacks a fork could check no later block. It would fail its partners' audits, and pull for ever.
	readable := item.ReadableBelow(r.cfg.Verifier)
	grown, size := r.cfg.Log.Grown(), min(r.cfg.Log.Size(), readable)
	in.below, in.next = min(in.below, readable), min(in.next, readable)
	if in.below == 0 {
		in.next = size
	} else if in.resuming && size > in.next {
		in.next, in.resuming = size, false
		r.service.noteJump()
	}
	if !time.Now().Before(in.at) {
		if in.below = in.next; size > in.next {
			in.next, in.at = size, time.Now().Add(horizonStep)
		}
	}
	if in.grown = nil; in.next == in.below {
		in.grown = grown
	}
	return in.below != before
}

// An overlay shows the planner the table, and what membership has learned by its pings.
type overlay struct {
	*routing.Table
	member  *membership.Member
	started time.Time
	// These are as of the last refresh.
	live  map[transport.Contact]planner.Presence
	addr  netip.AddrPort
	reach wire.Reach
}

func (o *overlay) Nearest(point uint64, n int) []transport.Contact {
	return routing.Contacts(o.Walk(point, n))
}

// refresh reports whether a neighbour has come or gone, or this peer's own reach has changed.
func (o *overlay) refresh() (moved bool) {
	before, addr, reach := o.live, o.addr, o.reach
	if o.addr, o.reach = o.member.Addr(), o.member.Reach(); o.reach == wire.Reachable {
		o.SetAddr(o.addr)
	} else {
		o.SetAddr(netip.AddrPort{})
	}
	o.live = make(map[transport.Contact]planner.Presence, len(before))
	for i, peers := range [...][]membership.Neighbour{o.member.Guests(), o.member.Neighbours()} {
		for _, n := range peers {
			o.live[n.Contact] = planner.Presence{Live: true, Hidden: i == 0, Status: codec.NewReader(n.Status).Uint64()}
		}
	}
	return addr != o.addr || reach != o.reach || !maps.EqualFunc(before, o.live, func(a, b planner.Presence) bool { return a.Hidden == b.Hidden })
}

func (o *overlay) Presence(c transport.Contact) planner.Presence {
	if presence, ok := o.live[c]; ok {
		return presence
	}
	if since, silent := o.member.Silent(c); silent {
		return planner.Presence{SilentSince: o.clock(since)}
	}
	return planner.Presence{}
}

func (o *overlay) clock(t time.Time) planner.Time { return planner.Start.Add(t.Sub(o.started)) }
