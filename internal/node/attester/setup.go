package attester

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/larchain/tracewell/internal/base/occupant"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// InitFolder is [Init] for the folder at a path. On return the key is durable, whoever wrote it.
func InitFolder(path string, key ed25519.PrivateKey) (ed25519.PublicKey, error) {
	return initFolderWith(path, key, saved{})
}

func initFolderWith(path string, key ed25519.PrivateKey, signed saved) (ed25519.PublicKey, error) {
	dir, err := disk.Occupy(path, occupant.Attester)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	public, err := initWith(dir, key, signed)
	if err == nil {
		err = errors.Join(dir.Sync(keyFile), dir.SyncDir())
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return public, nil
}

// Checked returns the number of blocks in the history of the folder at a path.
func Checked(path string) (uint64, error) {
	dir, err := disk.Inspect(path)
	if err != nil {
		return 0, err
	}
	defer dir.Close()
	f, err := load(dir)
	return f.History.Size(), err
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
