package disk

import (
	"bytes"
	"fmt"
	"runtime/pprof"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func tempDir(t *testing.T) *Dir {
	t.Helper()
	d, err := Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { d.Close() })
	return d
}

// The packaged unit allows 128 threads.
func TestASlowDiskTakesFewThreads(t *testing.T) {
	d := tempDir(t)
	if err := d.WriteAt("a", nil, 0); err != nil {
		t.Fatal(err)
	}
	threads := pprof.Lookup("threadcreate")
	before, slow := threads.Count(), unix.NsecToTimespec(int64(20*time.Millisecond))
	var callers sync.WaitGroup
	for range 500 {
		callers.Go(func() { _ = d.use("a", 0, func(*handle) error { return unix.Nanosleep(&slow, nil) }) })
	}
	callers.Wait()
	if more := threads.Count() - before; more > 3*maxCalls {
		t.Errorf("500 slow calls took %d threads", more)
	}
}

func TestAFileStaysOpenUntilItIsSynced(t *testing.T) {
	d := tempDir(t)
	if err := d.WriteAt("unsynced", []byte("x"), 0); err != nil {
		t.Fatal(err)
	}
	first := d.open["unsynced"]
	for i := range 3 * maxOpenFiles {
		name := fmt.Sprint(i)
		if err := d.WriteAt(name, []byte(name), 0); err != nil {
			t.Fatal(err)
		}
		d.open[name].unsynced.Store(false) // as Sync would, only sooner
	}
	got, err := ReadFile(d, "0")
	if !bytes.Equal(got, []byte("0")) || len(d.open) > maxOpenFiles || d.open["unsynced"] != first {
		t.Errorf("%d files are open, and the first has %q, %v", len(d.open), got, err)
	}
}
