//go:build !linux

package host

// PreferHugePages does nothing, since only Linux takes such a request.
func PreferHugePages() {}

func releaseProgram() {}
