// Package archive is Larchain's full node: the reference for every answer, and
// the source that attesters and bridges read.
//
// An [Archive] holds every version of the state and traces from those, never
// from a witness. A [Range] does the same for a few blocks of a long chain,
// given only the small [Index] of that chain.
package archive

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/ledger"
	"github.com/larchain/tracewell/internal/node/feed"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// Depth is the number of blocks that must follow a block before it is final.
const Depth = 128

// MaxBlocks bounds the blocks that may be asked for at the start.
const MaxBlocks = 100_000_000

// Config says which chain an archive holds.
type Config struct {
	// Seed, BlockScale and StateScale are those of a [ledger.Config]. With a
	// StateScale of 0.01 and a BlockScale of 0.1, a short chain takes milliseconds.
	Seed                   uint64
	BlockScale, StateScale float64
	// OwnChainID gives a new chain an ID that no other network has, in place of [larchain.DefaultChainID]. A Pin or a chain in Dir keeps its own.
	OwnChainID bool
	// Blocks is the newest block that must be final at the start.
	Blocks uint64
	// Interval is the time between new blocks. With 0, the chain does not grow by itself.
	Interval time.Duration
	// Dir, if not empty, is the folder that lets a later archive carry on with the same chain. It needs
	// Attesters: an archive that signed for itself would sign a second history after a rollback of that folder.
	Dir string
	// Attesters keep their own keys, and send [history.Vote]s.
	Attesters []ed25519.PublicKey
	// Keys sign the checkpoints if there are no Attesters. By default they are random, and end with the archive.
	Keys []ed25519.PrivateKey
	// Pin, if not nil, is a published checkpoint that the chain in Dir must extend. The chain grows as far as that
	// needs. One that differs is refused with [history.ErrConflict], and a folder with no chain with [ErrNoChain].
	Pin *history.Anchor
	// Index has the archive build the index of its final blocks, for bridges to place. The files go in Dir, or in IndexFS if there is no Dir.
	Index   bool
	IndexFS disk.FS
}

// ErrNoChain says that a folder lacks the chain that was published from it.
var ErrNoChain = errors.New("the folder has no chain")

func (c Config) ledger() ledger.Config {
	return ledger.Config{Seed: c.Seed, BlockScale: c.BlockScale, StateScale: c.StateScale}
}

// An Archive holds a whole chain, and extends it. It is safe for concurrent use.
type Archive struct {
	*chain
	attested attested
	feed     *feed.Server
	funded   []larchain.Address
	// cursors is the path of the filters' file, or empty.
	cursors string
	// These are zero if the archive keeps no index.
	indexing *indexing
	genesis  ledger.Head

	// unsigned is set while a new folder's chain awaits its first quorum, and stray once an
	// attester has then claimed a size that is none of its proposals. Its real folder may be on a disk that is not mounted.
	unsigned, stray atomic.Bool
	proposals       []uint64 // the sizes that the chain has proposed while unsigned
	// roll is nil unless the chain is from a folder, and may have been signed.
	roll      *rollbackCheck
	regrowing sync.Mutex

	mining sync.Mutex // is held for each change to the chain, and guards miner
	miner

	clock     sync.Mutex // guards finalAt
	opened    time.Time  // when all the blocks before those in finalAt became final
	finalAt   []time.Time
	firstLate uint64 // the block of finalAt[0]

	growing    sync.Mutex // guards stopGrowth
	stopGrowth func()
}

// attested is the history of final blocks: a [history.Builder], which has the
// attesters' keys, or a [history.Tally], which has none.
type attested interface {
	history.Feed
	Append(headers ...[32]byte)
	Size() uint64
	Root(shardBits uint8) *history.Root
}

// Open builds a chain on every core. The caller must close the archive.
func Open(ctx context.Context, c Config) (_ *Archive, err error) {
	if err := checkBlocks(c.Blocks); err != nil {
		return nil, err
	}
	l, err := ledger.New(c.ledger())
	if err != nil {
		return nil, err
	}
	a := &Archive{funded: l.Funded(), miner: miner{ledger: l}, stopGrowth: func() {}}
	defer func() {
		if err != nil {
			err = errors.Join(err, a.Close())
		}
	}()
	switch {
	case len(c.Attesters) > 0:
		c.Keys = nil
	case c.Dir != "":
		return nil, errors.New("a node with a folder holds no key, so it needs attesters")
	case c.Keys == nil:
		c.Keys = randomKeys()
	}
	id := c.newChainID()
	if c.Dir != "" {
		a.cursors = filepath.Join(c.Dir, "cursors")
		if a.journal, err = openJournal(c.Dir, l.Config()); err != nil {
			return nil, err
		}
		id, c.IndexFS = a.journal.settleChainID(id, c.Pin), a.journal.indexFiles
	}
	if c.Keys == nil {
		a.attested = history.NewTally(id, c.Attesters)
	} else {
		a.attested = history.NewBuilder(id, c.Keys)
	}
	if err := a.build(ctx, id, c.Blocks, c.Pin, c.Index); err != nil {
		return nil, err
	}
	if a.journal != nil {
		if c.Pin == nil && (!a.journal.saved || len(a.journal.proposed) > 0) {
			a.proposals = slices.Compact(append(a.journal.proposed, a.Tip()-Depth+1))
			a.unsigned.Store(true)
		} else {
			a.roll = &rollbackCheck{tally: a.attested.(*history.Tally), attesters: len(c.Attesters), published: c.Pin != nil, heard: map[int]history.Standing{}}
		}
		// The proposals come first, so a journal without them has been signed.
		if err = a.journal.saveProposals(a.proposals); err == nil {
			err = a.journal.rewrite()
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", c.Dir, err)
		}
	}
	a.opened, a.firstLate = time.Now(), a.Tip()-Depth+1
	if err := a.settle(event{}); err != nil {
		return nil, err
	}
	served := feed.Config{Node: a, Voting: a, Attesters: c.Attesters}
	if c.Index {
		a.startIndexing(c.IndexFS, c.Attesters, c.Keys)
		served.Index = a
	}
	a.feed = feed.NewServer(served)
	a.SetInterval(c.Interval)
	return a, nil
}

// build makes the chain, so that some blocks are final, and all that a pin covers.
func (a *Archive) build(ctx context.Context, id, blocks uint64, pin *history.Anchor, index bool) error {
	var past []event
	if a.journal != nil {
		past = a.journal.events
	}
	if pin != nil {
		if a.journal == nil || !a.journal.saved {
			return ErrNoChain
		}
		blocks = max(blocks, pin.Size()-1)
	}
	state := a.ledger.State()
	a.chain = newChain(id, ledger.Genesis(state), state)
	if index {
		a.genesis = a.head
	}
	if err := a.catchUp(ctx, state, past, blocks+Depth); err != nil {
		return err
	}
	if pin != nil && !pin.Commits(a.headerHashes(0, pin.Size())) {
		return fmt.Errorf("%w: blocks up to %d have been signed, and this chain has others", history.ErrConflict, pin.Size()-1)
	}
	return nil
}

func checkBlocks(n uint64) error {
	if n > MaxBlocks {
		return fmt.Errorf("%d blocks are too many; the limit is %d", n, MaxBlocks)
	}
	return nil
}

// Close stops the chain's growth and releases its folder. What it holds can still be read.
func (a *Archive) Close() error {
	a.SetInterval(0)
	if a.indexing != nil {
		a.indexing.stop()
	}
	a.mining.Lock()
	defer a.mining.Unlock()
	a.closed = true
	j := a.journal
	if a.journal = nil; j == nil {
		return nil
	}
	return j.close()
}

var errClosed = errors.New("the archive is closed")

// attest has the attesters sign for the blocks that have become final.
func (a *Archive) attest() {
	first := a.attested.Size()
	hashes := a.headerHashes(first, a.Tip()-Depth+1)
	a.clock.Lock()
	for n := max(first, a.firstLate); n < first+uint64(len(hashes)); n++ {
		a.finalAt = append(a.finalAt, time.Now())
	}
	a.clock.Unlock()
	a.attested.Append(hashes...)
	if a.indexing != nil {
		beat.Signal(a.indexing.wake)
	}
}

func (a *Archive) headerHash(block uint64) larchain.Hash { return a.headerHashes(block, block+1)[0] }

// Final returns the newest block that is deep enough for a checkpoint.
func (a *Archive) Final() uint64 { return a.attested.Size() - 1 }

// FinalAt returns when a block became final, if it has. For a block that was
// final at the start, that is when Open returned.
func (a *Archive) FinalAt(block uint64) (time.Time, bool) {
	a.clock.Lock()
	defer a.clock.Unlock()
	switch {
	case block < a.firstLate:
		return a.opened, true
	case block-a.firstLate < uint64(len(a.finalAt)):
		return a.finalAt[block-a.firstLate], true
	}
	return time.Time{}, false
}

// Funded returns the accounts from which [Archive.Send] takes transactions.
func (a *Archive) Funded() []larchain.Address { return slices.Clone(a.funded) }

// Root returns a root file that pins the newest checkpoint. See [Archive.AwaitQuorum].
func (a *Archive) Root(shardBits uint8, hosts history.HostRule, bootstrap []string) *history.Root {
	return withNetwork(*a.attested.Root(shardBits), shardBits, hosts, bootstrap)
}

func withNetwork(r history.Root, shardBits uint8, hosts history.HostRule, bootstrap []string) *history.Root {
	r.ShardBits, r.Hosts, r.Bootstrap = shardBits, hosts, slices.Clone(bootstrap)
	return &r
}

// Checkpoint implements [history.Feed].
func (a *Archive) Checkpoint(ctx context.Context) ([]byte, error) { return a.attested.Checkpoint(ctx) }

// EpochRoots implements [history.Feed].
func (a *Archive) EpochRoots(ctx context.Context, first uint64, count int) ([][32]byte, error) {
	return a.attested.EpochRoots(ctx, first, count)
}

// HeaderHashes implements [history.Feed]. An attester may still be at work on what was proposed before the start, so an unconfirmed chain gives none.
func (a *Archive) HeaderHashes(ctx context.Context, first uint64, count int) ([][32]byte, error) {
	if !a.roll.isConfirmed() {
		return nil, feed.ErrUnconfirmed
	}
	return a.attested.HeaderHashes(ctx, first, count)
}

// Items returns a final block's bundle, and then its locators.
func (a *Archive) Items(_ context.Context, block uint64) ([]item.Item, error) {
	final, err := a.finalPast(block)
	if err != nil {
		return nil, err
	}
	return a.items(block, final)
}

// finalPast returns the newest final block, or [history.ErrBehind] if that is before another.
func (a *Archive) finalPast(block uint64) (final uint64, err error) {
	if final = a.Final(); block > final {
		err = fmt.Errorf("%w: block %d is not final; the newest final block is %d", history.ErrBehind, block, final)
	}
	return final, err
}

// Blocks implements [feed.Node].
func (a *Archive) Blocks(context.Context) (blockset.Range, error) { return feed.Whole, nil }

// Locators implements [feed.Node].
func (a *Archive) Locators(ctx context.Context, blocks blockset.Range, names item.Prefixes) ([]item.Item, uint64, error) {
	final, err := a.finalPast(blocks.From)
	if err != nil {
		return nil, 0, err
	}
	blocks.To = min(blocks.To, final+1)
	return a.locators(ctx, blocks, names)
}

// FeedHandler serves what bridges and attesters need.
func (a *Archive) FeedHandler() *http.ServeMux { return a.feed.Handler() }
