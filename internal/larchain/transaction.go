package larchain

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/holiman/uint256"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/chain"
)

// A Transaction calls an account or creates a contract. It carries no
// signature, and its gas costs nothing.
type Transaction chain.Transaction

// Append appends the transaction's encoding.
func (tx *Transaction) Append(b []byte) []byte {
	b = append(b, tx.From[:]...)
	b = appendFlag(b, tx.To != nil)
	if tx.To != nil {
		b = append(b, tx.To[:]...)
	}
	b = binary.AppendUvarint(b, tx.Nonce)
	b = binary.AppendUvarint(b, tx.Gas)
	return codec.AppendBytes(appendAmount(b, &tx.Value), tx.Input)
}

// ReadTransaction takes a transaction from r. Its input shares r's memory.
func ReadTransaction(r *codec.Reader) *Transaction {
	tx := new(Transaction)
	tx.Read(r, new(Address))
	return tx
}

// Read is [ReadTransaction] into tx, and into to if it has a recipient.
func (tx *Transaction) Read(r *codec.Reader, to *Address) {
	r.Fill(tx.From[:])
	if tx.To = nil; r.Int(1) == 1 {
		tx.To = to
		r.Fill(to[:])
	}
	tx.Nonce, tx.Gas, tx.Value = r.Uvarint(), r.Uvarint(), readAmount(r)
	tx.Input = r.Take(r.Int(MaxInputSize))
}

// Hash returns the hash by which the transaction is known.
func (tx *Transaction) Hash() Hash {
	return sha256.Sum256(tx.Append(append(make([]byte, 0, 512), tagTransaction)))
}

// A Receipt is the outcome of a transaction, as its block's header commits to it.
type Receipt chain.Receipt

// Hash returns the receipt's leaf in the header's receipt root.
func (r *Receipt) Hash() (sum Hash) {
	h, b := sha256.New(), appendFlag(append(make([]byte, 0, 256), tagReceipt), r.Failed)
	b = binary.AppendUvarint(b, r.GasUsed)
	h.Write(binary.AppendUvarint(b, uint64(len(r.Logs))))
	for _, l := range r.Logs {
		b = append(append(b[:0], l.Address[:]...), byte(len(l.Topics)))
		for _, topic := range l.Topics {
			b = append(b, topic[:]...)
		}
		h.Write(binary.AppendUvarint(b, uint64(len(l.Data))))
		h.Write(l.Data)
	}
	h.Sum(sum[:0])
	return sum
}

func appendFlag(b []byte, set bool) []byte {
	if set {
		return append(b, 1)
	}
	return append(b, 0)
}

func appendAmount(b []byte, v *uint256.Int) []byte {
	word := v.Bytes32()
	return codec.AppendBytes(b, word[32-v.ByteLen():])
}

func readAmount(r *codec.Reader) (v uint256.Int) {
	b := r.Take(r.Int(32))
	if len(b) > 0 && b[0] == 0 {
		r.Fail("amount with a leading zero")
	}
	v.SetBytes(b)
	return v
}
