package attester

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/larchain/tracewell/internal/storage/disk"
)

// When a restored folder takes over a key, the one before it must stop passing for the original. If that is still at its path,
// its mark is turned into a copy. If it was moved aside it cannot be found, so a note beside that path names the successor.

// succeed is for a folder that its owner has vouched for, before it signs from the mark at path.
// A failure is only logged, since a bad disk is a usual reason to move.
func succeed(path string, key ed25519.PublicKey) {
	if path == "" {
		return
	}
	own, from, err := readMarkFile(path)
	if err == nil && from == Copied && own.Path != "" {
		err = demote(own)
	}
	if err = errors.Join(err, leaveNotes(own, path, key)); err != nil {
		slog.Warn("an earlier folder of this key may still pass for the original; never start on it again", "error", err)
	}
}

// demote turns the mark that own was copied from into a copy, if that is still at its path.
func demote(own markFile) error {
	left, from, err := readMarkFile(own.Path)
	if from != Original || !left.Key.Equal(own.Key) {
		return err
	}
	return supersede(own.Path, nil, func() error { return disk.Publish(own.Path, left.marshal()) })
}

func leaveNotes(own markFile, path string, key ed25519.PublicKey) error {
	born, err := disk.Birth(filepath.Dir(path))
	if err != nil {
		return err
	}
	for _, note := range notesOf(own, path, key) {
		failed := disk.IgnoreMissing(os.Remove(note)) // Publish would follow a link.
		if failed == nil {
			failed = disk.Publish(note, []byte(born))
		}
		if failed == nil {
			failed = os.Chmod(note, 0o644) // The folder may be given to another user, and the note stays this one's.
		}
		err = errors.Join(err, disk.IgnoreMissing(failed))
	}
	return err
}

// isSucceeded reports whether a note says that another folder took over the key after the mark at path was written.
func isSucceeded(own markFile, path string, key ed25519.PublicKey) (bool, error) {
	born, err := disk.Birth(filepath.Dir(path))
	if err != nil {
		return false, err
	}
	mark, err := os.Stat(path)
	if err != nil {
		return false, err
	}
	return slices.ContainsFunc(notesOf(own, path, key), func(note string) bool {
		// An older note is one that this folder's own restore could not replace.
		if info, err := os.Lstat(note); err != nil || !info.Mode().IsRegular() || info.ModTime().Before(mark.ModTime()) {
			return false
		}
		successor, _ := os.ReadFile(note) // One that cannot be read names another too.
		return string(successor) != born
	}), nil
}

// notesOf returns the paths of a key's notes: beside the folder of a mark, and beside the one where that was written.
func notesOf(own markFile, path string, key ed25519.PublicKey) (notes []string) {
	for _, mark := range []string{path, own.Path} {
		if dir, err := filepath.Abs(filepath.Dir(mark)); mark != "" && err == nil {
			notes = append(notes, filepath.Join(filepath.Dir(dir), fmt.Sprintf(".tracewell-restored-%x", []byte(key[:8]))))
		}
	}
	return slices.Compact(notes)
}
