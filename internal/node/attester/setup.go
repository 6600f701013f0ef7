package attester

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/larchain/tracewell/internal/base/occupant"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// InitFolder is [Init] for the folder at a path. On return the key is durable, whoever wrote it.
func InitFolder(path string, key ed25519.PrivateKey) (ed25519.PublicKey, error) {
	_, keyless := os.Stat(filepath.Join(path, keyFile))
	public, err := initFolderWith(path, key, saved{})
	if err == nil && key != nil && keyless != nil { // It may be a restore from the key alone.
		succeed(filepath.Join(path, MarkFile), public)
	}
	return public, err
}

func initFolderWith(path string, key ed25519.PrivateKey, signed saved) (ed25519.PublicKey, error) {
	dir, err := disk.Occupy(path, occupant.Attester)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	public, err := initWith(dir, filepath.Join(path, MarkFile), key, signed)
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

// List returns the text of a node's file of attesters.
func List(keys ...ed25519.PublicKey) (text []byte) {
	for _, key := range keys {
		text = fmt.Appendf(text, "%#x\n", []byte(key))
	}
	return text
}
