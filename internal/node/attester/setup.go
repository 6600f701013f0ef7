package attester

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/larchain/tracewell/internal/base/occupant"
	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// InitFolder is [Init] for the folder at a path. On return the key is durable, whoever wrote it.
func InitFolder(path string, key ed25519.PrivateKey) (ed25519.PublicKey, error) {
	dir, err := disk.Occupy(path, occupant.Attester)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	public, err := Init(dir, filepath.Join(path, MarkFile), key)
	if err == nil {
		err = errors.Join(dir.Sync(keyFile), dir.SyncDir())
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return public, nil
}

// Folder returns the path of one of several attesters, which count from 0, under a common parent.
func Folder(parent string, i int) string {
	return filepath.Join(parent, fmt.Sprint("attester-", i+1))
}

// MoveKeys gives each key of a stopped node to a [Folder] under parent, as [archive.HandOverKeys] says, and returns the public halves.
func MoveKeys(node, parent string) (keys []ed25519.PublicKey, err error) {
	if _, err := os.Stat(node); err != nil {
		return nil, fmt.Errorf("%w: %w", archive.ErrNoKeys, err)
	}
	dir, err := disk.Occupy(node, occupant.Node)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	err = archive.HandOverKeys(dir, func(i int, key ed25519.PrivateKey) error {
		path := Folder(parent, i)
		if _, err := os.Stat(filepath.Join(path, keyFile)); key == nil && err != nil {
			return fmt.Errorf("it is missing, and is not in %s either; put it back", path)
		}
		public, err := InitFolder(path, key)
		keys = append(keys, public)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", node, err)
	}
	return keys, nil
}

// List returns the text of a node's file of attesters.
func List(keys ...ed25519.PublicKey) (text []byte) {
	for _, key := range keys {
		text = fmt.Appendf(text, "%#x\n", []byte(key))
	}
	return text
}
