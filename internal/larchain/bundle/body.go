package bundle

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/larchain"
)

// A part's body is a transaction with its input packed. Most inputs are a
// selector and then 32-byte words that begin with zeros, so dropping those
// saves two fifths of a body. A general compressor would not give it one
// encoding.
const wordSize = 32

func appendBody(b []byte, tx *larchain.Transaction) []byte {
	words := len(tx.Input) / wordSize
	start := *tx
	start.Input = tx.Input[:len(tx.Input)%wordSize]
	b = binary.AppendUvarint(start.Append(b), uint64(words))
	for word := range slices.Chunk(tx.Input[len(start.Input):], wordSize) {
		b = codec.AppendBytes(b, bytes.TrimLeft(word, "\x00"))
	}
	return b
}

func readBody(r *codec.Reader) *larchain.Transaction {
	tx := larchain.ReadTransaction(r)
	start := tx.Input
	if len(start) >= wordSize {
		r.Fail("a whole word of input is not packed")
	}
	words := r.Int(min(r.Len(), (larchain.MaxInputSize-len(start))/wordSize))
	tx.Input = make([]byte, len(start)+words*wordSize)
	for word := range slices.Chunk(tx.Input[copy(tx.Input, start):], wordSize) {
		digits := r.Take(r.Int(wordSize))
		if len(digits) > 0 && digits[0] == 0 {
			r.Fail("a packed word starts with zero")
		}
		copy(word[wordSize-len(digits):], digits)
	}
	return tx
}
