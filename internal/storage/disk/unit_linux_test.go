package disk

import (
	"syscall"
	"testing"
)

func TestRoomIsCountedInTheDevicesOwnUnit(t *testing.T) {
	virtual := syscall.Statfs_t{Bsize: 1 << 20, Frsize: 4096, Blocks: 5000, Bavail: 1100}
	if room, err := roomOn(&virtual); err != nil || room != 1000*4096 {
		t.Errorf("the room is %d, %v", room, err)
	}
}
