package attester

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"github.com/larchain/tracewell/internal/base/occupant"
	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// MoveKeys gives each key of a stopped node to a [Folder] under parent, as [archive.HandOverKeys] says, with the history that it has signed.
// It returns the public halves.
func MoveKeys(ctx context.Context, node, parent string) (keys []ed25519.PublicKey, err error) {
	if _, err := os.Stat(node); err != nil {
		return nil, fmt.Errorf("%w: %w", archive.ErrNoKeys, err)
	}
	dir, err := disk.Occupy(node, occupant.Node)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	signedHistory := sync.OnceValues(func() (saved, error) { return signedByNode(ctx, dir) })
	err = archive.HandOverKeys(dir, func(i int, key ed25519.PrivateKey) error {
		path, signed := Folder(parent, i), saved{}
		if _, err := os.Stat(filepath.Join(path, keyFile)); err != nil {
			if key == nil {
				return fmt.Errorf("it is missing, and is not in %s either; put it back", path)
			}
			if signed, err = signedHistory(); err != nil {
				return err
			}
		}
		public, err := initFolderWith(path, key, signed)
		keys = append(keys, public)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", node, err)
	}
	return keys, nil
}

// signedByNode returns the final blocks in a node's journal. If that is an old copy, the peers have the rest.
func signedByNode(ctx context.Context, dir disk.FS) (s saved, err error) {
	hashes, err := archive.FinalHashes(ctx, dir)
	for _, s.Newest = range hashes {
		s.History, _ = s.History.Extend(s.chainID(), s.Newest)
	}
	return s, err
}
