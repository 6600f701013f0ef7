package disk_test

import (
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
