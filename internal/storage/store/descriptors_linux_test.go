package store

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/larchain/tracewell/internal/storage/disk"
)

func TestAStoreKeepsWithinTheLimitOnOpenFiles(t *testing.T) {
	const limit = 64
	var usual syscall.Rlimit
	must(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual))
	must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: limit, Max: usual.Max}))
	defer func() { must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual)) }()

	path, config, items := t.TempDir(), testConfig, newMaker(43).blocks(0, 4, 100, limit)
	config.Sharding = 16
	for range 2 { // The second start replays the journal.
		dir, err := disk.Open(path)
		must(t, err)
		s, err := tryOpen(dir, roomy, config)
		must(t, err)
		must(t, errors.Join(s.Fault(), s.Put(items)))
		if n := len(served(t, s, items)); n != len(items) {
			t.Errorf("%d of %d items are served", n, len(items))
		}
		if open, err := os.ReadDir("/proc/self/fd"); err != nil || len(open) > limit*3/4 {
			t.Errorf("the process has %d files open, %v", len(open), err)
		}
		must(t, dir.Close())
	}
}
