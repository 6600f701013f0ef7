package retirement

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/larchain/tracewell/internal/storage/disk"
)

// A process that may open nothing can make no file, like one on a disk with no inodes.
func TestLeaveToAbandonNeedsNoNewFile(t *testing.T) {
	path := t.TempDir()
	dir, err := disk.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	stopped, stop := context.WithCancel(t.Context())
	stop()
	_ = awaitRequest(stopped, dir) // It makes the blanks.
	var usual syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual); err != nil {
		t.Fatal(err)
	}
	for _, abandon := range []bool{true, false, true, false} {
		err := errors.Join(syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: usual.Max}), allow(path, abandon), syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual))
		if _, absent := os.Stat(filepath.Join(path, abandonFile)); err != nil || (absent == nil) != abandon {
			t.Errorf("leave %v gives %v, and the file %v", abandon, err, absent)
		}
	}
}
