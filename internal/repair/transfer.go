package repair

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/audit"
	"github.com/larchain/tracewell/internal/fetch"
	"github.com/larchain/tracewell/internal/history"
	"github.com/larchain/tracewell/internal/holdings"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/store"
	"github.com/larchain/tracewell/internal/transport"
)

const (
	// maxPulls bounds a peer's pulls in flight, and so the memory that they take.
	maxPulls = 6
	// pullsPerShard is how many of them one shard may use.
	pullsPerShard = 4
	// pullSlack is how much longer a pull may take than an audit of as many bytes.
	pullSlack = 10 * time.Second
)

var (
	errNoSource = errors.New("no holder delivered")
	errUnasked  = errors.New("holder sent an item that was not asked for")
)

// A transfer copies what a shard lacks from holders that all claim the same.
type transfer struct {
	r      *Repairer
	shard  item.Shard
	below  uint64
	theirs holdings.Contents
	urgent bool

	mu      sync.Mutex // guards active, err and short of each source
	sources []*source

	listings     int
	items, bytes atomic.Uint64
}

type source struct {
	remote holdings.Remote
	active int
	// listed counts the kinds for which its listings were the ones compared.
	listed int
	// err is why it is not asked again in this transfer.
	err error
	// short says that it sent less than it listed.
	short bool
}

// run returns nil once this peer has all that one of the sources lists. Bundles
// go first, since locators can be made from them and not the other way round.
func (t *transfer) run(ctx context.Context) error {
	// After a power loss, an item is of use only with the history that proves it.
	if err := t.r.cfg.Log.Sync(); err != nil {
		return err
	}
	for k, kind := range holdings.Kinds {
		var gaps []holdings.Gap
		err := t.fromAny(ctx, func(s *source) (err error) {
			c := holdings.Comparison{Store: t.r.cfg.Store, Remote: s.remote}
			gaps, err = c.Gaps(ctx, holdings.Slice{Shard: t.shard, Kind: kind, Blocks: store.Range{To: t.below}}, t.theirs[k])
			if t.listings += c.Listings; err == nil {
				s.listed++
			}
			return err
		})
		if err != nil {
			return err
		}
		pulls, ctx := errgroup.WithContext(ctx)
		pulls.SetLimit(pullsPerShard)
		for _, batch := range holdings.Batches(gaps) {
			pulls.Go(func() error { return t.fill(ctx, kind, batch) })
		}
		if err := pulls.Wait(); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(t.sources, func(s *source) bool { return s.short }) {
		return errNoSource
	}
	return nil
}

// fromAny asks the least busy source, and then others, until one succeeds.
func (t *transfer) fromAny(ctx context.Context, ask func(*source) error) error {
	for {
		s := t.acquire()
		if s == nil {
			return errNoSource
		}
		err := ask(s)
		if err != nil && ctx.Err() != nil {
			t.release(s, nil)
			return ctx.Err()
		}
		if t.release(s, err); err == nil {
			return nil
		}
	}
}

func (t *transfer) acquire() *source {
	t.mu.Lock()
	defer t.mu.Unlock()
	var best *source
	for _, s := range t.sources {
		if s.err == nil && (best == nil || s.active < best.active) {
			best = s
		}
	}
	if best != nil {
		best.active++
	}
	return best
}

func (t *transfer) release(s *source, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if s.active--; err != nil {
		s.err = err
	}
}

// fill pulls one batch and stores it. It keeps what a source that falls short
// did send, since that may be the only copy.
func (t *transfer) fill(ctx context.Context, kind item.Kind, batch holdings.Batch) error {
	select {
	case t.r.pulling <- struct{}{}:
		defer func() { <-t.r.pulling }()
	case <-ctx.Done():
		return ctx.Err()
	}
	pull := holdings.Pull{Shard: t.shard, Kind: kind, Urgent: t.urgent}
	var have []item.Blob
	if kind == item.Bundle {
		have = t.r.syncs.popular.get(t.r.cfg.Store)
	}
	for _, blob := range have {
		pull.Have = append(pull.Have, blob.Hash())
	}
	var stored error
	err := t.fromAny(ctx, func(s *source) error {
		ctx, cancel := context.WithTimeout(ctx, pullSlack+audit.Allowance(batch.Bytes))
		defer cancel()
		pull.Blocks = batch.Blocks
		items, err := t.pull(ctx, s.remote.Peer, pull, have)
		if stored = t.r.desk.put(items); stored != nil {
			return nil
		}
		t.items.Add(uint64(len(items)))
		t.bytes.Add(size(items))
		if err == nil && len(items) < batch.Count {
			t.fellShort(s)
		}
		if err != nil && !errors.Is(err, history.ErrBehind) {
			batch = batch.After(items)
		}
		return err
	})
	return cmp.Or(stored, err)
}

// fellShort notes that a source left items out. It may still send the other
// batches, and the next sync will ask another for just what is lacking.
func (t *transfer) fellShort(s *source) {
	t.mu.Lock()
	defer t.mu.Unlock()
	s.short = true
}

// size returns the bytes in items, without their blobs.
func size(items []item.Verified) (bytes uint64) {
	for _, v := range items {
		bytes += uint64(len(v.Stub()))
		for _, part := range v.Item().Parts {
			bytes += uint64(len(part.Data))
		}
	}
	return bytes
}

// pull returns, once each, the items that a request asks for and a peer sends.
// Any valid item proves itself, but a source must not choose what fills this disk.
func (t *transfer) pull(ctx context.Context, from transport.Contact, pull holdings.Pull, have []item.Blob) ([]item.Verified, error) {
	var items []item.Verified
	seen := map[item.Key]bool{}
	err := t.r.cfg.Fetcher.Items(ctx, from, fetch.Batch{
		Request: pull.Append(nil),
		Have:    have,
		Wanted:  func(key item.Key) bool { return !seen[key] },
		Each: func(v item.Verified) error {
			if !pull.Asks(v.Item(), t.r.cfg.Sharding) {
				return errUnasked
			}
			seen[v.Item().Key], items = true, append(items, v)
			return nil
		},
	})
	return items, err
}

// popularBlobs is the blobs that pulls say they have. It is safe for concurrent use.
type popularBlobs struct {
	mu      sync.Mutex
	hashes  []item.BlobHash
	bundles int // in the store when they were chosen
}

// get returns the blobs that most of a store's bundles use. It chooses them
// again when the store has doubled.
func (p *popularBlobs) get(s *store.Store) []item.Blob {
	p.mu.Lock()
	hashes, bundles := p.hashes, s.Stats().Bundles.Count
	outdated := bundles > 2*p.bundles
	if outdated {
		p.bundles = bundles
	}
	p.mu.Unlock()
	if outdated {
		hashes = s.PopularBlobs(holdings.MaxHave)
		p.mu.Lock()
		p.hashes = hashes
		p.mu.Unlock()
	}
	var blobs []item.Blob
	for _, hash := range hashes {
		if packed, err := s.Blob(hash); err == nil {
			if blob, err := item.Unpack(packed.Packed); err == nil {
				blobs = append(blobs, blob)
			}
		}
	}
	return blobs
}
