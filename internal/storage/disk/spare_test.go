package disk_test

import (
	"errors"
	"io/fs"
	"testing"

	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

func TestSpareFilesLeaveRoomAndGiveUpNoMoreThanIsNeeded(t *testing.T) {
	const mb = 1 << 20
	folder := disktest.NewMem()
	folder.SetSize(10 * mb)
	spare, end := disk.NewSpare(folder, "spare"), int64(0)
	for spare.WriteAt("spare", make([]byte, mb), end) == nil {
		end += mb
	}
	save := func(size int) error {
		return spare.YieldTo(func() error { return disk.Replace(folder, "vital", make([]byte, size)) })
	}
	err := save(5 * mb / 2)
	if left, _ := folder.Size("spare"); err != nil || end != 9*mb || left != 7*mb {
		t.Errorf("the file grew to %d and was cut to %d, and the save gives %v", end, left, err)
	}
	if err := spare.WriteAt("spare", []byte{1}, end); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a write at the old end gives %v", err)
	}
	err = save(11 * mb)
	if kept, _ := folder.Size("vital"); !errors.Is(err, disk.ErrFull) || kept != 5*mb/2 {
		t.Errorf("a save that cannot fit gives %v, and leaves %d bytes", err, kept)
	}
}
