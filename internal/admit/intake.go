package admit

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/beat"
	"github.com/larchain/tracewell/internal/disk"
	"github.com/larchain/tracewell/internal/history"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/transport"
	"github.com/larchain/tracewell/internal/wire"
)

const (
	// Each batch has one pull under way, and all together sparePulls more.
	sparePulls = 4
	// flushBytes is how much a batch gathers before it stores it.
	flushBytes = pullBytes
	// parallelChecks is how many items all batches together replay at once.
	parallelChecks = 2

	// A pull is dropped when fewer than leastProgress bytes come in one spell
	// of patience. The sender gets more of it, since there is no other after it.
	leastProgress  = 16 << 10
	peerPatience   = 3 * time.Second
	senderPatience = 10 * time.Second
)

var errWithheld = errors.New("the items were not sent")

// An intake pulls, verifies and stores what a peer lacks of one batch.
type intake struct {
	*Server
	sources []transport.Contact

	mu       sync.Mutex
	poor     bitmap // the sources that have failed
	gathered []item.Verified
	size     int // of gathered
}

// unwrap gathers the lacking items that came with the manifest, and returns the
// rest. If one is wrong, the pull of it finds out who is to blame.
func (in *intake) unwrap(enclosed []byte, lacking []entry) []entry {
	wanted := make(map[item.Key]bool, len(lacking))
	for _, e := range lacking {
		wanted[e.key] = true
	}
	for reader := wire.NewItemReader(bufio.NewReader(bytes.NewReader(enclosed)), nil); ; {
		it, stub, err := reader.Next()
		if err != nil {
			break
		} else if !wanted[it.Key] {
			continue
		}
		verified, err := in.verify(it.Key, it, stub)
		if err != nil {
			break
		}
		in.gathered, wanted[it.Key] = append(in.gathered, verified), false
	}
	return slices.DeleteFunc(lacking, func(e entry) bool { return !wanted[e.key] })
}

// run returns once every entry's item is durable, and so is all that the peer
// had before. Every error matches one of the refusals.
func (in *intake) run(ctx context.Context, lacking []entry) error {
	bySource := make([][]item.Key, len(in.sources))
	for _, e := range lacking {
		bySource[e.source] = append(bySource[e.source], e.key)
	}
	pulls, ctx := errgroup.WithContext(ctx)
	own := make(chan struct{}, 1)
	for source, keys := range bySource {
		for chunk := range slices.Chunk(keys, pullKeys) {
			place := own
			select {
			case own <- struct{}{}:
			case in.spare <- struct{}{}:
				place = in.spare
			}
			pulls.Go(func() error {
				defer func() { <-place }()
				return in.fetch(ctx, source, chunk)
			})
		}
	}
	if err := pulls.Wait(); err != nil {
		return err
	}
	return diskRefusal(in.cfg.Store.Put(in.gathered))
}

// fetch gets items from a named peer for as long as that goes well, and the
// rest from the sender.
func (in *intake) fetch(ctx context.Context, source int, keys []item.Key) error {
	for len(keys) > 0 {
		patience := peerPatience
		if !in.usable(source) {
			source, patience = 0, senderPatience
		}
		var (
			items []item.Verified
			long  bool
		)
		err := whileBusy(ctx, patience, func() (err error) {
			items, long, err = in.pull(ctx, in.sources[source], keys, patience)
			return err
		})
		switch {
		case err != nil && source == 0:
			return blame(err)
		case err != nil:
			in.mu.Lock()
			in.poor.set(source)
			in.mu.Unlock()
		}
		if err = in.keep(items); long {
			<-in.storing
		}
		if err != nil {
			return err
		}
		keys = keys[len(items):]
	}
	return nil
}

func (in *intake) usable(source int) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return source > 0 && !in.poor.has(source) && in.cfg.Table.Has(in.sources[source])
}

// pull returns the verified items of the first keys, at least one unless it
// also returns an error. If they came in a long reply, the caller holds in.storing.
// So however slow the disk, one long item waits for it and one is pulled.
func (in *intake) pull(ctx context.Context, from transport.Contact, keys []item.Key, patience time.Duration) (items []item.Verified, long bool, err error) {
	if items, err = in.read(ctx, from, keys, pullBytes, patience); !errors.Is(err, transport.ErrTooLong) {
		return items, false, err
	}
	select {
	case in.large <- struct{}{}:
		defer func() { <-in.large }()
	case <-ctx.Done():
		return nil, false, ctx.Err()
	}
	if items, err = in.read(ctx, from, keys[:1], transport.MaxReply, patience); err != nil {
		return nil, false, err
	}
	in.storing <- struct{}{}
	return items, true, nil
}

func (in *intake) read(ctx context.Context, from transport.Contact, keys []item.Key, limit int, patience time.Duration) (items []item.Verified, err error) {
	p, have := pull{keys: keys}, in.blobs.Best(roomForBlobs(keys))
	for _, blob := range have {
		p.have = append(p.have, blob.Hash())
	}
	stream := in.endpoint.Load().Open(ctx, from, transport.Ask{Body: p.encode(), Limit: limit})
	defer stream.Close()
	defer closeIfSlow(stream, patience)()
	reader := wire.NewItemReader(bufio.NewReader(stream), have)
	for _, key := range keys {
		it, stub, err := reader.Next()
		switch {
		case errors.Is(err, io.EOF) && len(items) > 0:
			return items, nil
		case errors.Is(err, io.EOF):
			return nil, errWithheld
		case err != nil:
			return items, err
		}
		verified, err := in.verify(key, it, stub)
		if err != nil {
			return items, err
		}
		var blobs []item.Blob
		for _, part := range it.Parts {
			blobs = append(blobs, part.Blobs...)
		}
		in.blobs.Used(blobs)
		items = append(items, verified)
	}
	return items, nil
}

func (in *intake) verify(key item.Key, it item.Item, stub history.Stub) (item.Verified, error) {
	header, err := in.cfg.Log.Check(it.Block, stub)
	if err != nil {
		return item.Verified{}, err
	}
	in.checking <- struct{}{}
	defer func() { <-in.checking }()
	return item.Verify(in.cfg.Verifier, key, header, it.Parts)
}

// closeIfSlow closes a stream that stalls or drips, until stop is called.
func closeIfSlow(stream *transport.Stream, patience time.Duration) (stop func()) {
	var (
		mu     sync.Mutex
		timer  *time.Timer // nil once stopped
		before int
	)
	mu.Lock()
	defer mu.Unlock()
	timer = time.AfterFunc(patience, func() {
		mu.Lock()
		defer mu.Unlock()
		if now := stream.Progress().Received; now-before < leastProgress {
			stream.Close()
		} else if before = now; timer != nil {
			timer.Reset(patience)
		}
	})
	return func() {
		mu.Lock()
		defer mu.Unlock()
		timer.Stop()
		timer = nil
	}
}

// keep gathers items, and stores all that are gathered if they grow too large.
func (in *intake) keep(items []item.Verified) error {
	in.mu.Lock()
	for _, v := range items {
		in.size += item.Size(v.Item().Parts)
	}
	var flush []item.Verified
	if in.gathered = append(in.gathered, items...); in.size >= flushBytes {
		flush, in.gathered, in.size = in.gathered, nil, 0
	}
	in.mu.Unlock()
	if flush == nil {
		return nil
	}
	return diskRefusal(in.cfg.Store.Put(flush))
}

func diskRefusal(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, disk.ErrFull):
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return fmt.Errorf("%w: %w", ErrFailing, err)
}

// whileBusy repeats a call to a node that has no room for the reply yet.
func whileBusy(ctx context.Context, patience time.Duration, call func() error) error {
	giveUp := time.Now().Add(patience)
	for pause := 10 * time.Millisecond; ; pause = min(2*pause, 500*time.Millisecond) {
		if err := call(); !errors.Is(err, transport.ErrBusy) || time.Now().After(giveUp) {
			return err
		}
		if err := beat.Sleep(ctx, pause+rand.N(pause)); err != nil {
			return err
		}
	}
}
