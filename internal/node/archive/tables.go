package archive

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/chainindex"
	"github.com/larchain/tracewell/internal/larchain/ledger"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/node/indexer"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/indexdisk"
)

// Tables are the items of a chain's index, as a bridge's source. They are safe for concurrent use.
type Tables struct {
	signed  *indexer.Signed
	genesis ledger.Head
	state   *ledger.State // at block 0
}

// IndexSize returns the number of first blocks whose tables a quorum has signed.
func (t *Tables) IndexSize(context.Context) (uint64, error) { return t.signed.SignedSize(), nil }

// IndexItem returns a page or a tile.
func (t *Tables) IndexItem(_ context.Context, key item.Key) (item.Item, error) {
	if tile, ok := index.TileOfKey(key); ok {
		return chainindex.BuildTile(tile, t.genesis.Header, t.genesis.Tree, t.state.Code)
	}
	if id, ok := index.PageOfKey(key); ok {
		return t.signed.Page(id)
	}
	return item.Item{}, fmt.Errorf("no chain has the %v", key)
}

// indexThrough extends an index by a chain's first size blocks. It goes an epoch at a time, after each of which it calls built.
func (c *chain) indexThrough(ctx context.Context, b *indexer.Builder, size uint64, built func() error) error {
	replay := func(ctx context.Context, block uint64) (larchain.Header, []larchain.Hash, []*vm.Execution, error) {
		replayed, err := c.Replay(ctx, block, item.MaxParts)
		if err != nil {
			return larchain.Header{}, nil, nil, err
		}
		executions := make([]*vm.Execution, len(replayed.Executions))
		for i, x := range replayed.Executions {
			executions[i] = vm.Of(x)
		}
		c.mu.RLock()
		defer c.mu.RUnlock()
		r, err := c.see(ctx, block) // it is final, so it is the one that was replayed
		if err != nil {
			return larchain.Header{}, nil, nil, err
		}
		return r.header, r.txHashes, executions, nil
	}
	for {
		next := min(size, b.Size()+history.EpochSize)
		if err := b.Extend(ctx, next, c.headerHashes(next-1, next)[0], replay); err != nil {
			return err
		}
		if err := built(); err != nil || next == size {
			return err
		}
	}
}

// indexRetry is the pause after a failure to write the index, such as on a full disk.
const indexRetry = 10 * time.Second

// indexing keeps an archive's tables level with its final blocks, on a goroutine that nothing else waits for.
type indexing struct {
	tables atomic.Pointer[Tables] // nil until the files have been opened
	wake   chan struct{}
	stop   func()

	mu    sync.Mutex
	grown chan struct{} // is closed and replaced whenever more is built
}

var errIndexUnopened = fmt.Errorf("%w: the node has not opened its index yet", history.ErrBehind)

// startIndexing builds the index in a folder. With keys, the archive signs it too.
func (a *Archive) startIndexing(fsys disk.FS, attesters []ed25519.PublicKey, keys []ed25519.PrivateKey) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	x := &indexing{wake: make(chan struct{}, 1), grown: make(chan struct{})}
	x.stop = func() {
		cancel()
		running.Wait()
	}
	a.indexing = x
	catchUp := func() error {
		if x.tables.Load() == nil {
			signed, err := indexer.OpenSigned(fsys, a.id, append(publicKeys(keys), attesters...))
			if err != nil {
				return err
			}
			x.tables.Store(&Tables{signed, a.genesis, a.state.base})
		}
		return a.indexThrough(ctx, x.tables.Load().signed.Builder, a.Final()+1, func() error { return x.built(keys) })
	}
	running.Go(func() {
		for ctx.Err() == nil {
			if err := catchUp(); err != nil && ctx.Err() == nil {
				slog.Warn("cannot build the index", "err", err)
				_ = beat.Sleep(ctx, indexRetry)
				continue
			}
			select {
			case <-x.wake:
			case <-ctx.Done():
			}
		}
	})
}

func publicKeys(keys []ed25519.PrivateKey) (public []ed25519.PublicKey) {
	for _, key := range keys {
		public = append(public, key.Public().(ed25519.PublicKey))
	}
	return public
}

func (x *indexing) built(keys []ed25519.PrivateKey) (err error) {
	if len(keys) > 0 {
		err = x.tables.Load().signed.SignWith(keys)
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	close(x.grown)
	x.grown = make(chan struct{})
	return err
}

// await returns once the tables of some first blocks are built, or ctx ends.
func (x *indexing) await(ctx context.Context, size uint64) {
	for ctx.Err() == nil {
		x.mu.Lock()
		grown := x.grown
		x.mu.Unlock()
		if t := x.tables.Load(); t != nil && t.signed.Size() >= size {
			return
		}
		select {
		case <-grown:
		case <-ctx.Done():
		}
	}
}

// mend returns an error, and has the tables built again if it shows that they are damaged.
func (x *indexing) mend(err error) error {
	if errors.Is(err, indexdisk.ErrDamaged) {
		beat.Signal(x.wake)
	}
	return err
}

// IndexSize is [Tables.IndexSize]. Like the next two, it gives [index.ErrNone] if the archive keeps no index.
func (a *Archive) IndexSize(ctx context.Context) (uint64, error) {
	if a.indexing == nil {
		return 0, index.ErrNone
	}
	if t := a.indexing.tables.Load(); t != nil {
		return t.IndexSize(ctx)
	}
	return 0, nil
}

// IndexItem is [Tables.IndexItem].
func (a *Archive) IndexItem(ctx context.Context, key item.Key) (item.Item, error) {
	if a.indexing == nil {
		return item.Item{}, index.ErrNone
	}
	t := a.indexing.tables.Load()
	if t == nil {
		return item.Item{}, errIndexUnopened
	}
	it, err := t.IndexItem(ctx, key)
	return it, a.indexing.mend(err)
}

// CastIndex passes on an attester's vote, as [indexer.Signed.Count] says. It first waits for the archive's own tables, until ctx ends.
func (a *Archive) CastIndex(ctx context.Context, v indexer.Vote) (next uint64, err error) {
	if a.indexing == nil {
		return 0, index.ErrNone
	}
	a.indexing.await(ctx, v.To)
	t := a.indexing.tables.Load()
	if t == nil {
		return 0, errIndexUnopened
	}
	next, err = t.signed.Count(v)
	return next, a.indexing.mend(err)
}
