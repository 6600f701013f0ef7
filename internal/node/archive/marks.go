package archive

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// A rootNote is what a node's folder knows of the files that it keeps outside itself.
type rootNote struct {
	// Attesters are those of the folder's own root file, which it may replace. Nil stands for any, as an older folder does not say.
	Attesters []ed25519.PublicKey `json:"attesters"`
	// Spent is set while the last start that wrote the root file had leave to replace it.
	Spent bool `json:"spent,omitempty"`
	// Mark is the path of the outer mark, or empty.
	Mark string `json:"mark,omitempty"`
	// Home is the birth of that mark's folder. Another machine may have an older mark at the same path.
	Home string `json:"home,omitempty"`
	// Unsigned lists the sizes that a new chain has proposed, until its attesters first sign it.
	Unsigned []uint64 `json:"proposed,omitempty"`
}

// marks are a node's two. The inner one lies in its folder, and shows whether that is a copy.
// The outer one lies elsewhere, so that it is still right after a restore.
type marks struct {
	key          ed25519.PublicKey
	inner, outer string // paths; outer may be empty
	root         rootNote

	// These say what was found at the start.
	folder Provenance // of the inner mark
	found  []foundMark
}

// A foundMark is one for this node's keys.
type foundMark struct {
	Mark
	path string
	// current is set if it is an original, and is one that this folder kept.
	current bool
}

// readMarks takes the attesters of the folder's root file from former, unless the folder notes them.
func readMarks(dir, outer string, key ed25519.PublicKey, former []ed25519.PublicKey) (*marks, error) {
	m := &marks{key: key, inner: filepath.Join(dir, MarkFile), outer: outer, root: rootNote{Attesters: former}}
	for _, path := range []string{m.inner, m.outer} {
		mark, from, err := ReadMark(path)
		if err != nil {
			return nil, err
		}
		if path == m.inner {
			m.folder = from
		}
		if mark.Root != nil {
			m.root = *mark.Root
		}
		if key.Equal(mark.Key) {
			m.found = append(m.found, foundMark{mark, path, from == Original && (path == m.inner || m.root.Home == m.home())})
		}
	}
	return m, nil
}

// home is empty if the outer mark's folder cannot be reached.
func (m *marks) home() string {
	if m.outer == "" {
		return ""
	}
	born, _ := birth(filepath.Dir(m.outer))
	return born
}

// begin writes the first marks of a run. It first empties an outer one that is left behind, which would go stale.
func (m *marks) begin(final uint64, hash larchain.Hash) error {
	if left := m.root.Mark; left != m.outer {
		mark, _, err := ReadMark(left)
		if err == nil && m.key.Equal(mark.Key) {
			err = supersede(left, nil, func() error { return disk.Publish(left, nil) })
		}
		if err != nil {
			return fmt.Errorf("the mark of an earlier --root-out must not go stale; if it is gone for good, remove %s: %w", m.inner, err)
		}
	}
	Succeed(m.inner)
	m.root.Mark, m.root.Home = m.outer, m.home()
	err := m.advance(final, hash)
	if _, missing := os.Lstat(m.outer); err != nil && m.outer != "" && errors.Is(missing, fs.ErrNotExist) {
		m.outer, m.root.Mark, m.root.Home = "", "", "" // there is none and can be none, as in a folder that is read-only
		return m.advance(final, hash)
	}
	return err
}

// advance returns once the marks durably name a block.
func (m *marks) advance(final uint64, hash larchain.Hash) error {
	mark := Mark{Key: m.key, Size: final + 1, Newest: hash, Root: &m.root}
	if err := mark.Write(m.inner); err != nil || m.outer == "" {
		return err
	}
	mark.Root = nil
	return mark.Write(m.outer)
}
