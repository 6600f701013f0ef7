package folder

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
)

// GrindKey makes a peer's folder, with a key whose ID shares some leading bits with a point. It returns the ID.
func GrindKey(dir string, point uint64, shared int, random *rand.Rand) (uint64, error) {
	for {
		var seed []byte
		for len(seed) < ed25519.SeedSize {
			seed = binary.BigEndian.AppendUint64(seed, random.Uint64())
		}
		hash := sha256.Sum256(ed25519.NewKeyFromSeed(seed)[ed25519.SeedSize:])
		id := binary.BigEndian.Uint64(hash[:])
		if (id^point)>>(64-shared) != 0 {
			continue
		}
		if err := os.Mkdir(dir, 0o700); err != nil {
			return 0, err
		}
		key := append([]byte("twid\x01"), seed...)
		key = binary.BigEndian.AppendUint32(key, crc32.ChecksumIEEE(key))
		return id, os.WriteFile(filepath.Join(dir, "identity"), slices.Repeat(key, 2), 0o600)
	}
}
