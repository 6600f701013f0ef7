package bridge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/overlay/addressbook"
	"github.com/larchain/tracewell/internal/overlay/logsync"
	"github.com/larchain/tracewell/internal/overlay/reach"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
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
	// replyMemory gives a backfill 48 pulls on their way, which is one for each of a slice's peers: a busy one reads for seconds.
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
	FS disk.FS
	// Sources are one node or more. Each block is read from any that has it.
	Sources []Node
	// Verifier checks the source's bundles before any peer is offered them, and makes their locators.
	Verifier item.LocatorMaker
	// From and To are the first and last block to publish. From is at least 1.
	// If To is zero, the bridge follows the chain for as long as it runs.
	From, To uint64
	// Slice is the part of the key space that the bridge places. The zero one is all of it.
	Slice Slice

	// OnReceipt, OnPlaced and OnStored, if not nil, are told of each receipt, each run of which the slice's items are newly stored, and
	// each newly stored block, once it is durable here. Calls do not overlap, and receipts come first. Only a whole slice stores blocks.
	OnReceipt func(admit.Receipt)
	OnPlaced  func(Run)
	OnStored  func(block uint64)
	// Version is the program's, for [Status].
	Version string
	// Logger, if not nil, is told what an operator should know.
	Logger *slog.Logger
}

// hasIndex reports whether the bridge places the index. With no attesters, no page could be verified.
func (c *Config) hasIndex() bool { return c.Sources[0].Index != nil && c.Root.Anchor().Advances() }

func (c *Config) check() error {
	shards := item.Sharding(c.Root.ShardBits).Count()
	switch {
	case len(c.Sources) == 0:
		return errors.New("a bridge needs a source")
	case c.To != 0 && c.To < c.From:
		return fmt.Errorf("the last block, %d, is before the first, %d", c.To, c.From)
	case !c.Slice.valid() || c.Slice.Count > int(shards):
		return fmt.Errorf("there is no slice %v: slices count from 0, and this network has %d shards to divide", c.Slice, shards)
	}
	for _, node := range c.Sources {
		if _, ok := node.Source.(SliceSource); !ok && (len(c.Sources) > 1 || !c.Slice.whole()) {
			return fmt.Errorf("the source %s can serve only a whole bridge, by itself", node.Name)
		} else if (node.Index == nil) != (c.Sources[0].Index == nil) {
			return fmt.Errorf("only one of the sources %s and %s has an index", node.Name, c.Sources[0].Name)
		}
	}
	return nil
}

// A Bridge publishes one slice of a range of blocks. Any number may run at once, on the
// same items or others, and none hears from another.
type Bridge struct {
	cfg        Config
	sharding   item.Sharding
	sources    []*source // in an order of this bridge's own
	epochs     *epochs
	replays    chan struct{} // has a value for each old run that is being verified
	journal    *journal
	log        *history.Log
	table      *routing.Table
	syncer     *logsync.Syncer
	sender     *admit.Sender
	endpoint   *transport.Endpoint
	stranger   *transport.Endpoint
	dialers    *reach.Dialers
	backlog    *backlog
	unsettled  *backlog // stored blocks that were let go before a slow peer had them
	lostIndex  chan expected.Set
	placer     *placer
	packer     *packer
	spool      *spool
	faults     chan error // has the first that ends the run
	logLimiter logLimiter
	vitals     *vitals
	reads      atomic.Int32             // from the source, under way
	cramped    [priorities]atomic.Int32 // readers that wait for memory
	signed     atomic.Uint64            // the most blocks whose tables a source has had signed
	signedMore chan struct{}            // is signalled when that grows
	sawIndex   atomic.Bool              // the source has said that it keeps one
	indexGone  atomic.Bool              // see [errIndexGone]
	// ledger is nil if the bridge follows the chain with no slice, since nobody then takes stock of its blocks.
	ledger *ledger
}

// Open reads the bridge's folder. The caller must then call Run.
func Open(cfg Config) (*Bridge, error) {
	cfg.From = max(cfg.From, 1)
	cfg.Slice.Count = cmp.Or(cfg.Slice.Count, 1)
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	if cfg.OnReceipt == nil {
		cfg.OnReceipt = func(admit.Receipt) {}
	}
	if cfg.OnPlaced == nil {
		cfg.OnPlaced = func(Run) {}
	}
	if cfg.OnStored == nil {
		cfg.OnStored = func(uint64) {}
	}
	folder := disk.NewTimed(cfg.FS)
	cfg.FS = folder
	b := &Bridge{cfg: cfg, sharding: item.Sharding(cfg.Root.ShardBits), packer: newPacker(), logLimiter: logLimiter{logger: cfg.Logger}}
	b.backlog, b.unsettled, b.replays = b.newBacklog(nil), b.newBacklog(nil), make(chan struct{}, readers())
	for _, i := range rand.Perm(len(cfg.Sources)) {
		b.sources = append(b.sources, &source{Node: cfg.Sources[i], alone: len(cfg.Sources) == 1})
	}
	b.lostIndex, b.signedMore = make(chan expected.Set), make(chan struct{}, 1)
	now := time.Now()
	b.vitals = &vitals{
		folder: folder, finalAt: now, storedAt: now, waitingSince: now, indexedAt: now,
		failing: map[*sourceFailure]struct{}{}, reading: map[*time.Time]struct{}{},
	}
	b.log = historydisk.Open(cfg.Root, cfg.FS)
	b.faults, b.spool = make(chan error, 1), &spool{fsys: cfg.FS, fail: b.fail}
	b.epochs = newEpochs(b.log)
	err := cfg.check()
	switch {
	case b.log.Fault() != nil:
		err = fmt.Errorf("%w: use that chain's root file, or another folder", b.log.Fault())
	case err == nil:
		if b.journal, err = openJournal(&b.cfg, b.vitals, b.mayGetIndex); err == nil {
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
	b.syncer = logsync.New(logsync.Config{Log: b.log, Table: b.table, Source: anySource{b.log, b}, Logger: cfg.Logger})
	b.sender = admit.NewSender(cfg.Root.ChainID, b.log)
	b.sender.Cached = b.packer.blob
	if b.placer = newPlacer(b); cfg.To != 0 || !cfg.Slice.whole() {
		b.ledger = resumeLedger(b.sharding, cfg.Slice, b.Progress().ledgers, blockset.Through(cfg.From, cmp.Or(cfg.To, math.MaxInt64)))
		b.journal.ledger = b.ledger
	}
	return b, nil
}

// readers returns how many blocks keep the processors at work.
func readers() int { return min(2*runtime.GOMAXPROCS(0), 32) }

// newBacklog returns one that is read in runs, each of which has about as much for the slice as one block has in all.
func (b *Bridge) newBacklog(blocks blockset.Set) *backlog {
	return newBacklog(b.cfg.Slice.runLength(), blocks)
}

// owns reports whether an item is in the bridge's slice.
func (b *Bridge) owns(key item.Key) bool { return b.cfg.Slice.Has(b.sharding, key) }

// Progress returns what the bridge has durably achieved. It is safe at any time.
func (b *Bridge) Progress() Progress { return b.journal.durable.Load().clone() }

// Run publishes until the range is settled or lacks only slow peers' copies, and the peers show that they hold it, and returns
// nil; or until ctx ends, and returns its error. It fails if no source is of the root file's
// chain or gives up the index of the range, or the folder cannot be written. Anything else it waits out.
func (b *Bridge) Run(ctx context.Context) error {
	defer func() { _ = b.spool.clear() }() // the next start tries again
	var mux wire.Mux
	mux.Handle(b.syncer, logsync.Types...)
	mux.Handle(b.sender, admit.SenderTypes...)
	running, stop := context.WithCancel(ctx)
	tasks, running := errgroup.WithContext(running)
	defer b.listen(&mux)()
	defer stop()

	start := func(task func(context.Context) error) {
		tasks.Go(func() error {
			if err := task(running); running.Err() == nil {
				return err
			}
			return nil
		})
	}
	finished := false // the peers have shown that they have the range
	tasks.Go(func() error { return b.journal.run(running) })
	tasks.Go(func() error { b.watchFolder(running); return nil })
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
		met := make(chan struct{})
		start(func(ctx context.Context) error { return b.followSources(ctx, sync.OnceFunc(func() { close(met) })) })
		select {
		case <-met:
		case <-ctx.Done():
			return ctx.Err()
		}
		earlier, tip := b.Progress(), b.log.Size()
		b.vitals.update(func(v *vitals) { v.arrivals.next = tip })
		if b.cfg.To != 0 {
			// What is final already is all backfill, so that it goes in few, large batches.
			b.backlog.add(lacking(earlier.Settled, b.cfg.From, min(tip-1, b.cfg.To)))
		} else {
			tip = 0
			// The many bridges of a backfill would each audit every peer.
			rescans := newRescans()
			start(func(ctx context.Context) error { return b.republish(ctx, rescans) })
			start(func(ctx context.Context) error { return rescans.run(ctx, newLane(b, backfill, againShare/2)) })
		}
		formed := make(chan struct{})
		start(func(ctx context.Context) error { return b.followPeers(ctx, sync.OnceFunc(func() { close(formed) })) })
		select {
		case <-formed:
		case <-ctx.Done():
			return ctx.Err()
		}
		start(func(ctx context.Context) error { return newLane(b, backfill, backfillShare).follow(ctx, b.backlog) })
		start(b.publishIndex)
		start(b.settleLate)
		if b.cfg.To != 0 {
			start(func(ctx context.Context) error {
				err := b.takeStock(ctx, earlier.Settled)
				if finished = err == nil; finished {
					stop()
				}
				return err
			})
		}
		return b.followTip(ctx, max(tip, b.cfg.From), earlier.Settled)
	})
	switch err := tasks.Wait(); {
	case err != nil:
		return err
	case !finished:
		return ctx.Err()
	case b.indexGone.Load():
		return errIndexGone
	}
	var proved entry
	if !b.cfg.Slice.whole() && b.provesIndex() { // so that a tally looks for all of it, though a slow peer lacks some
		proved.indexed = b.cfg.indexRange(b.cfg.To)
	}
	return b.journal.flush(proved, entry{ended: true})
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
		if err := l.publish(ctx, newBacklog(1, lacking(settled, tip, last)), everything); err != nil {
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
		if err := l.publish(ctx, blocks, everything); err != nil {
			return err
		}
	}
}
