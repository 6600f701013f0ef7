package archive

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/ledger"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// UsualAttesters is the number of a chain's attesters by default. Three of four are a quorum, so one may be faulty.
const UsualAttesters = 4

func randomKeys() []ed25519.PrivateKey {
	keys := make([]ed25519.PrivateKey, UsualAttesters)
	for i := range keys {
		_, keys[i], _ = ed25519.GenerateKey(nil) // the system's randomness cannot fail
	}
	return keys
}

// seedKey is the key with which the releases signed a journal of versionSeedKeys. No new chain gets one.
func seedKey(seed uint64, attester int) ed25519.PrivateKey {
	secret := sha256.Sum256(fmt.Appendf(nil, "larchain %d attester %d", seed, attester))
	return ed25519.NewKeyFromSeed(secret[:])
}

// ArePublic reports whether any of the attesters has a key that follows from the seed, so that anyone can sign with it.
func ArePublic(seed uint64, attesters []ed25519.PublicKey) bool {
	for i := range UsualAttesters {
		if public := seedKey(seed, i).Public(); slices.ContainsFunc(attesters, func(k ed25519.PublicKey) bool { return k.Equal(public) }) {
			return true
		}
	}
	return false
}

// keyFile names a key in the folder of a journal of versionKeyFiles.
func keyFile(attester int) string { return fmt.Sprintf("attester-%d.key", attester+1) }

func holdsNoKey(dir disk.FS) error {
	for i := range UsualAttesters {
		if _, err := dir.Size(keyFile(i)); err == nil {
			return fmt.Errorf(`it holds %s, and a node's folder must hold no key. If attesters have these keys already, as when this is a backup, `+
				`delete the key files. If not, "tracewell larchain move-keys" hands them over`, keyFile(i))
		} else if disk.IgnoreMissing(err) != nil {
			return err
		}
	}
	return nil
}

// ErrNoKeys says that a node's folder has no chain, or one whose attesters have their keys already.
var ErrNoKeys = errors.New("it has no keys to move")

// HandOverKeys calls give with each key of a folder whose node signed for itself, in the root file's order.
// give must make the key durable elsewhere. Only then are the key files removed. A call that was cut short may be
// repeated: give then gets nil for a file that is gone, and must fail unless it has that key.
func HandOverKeys(dir disk.FS, give func(attester int, key ed25519.PrivateKey) error) error {
	text, err := disk.ReadFile(dir, journalFile)
	head := journalHead{Version: versionNoKeys}
	if err == nil {
		head, err = parseHead(text)
	}
	if disk.IgnoreMissing(err) != nil {
		return err
	}
	if head.Version >= versionNoKeys && (err == nil || holdsNoKey(dir) == nil) {
		return ErrNoKeys
	}
	for i := range UsualAttesters {
		var key ed25519.PrivateKey
		switch text, err = disk.ReadFile(dir, keyFile(i)); {
		case err == nil && head.Version == versionSeedKeys:
			err = errors.New("this key has signed nothing, since the chain's keys follow from its seed; take the file out of the folder")
		case err == nil:
			key, err = ParseKey(text)
		case head.Version == versionSeedKeys:
			key = seedKey(head.Seed, i)
		}
		if err = disk.IgnoreMissing(err); err == nil {
			err = give(i, key)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", keyFile(i), err)
		}
	}
	for i := range UsualAttesters {
		if err := disk.IgnoreMissing(dir.Remove(keyFile(i))); err != nil {
			return err
		}
	}
	return dir.SyncDir()
}

// FinalHashes rebuilds a folder's chain, if it has one, and returns the hashes of its final blocks.
func FinalHashes(ctx context.Context, dir disk.FS) ([][32]byte, error) {
	text, err := disk.ReadFile(dir, journalFile)
	if err != nil {
		return nil, disk.IgnoreMissing(err)
	}
	j := new(journal)
	if j.head, err = parseHead(text); err == nil {
		err = j.parse(text)
	}
	if err != nil {
		return nil, err
	}
	l, err := ledger.New(ledger.Config{Seed: j.head.Seed, BlockScale: j.head.BlockScale, StateScale: j.head.StateScale})
	if err != nil {
		return nil, err
	}
	a := &Archive{miner: miner{ledger: l, journal: j}}
	if err := a.build(ctx, larchain.DefaultChainID, 0, nil, false); err != nil {
		return nil, err
	}
	return a.headerHashes(0, a.Tip()-Depth+1), nil
}

// pemType is that of PKCS #8, which "openssl genpkey -algorithm ed25519" writes.
const pemType = "PRIVATE KEY"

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
