package larchain

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/chain"
)

// A Block is a header and the transactions that it commits to.
type Block struct {
	Header       Header
	Transactions []*Transaction
}

// A Header commits to a block, its results and all the blocks before it.
type Header struct {
	Rules       uint64
	Number      uint64
	Time        uint64 // Unix seconds
	GasUsed     uint64
	TxCount     int
	ParentHash  Hash
	TxRoot      Hash // the ListRoot of the transactions' hashes
	ReceiptRoot Hash // the ListRoot of the receipts' hashes
	StateRoot   Hash // after the block
}

// A Summary is as much of a header as it takes to prove where a transaction
// is. It has the header's hash. Its form is the same under all rules, so a
// reader can prove that a header follows rules which it does not know.
type Summary struct {
	Rules   uint64
	Number  uint64
	TxCount int
	TxRoot  Hash
	// Detail is the hash of the header's other fields.
	Detail Hash
}

// Hash returns the block's hash.
func (s Summary) Hash() Hash {
	b := append(make([]byte, 0, 96), tagHeader)
	b = appendPosition(b, s.Rules, s.Number, s.TxCount)
	return sha256.Sum256(append(append(b, s.TxRoot[:]...), s.Detail[:]...))
}

// Summary returns the header's summary.
func (h Header) Summary() Summary {
	detail := h.appendDetail(append(make([]byte, 0, 128), tagHeaderDetail))
	return Summary{h.Rules, h.Number, h.TxCount, h.TxRoot, sha256.Sum256(detail)}
}

// Hash returns the block's hash.
func (h Header) Hash() Hash { return h.Summary().Hash() }

// Plain returns the header in the form that every chain has.
func (h Header) Plain() chain.Header {
	hash := h.Hash()
	return chain.Header{
		Number: h.Number, Time: h.Time, GasUsed: h.GasUsed, GasLimit: MaxBlockGas, TxCount: h.TxCount,
		Hash: hash, Leaf: hash, ParentHash: h.ParentHash, StateRoot: h.StateRoot, TxRoot: h.TxRoot, ReceiptRoot: h.ReceiptRoot,
	}
}

// Append appends the header's encoding.
func (h Header) Append(b []byte) []byte {
	b = appendPosition(b, h.Rules, h.Number, h.TxCount)
	return h.appendDetail(append(b, h.TxRoot[:]...))
}

func appendPosition(b []byte, rules, number uint64, txCount int) []byte {
	b = binary.AppendUvarint(b, rules)
	b = binary.AppendUvarint(b, number)
	return binary.AppendUvarint(b, uint64(txCount))
}

func (h Header) appendDetail(b []byte) []byte {
	b = binary.AppendUvarint(b, h.Time)
	b = binary.AppendUvarint(b, h.GasUsed)
	b = append(b, h.ParentHash[:]...)
	b = append(b, h.ReceiptRoot[:]...)
	return append(b, h.StateRoot[:]...)
}

// ReadHeader takes a header from r. It does not check the rules version.
func ReadHeader(r *codec.Reader) Header {
	return Header{
		Rules: r.Uvarint(), Number: r.Uvarint(), TxCount: r.Int(MaxTransactions), TxRoot: r.Hash(),
		Time: r.Uvarint(), GasUsed: r.Uvarint(), ParentHash: r.Hash(), ReceiptRoot: r.Hash(), StateRoot: r.Hash(),
	}
}

// Append appends the block's encoding: its header, then each transaction.
func (b *Block) Append(dst []byte) []byte {
	dst = b.Header.Append(dst)
	for _, tx := range b.Transactions {
		dst = tx.Append(dst)
	}
	return dst
}

// ReadBlock takes a block from r. It does not check the header's roots.
func ReadBlock(r *codec.Reader) *Block {
	b := &Block{Header: ReadHeader(r)}
	for len(b.Transactions) < b.Header.TxCount && r.Err() == nil {
		b.Transactions = append(b.Transactions, ReadTransaction(r))
	}
	return b
}
