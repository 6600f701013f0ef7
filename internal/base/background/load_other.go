//go:build !linux

package background

func readTicks() cpuTicks { return cpuTicks{} }
