package bridge

import (
	"context"
	"errors"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/expected"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/audit"
	"github.com/larchain/tracewell/internal/replica/census"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/storage/store"
)

// Holders die, and repair moves what they had, so old receipts cannot say where the items are. A reconciliation asks peers how many
// items they have of some blocks, and believes a count once the peer has sent items that were drawn from it. Only a shard
// without five whole copies is listed item by item.

const (
	// tries lets one lost call go by, since the blocks of a shard that seems short are read again.
	tries = 2
	// vitalsTimeout allows for a path whose first packet takes seconds.
	vitalsTimeout = 10 * time.Second
	// shardsListed bounds the shards whose listings are in memory together.
	shardsListed = 32
	// maxAudits are under way at once, and auditsPerPeer of them with one peer.
	maxAudits, auditsPerPeer = 64, 4
)

// counts has a number of items for each of [holdings.Kinds].
type counts [len(holdings.Kinds)]int

// A stock is what one shard should have of some blocks, and the copies that peers have proved.
type stock struct {
	shard  item.Shard
	want   counts
	copies []stockCopy
	// dissenters are the nearest claims to only a part. They need not be proved.
	dissenters []stockCopy
}

type stockCopy struct {
	peer transport.Contact
	host netip.Prefix
	has  counts
	// unprovable has the blocks whose items it counts, and says that it cannot prove.
	unprovable blockset.Set
}

func (s *stock) isWhole(c stockCopy, k int) bool {
	return c.has[k] >= s.want[k] && len(c.unprovable) == 0
}

// whole reports whether five hosts each have all of the k-th kind.
func (s *stock) whole(k int) bool {
	hosts := make(hostSet, 0, item.Copies)
	for _, c := range s.copies {
		if s.isWhole(c, k) {
			hosts = hosts.with(c.host)
		}
	}
	return s.want[k] == 0 || len(hosts) >= item.Quorum
}

func eachKind(test func(k int) bool) bool {
	for k := range holdings.Kinds {
		if !test(k) {
			return false
		}
	}
	return true
}

// A reconciliation is one comparison of the peers' holdings with what one range of blocks should have.
type reconciliation struct {
	*auditor
	// blocks are those that prove the items.
	blocks blockset.Range

	mu sync.Mutex
	// open has the shards that are not known to have five whole copies.
	open map[item.Shard]*stock
	// proved has the others, until a partial copy has had its chance to show them up.
	proved map[item.Shard]*stock
	// struck has the peers that have failed to fill a gap, and mute those that have failed to list one.
	struck, mute map[transport.ID]bool
}

// An auditee is a peer that is asked, with the points of the shards for which it has just signed.
type auditee struct {
	transport.Contact
	signedFor map[uint64]bool
	// unprovable is what it has said of the reconciliation's blocks.
	unprovable blockset.Set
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

// ask takes the peers' copies. Once no shard is open it waits for no audit, and for the other claims only if the auditor is patient.
func (t *reconciliation) ask(ctx context.Context, peers []auditee) {
	ctx, done := context.WithCancel(ctx)
	defer done()
	auditing, audited := context.WithCancel(ctx)
	defer audited()
	closed := func() {
		if audited(); !t.patient {
			done()
		}
	}
	var calls errgroup.Group
	calls.SetLimit(maxOffers)
	for _, p := range peers {
		if t.struck[p.ID] {
			continue
		}
		calls.Go(func() error {
			var claims map[item.Shard]counts
			if t.try(ctx, func() (err error) {
				if p.unprovable, err = t.unprovableAt(ctx, p.Contact); err == nil {
					claims, err = t.countsOf(ctx, p.Contact)
				}
				return err
			}) {
				t.noteDissent(p, claims)
				t.weigh(auditing, p, claims, closed)
			}
			return nil
		})
	}
	_ = calls.Wait() // none fails
}

// unprovableAt returns those of the blocks that a peer knows it cannot prove, since its history has lost their hashes.
func (t *reconciliation) unprovableAt(ctx context.Context, peer transport.Contact) (blockset.Set, error) {
	ctx, cancel := context.WithTimeout(ctx, vitalsTimeout)
	defer cancel()
	reply, err := t.endpoint.Do(ctx, peer, transport.Ask{Body: []byte{byte(census.TypeVitals), 0}, Limit: 1})
	if err != nil {
		return nil, err
	}
	v, err := census.DecodeVitals(reply.Body)
	return v.Unprovable.Within(t.blocks), err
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

// weigh enters a peer's copies that are needed, until one fails its audit. Each shard has an audit of its own,
// since a liar may keep some and claim the rest. Those for which it has just signed, under spot checks, share one.
func (t *reconciliation) weigh(ctx context.Context, p auditee, claims map[item.Shard]counts, done func()) {
	audits, ctx := errgroup.WithContext(ctx)
	audits.SetLimit(auditsPerPeer)
	prove := func(group map[item.Shard]counts) {
		audits.Go(func() error {
			if t.keepNeeded(group); len(group) == 0 {
				return nil
			} else if !t.try(ctx, func() error { return t.audit(ctx, p.Contact, group) }) {
				return errUnproved
			} else if t.enter(p, group) {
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
	_ = audits.Wait() // the copies that it has not proved are left out
}

// keepNeeded leaves in some claims only the kinds that are wanted of open shards.
func (t *reconciliation) keepNeeded(claims map[item.Shard]counts) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for shard, has := range claims {
		for k := range has {
			if s := t.open[shard]; s == nil || s.want[k] == 0 {
				has[k] = 0
			}
		}
		if claims[shard] = has; has == (counts{}) {
			delete(claims, shard)
		}
	}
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
func (t *reconciliation) enter(p auditee, proved map[item.Shard]counts) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	for shard, has := range proved {
		if s := t.open[shard]; s != nil {
			if s.copies = append(s.copies, stockCopy{p.Contact, t.root.Hosts.Of(p.Addr.Addr()), has, p.unprovable}); eachKind(s.whole) {
				delete(t.open, shard)
				t.proved[shard] = s
			}
		}
	}
	return len(t.open) == 0
}

// list finds the items of the open shards that are on under five hosts. Stand-ins may have spread a shard so that none is, though few copies are whole.
func (t *reconciliation) list(ctx context.Context, short *shortfall) {
	var calls errgroup.Group
	calls.SetLimit(shardsListed)
	for _, s := range t.open {
		calls.Go(func() error {
			for k, kind := range holdings.Kinds {
				if s.whole(k) {
					continue
				}
				hosts := t.hostsOf(ctx, s, k)
				t.mu.Lock()
				if short.add(t.expected(s.shard, kind), t.blocks, s.want[k], hosts) {
					short.shards[s.shard] = s.wholeAt()
				}
				t.mu.Unlock()
			}
			return nil
		})
	}
	_ = calls.Wait() // none fails
}

// wholeAt returns the peers that have all of the shard.
func (s *stock) wholeAt() (peers []transport.ID) {
	for _, c := range s.copies {
		if eachKind(func(k int) bool { return s.isWhole(c, k) }) {
			peers = append(peers, c.peer.ID)
		}
	}
	return peers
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
			if e.Size = 0; !c.unprovable.Has(e.Block) {
				hosts[e] = hosts[e].with(c.host)
			}
		}
	}
	return hosts
}

// add enters the items of one list and some blocks that have under five hosts, and reports whether there are any. There should be so many in all.
func (f *shortfall) add(list expected.List, blocks blockset.Range, wanted int, hosts map[store.Entry]hostSet) (short bool) {
	if list.Kind == item.Locator {
		var located blockset.Set
		stored := 0
		for e, at := range hosts {
			if len(at) >= item.Quorum {
				stored++
			} else if e.Block > 0 {
				located.Add(blockset.One(e.Block))
			}
		}
		if stored < wanted {
			f.locators[list.Shard], f.located, f.unlisted = true, f.located.Union(located), f.unlisted || len(hosts) < wanted
		}
		return stored < wanted
	}
	position, scarce := list.Of(blocks).From, f.index[list]
	for block, key := range list.Items(blockset.Of(list.Of(blocks))) {
		if len(hosts[store.Entry{Key: key, Block: block}]) < item.Quorum {
			if short = true; list.Kind == item.Bundle {
				f.bundles.Add(blockset.One(block))
			} else {
				scarce.Add(blockset.One(position))
				f.index[list] = scarce
			}
		}
		position++
	}
	return short
}
