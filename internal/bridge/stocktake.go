package bridge

import (
	"context"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/expected"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/replica/placement"
	"github.com/larchain/tracewell/internal/storage/store"
)

// Holders die during a load, and repair moves what they had, so old receipts cannot say where the items are. Before a bridge
// ends, it asks the peers of its shards how many items they have of its blocks. That is one or two calls for each peer, however
// many blocks there are. Only a shard without five whole copies is listed item by item.

const (
	// nearAsked is how many of a shard's nearest peers are asked, beside those that have signed for it. Repair moves it to those.
	nearAsked = 2 * item.Copies
	// summaryTries lets one lost call go by, since the blocks of a shard that seems short are read again.
	summaryTries = 2
	// shardsListed bounds the shards whose listings are in memory together.
	shardsListed = 32
)

// counts has a number of items for each of [holdings.Kinds].
type counts [len(holdings.Kinds)]int

// A stock is what one shard should have of the bridge's blocks, and what its peers say that they have.
type stock struct {
	shard item.Shard
	want  counts
	// exact is false if an earlier run has placed some of the locators. It then wants at least so many.
	exact  bool
	copies []stockCopy
	// asked are the peers that are asked about it, and heard those that have answered.
	asked, heard []transport.ID
}

// A stockCopy is one peer's claim. Only the peer's contact and host may be read, which never change.
type stockCopy struct {
	*peer
	has counts
}

// wanted returns how many items of the k-th kind a whole copy has. Where the bridge cannot know, it is the median, which a minority cannot move.
func (s *stock) wanted(k int) int {
	if s.exact || holdings.Kinds[k] != item.Locator {
		return s.want[k]
	}
	var claimed []int
	for _, c := range s.copies {
		if c.has[k] > 0 {
			claimed = append(claimed, c.has[k])
		}
	}
	return max(s.want[k], placement.Median(claimed))
}

// whole reports whether five hosts each have all of the k-th kind.
func (s *stock) whole(k int) bool {
	wanted, hosts := s.wanted(k), make(hostSet, 0, 2*item.Copies)
	for _, c := range s.copies {
		if c.has[k] >= wanted {
			hosts = hosts.with(c.host.prefix)
		}
	}
	return wanted == 0 || len(hosts) >= item.Quorum
}

func (s *stock) allWhole() bool {
	for k := range holdings.Kinds {
		if !s.whole(k) {
			return false
		}
	}
	return true
}

// A stocktake is one comparison of the peers' holdings with the bridge's list.
type stocktake struct {
	*Bridge
	// blocks are those that prove the bridge's items.
	blocks blockset.Range
	all    []*stock

	mu sync.Mutex
	// open has the shards that lack five whole copies so far.
	open map[item.Shard]*stock
}

// A shortfall is what is on under five hosts.
type shortfall struct {
	// bundles has the blocks whose bundles are, and located those with a locator that is.
	bundles, located blockset.Set
	// shards has those locators' shards.
	shards map[item.Shard]bool
	// unlisted says that nobody lists some locators. Only reading every block finds those.
	unlisted bool
	index    expected.Set
}

// takeStock waits until the range is settled, and then offers again whatever has under five hosts, until nothing has.
//
// Fresh receipts outweigh a count. So after the first time, a shard is offered again only if another of its peers has gone missing.
// False counts then cost one round, and each liar that falls silent one more.
func (b *Bridge) takeStock(ctx context.Context) error {
	if err := b.journal.awaitEnd(ctx); err != nil {
		return err
	}
	for rosters := map[item.Shard]roster{}; ; {
		t := b.newStocktake()
		if err := t.ask(ctx); err != nil {
			return err
		}
		lost := len(rosters) == 0 && t.lacksLocators()
		maps.DeleteFunc(t.open, func(shard item.Shard, s *stock) bool {
			first := rosters[shard] == nil
			if first {
				rosters[shard] = roster{}
			}
			return !rosters[shard].update(s.asked, s.heard) && !first
		})
		short := t.list(ctx)
		for _, s := range t.all {
			if lost { // the sum does not tell in which shards
				short.unlisted, short.shards[s.shard], rosters[s.shard] = true, true, roster{}
			}
		}
		b.placer.report(shortage{})
		if ctx.Err() != nil || len(short.bundles)+len(short.shards)+len(short.index) == 0 {
			return ctx.Err()
		}
		if err := b.offerAgain(ctx, short); err != nil {
			return err
		}
	}
}

// A roster says of each peer that has been asked about a shard whether it has ever been missing.
type roster map[transport.ID]bool

// update takes one round's answers, and reports whether a peer is missing for the first time. One that is no longer asked is missing too.
func (r roster) update(asked, heard []transport.ID) (news bool) {
	for _, id := range asked {
		if _, known := r[id]; !known {
			r[id] = false
		}
	}
	for id, missed := range r {
		if !missed && !slices.Contains(heard, id) {
			r[id], news = true, true
		}
	}
	return news
}

func (b *Bridge) newStocktake() *stocktake {
	t := &stocktake{Bridge: b, blocks: b.cfg.indexRange(b.cfg.To), open: map[item.Shard]*stock{}}
	indexed := b.cfg.hasIndex() && b.journal.indexStored.Load()
	for shard := range item.Shard(b.sharding.Count()) {
		if !b.cfg.Slice.hasShard(b.sharding, shard) {
			continue
		}
		s := &stock{shard: shard}
		for k, kind := range holdings.Kinds {
			if kind == item.Locator {
				s.want[k], s.exact = b.ledger.count(shard, blockset.Through(b.cfg.From, b.cfg.To))
			} else if kind == item.Bundle || kind == item.Epoch || indexed {
				s.want[k] = int(t.expected(shard, kind).Of(t.blocks).Len())
			}
		}
		if t.all = append(t.all, s); s.want != (counts{}) || !s.exact && !b.cfg.Slice.whole() {
			t.open[shard] = s
		}
	}
	return t
}

// lacksLocators reports whether the slice's shards have fewer in all than its progress says. That shows what every holder has lost of an earlier run's.
func (t *stocktake) lacksLocators() bool {
	var placed, found uint64
	for _, r := range t.Progress().Runs {
		if t.blocks.Covers(r.Blocks) {
			placed += r.Locators
		}
	}
	for _, s := range t.all {
		found += uint64(s.wanted(slices.Index(holdings.Kinds[:], item.Locator)))
	}
	return found < placed
}

func (t *stocktake) expected(shard item.Shard, kind item.Kind) expected.List {
	return expected.List{Kind: kind, Sharding: t.sharding, Shard: shard}
}

func (t *stocktake) remote(p *peer) holdings.Remote {
	return holdings.Remote{Endpoint: t.endpoint, Sharding: t.sharding, Peer: p.Contact}
}

// vouchers returns the peers whose word counts, and for which shards. No peer can vouch for a shard that is far from it, unless it has signed for that.
func (t *stocktake) vouchers(pl *planner) map[*peer][]*stock {
	asked, byPoint := map[*peer][]*stock{}, map[uint64]*stock{}
	add := func(p *peer, s *stock) {
		if s != nil && !p.discredited() {
			asked[p], s.asked = append(asked[p], s), append(s.asked, p.ID)
		}
	}
	for _, s := range t.open {
		point, near := t.sharding.Point(s.shard), 0
		byPoint[point] = s
		for i := range pl.directory.nearest(point) {
			if p := pl.listing[i]; !p.signedFor[point] {
				add(p, s)
			}
			if near++; near == nearAsked {
				break
			}
		}
	}
	for _, p := range pl.listing {
		for point := range p.signedFor {
			add(p, byPoint[point])
		}
	}
	return asked
}

// ask takes the peers' counts. It returns as soon as no shard is open, so it waits for a slow peer only if that one's copy is needed.
func (t *stocktake) ask(ctx context.Context) error {
	var asked map[*peer][]*stock
	if err := t.placer.do(ctx, func(pl *planner) { asked = t.vouchers(pl) }); err != nil {
		return err
	}
	asking, done := context.WithCancel(ctx)
	defer done()
	var calls errgroup.Group
	calls.SetLimit(maxOffers)
	for p, stocks := range asked {
		calls.Go(func() error {
			var has []counts
			t.askAgain(asking, func() bool {
				for try := 0; try < summaryTries && has == nil && asking.Err() == nil; try++ {
					has = t.countsOf(asking, p, stocks)
				}
				return has != nil
			})
			if has != nil && t.enter(p, stocks, has) {
				done()
			}
			return nil
		})
	}
	_ = calls.Wait() // none fails
	return ctx.Err()
}

// askAgain is [Bridge.outlast], and says why the bridge waits while that repeats its call.
func (t *stocktake) askAgain(ctx context.Context, call func() (heard bool)) {
	calls := 0
	t.outlast(ctx, func() bool {
		if calls++; calls > 1 {
			t.placer.report(shortage{NoPeers, "the blocks are settled, but too few hosts answer to show that they still have them"})
		}
		return call()
	})
}

// countsOf returns how many items of the bridge's blocks a peer claims in each of some shards, or nil if it does not say.
// It asks for the earlier blocks last, so another bridge's writes in between can only make the counts too low.
func (t *stocktake) countsOf(ctx context.Context, p *peer, stocks []*stock) []counts {
	all, err := t.remote(p).Summary(ctx, holdings.SummaryRequest{Below: t.blocks.To})
	earlier := &holdings.Summary{}
	if err == nil && t.blocks.From > 0 {
		earlier, err = t.remote(p).Summary(ctx, holdings.SummaryRequest{Below: t.blocks.From})
	}
	if err != nil {
		return nil
	}
	has := make([]counts, len(stocks))
	for i, s := range stocks {
		if c, _ := all.Claim(s.shard); !c.Mirror {
			before, _ := earlier.Claim(s.shard)
			for k := range has[i] {
				has[i][k] = c.Contents[k].Count - before.Contents[k].Count
			}
		}
	}
	return has
}

// enter takes a peer's counts, and reports whether every shard now has five whole copies.
func (t *stocktake) enter(p *peer, stocks []*stock, has []counts) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i, s := range stocks {
		if s.heard = append(s.heard, p.ID); has[i] != (counts{}) && t.open[s.shard] != nil {
			if s.copies = append(s.copies, stockCopy{p, has[i]}); s.allWhole() {
				delete(t.open, s.shard)
			}
		}
	}
	return len(t.open) == 0
}

// list finds the items of the open shards that are on under five hosts. Stand-ins may have spread a shard so that none is, though few copies are whole.
func (t *stocktake) list(ctx context.Context) shortfall {
	short := shortfall{shards: map[item.Shard]bool{}, index: expected.Set{}}
	var calls errgroup.Group
	calls.SetLimit(shardsListed)
	for _, s := range t.open {
		calls.Go(func() error {
			for k, kind := range holdings.Kinds {
				if !s.whole(k) {
					hosts := t.hostsOf(ctx, s, k)
					t.mu.Lock()
					short.add(t.expected(s.shard, kind), t.blocks, s.wanted(k), hosts)
					t.mu.Unlock()
				}
			}
			return nil
		})
	}
	_ = calls.Wait() // none fails
	return short
}

// hostsOf returns the hosts that list each of a shard's items of the k-th kind. The entries have no size.
func (t *stocktake) hostsOf(ctx context.Context, s *stock, k int) map[store.Entry]hostSet {
	var (
		section = holdings.Section{Shard: s.shard, Kind: holdings.Kinds[k], Blocks: t.blocks}
		wanted  = s.wanted(k)
		listed  = make([][]store.Entry, len(s.copies))
		calls   sync.WaitGroup
	)
	for i, c := range s.copies {
		if c.has[k] > 0 {
			calls.Go(func() {
				t.askAgain(ctx, func() bool {
					var err error
					listed[i], err = t.remote(c.peer).Entries(ctx, section, wanted)
					return err == nil
				})
			})
		}
	}
	calls.Wait()
	hosts := map[store.Entry]hostSet{}
	for i, entries := range listed {
		for _, e := range entries {
			e.Size = 0
			hosts[e] = hosts[e].with(s.copies[i].host.prefix)
		}
	}
	return hosts
}

// add enters the items of one list and some blocks that have under five hosts. There should be so many in all.
func (f *shortfall) add(list expected.List, blocks blockset.Range, wanted int, hosts map[store.Entry]hostSet) {
	if list.Kind == item.Locator {
		if len(hosts) < wanted {
			f.unlisted, f.shards[list.Shard] = true, true
		}
		for e, at := range hosts {
			if len(at) < item.Quorum && e.Block > 0 {
				f.located.Add(blockset.One(e.Block))
				f.shards[list.Shard] = true
			}
		}
		return
	}
	position, scarce := list.Of(blocks).From, blockset.Set{}
	for block, key := range list.Items(blockset.Of(list.Of(blocks))) {
		if len(hosts[store.Entry{Key: key, Block: block}]) < item.Quorum {
			if list.Kind == item.Bundle {
				f.bundles.Add(blockset.One(block))
			} else {
				scarce.Add(blockset.One(position))
				f.index[list] = scarce
			}
		}
		position++
	}
}

// offerAgain returns once a shortfall has been read from the source, and is settled.
func (b *Bridge) offerAgain(ctx context.Context, short shortfall) error {
	b.cfg.Logger.Warn("offering again what is on under 5 hosts", "bundles", short.bundles.Len(), "locator_shards", len(short.shards), "index_items", short.index.Len())
	l := newLane(b, backfill, backfillShare/2) // the backfill has only last copies left
	blocks := short.bundles.Union(short.located)
	if short.unlisted {
		blocks = blockset.Of(blockset.Through(b.cfg.From, b.cfg.To))
	}
	if err := l.publish(ctx, b.newBacklog(blocks), func(key item.Key) bool {
		if key.Kind == item.Bundle {
			return short.bundles.Has(key.Block())
		}
		return short.shards[b.sharding.Of(key)]
	}); err != nil {
		return err
	}
	return l.endWithIndex(ctx, short.index)
}
