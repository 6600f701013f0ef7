// Package bundle turns Larchain's blocks into items that prove themselves, and
// verifies them.
//
// A block's bundle has a head, which lists what the header commits to, and
// then a part for each transaction: its body, the stretch of tape that proves
// the state that it is the first to touch, and the code that it is the first to
// need. Verifying a part is running it. A locator proves the position of one
// hash. Each item has exactly one valid encoding.
//
// Nothing is handed out unverified: a [Block] or a [Location] comes only from a
// check that a [Verifier] opened on a header that history proves.
//
// docs/protocol/witness.md specifies the formats.
package bundle

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A Verifier checks Larchain's bundles and locators.
type Verifier struct {
	// NoTraces makes the same checks, but keeps no executions, which are most of the garbage that a check leaves.
	NoTraces bool
	// forHolder leaves out the state root after the block, and has transactions that take much memory run one at a time.
	forHolder bool
	// KeepOutcome leaves the state after a whole block for [OutcomeOf].
	KeepOutcome bool
	// The rest are as in [chain.Options].
	TraceFrom int
	Task      *budget.Task
	Halt      func() error
	Passed    func(history.Proven, Block)
}

// ForHolder returns the verifier of a peer or a bridge. It proves every byte of an item, as
// any other does. But it does not work out the state root after a block, which is a fifth of
// a replay: no byte of a bundle could change that, so it would only check the attesters' work.
func ForHolder() Verifier { return Verifier{NoTraces: true, forHolder: true} }

// Open implements [item.Verifier].
func (v Verifier) Open(key item.Key, header history.Proven, head item.Part) (item.Check, error) {
	var check item.Check
	var err error
	switch {
	case header.Hash() == [32]byte{}:
		err = errors.New("no header is proved")
	case len(head.Blobs) > 0:
		err = errors.New("the head has blobs")
	case key.Kind == item.Locator:
		check, err = openLocator(key.Name, header, head.Data)
	case key == item.BundleKey(header.Number()):
		check, err = v.openBundle(header, head)
	default:
		err = fmt.Errorf("the proved header is block %d's", header.Number())
	}
	if err != nil {
		return nil, fmt.Errorf("%v: %w", key, blame(err))
	}
	return check, nil
}

func (v Verifier) limits() chain.Options { return chain.Options{Task: v.Task, Halt: v.Halt} }

func blame(err error) error { return item.Blame(err) }

// appendSummary appends the start of every head and locator: a header's summary
// without the number, which history gives, and without the transaction root.
func appendSummary(b []byte, s larchain.Summary) []byte {
	b = binary.AppendUvarint(b, s.Rules)
	b = binary.AppendUvarint(b, uint64(s.TxCount))
	return append(b, s.Detail[:]...)
}

// readSummary is the inverse of appendSummary. It leaves room for the larger
// blocks of other rules.
func readSummary(r *codec.Reader, number uint64) larchain.Summary {
	return larchain.Summary{Number: number, Rules: r.Uvarint(), TxCount: r.Int(math.MaxInt32), Detail: r.Hash()}
}

// checkSummary checks the hash before the rules, so that a liar cannot pass
// for a peer that is merely newer than this program.
func checkSummary(s larchain.Summary, header history.Proven) error {
	if s.Hash() != header.Hash() {
		return errors.New("it does not lead to the proved header")
	}
	if s.Rules != larchain.Rules {
		return fmt.Errorf("%w: block %d follows version %d, and this program knows only %d",
			item.ErrUnsupported, s.Number, s.Rules, larchain.Rules)
	}
	return nil
}

func appendHashes(b []byte, hashes []larchain.Hash) []byte {
	for i := range hashes {
		b = append(b, hashes[i][:]...)
	}
	return b
}

// readHashes reads into room, if that is large enough.
func readHashes(room []larchain.Hash, r *codec.Reader, n int) []larchain.Hash {
	const size = len(larchain.Hash{})
	if n > r.Len()/size {
		r.Fail("cut short")
		return nil
	}
	hashes := slices.Grow(room, n)[:n]
	for i := range hashes {
		r.Fill(hashes[i][:])
	}
	return hashes
}
