package fetch

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// parallelChecks is how many items all batches and audits together replay at once. A replay
// takes several times its item's size, and a peer has no more processors.
const parallelChecks = 2

// A BlobSource returns a blob from a node's disk. Any error counts as not having it.
type BlobSource func(item.BlobHash) (item.PackedBlob, error)

// A Batch is a request whose reply comes from wire.NewNamingWriter.
type Batch struct {
	Request []byte
	// LeastSpeed, if not zero, ends the batch after a minute in which fewer bytes a second have come.
	LeastSpeed int
	// Received, if not nil, has the bytes of the reply and its blobs added to it each second.
	Received *atomic.Int64
	// Stored has the blobs that need not be asked for.
	Stored BlobSource
	// Wanted, if not nil, chooses the items that are worth checking.
	Wanted func(item.Key) bool
	// Each takes every item that passes. Its error ends the batch.
	Each func(item.Verified) error
}

// Items reads a batch from one peer, and checks each item against the node's
// log as it arrives. A lie ends the batch with item.ErrInvalid and bans the
// peer. Items that the log cannot judge yet are passed over, and then the
// error is history.ErrBehind. A peer may send fewer items than it was asked for.
func (f *Fetcher) Items(ctx context.Context, from transport.Contact, b Batch) error {
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel()
	stream, err := f.open(ctx, from, transport.Ask{Body: b.Request, Buffer: transport.MaxReply})
	if err != nil {
		return err
	}
	defer stream.Close()
	var blobBytes atomic.Int64
	watcher.Go(func() {
		b.watch(ctx, func() int64 { return int64(stream.Progress().Received) + blobBytes.Load() })
		cancel()
	})
	// judge bans the sender if err is a lie.
	judge := func(err error) error {
		if !IsLie(err) {
			return err
		}
		liar, key := stream.Peer()
		f.Ban(ctx, liar, key, err)
		return fmt.Errorf("%w from %v: %w", item.ErrInvalid, liar, err)
	}
	reply := bufio.NewReader(stream)
	names, err := wire.ReadNames(reply)
	if errors.Is(err, io.EOF) {
		return nil
	} else if err != nil {
		return judge(err)
	}
	// The rest of the reply goes on arriving meanwhile.
	sender, _ := stream.Peer()
	// If some blobs do not come, the items before them are still taken, so the next pull needs fewer.
	blobs, short := f.named(ctx, sender, names, b.Stored, &blobBytes)
	if IsLie(short) {
		return judge(short)
	}
	var behind error
	for items := wire.NewItemReader(reply, blobs); ; {
		it, stub, err := items.Next()
		if errors.Is(err, io.EOF) {
			return behind
		}
		if err == nil && b.Wanted != nil && !b.Wanted(it.Key) {
			continue
		}
		if short != nil && slices.ContainsFunc(it.Parts, lacksBlob) {
			return short
		}
		var verified item.Verified
		if err == nil {
			verified, err = f.verify(it, stub)
		}
		switch {
		case errors.Is(err, history.ErrBehind):
			behind = err
		case err != nil:
			return judge(err)
		default:
			if err := b.Each(verified); err != nil {
				return err
			}
		}
	}
}

// watch passes on what has been received. It returns after a minute that was too slow, or when ctx ends.
func (b Batch) watch(ctx context.Context, received func() int64) {
	const minute = 60
	var last, minuteAgo int64
	for second := 1; beat.Sleep(ctx, time.Second) == nil; second++ {
		now := received()
		if b.Received != nil {
			b.Received.Add(now - last)
		}
		if last = now; second%minute == 0 {
			if now-minuteAgo < int64(b.LeastSpeed)*minute {
				return
			}
			minuteAgo = now
		}
	}
}

func (f *Fetcher) verify(it item.Item, stub history.Stub) (item.Verified, error) {
	header, err := f.cfg.Log.Check(it.Block, stub)
	if err != nil {
		return item.Verified{}, err
	}
	f.checking <- struct{}{}
	defer func() { <-f.checking }()
	return item.Verify(f.cfg.Verifier, it.Key, header, it.Parts)
}
