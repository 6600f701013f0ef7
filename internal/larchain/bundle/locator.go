package bundle

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// Locators returns the locator of a block's hash, and then one for each of its
// transactions. A block's locator has no data: history proves all of it.
func Locators(header larchain.Header, txHashes []larchain.Hash) []item.Item {
	return NewListing(header, txHashes).Locators(item.AllNames)
}

// A Listing makes a block's locators with no further hashing.
type Listing struct {
	summary  larchain.Summary
	hash     larchain.Hash
	txHashes []larchain.Hash
	tree     larchain.ListTree
}

// NewListing returns that of a block. It keeps txHashes.
func NewListing(header larchain.Header, txHashes []larchain.Hash) *Listing {
	summary := header.Summary()
	return &Listing{summary, summary.Hash(), txHashes, larchain.NewListTree(txHashes)}
}

// Locators returns those of [Locators] that have some names.
func (l *Listing) Locators(names item.Prefixes) (items []item.Item) {
	add := func(hash larchain.Hash, data []byte) {
		items = append(items, item.Item{Key: item.LocatorKey(hash), Block: l.summary.Number, Parts: []item.Part{{Data: data}}})
	}
	if names.Has(l.hash) {
		add(l.hash, nil)
	}
	for i := range l.txHashes {
		if names.Has(l.txHashes[i]) {
			b := appendSummary(make([]byte, 0, 40+32*len(l.tree)), l.summary)
			add(l.txHashes[i], appendHashes(binary.AppendUvarint(b, uint64(i)), l.tree.Path(i)))
		}
	}
	return items
}

// Locators returns the locators of the block whose head a bundle's check has
// passed, or nothing for any other check. Peers rebuild lost locators with it.
func (Verifier) Locators(head item.Check) []item.Item {
	block, ok := Replayed(head)
	if !ok {
		return nil
	}
	return Locators(block.Header(), block.TxHashes())
}

// A Location is the place of a hash in the chain.
type Location struct {
	Block uint64
	Index int
	// WholeBlock is set, and Index zero, for the hash of the block itself.
	WholeBlock bool
}

// Located returns the location that a locator's check has proved. It reports
// false for any other check.
func Located(check item.Check) (Location, bool) {
	c, ok := check.(locatorCheck)
	return c.at, ok
}

type locatorCheck struct{ at Location }

func (locatorCheck) Parts() int { return 1 }

func (locatorCheck) Feed(item.Part) error {
	return fmt.Errorf("%w: a locator has only one part", item.ErrInvalid)
}

func openLocator(hash larchain.Hash, header history.Proven, data []byte) (item.Check, error) {
	r := codec.NewReader(data)
	if hash == header.Hash() {
		return locatorCheck{Location{Block: header.Number(), WholeBlock: true}}, r.Finish()
	}
	summary := readSummary(r, header.Number())
	index := r.Int(summary.TxCount - 1)
	var room [10]larchain.Hash
	path := readHashes(room[:0], r, larchain.ListPathLen(index, summary.TxCount))
	if err := r.Finish(); err != nil {
		return nil, err
	}
	var ok bool
	if summary.TxRoot, ok = larchain.ListRootFromPath(hash, index, summary.TxCount, path); !ok {
		return nil, errors.New("the path does not fit the index")
	}
	return locatorCheck{Location{Block: header.Number(), Index: index}}, checkSummary(summary, header)
}

// ParentHash returns the hash of its parent that a stored bundle's head gives. Nothing has checked it.
func (Verifier) ParentHash(_ uint64, head []byte) [32]byte {
	return StoredHeader(codec.NewReader(head)).ParentHash
}

// PartsFor implements [item.Indexer].
func (Verifier) PartsFor(locator item.Key, block uint64, head []byte) int {
	r := codec.NewReader(head)
	txs := readSummary(r, block).TxCount
	r.Hash()
	for range min(block, 1) + 1 { // its header and its parent's
		larchain.ReadHeader(r)
	}
	if i := slices.Index(readHashes(nil, r, txs), larchain.Hash(locator.Name)); i >= 0 && r.Err() == nil {
		return i + 2
	}
	return 0
}
