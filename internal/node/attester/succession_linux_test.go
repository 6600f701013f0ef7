package attester

import (
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/storage/disk"
)

// asks opens the attester, and reports whether it asked for its owner's word, which it gets.
func (h home) asks() (asked bool) {
	dir := must(disk.Open(string(h)))
	defer dir.Close()
	c := config(dir, nil)
	c.Mark, c.Vouch = h.file(MarkFile), func() error { asked = true; return nil }
	must(Open(c))
	return asked
}

func TestAFolderThatWasSetAsideForARestoreAsks(t *testing.T) {
	for _, c := range []struct{ keyOnly, putBack bool }{{false, true}, {false, false}, {true, true}} {
		h, aside, second := filepath.Join(t.TempDir(), "attester"), filepath.Join(t.TempDir(), "aside"), filepath.Join(t.TempDir(), "second")
		must(InitFolder(h, nil))
		if home(h).asks() {
			t.Fatal("a new folder asks")
		}
		check(os.Rename(h, aside))
		if c.keyOnly {
			dir := must(disk.Open(aside))
			must(InitFolder(h, must(load(dir)).key))
			check(dir.Close())
		} else {
			check(os.CopyFS(h, os.DirFS(aside)))
		}
		if home(h).asks() == c.keyOnly || home(h).asks() {
			t.Errorf("%+v: the restored folder must ask once if it is a copy, and else never", c)
		}
		if check(os.Rename(h, second)); c.putBack {
			check(os.Rename(aside, h))
			aside = h
		}
		if !home(aside).asks() || home(aside).asks() {
			t.Errorf("%+v: the folder that was set aside must ask, and only once", c)
		}
	}
}

func TestANoteFromBeforeAFoldersLastSaveIsIgnored(t *testing.T) {
	h := home(filepath.Join(t.TempDir(), "attester"))
	note := notesOf(markFile{}, h.file(MarkFile), must(InitFolder(string(h), nil)))[0]
	check(errors.Join(os.WriteFile(note, []byte("another"), 0o600), os.Chtimes(note, time.Time{}, time.Now().Add(-time.Hour))))
	if h.asks() {
		t.Error("it asks")
	}
}

func TestANoteCanBeReadByTheUserThatGetsTheFolder(t *testing.T) {
	h := home(filepath.Join(t.TempDir(), "attester"))
	public, key, err := ed25519.GenerateKey(nil)
	check(err)
	defer syscall.Umask(syscall.Umask(0o077))
	must(InitFolder(string(h), key))
	if mode := must(os.Stat(notesOf(markFile{}, h.file(MarkFile), public)[0])).Mode(); mode.Perm() != 0o644 {
		t.Errorf("its mode is %v", mode)
	}
}
