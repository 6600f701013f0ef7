package disk_test

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/larchain/tracewell/internal/storage/disk"
)

func TestAPublishedFileKeepsItsOwnerAndAttributes(t *testing.T) {
	path := filepath.Join(t.TempDir(), "root.json")
	if err := errors.Join(os.WriteFile(path, []byte("old"), 0o640), os.Chown(path, 1234, 5678), unix.Setxattr(path, "user.note", []byte("mine"), 0)); err != nil {
		t.Skip("it needs root, and a file system with extended attributes:", err)
	}
	if err := disk.Publish(path, []byte("newer")); err != nil {
		t.Fatal(err)
	}
	note := make([]byte, 4)
	_, noteErr := unix.Getxattr(path, "user.note", note)
	info, err := os.Stat(path)
	if err := errors.Join(err, noteErr); err != nil {
		t.Fatal(err)
	}
	if owner := info.Sys().(*syscall.Stat_t); owner.Uid != 1234 || owner.Gid != 5678 || info.Mode() != 0o640 || info.Size() != 5 || string(note) != "mine" {
		t.Errorf("it is of %d:%d, with mode %v, %d bytes and the note %q", owner.Uid, owner.Gid, info.Mode(), info.Size(), note)
	}
}
