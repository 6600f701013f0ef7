package bundle

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/ethereum/witness"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A block's locator is its seal. A transaction's goes on with its index as a uvarint, the header, and a [witness.Set]:
// the path in the transactions' trie, whose leaf holds the whole transaction. Neither depends on the block's fork.

// maxLocated counts the first transactions of a block that have locators. Peers list no more of one block.
const maxLocated = item.MaxParts

// Locators returns the locator of the block whose head a bundle's check has passed, and then
// those of its transactions. It returns nothing for any other check.
func (Verifier) Locators(check item.Check) []item.Item {
	verified, ok := Replayed(check)
	if !ok {
		return nil
	}
	return verified.head.Locators()
}

// Locators returns the locator of the block, and then those of its transactions, if its body is stored.
func (h *Head) Locators() []item.Item {
	block := h.Block
	locator := func(hash common.Hash, data []byte) item.Item {
		return item.Item{Key: item.LocatorKey(hash), Block: block.NumberU64(), Parts: []item.Part{{Data: data}}}
	}
	items, txs := []item.Item{locator(block.Hash(), h.Seal.append(nil))}, block.Transactions()
	if h.Seal.Kept == 0 {
		return items
	}
	header, _ := rlp.EncodeToBytes(block.Header()) // a block that has a hash has an encoding
	nodes := witness.ListSource(txs)
	for i, tx := range txs[:min(len(txs), maxLocated)] {
		path := witness.NewRecorder(nodes)
		_, _ = witness.Trie{Tape: path, Root: block.TxHash()}.Get(witness.ListKey(i)) // the body has that root
		data := append(binary.AppendUvarint(h.Seal.append(nil), uint64(i)), header...)
		items = append(items, locator(tx.Hash(), append(data, path.Cut().Encode().Data...)))
	}
	return items
}

// Located returns the position that a locator's check has proved. With [chain.ErrNotStored], that is still true.
func Located(check item.Check) (chain.Position, error) {
	c, ok := check.(locatorCheck)
	if !ok {
		return chain.Position{}, errors.New("the check is not a locator's")
	} else if c.at.Index >= c.seal.stored(maxLocated) {
		return c.at, chain.ErrNotStored
	}
	return c.at, nil
}

type locatorCheck struct {
	seal Seal
	at   chain.Position
}

func (locatorCheck) Parts() int { return 1 }

func (locatorCheck) Feed(item.Part) error {
	return fmt.Errorf("%w: a locator has only one part", item.ErrInvalid)
}

func openLocator(hash common.Hash, leaf history.Proven, part item.Part) (item.Check, error) {
	r := codec.NewReader(part.Data)
	c := locatorCheck{readSeal(r), chain.Position{Block: leaf.Number(), Index: chain.WholeBlock}}
	if len(part.Blobs) > 0 {
		return nil, errors.New("a locator has blobs")
	} else if r.Err() == nil && c.seal.Leaf(hash) == leaf.Hash() {
		return c, r.Finish()
	}
	if c.at.Index = r.Int(maxLocated - 1); r.Err() != nil {
		return nil, r.Err()
	}
	header, rest, err := cutList(r.Rest())
	if err != nil || c.seal.Kept == 0 || c.seal.Leaf(crypto.Keccak256Hash(header)) != leaf.Hash() {
		return nil, errLeaf
	}
	var fields struct {
		ParentHash, UncleHash, Coinbase, Root rlp.RawValue
		TxHash                                common.Hash
		Rest                                  []rlp.RawValue `rlp:"tail"`
	}
	nodes, err := witness.Decode(item.Part{Data: rest})
	if err = errors.Join(err, rlp.DecodeBytes(header, &fields)); err != nil {
		return nil, err
	}
	path := witness.NewReader()
	path.Load(nodes)
	tx, err := witness.Trie{Tape: path, Root: fields.TxHash}.Get(witness.ListKey(c.at.Index))
	if err == nil && (tx == nil || crypto.Keccak256Hash(tx) != hash) {
		err = errors.New("the block has another transaction there")
	}
	if err != nil {
		return nil, err
	}
	return c, path.Finish()
}

// partsUpTo returns the parts that a transaction needs. One that is not stored needs only the head, which says so.
func (s Seal) partsUpTo(index int) int {
	if index >= s.stored(maxLocated) {
		return 1
	}
	return index + 2
}

// PartsAfter implements [item.Indexer].
func (Verifier) PartsAfter(_ uint64, locator []byte) int {
	if len(locator) <= sealSize {
		return item.MaxParts
	}
	r := codec.NewReader(locator)
	return readSeal(r).partsUpTo(r.Int(maxLocated - 1))
}

// PartsFor implements [item.Indexer].
func (Verifier) PartsFor(locator item.Key, _ uint64, head []byte) int {
	raw, err := splitHead(head)
	if err != nil {
		return 0
	}
	lists, _, _ := rlp.SplitList(raw.body) // without a body, there are no transactions
	txs, _ := splitValues(lists)
	for i, tx := range txs[:min(len(txs), maxLocated)] {
		if crypto.Keccak256Hash(tx) == locator.Name {
			return raw.seal.partsUpTo(i)
		}
	}
	return 0
}
