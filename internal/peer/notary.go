package peer

import (
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"

	"github.com/larchain/tracewell/internal/base/occupant"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// AsNotary returns the root file's entry for the peer whose folder is at path, and which clients reach at addr.
// The peer may be running. One that has never run gets its folder and its key now.
func AsNotary(path, addr string) (history.Notary, error) {
	saved, _ := os.ReadFile(filepath.Join(path, identityFile)) // Identity meets any error again
	if seed, ok := decodeIdentity(saved); ok {
		return notaryOf(ed25519.NewKeyFromSeed(seed), addr), nil
	}
	dir, err := disk.Occupy(path, occupant.Peer)
	if err != nil {
		return history.Notary{}, err
	}
	key, err := Identity(dir)
	if err = errors.Join(err, dir.Close()); err != nil {
		return history.Notary{}, err
	}
	return notaryOf(key, addr), nil
}

func notaryOf(key ed25519.PrivateKey, addr string) history.Notary {
	return history.Notary{Key: [32]byte(key.Public().(ed25519.PublicKey)), Addr: addr}
}
