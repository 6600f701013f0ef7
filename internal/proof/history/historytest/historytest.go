// Package historytest makes small histories for other packages' tests.
package historytest

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math/bits"

	"github.com/larchain/tracewell/internal/proof/history"
)

// ChainID is the chain of every history made here.
const ChainID = 1337

// Attesters returns n fixed keys.
func Attesters(n int) []ed25519.PrivateKey {
	keys := make([]ed25519.PrivateKey, n)
	for i := range keys {
		seed := sha256.Sum256(fmt.Appendf(nil, "attester %d", i))
		keys[i] = ed25519.NewKeyFromSeed(seed[:])
	}
	return keys
}

// NewBuilder returns a history of the given header hashes, with four attesters.
func NewBuilder(headers ...[32]byte) *history.Builder {
	b := history.NewBuilder(ChainID, Attesters(4))
	b.Append(headers...)
	return b
}

// NewLog returns a log in memory that has pulled from feed.
func NewLog(root *history.Root, feed history.Feed) *history.Log {
	l := history.NewLog(root)
	check(l.Pull(context.Background(), feed))
	return l
}

// Header proves one of a builder's headers, as a client would see it.
func Header(b *history.Builder, block uint64) history.Proven {
	root := b.Root(1)
	l := NewLog(root, b)
	check(l.Fill(context.Background(), b, block/history.EpochSize))
	p, err := l.Header(block)
	check(err)
	proof, err := l.Prove(block, p.Stub(), l.Size())
	check(err)
	p, _, err = root.Anchor().Verify(proof)
	check(err)
	return p
}

// Proven proves any number and hash, in a history made for the purpose.
// It takes time in proportion to the number.
func Proven(number uint64, hash [32]byte) history.Proven {
	return Header(NewBuilder(append(make([][32]byte, number), hash)...), number)
}

// Unsigned is [Proven] on any chain, as an attester sees a header before it signs. It is quick at any number.
func Unsigned(chainID, number uint64, hash [32]byte) history.Proven {
	var before history.Frontier
	if number > 0 {
		const form, signers = 2, 0
		checkpoint := append(binary.AppendUvarint([]byte{form}, number), signers)
		check(before.UnmarshalText(base64.StdEncoding.AppendEncode(nil, append(checkpoint, make([]byte, 32*bits.OnesCount64(number))...))))
	}
	_, p := before.Extend(chainID, hash)
	return p
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}
