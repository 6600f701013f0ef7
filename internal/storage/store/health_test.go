package store

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

func failSyncs(op disktest.Op, _ string) error {
	if op == disktest.Sync {
		return syscall.EIO
	}
	return nil
}

func TestAFailedFsyncLosesNothingConfirmed(t *testing.T) {
	for name, fail := range map[string]func(*testing.T, *Store, *disktest.Mem) *Store{
		"then a restart": func(t *testing.T, s *Store, mem *disktest.Mem) *Store {
			mem.SetFault(failSyncs)
			if s.Close() == nil {
				t.Error("Close hid the failure")
			}
			mem.SetFault(nil)
			return open(t, mem, roomy)
		},
		"in two starts running": func(t *testing.T, _ *Store, mem *disktest.Mem) *Store {
			mem.SetFault(failSyncs)
			open(t, mem, roomy)
			open(t, mem, roomy)
			mem.SetFault(nil)
			return open(t, mem, roomy)
		},
		"in the background": func(_ *testing.T, s *Store, mem *disktest.Mem) *Store {
			mem.FailWriteback()
			return s
		},
		"in the background, then a kill": func(t *testing.T, _ *Store, mem *disktest.Mem) *Store {
			mem.FailWriteback()
			return open(t, mem, roomy)
		},
		"and the pages leave the cache": func(_ *testing.T, s *Store, mem *disktest.Mem) *Store {
			mem.FailWriteback()
			mem.DropCaches()
			return s
		},
	} {
		t.Run(name, func(t *testing.T) {
			mem, items := disktest.NewMem(), newMaker(1).blocks(0, 4, 5000, 3)
			s := open(t, mem, roomy)
			must(t, s.Put(items))
			s = fail(t, s, mem)
			served(t, s, items)
			_ = s.Drop() // may be the first to hear of the failure
			must(t, s.Tidy())
			scrubAll(t, s)
			holdsExactly(t, s, items)
			must(t, errors.Join(s.Fault(), s.Close()))
			holdsExactly(t, open(t, mem.PowerLoss(nil), roomy), items)
		})
	}
}

// A peer's identity and history are replaced by renaming, and its receipts lean on them.
func TestNothingIsConfirmedOnARenameThatWasNeverSynced(t *testing.T) {
	mem := disktest.NewMem()
	mem.SetFault(func(op disktest.Op, _ string) error {
		if op == disktest.SyncDir {
			return syscall.EIO
		}
		return nil
	})
	if disk.Replace(mem, "history.tip", []byte("new")) == nil || open(t, mem, roomy).Put(nil) == nil {
		t.Error("the failure went unnoticed")
	}
	mem.SetFault(nil)
	must(t, open(t, mem, roomy).Put(nil))
	if got, err := disk.ReadFile(mem.PowerLoss(nil), "history.tip"); string(got) != "new" {
		t.Errorf("after power loss the file has %q, %v", got, err)
	}
}

func TestAnotherWritersFailureIsTheStoresFault(t *testing.T) {
	mem := disktest.NewMem()
	s := open(t, mem, roomy)
	mem.SetFault(failSyncs)
	_ = disk.Replace(s.quota, "history.tip", []byte("new"))
	for _, err := range []error{s.Writable(1), s.Tidy(), s.Put(nil), s.Fault()} {
		if !errors.Is(err, syscall.EIO) || s.Free() > 0 {
			t.Errorf("during the fault: %v, with %d bytes free", err, s.Free())
		}
	}
	mem.SetFault(nil)
	must(t, errors.Join(s.Tidy(), s.Writable(1)))
}

func TestADetachedFolderConfirmsNothing(t *testing.T) {
	remove := func(pattern string) func(string) error {
		return func(path string) error {
			names, err := filepath.Glob(filepath.Join(path, pattern))
			for _, name := range names {
				err = errors.Join(err, os.Remove(name))
			}
			return err
		}
	}
	const bundles, locators = 8, 24
	for name, c := range map[string]struct {
		detach func(path string) error
		claims int
	}{
		"moved":            {func(path string) error { return os.Rename(path, path+".old") }, bundles + locators},
		"swapped":          {func(path string) error { return errors.Join(os.Rename(path, path+".old"), os.Mkdir(path, 0o700)) }, bundles + locators},
		"deleted":          {os.RemoveAll, 0},
		"emptied":          {remove("*"), 0},
		"journal deleted":  {remove("journal*"), bundles + locators},
		"locators deleted": {remove("locators*"), bundles},
		"blobs deleted":    {remove("blobs*"), locators},
	} {
		t.Run(name, func(t *testing.T) {
			path, m := filepath.Join(t.TempDir(), "peer"), newMaker(22)
			dir, err := disk.Open(path)
			must(t, err)
			defer dir.Close()
			s, items := open(t, dir, roomy), m.blocks(0, bundles, 1000, locators/bundles)
			must(t, errors.Join(s.Put(items), c.detach(path)))
			more := m.blocks(8, 16, 1000, 3)
			for _, err := range []error{s.Put(items), s.Put(more), s.Tidy(), s.Writable(1)} {
				if !errors.Is(err, disk.ErrDetached) {
					t.Errorf("after it was detached: %v", err)
				}
			}
			st := s.Stats()
			if claimed, found := st.Bundles.Count+st.Locators.Count, len(served(t, s, items)); claimed != c.claims || found < claimed {
				t.Errorf("%d items are claimed and %d served, want %d", claimed, found, c.claims)
			}
			if !strings.Contains(st.WriteError, path) {
				t.Errorf("the fault does not name the folder: %q", st.WriteError)
			}
			if _, err := os.Stat(path + ".old"); err == nil {
				must(t, errors.Join(disk.IgnoreMissing(os.Remove(path)), os.Rename(path+".old", path)))
				must(t, errors.Join(s.Tidy(), s.Writable(1), s.Put(more)))
				holdsExactly(t, s, append(items, more...))
			}
		})
	}
}

func TestAnUnreadableFolderClaimsNothingAndForgetsNothing(t *testing.T) {
	mem := disktest.NewMem()
	s, items := open(t, mem, roomy), newMaker(23).blocks(0, 8, 1000, 3)
	must(t, s.Put(items))
	version := s.Version()
	mem.SetFault(func(disktest.Op, string) error { return syscall.EIO })
	_ = s.Tidy()
	if _, err := s.Summary(0, item.Bundle, All); err == nil || len(s.Shards()) > 0 || s.Fault() == nil || s.Version() == version {
		t.Errorf("Summary = %v, with %+v", err, s.Stats())
	}
	mem.SetFault(nil)
	must(t, s.Tidy())
	holdsExactly(t, s, items)
}

// A stalledDisk finishes no fsync while it has a channel that is open.
type stalledDisk struct {
	disk.FS
	resume chan struct{}
}

func (d *stalledDisk) Sync(name string) error {
	if d.resume != nil {
		<-d.resume
	}
	return d.FS.Sync(name)
}

func TestAStalledDiskIsAFault(t *testing.T) {
	items := newMaker(24).blocks(0, 1, 1000, 3)
	synctest.Test(t, func(t *testing.T) {
		stalled := &stalledDisk{FS: disktest.NewMem()}
		s, done := open(t, stalled, roomy), make(chan error)
		stalled.resume = make(chan struct{})
		go func() { done <- s.Put(items) }()
		time.Sleep(2 * time.Minute)
		if err := s.Writable(1); !errors.Is(err, disk.ErrStalled) {
			t.Errorf("Writable = %v", err)
		}
		close(stalled.resume)
		must(t, errors.Join(<-done, s.Writable(1)))
	})
}

func TestASmallDeviceBoundsTheRoom(t *testing.T) {
	const device = 16_000_000
	mem, m := disktest.NewMem(), newMaker(25)
	mem.SetSize(device)
	s := open(t, mem, 5e9)
	if st := s.Stats(); st.Free > device || st.Free < device*9/10 || st.Capacity > device+sectorSize {
		t.Fatalf("an empty store has %+v", st)
	}
	var items []item.Verified
	for block := uint64(0); s.Writable(200_000) == nil; block++ {
		batch := m.blocks(block, block+1, 150_000, 20)
		must(t, s.Put(batch))
		items = append(items, batch...)
	}
	if err := s.Writable(200_000); !errors.Is(err, disk.ErrFull) || s.Fault() != nil || s.Stats().Bundles.Bytes < device*7/10 {
		t.Errorf("Writable = %v, with %+v", err, s.Stats())
	}
	must(t, s.Close())
	mem.SetSize(device / 2) // Other programs fill the device.
	s = open(t, mem, 5e9)
	holdsExactly(t, s, items)
	if err := s.Fault(); !errors.Is(err, disk.ErrFull) {
		t.Errorf("on a full device, Fault = %v", err)
	}
	mem.SetSize(2 * device)
	must(t, errors.Join(s.Tidy(), s.Writable(device)))
}
