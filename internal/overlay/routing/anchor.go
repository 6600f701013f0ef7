package routing

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"

	"github.com/larchain/tracewell/internal/overlay/transport"
)

// IDOf returns the identity of a key's owner.
func IDOf(key ed25519.PrivateKey) transport.ID {
	return transport.PublicKey(key.Public().(ed25519.PublicKey)).ID()
}

// FindKey returns a key whose ID shares its first bits with a point. It tries a seed, and then counts up in the
// seed's last 8 bytes. That takes 2^bits tries on average, of about 20 µs each. It fails only if ctx ends.
func FindKey(ctx context.Context, seed [ed25519.SeedSize]byte, point uint64, bits int) (ed25519.PrivateKey, error) {
	for counter := seed[len(seed)-8:]; ctx.Err() == nil; binary.BigEndian.PutUint64(counter, binary.BigEndian.Uint64(counter)+1) {
		if key := ed25519.NewKeyFromSeed(seed[:]); (uint64(IDOf(key))^point)>>(64-bits) == 0 {
			return key, nil
		}
	}
	return nil, ctx.Err()
}
