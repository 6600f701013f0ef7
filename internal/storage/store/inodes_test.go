package store

import (
	"errors"
	"testing"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// fewInodes is a device with room for some files.
type fewInodes struct {
	disk.FS
	most int
}

func (f fewInodes) SpareFiles() int64 {
	files, _ := disk.List(f.FS)
	return int64(f.most - len(files))
}

func TestInodesLimitAStoresFilesAndNotItsBytes(t *testing.T) {
	device, config, m := fewInodes{disktest.NewMem(), 60}, testConfig, newMaker(1)
	config.Sharding = 16
	s, err := tryOpen(device, roomy, config)
	must(t, err)
	if must(t, s.Put(m.blocks(1, 5, 1<<20, 0))); s.Stats().Capacity != roomy {
		t.Errorf("with inodes to spare it offers %d bytes", s.Stats().Capacity)
	}
	if err := s.Put(m.blocks(5, 6, 100, 200)); !errors.Is(err, disk.ErrFull) {
		t.Errorf("a batch for 200 files gives %v", err)
	}
	for block := uint64(5); err == nil && block < 100; block++ {
		err = s.Put([]item.Verified{m.locator(block)})
	}
	if !errors.Is(err, disk.ErrFull) || s.Free() != 0 || s.Fault() != nil || device.SpareFiles() != 0 {
		t.Errorf("it ends with %v, %d bytes free, the fault %v and %d inodes", err, s.Free(), s.Fault(), device.SpareFiles())
	}
}
