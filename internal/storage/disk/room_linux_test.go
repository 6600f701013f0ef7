package disk_test

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/larchain/tracewell/internal/storage/disk"
)

// It is XFS that would take more, so this tells most with TMPDIR on that.
func TestAGrowingFileTakesLittleMoreThanItsLength(t *testing.T) {
	path := t.TempDir()
	dir, err := disk.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	const piece, size = 100_000, 4_500_000
	for off := int64(0); off < size; off += piece {
		if err := dir.WriteAt("file", make([]byte, piece), off); err != nil {
			t.Fatal(err)
		}
	}
	info, err := os.Stat(filepath.Join(path, "file"))
	if err != nil {
		t.Fatal(err)
	}
	if taken := info.Sys().(*syscall.Stat_t).Blocks * 512; info.Size() != size || taken > size+size/4 {
		t.Errorf("a file of %d bytes takes %d", info.Size(), taken)
	}
}

func TestDeletedSpareFilesGiveUpTheirRoom(t *testing.T) {
	path := t.TempDir()
	dir, err := disk.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	spare, file := disk.NewSpare(dir, "spare"), filepath.Join(path, "spare")
	defer spare.Close()
	if err := errors.Join(spare.WriteAt("spare", []byte{1}, 0), os.Remove(file)); err != nil {
		t.Fatal(err)
	}
	fullWhileOpen := func() error {
		descriptors, err := filepath.Glob("/proc/self/fd/*")
		for _, d := range descriptors {
			if target, _ := os.Readlink(d); target == file+" (deleted)" {
				return disk.ErrFull
			}
		}
		return err
	}
	if before, err := fullWhileOpen(), spare.YieldTo(fullWhileOpen); before == nil || err != nil {
		t.Errorf("a plain save gives %v, and one that is yielded to %v", before, err)
	}
}
