// Package bundle turns an Ethereum chain's blocks into items that prove themselves, and verifies them.
//
// A block's bundle has a head, with its parent's header and the whole block. Then each transaction has a part: the
// [witness.Set] that it is the first to need, with the path of its receipt. A closing part has what the withdrawals, the
// last system calls and the state root need. Verifying a part is running it. Each item has exactly one valid encoding.
//
// A block can need more than an item may hold. Then only the first parts are stored, and its [Seal] says how many.
package bundle

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/ethereum"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A Seal is what attesters sign of a block beside its hash.
type Seal struct {
	// Fork names the block's rules, as a header does not. So a reader whose root file lacks a fork can tell that from a lie.
	Fork ethereum.ForkHash
	// Kept counts the parts that are stored. If it is 0, the bundle is a head without the block's body.
	Kept uint16
	// Senders is the SHA-256 of the head's list of them.
	Senders chain.Hash
	// Parent is the leaf before. No header proves that, and peers rebuild a lost stretch of history from it.
	Parent chain.Hash
}

const sealSize = len(Seal{}.Fork) + 2 + len(Seal{}.Senders) + len(Seal{}.Parent)

// GenesisSeal returns the seal of block 0, which has no bundle.
func GenesisSeal(rules *ethereum.Rules) Seal { return Seal{Fork: rules.ForkHash(rules.Genesis())} }

// Leaf returns what stands in the history for the block with this seal and some hash.
func (s Seal) Leaf(block common.Hash) chain.Hash {
	return sha256.Sum256(append(s.append(nil), block[:]...))
}

// stored returns how many of a block's first transactions have their parts stored.
func (s Seal) stored(txs int) int { return min(max(int(s.Kept)-1, 0), txs) }

func (s Seal) append(b []byte) []byte {
	b = binary.BigEndian.AppendUint16(append(b, s.Fork[:]...), s.Kept)
	return append(append(b, s.Senders[:]...), s.Parent[:]...)
}

func readSeal(r *codec.Reader) (s Seal) {
	var kept [2]byte
	r.Fill(s.Fork[:])
	r.Fill(kept[:])
	s.Kept, s.Senders, s.Parent = binary.BigEndian.Uint16(kept[:]), r.Hash(), r.Hash()
	return s
}

// The parts that are kept are the first that stay within these. A follower and its attesters must agree on them.
const (
	maxKeptParts = item.MaxParts
	// maxKeptSize leaves room for the parts' framing, and for the path in the locator of a transaction that fills a head.
	maxKeptSize = item.MaxSize - 1<<20
)

// A fitting counts the parts that are kept, as a block's parts pass in order.
type fitting struct{ size, parts, kept int }

func (f *fitting) add(p item.Part) {
	f.size, f.parts = f.size+item.Size([]item.Part{p}), f.parts+1
	if f.size <= maxKeptSize && f.parts <= maxKeptParts {
		f.kept++
	}
}

// A Verifier checks a chain's bundles and locators. It is an [item.LocatorMaker] and an [item.Indexer].
type Verifier struct {
	Rules *ethereum.Rules
	// These are as in [chain.Options], whose Passed is not called.
	chain.Options
	// Passed, if not nil, is given all that is verified after the head, and after each part.
	Passed func(history.Proven, Block)
	// forHolder keeps no executions, and has transactions that take much memory run one at a time.
	forHolder bool
	// unreadable, which only a holder has, is the lowest block that it has seen to follow other rules.
	unreadable *atomic.Uint64
}

// ForHolder returns the verifier of a peer or a bridge.
func ForHolder(rules *ethereum.Rules) Verifier {
	v := Verifier{Rules: rules, forHolder: true, unreadable: new(atomic.Uint64)}
	v.unreadable.Store(math.MaxUint64)
	return v
}

// ReadableBelow is for [item.ReadableBelow].
func (v Verifier) ReadableBelow() uint64 {
	if v.unreadable == nil {
		return math.MaxUint64
	}
	return v.unreadable.Load()
}

func (v Verifier) noteUnreadable(block uint64) {
	for v.unreadable != nil {
		if known := v.unreadable.Load(); known <= block || v.unreadable.CompareAndSwap(known, block) {
			return
		}
	}
}

// Open implements [item.Verifier].
func (v Verifier) Open(key item.Key, leaf history.Proven, head item.Part) (check item.Check, err error) {
	switch {
	case key.Kind == item.Locator:
		check, err = openLocator(key.Name, leaf, head)
	case key == item.BundleKey(leaf.Number()):
		if check, err = v.openBundle(leaf, head, false); errors.Is(err, item.ErrUnsupported) { // a head runs nothing, so that is for its rules
			v.noteUnreadable(leaf.Number())
		}
	default:
		err = fmt.Errorf("the proved leaf is block %d's", leaf.Number())
	}
	if err != nil {
		return nil, fmt.Errorf("%v: %w", key, item.Blame(err))
	}
	return check, nil
}

var errLeaf = errors.New("it does not lead to the proved leaf")
