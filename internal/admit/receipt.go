package admit

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/larchain/tracewell/internal/codec"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/transport"
	"github.com/larchain/tracewell/internal/wire"
)

// A Receipt is a peer's signed word that it has verified some items and
// written them durably.
type Receipt struct {
	// Holder is where the peer answered. The signature does not cover its address.
	Holder    transport.Contact
	Signer    transport.PublicKey
	Keys      []item.Key
	Signature [ed25519.SignatureSize]byte
}

func appendKeys(b []byte, keys []item.Key) []byte {
	for _, key := range keys {
		b = wire.AppendKey(b, key)
	}
	return b
}

// statement returns what a peer signs.
func statement(chainID uint64, keys []item.Key) []byte {
	return fmt.Appendf(nil, "tracewell receipt 1\n%d\n%x\n", chainID, sha256.Sum256(appendKeys(nil, keys)))
}

// Valid reports whether the holder signed the receipt, for this chain.
func (r Receipt) Valid(chainID uint64) bool {
	return r.Holder.ID == r.Signer.ID() && ed25519.Verify(r.Signer[:], statement(chainID, r.Keys), r.Signature[:])
}

// Append appends the receipt, for [DecodeReceipt].
func (r Receipt) Append(b []byte) []byte {
	b = wire.AppendContacts(b, []transport.Contact{r.Holder})
	b = append(append(b, r.Signer[:]...), r.Signature[:]...)
	return appendKeys(binary.AppendUvarint(b, uint64(len(r.Keys))), r.Keys)
}

// DecodeReceipt reads a receipt, without checking its signature.
func DecodeReceipt(b []byte) (Receipt, error) {
	in := codec.NewReader(b)
	var r Receipt
	if holder := wire.ReadContacts(in, nil); len(holder) == 1 {
		r.Holder = holder[0]
	} else {
		in.Fail("not one holder")
	}
	in.Fill(r.Signer[:])
	in.Fill(r.Signature[:])
	for range in.Int(MaxKeys) {
		r.Keys = append(r.Keys, wire.ReadKey(in))
	}
	return r, in.Finish()
}
