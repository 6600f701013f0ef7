// Package census looks at a whole network from outside: who is in it, how many
// copies each shard has, and what is lost.
package census

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/logsync"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/expected"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/audit"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

var (
	// ErrNoPeers means that no peer answered.
	ErrNoPeers = errors.New("no peer answered")
	// ErrOtherNetwork means that only peers of another network answered. It is also an [ErrNoPeers].
	ErrOtherNetwork = fmt.Errorf("apart from those of another network, %w", ErrNoPeers)
	// ErrUnclear means that too little came through to tell a loss from a sound network.
	ErrUnclear = errors.New("cannot tell how the network stands")
)

// parallel bounds the peers that are questioned at once.
const parallel = 64

// A Taker takes censuses. It is safe for concurrent use.
type Taker struct {
	root     *history.Root
	sharding item.Sharding
	endpoint *transport.Endpoint
	fetcher  *fetch.Fetcher
	table    *routing.Table
	// maker is nil unless the verifier makes locators.
	maker item.LocatorMaker
}

// New returns a Taker that calls through an endpoint. Close it before the endpoint.
func New(root *history.Root, endpoint *transport.Endpoint, verifier item.Verifier) *Taker {
	table := routing.NewTable(0, root.Hosts)
	maker, _ := verifier.(item.LocatorMaker)
	return &Taker{
		root: root, sharding: item.Sharding(root.ShardBits), endpoint: endpoint, table: table, maker: maker,
		fetcher: fetch.New(fetch.Config{Root: root, Endpoint: endpoint, Verifier: verifier, Table: table}),
	}
}

// Close waits for what the Taker has started.
func (t *Taker) Close() { t.fetcher.Close() }

// Anchor returns the newest checkpoint that its censuses have seen.
func (t *Taker) Anchor() history.Anchor { return t.fetcher.Anchor() }

// A Census is how a network stands. Only the copies of peers that have just
// passed an audit count in it.
type Census struct {
	// Peers counts those that answered, Hosts their hosts, and Failing those
	// that did not prove what they claim, that turn clients away, or that strangers cannot reach.
	Peers   int `json:"peers"`
	Hosts   int `json:"hosts"`
	Failing int `json:"failing_peers"`
	// Unheard counts those of Failing that fell silent, or were too busy to list or send, which says nothing of their disks.
	Unheard int `json:"-"`
	// Unconfirmed counts the sound peers whose copies are left out, because this host
	// runs a peer, and no stranger is known to have reached them.
	Unconfirmed int `json:"unconfirmed_peers"`
	// Slow counts the peers that are too slow for clients, or have thin lines and showed nothing in time. Their copies are left out too.
	Slow int `json:"slow_peers"`
	// Restarted counts the sound peers that have not heard from a bridge since they started. They may run on old copies of their folders.
	Restarted int `json:"restarted_peers"`
	// HostsWithRoom counts the hosts of peers that a bridge would use, and that say they can store more.
	HostsWithRoom int `json:"hosts_with_room"`
	// Newest is the newest block under a signed checkpoint.
	Newest uint64 `json:"newest_block"`
	// QuietSeconds is the median time for which sound peers say they have seen no
	// new checkpoint. A new peer counts from when it caught up, so the truth may be longer.
	QuietSeconds int64 `json:"checkpoint_age_s"`
	// Stored runs from the lowest block found to the highest, or is empty.
	Stored blockset.Range `json:"-"`
	// Copies[n] counts the shards whose rarest block is on n hosts, among
	// those that hold anything or should. All the hosts in a Sybil cluster count as one.
	Copies []int `json:"shards_by_copies"`
	// Scarce lists the shards that have a copy, but fewer than [item.Quorum].
	Scarce []item.Shard `json:"scarce_shards"`
	// Crowded lists the shards with copies where identities lie too densely to be chance.
	Crowded []item.Shard `json:"crowded_shards"`
	// Loading says that a bridge was writing, so what seems lost may be on its way.
	Loading bool `json:"loading"`
	// Lost lists the blocks of which no copy was found: those within Stored, and those below it from the first that has left a locator.
	Lost blockset.Set `json:"-"`
	// Unproven lists the blocks that peers claim, and that none has shown in time. They lie within Stored, and are not Lost.
	Unproven blockset.Set `json:"-"`
	// Incomplete lists, in order, the blocks of a sample whose heads name a locator of which no copy was found.
	Incomplete []uint64 `json:"-"`
	// LostLocators lists the shards of those locators. On a long chain the sample misses most shards, so it also lists
	// those that have far fewer than chance allows, or have lost blocks and so very likely locators.
	LostLocators []item.Shard `json:"lost_locator_shards"`
	// IndexItems counts the pages and tiles that have a copy, and LostIndexItems those that have none, below the newest that has.
	IndexItems     int    `json:"index_items,omitzero"`
	LostIndexItems uint64 `json:"lost_index_items,omitzero"`
	// LostEpochs counts the closed epochs that have a stored block, and whose header hashes have no copy.
	LostEpochs uint64 `json:"lost_epochs,omitzero"`
	// Problems is nil, unless [Taker.Check] took the census.
	Problems []Problem `json:"problems,omitzero"`

	// maybeScarce counts those of Scarce that would not be, if the copies of the Unconfirmed and the Slow counted.
	maybeScarce int
	// late counts those of Failing that ran out of time or were busy, and so may have what seems lost.
	late int
	// fresh says that Newest is known not to be an old copy's: enough hosts have heard from a bridge since they started, or a check was told the chain's length.
	fresh bool
	// told is the size of the history by a check's archive node or operator, or zero. forked says that the node's history is not the peers'.
	told   uint64
	forked bool
	// overloaded says that nearly all peers turned clients away, and so that their copies count on their word that this will pass.
	overloaded bool
	// besidePeer says that copies on other machines were read from an address that a peer has.
	besidePeer bool
	// fullHosts counts those that say that they have no room.
	fullHosts int
	found     inventory
	// lostIndex has the LostIndexItems, and unindexed the stored blocks after the last that has a page. Both are empty in a network with no index.
	lostIndex  expected.Set
	unindexed  blockset.Range
	lostEpochs expected.Set
	// orphans are the blocks of which a locator was found, and no bundle.
	orphans blockset.Set
	// lacksIndex says that the network has blocks, and attesters who could sign an index, but too few hosts keep any.
	lacksIndex bool
}

// A member is a peer that answered.
type member struct {
	remote        holdings.Remote
	claims        []holdings.Claim
	fresh         blockset.Set
	filling       bool
	spare         int64
	sound         bool
	unheard, late bool
	// refusedRead says that it is sound, but has served only upkeep. It shows that blocks exist, and is no copy of them.
	refusedRead bool
	// hidden says that dialers could not reach it, and unconfirmed that no stranger is known to have. Neither is a copy.
	hidden, unconfirmed bool
	// slow says that it has needed longer than an audit allows, or has a thin line and is unproven or turns clients away. It is neither failing nor a copy.
	slow bool
	// unproven says that it has listed its claims, and shown none in time. A rescue may have filled its line, so they are not called lost.
	unproven bool
	thin     bool    // by its own word
	vitals   *Vitals // nil if it gave none
}

// An inquiry is one census while it is being taken.
type inquiry struct {
	*Taker
	line *line
	scope
}

// A scope is what the taker of a census knows beforehand.
type scope struct {
	// from is the first block that the network is meant to have, or zero.
	from uint64
	// final is the size of the history at the taker's archive node, or zero if it has none.
	final uint64
	// forLosses says that whatever no peer shows will be published again.
	forLosses bool
	// forOrphans asks for [Census.orphans].
	forOrphans bool
}

// Take questions and audits every peer that it can find. Its sample of heads begins with some blocks: an earlier census's Incomplete.
func (t *Taker) Take(ctx context.Context, again ...uint64) (*Census, error) {
	return t.take(ctx, scope{}, again)
}

// TakeForLosses is [Taker.Take] for a bridge, whose source has a history of some size. It counts no copies, and so spares the test of who can reach them.
func (t *Taker) TakeForLosses(ctx context.Context, final uint64, again ...uint64) (*Census, error) {
	return t.take(ctx, scope{final: final, forLosses: true}, again)
}

func (t *Taker) take(ctx context.Context, s scope, again []uint64) (*Census, error) {
	if err := t.orient(ctx); err != nil {
		return nil, err
	}
	live := t.everyone(ctx)
	if len(live) == 0 {
		return nil, errors.Join(ErrNoPeers, ctx.Err())
	}
	size, err := t.newest(ctx, live)
	if err != nil {
		return nil, err
	}
	q, ctx, end := t.inquire(ctx, live)
	defer end()
	q.scope = s
	members := make([]member, len(live))
	each(len(live), func(i int) { members[i] = q.question(ctx, live[i], size) })
	overloaded := q.weighShedding(ctx, members, size)
	besidePeer := !s.forLosses && t.confirmReach(ctx, members, live)
	c := q.count(ctx, members, size, again)
	c.overloaded, c.besidePeer = overloaded, besidePeer
	if s.forOrphans {
		c.orphans = q.located(ctx, members, blockset.Of(blockset.Through(1, c.Newest)).Minus(c.found.blocks(size)))
	}
	if err := context.Cause(ctx); err != nil {
		return nil, err
	}
	return c, nil
}

// inquire begins an inquiry that watches its line through some peers. Its context ends if the line cannot carry it.
func (t *Taker) inquire(ctx context.Context, live []transport.Contact) (_ inquiry, _ context.Context, end func()) {
	var probes sync.WaitGroup
	ctx, cancel := context.WithCancelCause(ctx)
	q := inquiry{Taker: t, line: newLine(t.endpoint, cancel)}
	probes.Go(func() { q.line.watch(ctx, live) })
	return q, ctx, func() {
		cancel(nil)
		probes.Wait()
	}
}

// each calls do for the numbers below n, several at once.
func each(n int, do func(i int)) {
	var wg sync.WaitGroup
	slots := make(chan struct{}, parallel)
	for i := range n {
		slots <- struct{}{}
		wg.Go(func() {
			do(i)
			<-slots
		})
	}
	wg.Wait()
}

// everyone returns the peers that answer, among all that any of them knows of.
func (t *Taker) everyone(ctx context.Context) []transport.Contact {
	var mu sync.Mutex
	var live []transport.Contact
	began, slow := time.Now(), false
	c := t.newCrawl(func(transport.Contact) bool { return true }, func(c transport.Contact) {
		mu.Lock()
		defer mu.Unlock()
		live, slow = append(live, c), time.Since(began) > helloTimeout/2
	})
	c.try(ctx, t.table.In(wire.Slice{})...)
	if c.tasks.Wait(); slow {
		c.retry(ctx)
	}
	return live
}

// newest returns the size of the newest checkpoint that some peers know.
func (t *Taker) newest(ctx context.Context, live []transport.Contact) (uint64, error) {
	const asked = 8
	errs := make([]error, min(asked, len(live)))
	each(len(errs), func(i int) {
		call, cancel := context.WithTimeout(ctx, helloTimeout)
		defer cancel()
		anchor, err := logsync.Newest(call, t.endpoint, live[i*len(live)/len(errs)], t.fetcher.Anchor())
		if err == nil {
			err = t.fetcher.Advance(anchor)
		}
		if errors.Is(err, history.ErrConflict) {
			errs[i] = err
		}
	})
	return t.fetcher.Anchor().Size(), errors.Join(errs...)
}

// question asks a peer for its claims, and audits them. It gets two chances,
// unless it lies or stalls.
func (t inquiry) question(ctx context.Context, c transport.Contact, size uint64) member {
	m := member{remote: holdings.Remote{Endpoint: t.endpoint, Sharding: t.sharding, Peer: c}}
	word := t.ping(ctx, c)
	if disowns(word) {
		return m
	}
	m.thin = isThin(word.Hint)
	for range 2 {
		summary, err := t.summary(ctx, m.remote, size)
		if err == nil {
			m.claims, m.fresh, m.filling, m.spare = summary.Claims, summary.Fresh, summary.Filling, summary.Spare
			err = t.audit(ctx, m.remote, summary.Audited(), size)
		}
		if m.refusedRead = errors.Is(err, audit.ErrShed); m.refusedRead {
			err = nil
		}
		// False mirrors must not hide a loss, nor cost the peer its true copies.
		if err == nil && !audit.Delivered(t.audit(ctx, m.remote, summary.Mirrors(), size)) {
			m.claims = slices.DeleteFunc(m.claims, holdings.Claim.IsMirror)
		}
		m.unheard = errors.Is(err, transport.ErrTimeout) || errors.Is(err, transport.ErrBusy) || summary == nil && audit.IsLate(err)
		if errors.Is(err, context.DeadlineExceeded) && summary != nil && t.isOnlySlow(ctx, m.remote, summary.Audited(), size) {
			m.slow, m.claims, err = true, summary.Audited(), nil
		}
		m.late = m.unheard || audit.IsLate(err)
		if m.sound = err == nil; m.sound || audit.IsLie(err) || errors.Is(err, context.DeadlineExceeded) {
			break
		}
	}
	if m.unproven = m.late && m.claims != nil && !t.forLosses; m.unproven {
		m.slow, m.claims = m.thin, slices.DeleteFunc(m.claims, holdings.Claim.IsMirror)
	}
	if m.sound || m.slow {
		m.vitals = t.vitalsOf(ctx, c)
	}
	return m
}

func (t inquiry) summary(ctx context.Context, remote holdings.Remote, below uint64) (summary *holdings.Summary, err error) {
	err = t.line.ask(ctx, func() error {
		summary, err = remote.Summary(ctx, holdings.SummaryRequest{Below: below, Positions: true})
		return err
	})
	if err == nil && !t.root.Anchor().Advances() { // no page could be verified
		for i := range summary.Claims {
			clear(summary.Claims[i].Contents[holdings.BlockKinds:])
		}
	}
	return summary, err
}

func (t inquiry) audit(ctx context.Context, remote holdings.Remote, claims []holdings.Claim, size uint64) error {
	a := audit.Draw(claims, size).WithoutIndex()
	a.Parts, a.AllowSlow = audit.HeadAndOnePart, true
	return t.line.ask(ctx, func() error { return a.Run(ctx, t.fetcher, remote) })
}

// readFrom returns nil if a peer sends some parts of an item from its own disk, or all if that is zero, at the speed that an audit asks for.
func (t inquiry) readFrom(ctx context.Context, peer transport.Contact, key item.Key, parts int) error {
	want := fetch.Want{Key: key, Parts: parts, Upkeep: true, Allowance: func(received, _ int64) time.Duration { return audit.Allowance(received) }}
	return t.line.ask(ctx, func() error {
		_, err := t.fetcher.From(ctx, peer, want)
		return err
	})
}
