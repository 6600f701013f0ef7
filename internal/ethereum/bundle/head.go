package bundle

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/ethereum"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A Head is a bundle's first part: all that the later parts are checked against. Nobody may change it.
//
// Its bytes are the seal, the parent's seal, and then in RLP the header, the parent's header and the body. Each transaction's sender follows the body.
type Head struct {
	Seal, ParentSeal Seal
	Parent           *types.Header
	// Block has only a header if no part is kept.
	Block   *types.Block
	senders []byte
}

func (h *Head) encode(withBody bool) item.Part {
	data := bytes.NewBuffer(h.ParentSeal.append(h.Seal.append(nil)))
	values := []any{h.Block.Header(), h.Parent}
	if withBody {
		values = append(values, h.Block.Body())
	}
	for _, v := range values {
		_ = rlp.Encode(data, v) // a block that has a hash has an encoding
	}
	if withBody {
		data.Write(h.senders)
	}
	return item.Part{Data: data.Bytes()}
}

// A rawHead is a head of any fork, past or future.
type rawHead struct {
	seal, parentSeal              Seal
	header, parent, body, senders []byte
}

func splitHead(data []byte) (h rawHead, err error) {
	r := codec.NewReader(data)
	h.seal, h.parentSeal = readSeal(r), readSeal(r)
	if err := r.Err(); err != nil {
		return h, err
	}
	if h.header, h.body, err = cutList(r.Rest()); err == nil {
		h.parent, h.body, err = cutList(h.body)
	}
	if err == nil && len(h.body) > 0 {
		h.body, h.senders, err = cutList(h.body)
	}
	return h, err
}

// cutList returns the encoding of the RLP list that b begins with.
func cutList(b []byte) (list, rest []byte, err error) {
	_, rest, err = rlp.SplitList(b)
	return b[:len(b)-len(rest)], rest, err
}

// readHead returns a head of which every byte is proved. With whole, it has the body even if that is not stored.
// It checks the leaf before the rules, so that a liar cannot pass for a peer that is merely newer than this program.
func readHead(rules *ethereum.Rules, leaf history.Proven, part item.Part, whole bool) (*Head, error) {
	raw, err := splitHead(part.Data)
	if err != nil {
		return nil, err
	}
	hash, parentHash := crypto.Keccak256Hash(raw.header), crypto.Keccak256Hash(raw.parent)
	if len(part.Blobs) > 0 || raw.seal.Leaf(hash) != leaf.Hash() || raw.parentSeal.Leaf(parentHash) != raw.seal.Parent {
		return nil, errLeaf
	}
	header, parent := decodeHeader(raw.header, hash), decodeHeader(raw.parent, parentHash)
	switch {
	case header == nil || parent == nil || rules.ForkHash(header) != raw.seal.Fork || rules.ChainID() != leaf.ChainID():
		return nil, fmt.Errorf("%w: block %d follows other rules than the root file's", item.ErrUnsupported, leaf.Number())
	case header.ParentHash != parentHash || !header.Number.IsUint64() || header.Number.Uint64() != leaf.Number():
		return nil, errors.New("the header has another place in the chain")
	}
	h := &Head{raw.seal, raw.parentSeal, parent, types.NewBlockWithHeader(header), raw.senders}
	if raw.seal.Kept == 0 && !whole {
		return h, codec.NewReader(raw.body).Finish()
	}
	body, err := readBody(header, raw.body)
	h.Block = h.Block.WithBody(body)
	if err == nil && int(raw.seal.Kept) > h.allParts() {
		err = errors.New("the seal counts more parts than the block has")
	}
	return h, cmp.Or(err, h.checkSenders())
}

// allParts counts the block's parts, stored or not.
func (h *Head) allParts() int { return 2 + len(h.Block.Transactions()) }

// decodeHeader returns nil for a header whose fields this program does not know.
func decodeHeader(raw []byte, hash common.Hash) *types.Header {
	h := new(types.Header)
	if rlp.DecodeBytes(raw, h) != nil || h.Hash() != hash {
		return nil
	}
	return h
}

// readBody proves a body's bytes before it decodes them, since a false one could decode to fifty times its size.
func readBody(header *types.Header, raw []byte) (body types.Body, err error) {
	var lists struct {
		Transactions, Uncles rlp.RawValue
		Withdrawals          rlp.RawValue `rlp:"optional"`
	}
	if err := rlp.DecodeBytes(raw, &lists); err != nil {
		return body, err
	}
	if !hasRoot(lists.Transactions, header.TxHash) || crypto.Keccak256Hash(lists.Uncles) != header.UncleHash ||
		(lists.Withdrawals == nil) != (header.WithdrawalsHash == nil) || lists.Withdrawals != nil && !hasRoot(lists.Withdrawals, *header.WithdrawalsHash) {
		return body, errors.New("the body is not the header's")
	}
	// A list within a string has the same root, and does not decode.
	return body, rlp.DecodeBytes(raw, &body)
}

// hasRoot reports whether an RLP list of transactions or withdrawals makes a trie with some root.
func hasRoot(list []byte, root common.Hash) bool {
	values, ok := splitValues(list)
	return ok && types.DeriveSha(values, trie.NewStackTrie(nil)) == root
}

// splitValues returns what a trie holds for each entry of the list that b begins with: a list's encoding, or a string's content.
func splitValues(b []byte) (values trieValues, ok bool) {
	const shortest = 10 // a transaction has nine fields, and a withdrawal an address
	content, _, err := rlp.SplitList(b)
	for len(content) > 0 {
		kind, value, rest, err := rlp.Split(content)
		if kind == rlp.List {
			value = content[:len(content)-len(rest)]
		}
		if err != nil || len(value) < shortest {
			return nil, false
		}
		values, content = append(values, value), rest
	}
	return values, err == nil
}

type trieValues [][]byte

func (v trieValues) Len() int                           { return len(v) }
func (v trieValues) EncodeIndex(i int, w *bytes.Buffer) { w.Write(v[i]) }

// ParentHash returns the leaf before that a stored bundle's head gives. Nothing has checked it.
func (Verifier) ParentHash(_ uint64, head []byte) [32]byte {
	return readSeal(codec.NewReader(head)).Parent
}

// DecodeOwnHead reads the first of a [Sealed.Whole], as the follower that cut it has stored it. It proves nothing.
func DecodeOwnHead(part item.Part) (*Head, error) {
	raw, err := splitHead(part.Data)
	header, parent, body := new(types.Header), new(types.Header), new(types.Body)
	if err = errors.Join(err, rlp.DecodeBytes(raw.header, header), rlp.DecodeBytes(raw.parent, parent), rlp.DecodeBytes(raw.body, body)); err != nil {
		return nil, err
	}
	return &Head{raw.seal, raw.parentSeal, parent, types.NewBlockWithHeader(header).WithBody(*body), raw.senders}, nil
}
