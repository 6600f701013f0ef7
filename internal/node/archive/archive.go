// Package archive is Larchain's full node: the reference for every answer, the
// attesters, and the source that bridges read.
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
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/ledger"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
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
	// Blocks is the newest block that must be final at the start.
	Blocks uint64
	// Interval is the time between new blocks. With 0, the chain does not grow by itself.
	Interval time.Duration
	// Dir is the folder that lets a later archive carry on with the same chain. It may be empty.
	Dir string
	// Keys says who the attesters are. Without a Dir, secret keys end with the archive.
	Keys Keys
	// Attesters, if there are any, keep their own keys and send [history.Vote]s. Keys is then ignored.
	Attesters []ed25519.PublicKey
	// Mark, if not empty, is a file outside Dir in which an archive with secret keys keeps a second [Mark].
	Mark string
	// Vet, if not nil, is asked before anything is saved or signed. It returns a checkpoint that the chain must
	// extend, or nil. The chain grows as far as that needs, and one that differs is refused with [history.ErrConflict].
	Vet func(Start) (*history.Anchor, error)
}

// A Start is what an archive has found in its folder.
type Start struct {
	// Attesters will sign for the chain.
	Attesters []ed25519.PublicKey
	// Saved is set if the chain is not new.
	Saved bool
	// Unsigned is set if it is saved, but its attesters have never signed it.
	Unsigned bool
	// Secret is set unless the attesters' keys follow from the seed.
	Secret bool
	// Doubtful is set if the archive has secret keys, and its folder is a copy or may have lost its end.
	Doubtful bool
	// Marked is set if an original [Mark] tells how far those keys have signed on this machine.
	Marked bool
	// Published are the attesters of the folder's own root file, or nil if it does not know them. See [Archive.Published].
	Published []ed25519.PublicKey
	// Spent is what [Archive.Published] was last told.
	Spent bool
}

func (c Config) ledger() ledger.Config {
	return ledger.Config{Seed: c.Seed, BlockScale: c.BlockScale, StateScale: c.StateScale}
}

// An Archive holds a whole chain, and extends it. It is safe for concurrent use.
type Archive struct {
	*chain
	attested attested
	secret   bool // its keys do not follow from the seed
	signers  []ed25519.PublicKey
	funded   []larchain.Address

	// unsigned is set while a new folder's chain awaits its first quorum, and stray once an
	// attester has then claimed a size that is none of its proposals. Its real folder may be on a disk that is not mounted.
	unsigned, stray atomic.Bool
	proposals       []uint64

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
	start, err := a.openFolder(c)
	if err != nil {
		return nil, err
	}
	var signed *history.Anchor
	if c.Vet != nil {
		if signed, err = c.Vet(start); err != nil {
			return nil, err
		}
	}
	if err := a.build(ctx, c.Blocks, signed); err != nil {
		return nil, err
	}
	if a.journal != nil {
		if len(c.Attesters) > 0 && signed == nil && (!start.Saved || start.Unsigned) {
			a.proposals = slices.Compact(append(a.marks.root.Unsigned, a.Tip()-Depth+1))
			a.unsigned.Store(true)
		}
		a.marks.root.Unsigned = a.proposals
		// The marks come first, so a journal of this form without one is always a copy.
		err := a.marks.begin(a.Tip()-Depth, a.headerHash(a.Tip()-Depth))
		if err == nil {
			err = a.journal.begin()
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", c.Dir, err)
		}
	}
	a.restarted = start.Saved || signed != nil
	a.opened, a.firstLate = time.Now(), a.Tip()-Depth+1
	if err := a.settle(event{}); err != nil {
		return nil, err
	}
	a.SetInterval(c.Interval)
	return a, nil
}

// openFolder reads the folder, if there is one, and settles who the attesters are.
func (a *Archive) openFolder(c Config) (start Start, err error) {
	keys := seedKeys(c.Seed)
	if len(c.Attesters) > 0 {
		c.Keys = noKeys
	}
	if c.Dir != "" {
		if a.journal, err = openJournal(c.Dir, a.ledger.Config(), c.Keys); err != nil {
			return start, err
		}
		if a.secret = a.journal.keys != nil; a.secret {
			keys = a.journal.keys
		}
	} else if a.secret = c.Keys.secret(false); a.secret {
		keys = randomKeys()
	}
	a.attested, start.Attesters = history.NewBuilder(larchain.ChainID, keys), publicKeys(keys)
	if c.Keys == noKeys {
		a.attested, start.Attesters, a.secret = history.NewTally(larchain.ChainID, c.Attesters), c.Attesters, true
	}
	if start.Secret, a.signers = a.secret, start.Attesters; a.journal == nil {
		return start, nil
	}
	return start, a.readMarks(c, &start)
}

// readMarks fills in what the folder and the marks say of the past.
func (a *Archive) readMarks(c Config, start *Start) (err error) {
	j, former := a.journal, start.Attesters
	switch j.version {
	case versionSeedKeys:
		former = publicKeys(seedKeys(c.Seed))
	case versionKeyFiles:
		keys, _ := loadKeys(j.dir, false) // they may have gone to attesters
		former = publicKeys(keys)
	case versionNoKeys:
		former = nil
	}
	if j.keys == nil {
		c.Mark = ""
	}
	if a.marks, err = readMarks(c.Dir, c.Mark, start.Attesters[0], former); err != nil {
		return err
	}
	if j.keys == nil {
		a.marks.found = nil
	}
	start.Saved, start.Published, start.Spent = j.saved, a.marks.root.Attesters, a.marks.root.Spent
	start.Unsigned = len(a.marks.root.Unsigned) > 0
	start.Marked = slices.ContainsFunc(a.marks.found, func(m foundMark) bool { return m.current })
	signed := j.version == versionKeyFiles || len(a.marks.found) > 0
	start.Doubtful = j.keys != nil && signed && a.isCopy()
	return nil
}

// isCopy reports whether the folder may lack blocks on which a checkpoint rests.
func (a *Archive) isCopy() bool {
	if j := a.journal; a.marks.folder == Missing {
		return j.saved && !j.unmarked || j.torn || len(a.marks.found) > 0
	}
	return a.marks.folder == Copied
}

// Published notes in the folder that its root file now names the present attesters.
// spent says whether this start had leave to replace one that names others.
func (a *Archive) Published(spent bool) error {
	return a.note(func(n *rootNote) { n.Attesters, n.Spent = a.signers, spent })
}

func (a *Archive) note(edit func(*rootNote)) error {
	a.mining.Lock()
	defer a.mining.Unlock()
	if a.journal == nil {
		return nil
	}
	edit(&a.marks.root)
	return a.marks.advance(a.Final(), a.headerHash(a.Final()))
}

// build makes the chain, so that some blocks are final, and all that a checkpoint covers.
func (a *Archive) build(ctx context.Context, blocks uint64, signed *history.Anchor) error {
	var past []event
	var marks []foundMark
	if a.journal != nil {
		past, marks = a.journal.events, a.marks.found
	}
	if len(past) > 0 && a.secret && a.isCopy() {
		blocks = max(blocks, past[len(past)-1].Tip) // any of them may have been signed, so no reorg may reach them
	}
	if signed != nil {
		blocks = max(blocks, signed.Size()-1)
	}
	for _, m := range marks {
		blocks = max(blocks, min(m.Size-1, MaxBlocks))
	}
	state := a.ledger.State()
	a.chain = newChain(ledger.Genesis(state), state)
	if err := a.catchUp(ctx, state, past, blocks+Depth); err != nil {
		return err
	}
	for _, m := range marks {
		if final := m.Size - 1; final > blocks || a.headerHash(final) != m.Newest {
			return fmt.Errorf("%w: by %s, blocks up to %d have been signed, and this chain has others", history.ErrConflict, m.path, final)
		}
	}
	if signed != nil && !signed.Commits(a.headerHashes(0, signed.Size())) {
		return fmt.Errorf("%w: blocks up to %d have been signed, and this chain has others", history.ErrConflict, signed.Size()-1)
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
	a.mining.Lock()
	defer a.mining.Unlock()
	a.closed = true
	j := a.journal
	if a.journal = nil; j == nil {
		return nil
	}
	return j.dir.Close()
}

// HasSecretKeys reports whether the attesters' keys are secret, and do not follow from the seed.
func (a *Archive) HasSecretKeys() bool { return a.secret }

// AwaitQuorum returns nil once the attesters have signed a checkpoint, and the folder says so.
func (a *Archive) AwaitQuorum(ctx context.Context) error {
	tally, ok := a.attested.(*history.Tally)
	if !ok {
		return nil
	}
	if err := tally.AwaitQuorum(ctx); err != nil || !a.unsigned.Swap(false) {
		return err
	}
	return a.note(func(n *rootNote) { n.Unsigned = nil })
}

// Cast passes on an attester's vote, as [history.Tally.Cast] says. A new chain
// turns away an attester that has signed what it never proposed, since it would take the place of that one's.
func (a *Archive) Cast(ctx context.Context, v history.Vote) (proposed uint64, err error) {
	tally, ok := a.attested.(*history.Tally)
	if !ok {
		return 0, errors.New("this node signs with keys of its own; start it with --attesters")
	}
	if a.unsigned.Load() && !a.isSigned() && v.Size > 0 && !slices.Contains(a.proposals, v.Size) {
		if _, err = tally.Cast(ctx, history.Vote{Attester: v.Attester}); err != nil {
			return 0, err
		}
		if !a.stray.Swap(true) {
			slog.Error(errStray.Error())
		}
		return 0, errStray
	}
	return tally.Cast(ctx, v)
}

var errStray = errors.New("this chain is new, and an attester has already signed another. Is --data right, and its disk mounted? " +
	"If that chain is lost, put its root file at --root-out, and start again. If it never had one, make new attesters")

// isSigned reports whether a quorum has signed since the start.
func (a *Archive) isSigned() bool {
	_, err := a.Checkpoint(context.Background())
	return err == nil
}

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

// HeaderHashes implements [history.Feed].
func (a *Archive) HeaderHashes(ctx context.Context, first uint64, count int) ([][32]byte, error) {
	return a.attested.HeaderHashes(ctx, first, count)
}

// Items returns a final block's bundle, and then its locators.
func (a *Archive) Items(_ context.Context, block uint64) ([]item.Item, error) {
	final := a.Final()
	if block > final {
		return nil, fmt.Errorf("%w: block %d is not final; the newest final block is %d", history.ErrBehind, block, final)
	}
	return a.items(block, final)
}
