package peer

import (
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"

	"github.com/larchain/tracewell/internal/base/occupant"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// PublicKey returns the key of the peer whose folder is at path.
// The peer may be running. One that has never run gets its folder and its key now.
func PublicKey(path string) (ed25519.PublicKey, error) {
	saved, _ := os.ReadFile(filepath.Join(path, identityFile)) // Identity meets any error again
	if seed, ok := decodeIdentity(saved); ok {
		return ed25519.NewKeyFromSeed(seed).Public().(ed25519.PublicKey), nil
	}
	dir, err := disk.Occupy(path, occupant.Peer)
	if err != nil {
		return nil, err
	}
	key, err := Identity(dir)
	if err = errors.Join(err, dir.Close()); err != nil {
		return nil, err
	}
	return key.Public().(ed25519.PublicKey), nil
}
