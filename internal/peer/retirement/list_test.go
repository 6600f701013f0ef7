package retirement_test

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/larchain/tracewell/internal/peer/retirement"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// A fillingDisk lets no file grow once it is full.
type fillingDisk struct {
	disk.FS
	full atomic.Bool
}

func (d *fillingDisk) WriteAt(name string, p []byte, off int64) error {
	if size, _ := d.Size(name); d.full.Load() && off+int64(len(p)) > size {
		return disk.ErrFull
	}
	return d.FS.WriteAt(name, p, off)
}

type losingPeer struct {
	slowPeer
	lost []string
}

func (p *losingPeer) Abandoned() []string { return p.lost }

func TestWhatWasGivenUpIsListedOnADiskThatHasFilled(t *testing.T) {
	for _, files := range []int{1, 10_000} {
		path := t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			dir, err := disk.Open(path)
			if err != nil {
				t.Fatal(err)
			}
			device, p := &fillingDisk{FS: dir}, &losingPeer{lost: []string{"the bundles of blocks 7, 263", "the files" + strings.Repeat(" name,", files)}}
			awaited := make(chan error)
			go func() { awaited <- errors.Join(retirement.Await(t.Context(), device, p), dir.Close()) }()
			synctest.Wait()
			device.full.Store(true)
			listed, err := retirement.Request(t.Context(), path, true, func(retirement.Progress) {})
			if err = errors.Join(err, <-awaited); err != nil || listed[0] != p.lost[0] || slices.Equal(listed, p.lost) != (files == 1) ||
				strings.Contains(listed[len(listed)-1], "log") == (files == 1) {
				t.Errorf("with %d files it lists %.80q: %v", files, listed, err)
			}
		})
	}
}
