package attester

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"github.com/larchain/tracewell/internal/base/occupant"
	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// MoveKeys gives each key of a stopped node to a [Folder] under parent, as [archive.HandOverKeys] says, with the history that it has signed.
// It returns the public halves. vouch is asked if the node's folder is a copy.
func MoveKeys(ctx context.Context, node, parent string, vouch func() error) (keys []ed25519.PublicKey, err error) {
	if _, err := os.Stat(node); err != nil {
		return nil, fmt.Errorf("%w: %w", archive.ErrNoKeys, err)
	}
	dir, err := disk.Occupy(node, occupant.Node)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	signedHistory := sync.OnceValues(func() (saved, error) { return signedByNode(ctx, dir, filepath.Join(node, MarkFile), vouch) })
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

// signedByNode returns all that a node's journal and marks say that it has signed.
func signedByNode(ctx context.Context, dir disk.FS, mark string, vouch func() error) (s saved, err error) {
	newest, from, err := newestNodeMark(mark)
	if err == nil && from == Copied {
		err = vouch()
	}
	if err != nil {
		return s, err
	}
	hashes, err := archive.FinalHashes(ctx, dir, newest.Size)
	if err != nil {
		return s, err
	}
	if n := newest.Size; n > 0 && (n > uint64(len(hashes)) || hashes[n-1] != newest.Newest) {
		return s, fmt.Errorf("it has signed a block %d that this folder's chain lacks; use a newer backup", n-1)
	}
	for _, s.Newest = range hashes {
		s.History, _ = s.History.Extend(s.chainID(), s.Newest)
	}
	return s, nil
}

// newestNodeMark reads a node's mark, and the second one that this names, which outlasts a restore of the folder.
func newestNodeMark(path string) (Mark, Provenance, error) {
	inner, from, err := readMarkFile(path)
	var beside struct{ Mark string }
	if err != nil || json.Unmarshal(inner.Root, &beside) != nil {
		return inner.Mark, from, err
	}
	outer, _, err := ReadMark(beside.Mark)
	if inner.Key.Equal(outer.Key) && outer.Size > inner.Size {
		return outer, from, err
	}
	return inner.Mark, from, err
}
