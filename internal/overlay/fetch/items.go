package fetch

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"github.com/larchain/tracewell/internal/base/background"
	"github.com/larchain/tracewell/internal/base/slab"
	"github.com/larchain/tracewell/internal/overlay/logsync"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// parallelChecks is how many items a [Puller] replays at once. A replay takes
// several times its item's size.
const parallelChecks = 2

// A BlobSource returns a blob from a node's disk. Any error counts as not having it.
type BlobSource func(item.BlobHash) (item.PackedBlob, error)

// A Batch is a request whose reply comes from a [wire.ItemWriter].
type Batch struct {
	// Ask has the request, and perhaps its class and limit.
	Ask  transport.Ask
	Pace Pace
	// Received, if not nil, has the bytes of the reply and its blobs added to it each second.
	Received *atomic.Int64
	// Stored has the blobs that need not be asked for.
	Stored BlobSource
	// BeforeGrowth, if not nil, is called before the reply or its blobs take more memory than a usual batch's. It may wait.
	BeforeGrowth func(context.Context) error
	// Large keeps the blobs of a batch that breaks off, and shares those of a large one. It may be nil.
	Large *Large
	// Wanted, if not nil, chooses the items that are worth checking.
	Wanted func(item.Key) bool
	// Memory, if not nil, is where the data of bundles goes. When Each is called, it holds none of a later item.
	Memory *slab.Bytes
	// Each takes every item that passes. Its error ends the batch.
	Each func(item.Verified) error
	// PartialReads are those of which the request has bookmarks.
	PartialReads []wire.PartialRead
	// BrokeOff, if not nil, is given what has come of an item in which the reply breaks off.
	BrokeOff func(wire.PartialRead)

	// fill, if not nil, gives the log, durably, what the source's short stubs of an old epoch need.
	fill func(epoch uint64) error
}

// A Puller reads batches of whole items, for repair and for a bridge's offers. It is safe for concurrent use.
type Puller struct {
	log      *history.Log
	verifier item.Verifier
	blobs    *BlobCache
	checking chan struct{} // has a value for each item that is being verified
}

// NewPuller returns a puller that checks items against a log, and keeps the most used blobs unpacked in a cache.
func NewPuller(log *history.Log, verifier item.Verifier, blobs *BlobCache) *Puller {
	return &Puller{log, verifier, blobs, make(chan struct{}, parallelChecks)}
}

// Verify checks one item.
func (p *Puller) Verify(it item.Item, stub history.Stub) (item.Verified, error) {
	return p.verify(it, stub, transport.Background)
}

func (p *Puller) verify(it item.Item, stub history.Stub, class transport.Class) (item.Verified, error) {
	header, err := p.log.Check(it.Block, stub)
	if err != nil {
		return item.Verified{}, err
	}
	if it.Key.Kind == item.Locator { // a few hashes
		return item.Verify(p.verifier, it.Key, header, it.Parts)
	}
	p.checking <- struct{}{}
	defer func() { <-p.checking }()
	run := background.Run
	if class == transport.Backfill {
		run = background.RunBulk
	}
	var v item.Verified
	run(func() { v, err = item.Verify(p.verifier, it.Key, header, it.Parts) })
	return v, err
}

// A Source begins calls to one node.
type Source func(context.Context, transport.Ask) (*transport.Stream, error)

// Items reads a batch, and checks each item as it arrives. Items that the log cannot judge
// yet are passed over, and then the error is history.ErrBehind. A source may send fewer
// items than it was asked for.
func (p *Puller) Items(ctx context.Context, source Source, b Batch) (err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	b.Ask.Buffer = 2 * usualBlobs // it goes on arriving while the blobs are asked for
	stream, err := source(ctx, b.Ask)
	if err != nil {
		return err
	}
	defer stream.Close()
	pull := &pull{Batch: b, source: source, cache: p.blobs}
	if pull.Large == nil {
		pull.Large = NewLarge()
	}
	defer pull.Large.overlap.leave(pull)
	pull.follow(stream)
	pull.start(b.Pace, b.Received, cancel)
	defer pull.stop()
	if err = p.read(ctx, pull, stream); err == nil || IsLie(err) {
		return err
	}
	if !errors.Is(err, wire.ErrTooManyBlobs) && !errors.Is(err, history.ErrBehind) {
		pull.Large.leftovers.keep(pull.blobs)
	}
	if errors.Is(err, context.Canceled) && errors.Is(context.Cause(ctx), ErrGaveWay) {
		return ErrGaveWay
	}
	return err
}

func (p *Puller) read(ctx context.Context, pull *pull, stream *transport.Stream) error {
	b := &pull.Batch
	reply := bufio.NewReaderSize(stream, 0) // so that frames are read straight into their places
	names, err := wire.ReadNames(reply)
	if errors.Is(err, io.EOF) {
		return nil
	} else if err != nil {
		return err
	}
	if stream.Progress().Total > usualBlobs {
		if pull.working.Store(true); b.BeforeGrowth != nil {
			if err := b.BeforeGrowth(ctx); err != nil {
				return err
			}
		}
		stream.Unbound()
		reply = bufio.NewReaderSize(countingReader{reply, &pull.Large.overlap.added}, 0)
	}
	// If some blobs do not come, the items before them are still taken, so the next pull needs fewer.
	short := pull.named(ctx, names)
	if IsLie(short) {
		return short
	}
	var behind error
	filled := map[uint64]error{}
	items := wire.NewItemReader(reply, pull.blobs)
	for items.Memory, items.PartialReads = b.Memory, b.PartialReads; ; {
		pull.working.Store(false)
		it, stub, err := items.Next()
		pull.working.Store(true)
		switch {
		case errors.Is(err, io.EOF):
			return behind
		case err != nil:
			if b.BrokeOff != nil && !IsLie(err) && !errors.Is(err, wire.ErrTooManyBlobs) {
				b.BrokeOff(items.PartialRead())
			}
			return err
		case b.Wanted != nil && !b.Wanted(it.Key):
			continue
		case slices.ContainsFunc(it.Parts, lacksBlob):
			return short
		}
		verified, err := p.verify(it, stub, b.Ask.Class)
		epoch := it.Block / history.EpochSize
		if _, tried := filled[epoch]; !tried && b.fill != nil && errors.Is(err, history.ErrBehind) && it.Block < p.log.Size() {
			filled[epoch] = b.fill(epoch)
			verified, err = p.verify(it, stub, b.Ask.Class)
		}
		if err == nil && filled[epoch] != nil {
			err = fmt.Errorf("%w: epoch %d is not saved", history.ErrBehind, epoch)
		}
		if errors.Is(err, history.ErrBehind) {
			behind = err
			continue
		} else if err != nil {
			return err
		}
		p.blobs.Used(it.Parts)
		if err := b.Each(verified); err != nil {
			return err
		}
	}
}

// A countingReader adds up the bytes that are read.
type countingReader struct {
	io.Reader
	count *atomic.Int64
}

func (r countingReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	r.count.Add(int64(n))
	return n, err
}

// A pull is a batch that is being read.
type pull struct {
	Batch
	watch
	source Source
	cache  *BlobCache
	// blobs are those that it names, of which some may be zero, size is their bytes, and sent those that the source has sent.
	blobs      []item.Blob
	size, sent int
}

// Items is [Puller.Items] from a peer that is not banned. A lie ends the batch with item.ErrInvalid and bans the peer.
func (f *Fetcher) Items(ctx context.Context, from transport.Contact, b Batch) error {
	b.Large = f.cfg.Large
	b.fill = func(epoch uint64) error {
		if err := logsync.Fill(ctx, f, from, f.cfg.Log, epoch); err != nil {
			return err
		}
		return f.cfg.Log.Sync()
	}
	var first *transport.Stream
	err := f.puller.Items(ctx, func(ctx context.Context, ask transport.Ask) (stream *transport.Stream, err error) {
		if first != nil { // only the key that named the blobs may answer for them
			from, ask.Key = first.Peer()
		}
		if stream, err = f.open(ctx, from, ask); first == nil {
			first = stream
		}
		return stream, err
	}, b)
	if !IsLie(err) {
		return err
	}
	liar, key := first.Peer()
	f.Ban(ctx, liar, key, err)
	return fmt.Errorf("%w from %v: %w", item.ErrInvalid, liar, err)
}
