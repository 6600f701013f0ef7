package disk

import (
	"bytes"
	"errors"
	"fmt"
	"os"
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
		callers.Go(func() { _ = d.use("a", reading, func(*handle) error { return unix.Nanosleep(&slow, nil) }) })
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

func TestAFileOpensWhileARenameHangs(t *testing.T) {
	d := tempDir(t)
	if err := Replace(d, "closed", []byte("x")); err != nil {
		t.Fatal(err)
	}
	_ = d.callNaming(func() error {
		read := make(chan error, 1)
		go func() { read <- d.ReadAt("closed", make([]byte, 1), 0) }()
		select {
		case err := <-read:
			if err != nil {
				t.Error(err)
			}
		case <-time.After(30 * time.Second):
			t.Error("the read waits")
		}
		return nil
	})
}

func TestNoReaderKeepsAFileThatWasReplaced(t *testing.T) {
	d, done := tempDir(t), make(chan struct{})
	var readers sync.WaitGroup
	defer readers.Wait()
	defer close(done)
	for range 2 {
		readers.Go(func() {
			for {
				select {
				case <-done:
					return
				default:
					_ = d.ReadAt("a", make([]byte, 1), 0)
					d.closeIdle(0)
				}
			}
		})
	}
	for i := range 500 {
		got := make([]byte, 1)
		err := errors.Join(d.WriteAt("next", []byte{byte(i)}, 0), d.Rename("next", "a"), d.ReadAt("a", got, 0))
		if err != nil || got[0] != byte(i) {
			t.Fatalf("after rename %d the file has %d, %v", i, got[0], err)
		}
	}
}

func TestTheFailureOfAnEarlySyncIsReported(t *testing.T) {
	d := tempDir(t)
	r, w, err := os.Pipe()
	if err := errors.Join(err, d.WriteAt("a", []byte("x"), 0)); err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	defer w.Close()
	d.open["a"].fd = w.Fd() // A pipe cannot be synced.
	d.syncEarly()
	if !d.closeIdle(0) {
		t.Error("the file stayed open")
	}
	if first, second := d.Sync("a"), d.Sync("a"); first == nil || second != nil {
		t.Errorf("Sync = %v, and then %v", first, second)
	}
}
