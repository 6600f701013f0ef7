package bridge

import (
	"context"
	"errors"
	"maps"
	"net/netip"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/expected"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/audit"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/storage/store"
)

// Holders die, and repair moves what they had, so old receipts cannot say where the items are. A reconciliation asks peers how many
// items they have of some blocks, and believes a count once the peer has sent items that were drawn from it. Only a shard
// without five whole copies is listed item by item.

const (
	// tries lets one lost call go by, since the blocks of a shard that seems short are read again.
	tries = 2
	// shardsListed bounds the shards whose listings are in memory together.
	shardsListed = 32
	// maxAudits are under way at once, and auditsPerPeer of them with one peer.
	maxAudits, auditsPerPeer = 64, 4
)

// counts has a number of items for each of [holdings.Kinds].
type counts [len(holdings.Kinds)]int

// A stock is what one shard should have of some blocks, and the copies that peers have proved.
type stock struct {
	shard item.Shard
	want  counts
	// exact is false if the number of locators is not known. It then wants at least so many.
	exact  bool
	copies []stockCopy
}

type stockCopy struct {
	peer transport.Contact
	host netip.Prefix
	has  counts
}

// spread returns the most items of the k-th kind that any host has, and the most that five have.
func (s *stock) spread(k int) (top, fifth int) {
	slices.SortFunc(s.copies, func(a, b stockCopy) int { return b.has[k] - a.has[k] })
	hosts := make(hostSet, 0, item.Quorum)
	for _, c := range s.copies {
		if top, hosts = max(top, c.has[k]), hosts.with(c.host); len(hosts) == item.Quorum {
			return top, c.has[k]
		}
	}
	return top, 0
}

// wanted returns how many items of the k-th kind a whole copy has.
func (s *stock) wanted(k int) int {
	if top, _ := s.spread(k); !s.exact && holdings.Kinds[k] == item.Locator {
		return max(top, s.want[k])
	}
	return s.want[k]
}

// whole reports whether five hosts each have all of the k-th kind.
func (s *stock) whole(k int) bool {
	_, fifth := s.spread(k)
	return fifth >= s.wanted(k)
}

// lacks reports whether the shard is short, or would be if a further copy were true.
func (s *stock) lacks(further counts) bool {
	for k, kind := range holdings.Kinds {
		if !s.whole(k) || !s.exact && kind == item.Locator && further[k] > s.wanted(k) {
			return true
		}
	}
	return false
}

// A reconciliation is one comparison of the peers' holdings with what some blocks should have.
type reconciliation struct {
	root     *history.Root
	sharding item.Sharding
	endpoint *transport.Endpoint
	fetcher  *fetch.Fetcher
	// blocks are those that prove the items.
	blocks blockset.Range
	// persist makes a call, and repeats it if its failure may not be the peer's.
	persist func(ctx context.Context, call func() (heard bool))
	audits  chan struct{} // has a value for each that is under way

	mu sync.Mutex
	// open has the shards that are not known to have five whole copies.
	open map[item.Shard]*stock
	// heard has the peers that have answered, and proved all that they were asked to.
	heard map[transport.ID]bool
}

// An auditee is a peer that is asked, with the points of the shards for which it has just signed.
type auditee struct {
	transport.Contact
	signedFor map[uint64]bool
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
	// listed counts the locators of the open shards that any host has, and stored those that five have.
	listed, stored uint64
}

func newReconciliation(root *history.Root, e *transport.Endpoint, f *fetch.Fetcher, blocks blockset.Range) *reconciliation {
	return &reconciliation{
		root: root, sharding: item.Sharding(root.ShardBits), endpoint: e, fetcher: f, blocks: blocks,
		persist: func(_ context.Context, call func() bool) { call() },
		audits:  make(chan struct{}, maxAudits), open: map[item.Shard]*stock{}, heard: map[transport.ID]bool{},
	}
}

// add opens a shard that should have so many locators, unless it should have nothing.
func (t *reconciliation) add(shard item.Shard, locators int, exact, indexed bool) {
	s := &stock{shard: shard, exact: exact}
	for k, kind := range holdings.Kinds {
		if kind == item.Locator {
			s.want[k] = locators
		} else if kind == item.Bundle || kind == item.Epoch || indexed {
			s.want[k] = int(t.expected(shard, kind).Of(t.blocks).Len())
		}
	}
	if s.want != (counts{}) || !exact {
		t.open[shard] = s
	}
}

func (t *reconciliation) expected(shard item.Shard, kind item.Kind) expected.List {
	return expected.List{Kind: kind, Sharding: t.sharding, Shard: shard}
}

func (t *reconciliation) remote(peer transport.Contact) holdings.Remote {
	return holdings.Remote{Endpoint: t.endpoint, Sharding: t.sharding, Peer: peer}
}

// try reports whether a call to a peer works.
func (t *reconciliation) try(ctx context.Context, call func() error) bool {
	err := ctx.Err()
	t.persist(ctx, func() bool {
		for range tries {
			if err = call(); err == nil || ctx.Err() != nil || refutes(err) {
				return true
			}
		}
		return false
	})
	return err == nil
}

// ask takes the peers' copies. It returns as soon as no shard is open, so it waits for a slow peer only if that one's copy may be needed.
func (t *reconciliation) ask(ctx context.Context, peers []auditee) {
	ctx, done := context.WithCancel(ctx)
	defer done()
	var calls errgroup.Group
	calls.SetLimit(maxOffers)
	for _, p := range peers {
		calls.Go(func() error {
			var claims map[item.Shard]counts
			heard := t.try(ctx, func() (err error) {
				claims, err = t.countsOf(ctx, p.Contact)
				return err
			}) && t.weigh(ctx, p, claims, done)
			t.mu.Lock()
			defer t.mu.Unlock()
			t.heard[p.ID] = heard
			return nil
		})
	}
	_ = calls.Wait() // none fails
}

// countsOf returns how many items of the blocks a peer claims in each shard.
// It asks for the earlier blocks last, so another bridge's writes in between can only make the counts too low.
func (t *reconciliation) countsOf(ctx context.Context, peer transport.Contact) (map[item.Shard]counts, error) {
	all, err := t.remote(peer).Summary(ctx, holdings.SummaryRequest{Below: t.blocks.To})
	earlier := &holdings.Summary{}
	if err == nil && t.blocks.From > 0 {
		earlier, err = t.remote(peer).Summary(ctx, holdings.SummaryRequest{Below: t.blocks.From})
	}
	if err != nil {
		return nil, err
	}
	claims := map[item.Shard]counts{}
	for _, c := range all.Claims {
		var has counts
		before, _ := earlier.Claim(c.Shard)
		for k := range has {
			has[k] = max(c.Contents[k].Count-before.Contents[k].Count, 0)
		}
		if !c.Mirror && has != (counts{}) {
			claims[c.Shard] = has
		}
	}
	return claims, nil
}

// weigh enters a peer's copies that are needed, until one fails its audit, and reports whether none has. Each shard has an audit of its own,
// since a liar may keep some and claim the rest. Those for which it has just signed, under spot checks, share one.
func (t *reconciliation) weigh(ctx context.Context, p auditee, claims map[item.Shard]counts, done func()) bool {
	audits, ctx := errgroup.WithContext(ctx)
	audits.SetLimit(auditsPerPeer)
	prove := func(group map[item.Shard]counts) {
		audits.Go(func() error {
			if t.keepNeeded(group); len(group) == 0 {
				return nil
			} else if !t.try(ctx, func() error { return t.audit(ctx, p.Contact, group) }) {
				return errUnproved
			} else if t.enter(p.Contact, group) {
				done()
			}
			return nil
		})
	}
	signed := map[item.Shard]counts{}
	for shard, has := range claims {
		if p.signedFor[t.sharding.Point(shard)] {
			signed[shard] = has
			delete(claims, shard)
		}
	}
	prove(signed)
	for shard, has := range claims { // in random order, so that few peers prove one shard together
		prove(map[item.Shard]counts{shard: has})
	}
	return audits.Wait() == nil
}

func (t *reconciliation) keepNeeded(claims map[item.Shard]counts) {
	t.mu.Lock()
	defer t.mu.Unlock()
	maps.DeleteFunc(claims, func(shard item.Shard, has counts) bool { return t.open[shard] == nil || !t.open[shard].lacks(has) })
}

// audit reads an item of each kind that is drawn from some claims.
func (t *reconciliation) audit(ctx context.Context, peer transport.Contact, claims map[item.Shard]counts) error {
	var claimed []holdings.Claim
	for shard, has := range claims {
		c := holdings.Claim{Shard: shard}
		for k, n := range has {
			c.Contents[k].Count = n
		}
		claimed = append(claimed, c)
	}
	a := audit.Draw(claimed, t.blocks.To)
	for k := range a.Probes {
		a.Probes[k].Section.Blocks = t.blocks
	}
	if a.Parts, a.AllowSlow = audit.HeadAndOnePart, true; !beat.Send(ctx, t.audits, struct{}{}) {
		return ctx.Err()
	}
	defer func() { <-t.audits }()
	if err := a.Run(ctx, t.fetcher, t.remote(peer)); !audit.Delivered(err) {
		return err
	}
	return nil
}

var errUnproved = errors.New("the peer has not proved its claim")

// refutes reports whether an error shows a claim to be false. Another draw might miss that.
func refutes(err error) bool {
	return audit.IsLie(err) || errors.Is(err, fetch.ErrNotFound) || errors.Is(err, holdings.ErrShort)
}

// enter takes a peer's proved copies, and reports whether no shard is open.
func (t *reconciliation) enter(peer transport.Contact, proved map[item.Shard]counts) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	for shard, has := range proved {
		if s := t.open[shard]; s != nil {
			if s.copies = append(s.copies, stockCopy{peer, t.root.Hosts.Of(peer.Addr.Addr()), has}); s.exact && !s.lacks(counts{}) {
				delete(t.open, shard)
			}
		}
	}
	return len(t.open) == 0
}

// list finds the items of the open shards that are on under five hosts. Stand-ins may have spread a shard so that none is, though few copies are whole.
func (t *reconciliation) list(ctx context.Context) shortfall {
	short := shortfall{shards: map[item.Shard]bool{}, index: expected.Set{}}
	var calls errgroup.Group
	calls.SetLimit(shardsListed)
	for _, s := range t.open {
		calls.Go(func() error {
			for k, kind := range holdings.Kinds {
				var hosts map[store.Entry]hostSet
				if !s.whole(k) {
					hosts = t.hostsOf(ctx, s, k)
				}
				t.mu.Lock()
				if hosts != nil {
					short.add(t.expected(s.shard, kind), t.blocks, s.want[k], hosts)
				} else if n := uint64(s.wanted(k)); kind == item.Locator {
					short.listed, short.stored = short.listed+n, short.stored+n
				}
				t.mu.Unlock()
			}
			return nil
		})
	}
	_ = calls.Wait() // none fails
	return short
}

// hostsOf returns the hosts that list each of a shard's items of the k-th kind, and no more than they have proved. The entries have no size.
func (t *reconciliation) hostsOf(ctx context.Context, s *stock, k int) map[store.Entry]hostSet {
	var (
		section = holdings.Section{Shard: s.shard, Kind: holdings.Kinds[k], Blocks: t.blocks}
		listed  = make([][]store.Entry, len(s.copies))
		calls   sync.WaitGroup
	)
	for i, c := range s.copies {
		if c.has[k] > 0 {
			calls.Go(func() {
				t.try(ctx, func() (err error) {
					listed[i], err = t.remote(c.peer).Entries(ctx, section, c.has[k])
					return err
				})
			})
		}
	}
	calls.Wait()
	hosts := map[store.Entry]hostSet{}
	for i, c := range s.copies {
		for _, e := range listed[i][:min(len(listed[i]), c.has[k])] {
			e.Size = 0
			hosts[e] = hosts[e].with(c.host)
		}
	}
	return hosts
}

// add enters the items of one list and some blocks that have under five hosts. There should be at least so many.
func (f *shortfall) add(list expected.List, blocks blockset.Range, wanted int, hosts map[store.Entry]hostSet) {
	if list.Kind == item.Locator {
		if len(hosts) < wanted {
			f.unlisted, f.shards[list.Shard] = true, true
		}
		f.listed += uint64(len(hosts))
		for e, at := range hosts {
			if len(at) >= item.Quorum {
				f.stored++
			} else if e.Block > 0 {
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
