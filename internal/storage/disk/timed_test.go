package disk_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// A hanging disk takes two minutes over any read or fsync.
type hanging struct{ disk.FS }

func (hanging) ReadAt(string, []byte, int64) error { time.Sleep(2 * time.Minute); return nil }
func (hanging) Sync(string) error                  { time.Sleep(2 * time.Minute); return nil }

func TestOneHungCallIsAFaultThoughOthersEnd(t *testing.T) {
	for name, call := range map[string]func(disk.FS) error{
		"read":  func(fsys disk.FS) error { return fsys.ReadAt("a", nil, 0) },
		"fsync": func(fsys disk.FS) error { return fsys.Sync("a") },
	} {
		synctest.Test(t, func(t *testing.T) {
			q, err := disk.NewQuota(hanging{disktest.NewMem()}, 1<<20)
			if err != nil {
				t.Fatal(err)
			}
			done := make(chan error)
			go func() { done <- call(q) }()
			for _, want := range []error{nil, disk.ErrStalled} {
				time.Sleep(45 * time.Second)
				if err := q.WriteAt("b", []byte{1}, 0); err != nil || !errors.Is(q.Fault(), want) {
					t.Errorf("during a hung %s: a write gives %v, and Fault %v; want %v", name, err, q.Fault(), want)
				}
			}
			if err := errors.Join(<-done, q.Fault()); err != nil {
				t.Errorf("after the %s: %v", name, err)
			}
		})
	}
}
