package bridge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/base/recent"
	"github.com/larchain/tracewell/internal/overlay/addressbook"
	"github.com/larchain/tracewell/internal/overlay/logsync"
	"github.com/larchain/tracewell/internal/overlay/reach"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/way"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/expected"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
	"github.com/larchain/tracewell/internal/replica/placement"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/historydisk"
)

const (
	// maxTransfers leaves room for the pulls of every open offer.
	maxTransfers = 4096
	// replyMemory gives a backfill 48 pulls on their way, which is one for each of an owner's peers: a busy one reads for seconds.
	replyMemory = 48 << 20
	// peersRemembered lets a second offer find the key and token of the first, in a large network too.
	peersRemembered = 32 << 10
	// pollEvery is how often the source is asked for its checkpoint. It adds that much to the seconds that a new block takes.
	pollEvery = 500 * time.Millisecond
	// firstContact is how long a source that has never answered is waited for: soon enough to show a wrong URL to whoever typed it.
	firstContact = 10 * time.Second
	tipDepth     = placement.TipDepth
)

// Config sets up a [Bridge].
type Config struct {
	Root *history.Root
	// Conn is the bridge's socket. The bridge closes it, even if Open fails.
	Conn transport.Conn
	// Stranger, if not nil, is a second socket, which peers never call. Spot checks
	// come from it, so a router that admits only answers fails them. The bridge closes it too.
	Stranger transport.Conn
	// FS is the folder for receipts, progress, history and addresses.
	FS     disk.FS
	Source Source
	// Index, if not nil, gives the index, which the bridge places beside the blocks.
	Index IndexSource
	// Verifier checks the source's bundles before any peer is offered them, and makes their locators.
	Verifier item.LocatorMaker
	// From and To are the first and last block to publish. From is at least 1.
	// If To is zero, the bridge follows the chain for as long as it runs.
	From, To uint64
	// Partners, if there are several, are the addresses of all the bridges that
	// share a backfill, in the same order for each. Self is this one's place among them.
	Partners []netip.AddrPort
	Self     int
	// Region is [way.Whole] if it is zero.
	Region way.Width

	// OnReceipt and OnStored, if not nil, are told of each receipt and each
	// newly stored block once it is durable here. Calls do not overlap, and a
	// block comes after its receipts.
	OnReceipt func(admit.Receipt)
	OnStored  func(block uint64)
	// Version is the program's, for [Status].
	Version string
	// Logger, if not nil, is told what an operator should know.
	Logger *slog.Logger
}

// form returns that of the bridge's receipts. Only partners need to cut them.
func (c *Config) form() admit.Form {
	if len(c.Partners) > 1 {
		return admit.Tree
	}
	return admit.Flat
}

// A Bridge publishes one range of blocks. Any number may run at once, on the
// same blocks or others.
type Bridge struct {
	cfg       Config
	sharding  item.Sharding
	journal   *journal
	log       *history.Log
	table     *routing.Table
	syncer    *logsync.Syncer
	sender    *admit.Sender
	endpoint  *transport.Endpoint
	stranger  *transport.Endpoint
	dialers   *reach.Dialers
	indexers  indexers
	backlog   *backlog
	unsettled *backlog // stored blocks that were let go before a slow peer had them
	lostIndex chan expected.Set
	placer    *placer
	packer    *packer
	spool     *spool
	faults    chan error // has the first that ends the run
	warner    warner
	vitals    *vitals
	reads     atomic.Int32             // from the source, under way
	cramped   [priorities]atomic.Int32 // readers that wait for memory
	signed    atomic.Uint64            // the blocks whose tables the source has last had signed
	sawIndex  atomic.Bool              // the source has said that it keeps one
	indexGone atomic.Bool              // see [errIndexGone]
	// ledger is nil unless the bridge has a last block, and no partners.
	ledger *ledger
	// These are nil without partners.
	shuffler *shuffler
	depot    *depot
}

// Open reads the bridge's folder. The caller must then call Run.
func Open(cfg Config) (*Bridge, error) {
	cfg.From = max(cfg.From, 1)
	if !cfg.Root.Anchor().Advances() {
		cfg.Index = nil // no page could be verified
	}
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	if cfg.OnReceipt == nil {
		cfg.OnReceipt = func(admit.Receipt) {}
	}
	if cfg.OnStored == nil {
		cfg.OnStored = func(uint64) {}
	}
	folder := disk.NewTimed(cfg.FS)
	cfg.FS = folder
	b := &Bridge{cfg: cfg, sharding: item.Sharding(cfg.Root.ShardBits), backlog: newBacklog(), unsettled: newBacklog(), packer: newPacker(), warner: warner{logger: cfg.Logger}}
	b.lostIndex, b.indexers.known = make(chan expected.Set), recent.New[transport.Contact, item.Kind](maxIndexers)
	now := time.Now()
	b.vitals = &vitals{
		folder: folder, finalAt: now, storedAt: now, waitingSince: now, indexedAt: now,
		failing: map[*sourceFailure]struct{}{}, reading: map[*time.Time]struct{}{},
	}
	b.log = historydisk.Open(cfg.Root, cfg.FS)
	b.faults, b.spool = make(chan error, 1), &spool{fsys: cfg.FS, fail: b.fail}
	var err error
	switch {
	case b.log.Fault() != nil:
		err = fmt.Errorf("%w: use that chain's root file, or another folder", b.log.Fault())
	case cfg.To != 0 && cfg.To < cfg.From:
		err = fmt.Errorf("the last block, %d, is before the first, %d", cfg.To, cfg.From)
	case len(cfg.Partners) > 0 && (cfg.To == 0 || cfg.Self < 0 || cfg.Self >= len(cfg.Partners)):
		err = errors.New("a bridge with partners needs a last block, and a place among them")
	default:
		if b.journal, err = openJournal(&b.cfg, b.vitals); err == nil {
			err = b.spool.clear()
		}
	}
	if err != nil {
		if cfg.Stranger != nil {
			err = errors.Join(err, cfg.Stranger.Close())
		}
		return nil, errors.Join(err, cfg.Conn.Close())
	}
	b.table = routing.NewTable(0, cfg.Root.Hosts)
	b.dialers = reach.NewDialers(b.table)
	b.syncer = logsync.New(logsync.Config{Log: b.log, Table: b.table, Source: cfg.Source, Logger: cfg.Logger})
	b.sender = admit.NewSender(cfg.Root.ChainID, b.log)
	b.sender.Cached = b.packer.blob
	if b.placer = newPlacer(b); len(cfg.Partners) > 1 {
		b.shuffler, b.depot = newShuffler(b), newDepot(b)
	} else if cfg.To != 0 {
		b.ledger = newLedger(b.sharding)
	}
	return b, nil
}

// Progress returns what the bridge has durably achieved. It is safe at any time.
func (b *Bridge) Progress() Progress { return b.journal.durable.Load().clone() }

// Run publishes until the range is settled, the peers show that they hold it, and no partner needs it, and returns
// nil; or until ctx ends, and returns its error. It fails if the source is not of the root file's
// chain or gives up the index of the range, or the folder cannot be written. Anything else it waits out.
func (b *Bridge) Run(ctx context.Context) error {
	defer func() { _ = b.spool.clear() }() // the next start tries again
	var mux wire.Mux
	mux.Handle(b.syncer, logsync.Types...)
	mux.Handle(b.sender, admit.SenderTypes...)
	running, stop := context.WithCancel(ctx)
	tasks, running := errgroup.WithContext(running)
	ready := make(chan struct{})
	if b.depot != nil {
		mux.Handle(transport.HandlerFunc(func(_ context.Context, req transport.Request) transport.Response {
			<-ready
			return b.depot.serve(running, req)
		}), depotTypes...)
		defer b.shuffler.tasks.Wait()
		defer b.depot.receiver.Close()
	}
	defer b.listen(&mux)()
	close(ready)
	defer stop()

	start := func(task func(context.Context) error) {
		tasks.Go(func() error {
			if err := task(running); running.Err() == nil {
				return err
			}
			return nil
		})
	}
	rechecked := make(chan struct{}) // is closed once the peers have shown that they have what is settled
	tasks.Go(func() error { return b.journal.run(running) })
	tasks.Go(func() error { b.watchFolder(running); return nil })
	tasks.Go(func() error {
		defer stop()
		for _, done := range []chan struct{}{b.journal.complete, rechecked} {
			select {
			case <-done:
			case <-running.Done():
				return nil
			}
		}
		if b.depot != nil {
			b.shuffler.farewell(running)
			b.depot.drain(running)
		}
		return nil
	})
	tasks.Go(func() error {
		b.syncer.Run(running, b.endpoint)
		return nil
	})
	tasks.Go(func() error {
		addressbook.Keep(running, b.cfg.FS, b.addresses, b.cfg.Logger)
		return nil
	})
	start(b.placer.run)
	start(func(ctx context.Context) error {
		select {
		case err := <-b.faults:
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	start(func(ctx context.Context) error {
		if err := b.meetSource(ctx); err != nil {
			return err
		}
		earlier, tip := b.Progress(), b.log.Size()
		if b.cfg.To != 0 {
			// What is final already is all backfill, so that it goes in few, large batches.
			b.backlog.add(lacking(earlier.Settled, b.cfg.From, min(tip-1, b.cfg.To)))
		} else {
			tip = 0
			// The many bridges of a backfill would each audit every peer.
			rescans := make(rescanQueue, 1)
			start(func(ctx context.Context) error { return b.republish(ctx, rescans) })
			start(func(ctx context.Context) error { return rescans.run(ctx, newLane(b, backfill, againShare/2)) })
		}
		start(b.followSource)
		formed := make(chan struct{})
		start(func(ctx context.Context) error { return b.followPeers(ctx, sync.OnceFunc(func() { close(formed) })) })
		select {
		case <-formed:
		case <-ctx.Done():
			return ctx.Err()
		}
		start(b.backfill)
		start(b.publishIndex)
		start(b.settleLate)
		if b.cfg.To != 0 {
			start(func(ctx context.Context) error {
				err := b.recheck(ctx, earlier)
				if err == nil && b.ledger != nil {
					err = b.takeStock(ctx)
				}
				if err == nil {
					close(rechecked)
				}
				return err
			})
		}
		if b.depot != nil {
			start(b.depot.run)
			start(b.depot.followDeputy)
		}
		return b.followTip(ctx, max(tip, b.cfg.From), earlier.Settled)
	})
	if err := tasks.Wait(); err != nil {
		return err
	}
	select {
	case <-rechecked:
		if b.journal.finished() && b.indexGone.Load() {
			return errIndexGone
		} else if b.journal.finished() {
			return nil
		}
	default:
	}
	return ctx.Err()
}

// listen opens the bridge's endpoints, and returns a function that closes them.
func (b *Bridge) listen(handler transport.Handler) (closeAll func()) {
	b.endpoint = transport.New(b.cfg.Conn, transport.Config{Handler: handler, MaxTransfers: maxTransfers, ReplyMemory: replyMemory, Sessions: peersRemembered})
	if b.stranger = b.endpoint; b.cfg.Stranger != nil {
		b.stranger = transport.New(b.cfg.Stranger, transport.Config{})
	}
	return func() {
		if b.stranger != b.endpoint {
			b.stranger.Close()
		}
		b.endpoint.Close()
	}
}

// fail ends the run with an error.
func (b *Bridge) fail(err error) {
	select {
	case b.faults <- err:
	default:
	}
}

// last returns the newest block that is final and in the bridge's range.
func (b *Bridge) last() uint64 { return min(b.log.Size()-1, cmp.Or(b.cfg.To, math.MaxUint64)) }

// followTip publishes the blocks from next on, as they become final. If it has
// fallen behind, it takes only the newest, and leaves the rest to the backfill.
func (b *Bridge) followTip(ctx context.Context, next uint64, settled blockset.Set) error {
	for l := newLane(b, urgent, tipShare); ; {
		grown, last := b.log.Grown(), b.last()
		tip := max(next, last+1-min(last, tipDepth))
		b.backlog.add(lacking(settled, next, tip-1))
		if err := l.publish(ctx, lacking(settled, tip, last).Values(), everything); err != nil {
			return err
		}
		next = max(next, last+1)
		select {
		case <-grown:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// backfill publishes the backlog, newest first.
func (b *Bridge) backfill(ctx context.Context) error {
	if b.shuffler == nil {
		return newLane(b, backfill, backfillShare+partnersShare).follow(ctx, b.backlog)
	}
	l := newLane(b, backfill, backfillShare)
	l.shuffles = true
	return l.follow(ctx, b.backlog)
}

// settleLate offers again the blocks that were let go, at the slow peers' pace, with memory of its own.
func (b *Bridge) settleLate(ctx context.Context) error {
	l := newLane(b, backfill, againShare)
	l.patient = true
	return l.follow(ctx, b.unsettled)
}

// follow publishes a backlog's blocks until ctx ends.
func (l *lane) follow(ctx context.Context, blocks *backlog) error {
	for {
		select {
		case <-blocks.added:
		case <-ctx.Done():
			return ctx.Err()
		}
		if err := l.publish(ctx, blocks.drain, everything); err != nil {
			return err
		}
	}
}

// meetSource returns once the log has caught up with the source and the pin.
func (b *Bridge) meetSource(ctx context.Context) error {
	giveUp := time.Now().Add(firstContact)
	return b.persist(ctx, "read the source's checkpoint", func(ctx context.Context) error {
		err := b.log.Pull(ctx, promptFeed{b.cfg.Source})
		// Partners' parcels fill the log too, but only the source's answer is recorded as progress.
		firstStart := !b.log.Pinned() || b.depot != nil && b.Progress().Final == 0
		if err != nil && !errors.Is(err, history.ErrBehind) && firstStart && !time.Now().Before(giveUp) {
			return fatal{err}
		}
		return err
	})
}

func (b *Bridge) followSource(ctx context.Context) error {
	for recorded := uint64(0); ; {
		if final := b.log.Size() - 1; final > recorded {
			recorded = final
			b.journal.record(ctx, entry{final: final})
		}
		if err := beat.Sleep(ctx, pollEvery); err != nil {
			return err
		}
		// Past the range's end, the checkpoint only tells a source that is slow over a block from one that is silent.
		if b.cfg.To != 0 && recorded >= b.cfg.To && b.reads.Load() == 0 {
			continue
		}
		if err := b.persist(ctx, "read the source's checkpoint", func(ctx context.Context) error {
			return b.log.Pull(ctx, promptFeed{b.cfg.Source})
		}); err != nil {
			return err
		}
	}
}
