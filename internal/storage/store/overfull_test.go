package store

import (
	"errors"
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

func TestFilesPutBackPastTheCapacityLeaveRoomForUpkeep(t *testing.T) {
	const capacity = 8_000_000
	mem, items := disktest.NewMem(), newMaker(9).blocks(0, 64, 150_000, 3)
	s := open(t, mem, roomy)
	must(t, errors.Join(s.Put(items), s.Close()))
	backup := mem.Clone()
	s = open(t, mem, capacity)
	shrink := func() {
		for s.Free() == 0 {
			must(t, s.Drop(s.Shards()[0]))
		}
	}
	shrink()
	var names []string
	must(t, backup.Walk(func(name string, _ int64) { names = append(names, name) }))
	for _, name := range names {
		if _, gone := mem.Size(name); gone != nil && strings.HasSuffix(name, ".data") {
			data, err := disk.ReadFile(backup, name)
			must(t, errors.Join(err, disk.Replace(mem, name, data)))
		}
	}
	must(t, s.Tidy())
	holdsExactly(t, s, items)
	must(t, errors.Join(disk.Replace(s.quota, "history", make([]byte, testConfig.Reserve-5000)), s.Fault()))
	if err := s.Put(newMaker(99).blocks(2000, 2001, 10, 0)); !errors.Is(err, disk.ErrFull) {
		t.Errorf("over the capacity, Put = %v", err)
	}
	shrink()
	if err := disk.Replace(s.quota, "other", make([]byte, capacity-s.quota.Used())); !errors.Is(err, disk.ErrFull) {
		t.Errorf("once it fits again, a write past the capacity gives %v", err)
	}
}
