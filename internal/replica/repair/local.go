package repair

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/background"
	"github.com/larchain/tracewell/internal/base/codec"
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
	// noHorizon is a horizon that leaves no block out.
	noHorizon = math.MaxUint64
	// congestedLateness is the queueing delay, on this peer's link or machine,
	// from which a timeout says little about the other peer.
	congestedLateness = 100 * time.Millisecond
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
}

// local gathers this peer's own state for a plan. It also returns when that
// state will change with no event.
func (r *Repairer) local() (planner.Local, time.Time) {
	in, st := &r.inventory, r.cfg.Store
	grain := r.planner.Grain(r.cfg.Log.Size())
	if moved := r.moveHorizon(); moved || !in.complete || in.version != st.Version() || in.grain != grain {
		in.version, in.grain = st.Version(), grain
		in.held, in.complete = readHoldings(st.At(grain), in.held[:0], in.below)
	}
	stats := st.Stats()
	local := planner.Local{
		Addr: r.cfg.Member.Addr(), Horizon: in.below, Grain: grain, Held: in.held, Capacity: stats.Capacity, Free: stats.Free - stats.Over,
		Damaged:     stats.Damaged + uint64(stats.Unreadable+stats.MissingBlob)<<32,
		Unreachable: r.cfg.Member.Reach() == wire.Unreachable, Faulty: st.Fault() != nil, NoMirrors: r.cfg.NoMirrors || r.pastBound,
		Downlink: r.cfg.Endpoint.Downlink(), Congested: r.cfg.Endpoint.Lateness() > congestedLateness || r.cfg.Endpoint.HeldBack(),
		CPUContended: background.Crowded(),
	}
	stale := r.service.describe(&local, r.overlay.clock)
	for i, h := range local.Held {
		if local.Held[i].Positions = (holdings.Positions{}); !local.Backfilling {
			local.Held[i].Positions = r.service.positions.of(st, grain, h.Shard, in.below, h.BelowHorizon)
		}
	}
	r.service.cached.Store(&cachedHoldings{in.version, in.complete, planner.Local{Horizon: in.below, Grain: grain, Held: slices.Clone(in.held)}})
	if in.next > in.below && in.at.Before(stale) {
		stale = in.at
	}
	return local, stale
}

// readHoldings appends to held what a store has or may have of each shard, in
// order, and reports whether all the tallies could be read.
func readHoldings(st store.Groups, held []planner.Holding, below uint64) (_ []planner.Holding, complete bool) {
	shards, missing := st.Shards(), st.MissingData()
	_, err := holdings.ContentsOf(st, 0, 0)
	if complete = err == nil; !complete { // An unreadable folder lists no shards but may have any, so shard 0 is reported as unknown.
		shards = append(shards, 0)
	}
	for _, d := range missing {
		shards = append(shards, d.Shard)
	}
	slices.Sort(shards)
	for _, shard := range slices.Compact(shards) {
		h, err := holdingOf(st, missing, shard, below)
		held, complete = append(held, h), complete && err == nil
	}
	return held, complete
}

// holdingOf returns what a store has or may have of a shard. After an error,
// the holding is marked Unknown.
func holdingOf(st store.Groups, missing []store.MissingData, shard item.Shard, below uint64) (planner.Holding, error) {
	all, err := holdings.ContentsOf(st, shard, noHorizon)
	settled, err2 := holdings.ContentsOf(st, shard, below)
	ofShard, err := holdings.MissingDataOf(missing, shard), cmp.Or(err, err2)
	return planner.Holding{Shard: shard, All: all, BelowHorizon: settled, Missing: holdings.MissingContents(ofShard), Unknown: ofShard.Unknown || err != nil}, err
}

// moveHorizon advances the horizon to where the log ended a [horizonStep] ago,
// and reports whether it moved.
func (r *Repairer) moveHorizon() (moved bool) {
	in, before := &r.inventory, r.inventory.below
	grown, size := r.cfg.Log.Grown(), r.cfg.Log.Size()
	if in.below == 0 {
		in.next = size
	} else if in.resuming && size > in.next {
		in.next, in.resuming = size, false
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
	live    map[transport.Contact]planner.Presence
}

func (o *overlay) Nearest(point uint64, n int) []transport.Contact {
	return routing.Contacts(o.Walk(point, n))
}

func (o *overlay) refresh() {
	if o.member.Reach() == wire.Reachable {
		o.SetAddr(o.member.Addr())
	} else {
		o.SetAddr(netip.AddrPort{})
	}
	o.live = map[transport.Contact]planner.Presence{}
	for i, peers := range [...][]membership.Neighbour{o.member.Guests(), o.member.Neighbours()} {
		for _, n := range peers {
			o.live[n.Contact] = planner.Presence{Live: true, Unreachable: i == 0, Status: codec.NewReader(n.Status).Uint64()}
		}
	}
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
