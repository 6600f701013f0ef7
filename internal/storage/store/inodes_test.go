package store

import (
	"errors"
	"testing"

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
	// It must not go on to ask for what it cannot store, nor take a drop for the end of the shortage.
	must(t, errors.Join(s.Drop(s.Shards()[0]), s.Tidy()))
	if s.Free() != 0 || s.Fault() != nil || device.SpareFiles() < 0 {
		t.Errorf("it ends with %d bytes free, the fault %v and %d inodes", s.Free(), s.Fault(), device.SpareFiles())
	}
}

func TestAStoreHasRoomAgainOnceOthersFreeTheirInodes(t *testing.T) {
	device := &fewInodes{disktest.NewMem(), 1000}
	s, err := tryOpen(device, roomy, testConfig)
	must(t, err)
	must(t, s.Put(newMaker(1).blocks(1, 5, 1000, 0)))
	must(t, s.Tidy())
	for _, most := range []int{1000 - int(device.SpareFiles()), 1000} {
		device.most = most
		if must(t, s.Tidy()); (s.Stats().Capacity == roomy) != (most == 1000) {
			t.Errorf("with %d inodes it offers %d bytes", most, s.Stats().Capacity)
		}
	}
}

func TestAStoreThatHadMostInodesHasRoomAgainToo(t *testing.T) {
	device, config := &fewInodes{disktest.NewMem(), 1000}, testConfig
	config.Sharding = 16
	s, err := tryOpen(device, roomy, config)
	must(t, err)
	must(t, errors.Join(s.Put(newMaker(1).blocks(1, 2, 100, 200)), s.Tidy()))
	own := 1000 - int(device.SpareFiles())
	for _, spare := range []int{0, 2, own / 8} {
		device.most = own + spare
		if must(t, s.Tidy()); (s.Stats().Capacity == roomy) != (spare > 2) {
			t.Errorf("with %d files and %d spare inodes it offers %d bytes", own, spare, s.Stats().Capacity)
		}
	}
}
