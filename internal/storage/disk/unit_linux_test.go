package disk

import (
	"syscall"
	"testing"
)

func TestRoomIsCountedInTheDevicesOwnUnit(t *testing.T) {
	virtual := syscall.Statfs_t{Bsize: 1 << 20, Frsize: 4096, Blocks: 5000, Bavail: 1100}
	if room, err := roomOn(&virtual, blockSize); err != nil || room != 1000*4096 {
		t.Errorf("the room is %d, %v", room, err)
	}
}

func TestADeviceHasRoomUntilItsInodesAreNearlyGone(t *testing.T) {
	for free, want := range map[uint64]int64{10: 0, 1024: 0, 1124: 196_000 * blockSize, 60_000: 196_000 * blockSize} {
		device := syscall.Statfs_t{Frsize: 4096, Blocks: 200_000, Bavail: 200_000, Files: 65_536, Ffree: free}
		if room, err := roomOn(&device, blockSize); err != nil || room != want {
			t.Errorf("with %d free inodes the room is %d, %v; want %d", free, room, err, want)
		}
	}
}
