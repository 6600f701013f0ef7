package bridge

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/base/recent"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
)

const (
	// slowRead is the longest that a new block may keep the next ones waiting: the time aimed at for storing one.
	slowRead = 10 * time.Second
	// A new block of bulkyRead bytes is larger than a batch, however many of them are locators.
	bulkyRead = 3 * admit.BatchBytes
	anySize   = math.MaxInt
)

// errBulky is for a new block that is left to the backfill, since it would hold up those after it.
var errBulky = errors.New("the block is larger than a batch, or slow to read")

// load reads the slice's items of some blocks in one epoch, verifies them, and packs those that are wanted.
func (l *lane) load(ctx context.Context, from *source, run blockset.Range, within int, wanted func(item.Key) bool) loaded {
	epoch, err := l.epochs.of(ctx, from.Source, run.To-1)
	var bundles, locators []item.Item
	if err == nil {
		bundles, locators, err = l.fetch(ctx, from.Source, run, within)
	}
	if errors.Is(err, errBulky) {
		l.backlog.add(blockset.Set{run})
		return loaded{blocks: run, left: true}
	} else if err != nil {
		return loaded{blocks: run, err: err}
	}
	if l.priority == backfill { // many sources may answer at once, and the placer needs a processor too
		if !beat.Send(ctx, l.replays, struct{}{}) {
			return loaded{blocks: run, err: ctx.Err()}
		}
		defer func() { <-l.replays }()
	}
	locators, calledFor, err := l.verify(epoch, run, bundles, locators, wanted)
	if err != nil {
		return loaded{blocks: run, err: fatal{err}}
	}
	l.ledger.note(run, calledFor, locators)
	next := loaded{blocks: run}
	for _, blocks := range (blockset.Set{run}).Minus(l.journal.durable.Load().Placed) {
		next.unplaced = append(next.unplaced, countRun(blocks, calledFor, locators))
	}
	items := slices.Concat(bundles, locators)
	// A range that ends inside a closed epoch needs that epoch's item too, under any newer pin.
	index, closed := run.From/history.EpochSize, len(epoch.Hashes()) == history.EpochSize
	if (run.Has(item.EpochEnd(index)) || run.Has(l.cfg.To) && closed && l.cfg.Root.Anchor().Advances()) && l.owns(item.EpochKey(index)) {
		items = append(items, item.NewEpoch(index, epoch.Hashes()))
	}
	stubs := map[uint64]history.Stub{}
	for _, it := range items {
		if !wanted(it.Key) {
			continue
		} else if stubs[it.Block] == nil {
			stubs[it.Block] = epoch.Header(it.Block).Stub()
		}
		if rec := it.Pack(stubs[it.Block], l.packer.pack); l.priority == urgent {
			next.items = append(next.items, held{record: rec})
		} else {
			next.items = append(next.items, l.hold(rec))
		}
	}
	return next
}

// fetch asks a source for the slice's bundles in a run, and for its locators unless those bundles make them all.
func (l *lane) fetch(ctx context.Context, from Source, run blockset.Range, within int) (bundles, locators []item.Item, err error) {
	l.reads.Add(1)
	defer l.reads.Add(-1)
	defer l.vitals.beginRead()()
	if l.priority == urgent {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, slowRead, errBulky)
		defer cancel()
		within = min(within, bulkyRead)
		defer func() {
			if err != nil && errors.Is(context.Cause(ctx), errBulky) || errors.Is(err, item.ErrTooLarge) && within == bulkyRead {
				err = errBulky
			}
		}()
	}
	for block := run.From; block < run.To; block++ {
		if !l.owns(item.BundleKey(block)) {
			continue
		}
		var items []item.Item
		if sizing, ok := from.(SizingSource); ok {
			items, err = sizing.ItemsWithin(ctx, block, within)
		} else {
			items, err = from.Items(ctx, block)
		}
		switch {
		case err != nil:
			return nil, nil, err
		case len(items) == 0 || items[0].Key != item.BundleKey(block) || len(items[0].Parts) == 0:
			return nil, nil, fatal{fmt.Errorf("the source's block %d is not a bundle", block)}
		case l.priority == urgent && item.Size(items[0].Parts) > admit.BatchBytes:
			return nil, nil, errBulky
		}
		bundles = append(bundles, item.Item{Key: items[0].Key, Block: block, Parts: items[0].Parts})
	}
	for rest := run; rest.Len() > 0 && uint64(len(bundles)) < run.Len(); {
		some, next, err := from.(SliceSource).Locators(ctx, rest, l.cfg.Slice.names(l.sharding))
		if err != nil {
			return nil, nil, err
		} else if locators = append(locators, some...); next <= rest.From || next > rest.To || len(locators) > maxRunLocators {
			return nil, nil, fatal{fmt.Errorf("the source's locators are not those of blocks %v", rest)}
		}
		rest.From = next
	}
	return bundles, locators, nil
}

// maxRunLocators bounds what a source can have a bridge keep for one run. It is thirty times those of the two fullest blocks.
const maxRunLocators = 64 * item.MaxParts

// verify checks what a source has given for a run. It returns the slice's distinct locators, and how many each bundle calls for
// in all slices. Those of the bundles are made here from the verified heads, so the source can leave none of them out.
func (l *lane) verify(epoch history.Epoch, run blockset.Range, bundles, given []item.Item, wanted func(item.Key) bool) (locators []item.Item, calledFor map[uint64]int, err error) {
	seen, calledFor := map[item.Key]bool{}, map[uint64]int{}
	for _, bundle := range bundles {
		header := epoch.Header(bundle.Block)
		head, err := l.cfg.Verifier.Open(bundle.Key, header, bundle.Parts[0])
		if err == nil && wanted(bundle.Key) {
			_, err = item.Verify(l.cfg.Verifier, bundle.Key, header, bundle.Parts)
		}
		if err != nil {
			return nil, nil, blame(bundle, err)
		}
		made := l.cfg.Verifier.Locators(head)
		calledFor[bundle.Block] = len(made)
		for _, it := range made {
			if l.owns(it.Key) {
				seen[it.Key], locators = true, append(locators, it)
			}
		}
	}
	for _, it := range given {
		if seen[it.Key] {
			continue
		} else if it.Key.Kind != item.Locator || !run.Has(it.Block) || !l.owns(it.Key) {
			return nil, nil, blame(it, errors.New("it was not asked for"))
		} else if _, err := item.Verify(l.cfg.Verifier, it.Key, epoch.Header(it.Block), it.Parts); err != nil {
			return nil, nil, blame(it, err)
		}
		seen[it.Key], locators = true, append(locators, it)
	}
	return locators, calledFor, nil
}

func countRun(blocks blockset.Range, calledFor map[uint64]int, locators []item.Item) Run {
	r := Run{Blocks: blocks}
	for block, n := range calledFor {
		if blocks.Has(block) {
			r.Bundles, r.CalledFor = r.Bundles+1, r.CalledFor+uint64(n)
		}
	}
	for _, it := range locators {
		if blocks.Has(it.Block) {
			r.Locators++
		}
	}
	return r
}

// blame says whose fault it is that an item has failed its check.
func blame(it item.Item, err error) error {
	if errors.Is(err, item.ErrUnsupported) {
		return fmt.Errorf("block %d needs a newer version of this program, or a root file with its fork: %w", it.Block, err)
	}
	return fmt.Errorf("the source gave a wrong %v: %w", it.Key, err)
}

// A packer compresses each popular blob once.
type packer struct {
	mu     sync.Mutex
	packed *recent.Map[item.BlobHash, item.PackedBlob]
}

func newPacker() *packer { return &packer{packed: recent.New[item.BlobHash, item.PackedBlob](2048)} }

var errNotPacked = errors.New("the blob has not been packed lately")

func (p *packer) blob(hash item.BlobHash) (item.PackedBlob, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if packed, ok := p.packed.Get(hash); ok {
		return packed, nil
	}
	return item.PackedBlob{}, errNotPacked
}

func (p *packer) pack(blob item.Blob) item.PackedBlob {
	packed, err := p.blob(blob.Hash())
	if err != nil {
		packed = blob.Pack()
		packed.Packed = slices.Clone(packed.Packed) // or it would keep the reply that it came in
		p.mu.Lock()
		defer p.mu.Unlock()
		p.packed.Put(blob.Hash(), packed)
	}
	return packed
}
