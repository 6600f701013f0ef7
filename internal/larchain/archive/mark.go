package archive

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"io/fs"
	"os"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// A mark says how far a node's own keys may have signed. It lies outside the
// node's folder, so that it is still right after that has been restored.
type mark struct {
	path string
	// found is set if the file was there, for these keys, and original if it is no copy either.
	found, original bool

	Key   []byte        `json:"first_attester"`
	Final uint64        `json:"final"`
	Hash  larchain.Hash `json:"hash"`
	File  string        `json:"file"`
}

// readMark returns an empty mark in place of one that is missing, damaged or for other keys.
func readMark(path string, key ed25519.PublicKey) (*mark, error) {
	text, err := os.ReadFile(path)
	if disk.IgnoreMissing(err) != nil {
		return nil, err
	}
	m := &mark{path: path}
	if sound := json.Unmarshal(text, m) == nil; !sound || !bytes.Equal(m.Key, key) {
		return &mark{path: path, Key: key}, nil
	}
	file, err := birth(path)
	m.found, m.original = true, file == m.File
	return m, err
}

// begin makes the file anew. It reports false if there is none and can be none, as in a folder that is read-only.
func (m *mark) begin() (kept bool, err error) {
	m.File = ""
	var text []byte
	if m.found {
		text = sectorLine(m)
	}
	if err := disk.Publish(m.path, text); err != nil {
		if _, missing := os.Lstat(m.path); errors.Is(missing, fs.ErrNotExist) {
			return false, nil
		}
		return false, err
	}
	m.File, err = birth(m.path)
	return true, err
}

// advance returns once the mark durably names a block.
func (m *mark) advance(final uint64, hash larchain.Hash) error {
	m.Final, m.Hash = final, hash
	file, err := os.OpenFile(m.path, os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	_, err = file.Write(sectorLine(m))
	return errors.Join(err, file.Sync(), file.Close())
}

// markPathFile, in the node's folder, says where its mark is.
const markPathFile = "mark.path"

// moveMark notes the path of a folder's mark, which may be empty. It first empties one that is left behind, which would go stale.
func moveMark(dir disk.FS, path string) error {
	old, err := disk.ReadFile(dir, markPathFile)
	if disk.IgnoreMissing(err) != nil || string(old) == path {
		return disk.IgnoreMissing(err)
	}
	if info, err := os.Stat(string(old)); err == nil && info.Size() == headSize {
		if err := disk.Publish(string(old), nil); err != nil {
			return err
		}
	}
	return disk.Replace(dir, markPathFile, []byte(path))
}
