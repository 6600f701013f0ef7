//go:build !linux

package host

// SlackenTimers does nothing, since only Linux has such a setting.
func SlackenTimers() {}
