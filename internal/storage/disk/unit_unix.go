//go:build unix && !linux

package disk

import "syscall"

// blockUnit returns the bytes in which a device counts its room.
func blockUnit(device *syscall.Statfs_t) float64 { return float64(device.Bsize) }
