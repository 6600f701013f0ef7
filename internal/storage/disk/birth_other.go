//go:build !linux

package disk

// Birth is the same for a file and its copies, since only Linux tells them apart.
func Birth(string) (string, error) { return "", nil }
