// Package follower executes an Ethereum chain's final blocks from its genesis file, keeps their bundles, and feeds those to bridges and attesters.
//
// It holds no key, and nobody trusts it. All that it keeps follows from the chain, so an old or an empty folder costs only time.
package follower

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/ethereum"
	"github.com/larchain/tracewell/internal/ethereum/bundle"
	"github.com/larchain/tracewell/internal/node/feed"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// The folders within a follower's.
const shelfDir, stateDir = "bundles", "state"

// A Node has the chain that is followed.
type Node interface {
	// Final returns the number of the newest final block.
	Final(context.Context) (uint64, error)
	Block(ctx context.Context, number uint64) (*types.Block, error)
	// Hash returns that of a block, final or not.
	Hash(ctx context.Context, number uint64) (chain.Hash, error)
}

// Config says which chain to follow.
type Config struct {
	// Dir is a folder that no other process may use.
	Dir string
	// Genesis decides which blocks are valid. Rules are the same file's, as the network signs them: see [ethereum.Rules.In].
	Genesis *core.Genesis
	Rules   *ethereum.Rules
	// Imports are files from "geth export", whose blocks are taken as final. They are read in order, before Node, which may be nil.
	Imports []string
	Node    Node

	Attesters []ed25519.PublicKey
	// Pin, if not nil, is the published checkpoint, which the chain must extend.
	Pin     *history.Anchor
	Version string
	Logger  *slog.Logger
}

// A Follower is a [feed.Node] and a [feed.Voting]. It is safe for concurrent use.
type Follower struct {
	// Tally has the blocks that are offered for signing.
	*history.Tally
	cfg   Config
	shelf shelf

	// Only Run uses these.
	state *state
	last  record // of the newest block on the shelf
	// held has the leaves that are stored, and not yet offered. A first checkpoint waits for the whole chain,
	// since it becomes the pin. After a restore, all wait until they are known to lead to the pin.
	held [][32]byte

	stored atomic.Uint64 // blocks, with block 0
	final  atomic.Uint64
	status atomic.Pointer[Status]
}

// Open reads a follower's folder. It asks the node nothing. The caller must close the follower.
func Open(cfg Config) (_ *Follower, err error) {
	f := &Follower{Tally: history.NewTally(cfg.Rules.ChainID(), cfg.Attesters), cfg: cfg}
	if f.shelf, err = openShelf(filepath.Join(cfg.Dir, shelfDir)); err != nil {
		return nil, fmt.Errorf("opening %s: %w", filepath.Join(cfg.Dir, shelfDir), err)
	}
	if err = f.load(); err == nil {
		err = f.offer(false)
	}
	if err == nil {
		err = f.openState()
	}
	if err != nil {
		return nil, errors.Join(err, f.shelf.db.Close())
	}
	f.report(CatchingUp, nil)
	return f, nil
}

// load checks that the shelf is of the genesis file's chain.
func (f *Follower) load() error {
	leaves, err := f.shelf.leaves()
	if err != nil {
		return fmt.Errorf("%s: %w; with an empty folder, the chain is read again", f.cfg.Dir, err)
	}
	f.last = record{Seal: bundle.GenesisSeal(f.cfg.Rules), Hash: f.cfg.Rules.Genesis().Hash()}
	f.held = append([][32]byte{f.last.Seal.Leaf(f.last.Hash)}, leaves...)
	if f.stored.Store(uint64(len(f.held))); len(leaves) == 0 {
		return os.RemoveAll(filepath.Join(f.cfg.Dir, stateDir)) // which may be from a mistaken genesis file
	}
	head, err := f.shelf.head(uint64(len(leaves)))
	if err != nil {
		return err
	}
	if f.last = (record{Seal: head.Seal, Hash: head.Block.Hash()}); f.cfg.Rules.ForkHash(head.Block.Header()) != head.Seal.Fork {
		return fmt.Errorf("%s has blocks up to %d, and the genesis file has another block 0, or other rules for them. "+
			"A new fork must begin after time %d, and --root-out must be the network's published file. For other rules, use an empty folder", f.cfg.Dir, len(leaves), head.Block.Time())
	}
	return f.shelf.sync() // what a killed process left may be readable, and still not survive a power loss
}

// openState begins again from block 0 if the state cannot lead on from the shelf.
func (f *Follower) openState() (err error) {
	path := filepath.Join(f.cfg.Dir, stateDir)
	if f.state, err = openState(path, f.cfg.Genesis); err != nil {
		return fmt.Errorf("opening %s: %w; if it is damaged, remove it, and it is made again", path, err)
	}
	shared := min(f.state.height(), f.stored.Load()-1)
	hash, err := f.hashOf(shared)
	if err == nil && f.state.canFollow(hash, shared) {
		return nil
	} else if err = errors.Join(err, f.state.close()); err != nil {
		return err
	}
	f.cfg.Logger.Warn("the state is not that of the stored blocks, so they are executed again")
	if err = os.RemoveAll(path); err == nil {
		f.state, err = openState(path, f.cfg.Genesis)
	}
	return err
}

// hashOf returns the hash of a stored block.
func (f *Follower) hashOf(block uint64) (common.Hash, error) {
	if block == 0 {
		return f.cfg.Rules.Genesis().Hash(), nil
	}
	r, err := f.shelf.record(block)
	return r.Hash, err
}

// Close releases the folder. Run must have returned, and no request be in progress.
func (f *Follower) Close() error { return errors.Join(f.state.close(), f.shelf.db.Close()) }

var errOffPin = errors.New("the root file pins another chain than this one. Check --genesis, --node and --data, and that the file is as it was published. To begin a new network, remove that file")

// offer has the attesters sign for the blocks that are held back, if the time has come.
func (f *Follower) offer(caughtUp bool) error {
	switch pin := f.cfg.Pin; {
	case f.Size() > 0:
	case pin == nil && !caughtUp, pin != nil && uint64(len(f.held)) < pin.Size():
		return nil
	case pin != nil && !pin.Commits(f.held[:pin.Size()]):
		return errOffPin
	}
	if len(f.held) > 0 {
		f.Append(f.held...)
		f.held = nil
	}
	return nil
}

// Handler serves the feed.
func (f *Follower) Handler() http.Handler {
	return feed.NewServer(feed.Config{Node: f, Voting: f, Parts: f.Parts, Attesters: f.cfg.Attesters}).Handler()
}

// AskChainID implements [feed.Voting].
func (f *Follower) AskChainID(context.Context) (uint64, error) { return f.cfg.Rules.ChainID(), nil }

// IsPublished implements [feed.Voting].
func (f *Follower) IsPublished(ctx context.Context) (bool, error) {
	_, unsigned := f.Checkpoint(ctx)
	return f.cfg.Pin != nil || unsigned == nil, nil
}

// Blocks implements [feed.Node].
func (*Follower) Blocks(context.Context) (blockset.Range, error) { return feed.Whole, nil }

func (f *Follower) checkHas(block uint64) error {
	if block == 0 {
		return errors.New("block 0 has no bundle")
	} else if block >= f.Size() {
		return fmt.Errorf("%w: block %d is not final, or not yet executed", history.ErrBehind, block)
	}
	return nil
}

// Items implements [feed.Node]. It gives no locators, which follow from the bundle's head.
func (f *Follower) Items(ctx context.Context, block uint64) ([]item.Item, error) {
	if err := f.checkHas(block); err != nil {
		return nil, err
	}
	it, err := f.shelf.bundle(ctx, block)
	if err != nil {
		return nil, err
	}
	return []item.Item{it}, nil
}

// Locators implements [feed.Node].
func (f *Follower) Locators(ctx context.Context, blocks blockset.Range, names item.Prefixes) ([]item.Item, uint64, error) {
	return feed.GatherLocators(ctx, blocks, func(block uint64) ([]item.Item, error) {
		if block == 0 {
			return nil, nil
		} else if err := f.checkHas(block); err != nil {
			return nil, err
		}
		head, err := f.shelf.head(block)
		if err != nil {
			return nil, err
		}
		return slices.DeleteFunc(head.Locators(), func(it item.Item) bool { return !names.Has(it.Key.Name) }), nil
	})
}

// Parts implements [feed.Parts].
func (f *Follower) Parts(ctx context.Context, block uint64) iter.Seq2[item.Part, error] {
	r, err := record{}, f.checkHas(block)
	if err == nil {
		r, err = f.shelf.record(block)
	}
	if err != nil {
		return func(yield func(item.Part, error) bool) { yield(item.Part{}, err) }
	}
	return f.shelf.parts(ctx, block, r.Parts)
}
