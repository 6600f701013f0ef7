package archive

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"

	"github.com/larchain/tracewell/internal/storage/disk"
)

// attesters is the number of a chain's attesters. Three of four are a quorum, so one may be down.
const attesters = 4

// Keys says where the attesters' keys come from. A folder that has secret keys always keeps them.
type Keys int

const (
	// SeedKeys follow from the seed, so anyone can sign with them. They suit a
	// chain that several programs must each build alike, as in a test.
	SeedKeys Keys = iota
	// SecretKeys are random, for a chain that is new. A saved chain keeps the keys that it has.
	SecretKeys
	// ReplaceSeedKeys is [SecretKeys], also for a saved chain whose keys follow from its seed.
	ReplaceSeedKeys
	// noKeys stands for [Config.Attesters].
	noKeys
)

// secret reports whether a chain gets secret keys, if it has none yet.
func (k Keys) secret(saved bool) bool { return k == ReplaceSeedKeys || k == SecretKeys && !saved }

func seedKeys(seed uint64) []ed25519.PrivateKey {
	keys := make([]ed25519.PrivateKey, attesters)
	for i := range keys {
		secret := sha256.Sum256(fmt.Appendf(nil, "larchain %d attester %d", seed, i))
		keys[i] = ed25519.NewKeyFromSeed(secret[:])
	}
	return keys
}

func randomKeys() []ed25519.PrivateKey {
	keys := make([]ed25519.PrivateKey, attesters)
	for i := range keys {
		_, keys[i], _ = ed25519.GenerateKey(nil) // the system's randomness cannot fail
	}
	return keys
}

// keyFile names an attester's key. Each has a file of its own, in the PKCS #8
// form that "openssl genpkey -algorithm ed25519" writes, so that each can have another owner.
func keyFile(attester int) string { return fmt.Sprintf("attester-%d.key", attester+1) }

const pemType = "PRIVATE KEY"

// loadKeys reads a folder's keys. With create, it makes those that are missing, for [saveKeys].
func loadKeys(dir disk.FS, create bool) ([]ed25519.PrivateKey, error) {
	keys := randomKeys()
	for i := range keys {
		text, err := disk.ReadFile(dir, keyFile(i))
		switch {
		case err == nil:
			keys[i], err = ParseKey(text)
		case create && errors.Is(err, fs.ErrNotExist):
			err = nil
		}
		for j, other := range keys[:i] {
			if err == nil && other.Equal(keys[i]) {
				err = fmt.Errorf("it is the same as %s", keyFile(j))
			}
		}
		if err != nil {
			return nil, fmt.Errorf("the key in %s: %w", keyFile(i), err)
		}
	}
	return keys, nil
}

// saveKeys writes the keys that have no file yet, durably.
func saveKeys(dir disk.FS, keys []ed25519.PrivateKey) error {
	for i, key := range keys {
		_, err := dir.Size(keyFile(i))
		if errors.Is(err, fs.ErrNotExist) {
			err = disk.Replace(dir, keyFile(i), MarshalKey(key))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func publicKeys(keys []ed25519.PrivateKey) (public []ed25519.PublicKey) {
	for _, key := range keys {
		public = append(public, key.Public().(ed25519.PublicKey))
	}
	return public
}

// MarshalKey returns the text of a key's file.
func MarshalKey(key ed25519.PrivateKey) []byte {
	der, _ := x509.MarshalPKCS8PrivateKey(key) // it knows Ed25519
	return pem.EncodeToMemory(&pem.Block{Type: pemType, Bytes: der})
}

// ParseKey reads the text of a key's file.
func ParseKey(text []byte) (ed25519.PrivateKey, error) {
	if block, _ := pem.Decode(text); block != nil && block.Type == pemType {
		parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
		if key, ok := parsed.(ed25519.PrivateKey); ok {
			return key, nil
		}
	}
	return nil, errors.New("it is not an Ed25519 private key in PEM")
}
