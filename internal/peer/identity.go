package peer

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/storage/disk"
)

const (
	// identityFile holds identityMagic, the key's seed and a checksum of both,
	// twice over, so that one damaged byte does not change who the peer is.
	identityFile  = "identity"
	identityMagic = "twid\x01"
	identitySize  = len(identityMagic) + ed25519.SeedSize + codec.SealSize
)

// Identity returns the key that is kept in a peer's folder. If there is none,
// or it is damaged past mending, it makes one and saves it: an identity only
// says which shards belong on the peer, and those that it has are not lost.
func Identity(folder disk.FS) (ed25519.PrivateKey, error) {
	saved, err := disk.ReadFile(folder, identityFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("reading the peer's identity: %w", err)
	}
	seed, ok := decodeIdentity(saved)
	if !ok {
		seed = make([]byte, ed25519.SeedSize)
		rand.Read(seed)
	}
	if sound := bytes.Repeat(encodeIdentity(seed), 2); !bytes.Equal(saved, sound) {
		if err := disk.Replace(folder, identityFile, sound); err != nil && !ok {
			return nil, fmt.Errorf("saving the peer's identity: %w", err)
		}
	}
	return ed25519.NewKeyFromSeed(seed), nil
}

func encodeIdentity(seed []byte) []byte { return codec.Seal(append([]byte(identityMagic), seed...)) }

// decodeIdentity returns the seed in the first sound copy.
func decodeIdentity(saved []byte) ([]byte, bool) {
	for ; len(saved) >= identitySize; saved = saved[identitySize:] {
		seed := saved[len(identityMagic):][:ed25519.SeedSize]
		if bytes.HasPrefix(saved, encodeIdentity(seed)) {
			return seed, true
		}
	}
	return nil, false
}
