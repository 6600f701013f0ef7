package dishonest

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"math/bits"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/proof/index"
)

// hideEntries returns true rows without the term's entries, or nil if it has none. It empties each row that has one and keeps
// its seal and its path, or if deny is set, claims to lack just those pages.
func hideEntries(c index.Column, honest []byte, deny bool) []byte {
	depth := 4 + bits.Len(uint(c.Level.Pages()))
	entryStart := binary.BigEndian.AppendUint64(nil, uint64(c.Term)<<depth)[:5]
	in := codec.NewReader(honest)
	held := in.Uvarint()
	var rows []byte
	hidden := false
	for left := held; left != 0; {
		table, start := uint64(1)<<(bits.Len64(left)-1), len(honest)-in.Len()
		left &^= table
		in.Take(bits.OnesCount64(in.Uvarint()) * ed25519.SignatureSize)
		in.Hash()
		for range depth {
			in.Hash()
			in.Uvarint()
		}
		in.Uvarint()
		proof := honest[start : len(honest)-in.Len()]
		switch row := in.Bytes(); {
		case !bytes.Contains(row, entryStart):
			rows = codec.AppendBytes(append(rows, proof...), row)
		case deny:
			held, hidden = held&^table, true
		default:
			rows, hidden = append(append(rows, proof...), 0), true
		}
	}
	if !hidden {
		return nil
	}
	return append(binary.AppendUvarint(nil, held), rows...)
}
