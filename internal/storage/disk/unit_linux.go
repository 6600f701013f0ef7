package disk

import "syscall"

// blockUnit returns the bytes in which a device counts its room. Its Bsize is only the best size for a transfer.
func blockUnit(device *syscall.Statfs_t) float64 {
	if device.Frsize == 0 {
		return float64(device.Bsize)
	}
	return float64(device.Frsize)
}
