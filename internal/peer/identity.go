package peer

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/store"
)

const (
	// identityFile holds identityMagic, the key's seed and a checksum of both,
	// twice over, so that one damaged byte does not change who the peer is.
	// The store's tag and a checksum follow. The tag is empty until the folder has had a store.
	// spareFile has the same, in another sector.
	identityFile, spareFile = "identity", "identity.spare"
	identityMagic           = "twid\x01"
	identitySize            = len(identityMagic) + ed25519.SeedSize + codec.SealSize
	// lastingSeed is the part of the seed that a change of key keeps. The other 128 bits are as strong as Ed25519 is.
	lastingSeed = 16
)

// Identity returns the key that is kept in a peer's folder. If there is none,
// or it is damaged past mending, it makes one: an identity only says which
// shards belong on the peer, and those that it has are not lost. A read error may
// pass, so a file that cannot be read is never replaced, and a key made for that reason only stands in.
func Identity(folder disk.FS) (ed25519.PrivateKey, error) {
	saved, savedErr := disk.ReadFile(folder, identityFile)
	spare, spareErr := disk.ReadFile(folder, spareFile)
	seed, ok := decodeIdentity(saved)
	known := ok || errors.Is(savedErr, fs.ErrNotExist) // Removing the file asks for a new key.
	if !known {
		seed, ok = decodeIdentity(spare)
		known = disk.IgnoreMissing(spareErr) == nil
	}
	if !ok && errors.Is(savedErr, fs.ErrPermission) {
		return nil, fmt.Errorf("reading the peer's identity: %w", savedErr)
	}
	if !ok {
		seed = make([]byte, ed25519.SeedSize)
		rand.Read(seed)
	}
	sound := encodeIdentityFile(seed, savedTag(folder))
	if known && disk.IgnoreMissing(savedErr) == nil && !bytes.Equal(saved, sound) {
		// Only a new peer, which has nothing to serve, needs this to work.
		if err := disk.Replace(folder, identityFile, sound); err != nil && savedErr != nil {
			return nil, fmt.Errorf("saving the peer's identity: %w", err)
		}
	}
	if known && !bytes.Equal(spare, sound) {
		_ = disk.Replace(folder, spareFile, sound) // The next start tries again.
	}
	return ed25519.NewKeyFromSeed(seed), nil
}

// Secret returns bytes that only the peer of a folder knows, and that stay the same when it changes its key to fit its host.
func Secret(folder disk.FS) ([]byte, error) {
	key, err := Identity(folder)
	if err != nil {
		return nil, err
	}
	return key.Seed()[:lastingSeed], nil
}

// saveKey makes a key the folder's. If that fails, the peer starts under its old key next time, and changes it again.
func (p *Peer) saveKey(folder disk.FS, key ed25519.PrivateKey) {
	file := encodeIdentityFile(key.Seed(), savedTag(folder))
	for _, name := range []string{identityFile, spareFile} {
		_, err := disk.ReadFile(folder, name) // as in Identity, a file that cannot be read is never replaced
		if err = disk.IgnoreMissing(err); err == nil {
			err = disk.Replace(folder, name, file)
		}
		if err != nil {
			p.logger.Warn("cannot save the new key", "err", err)
			return
		}
	}
}

// savedTag returns the tag of the store that a peer has had, or "" for a new peer.
func savedTag(folder disk.FS) string {
	saved, err := disk.ReadFile(folder, identityFile)
	if errors.Is(err, fs.ErrNotExist) {
		return ""
	}
	spare, _ := disk.ReadFile(folder, spareFile)
	tag, sound := decodeTag(saved)
	spareTag, spareSound := decodeTag(spare)
	if !sound && !spareSound { // as with every identity of a folder before version 5
		return store.UnknownTag
	}
	return cmp.Or(tag, spareTag)
}

// saveTag adds a store's tag to those files of the identity that are sound. If a disk takes no writes, the next start tries again.
func saveTag(folder disk.FS, tag string) {
	for _, name := range []string{identityFile, spareFile} {
		saved, _ := disk.ReadFile(folder, name)
		if seed, ok := decodeIdentity(saved); ok && !bytes.Equal(saved, encodeIdentityFile(seed, tag)) {
			_ = disk.Replace(folder, name, encodeIdentityFile(seed, tag))
		}
	}
}

func encodeIdentityFile(seed []byte, tag string) []byte {
	return append(bytes.Repeat(encodeIdentity(seed), 2), codec.Seal([]byte(tag))...)
}

func decodeTag(saved []byte) (tag string, sound bool) {
	r := codec.Unseal(saved[min(len(saved), 2*identitySize):])
	return string(r.Rest()), r.Err() == nil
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
