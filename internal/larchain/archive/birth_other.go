//go:build !linux

package archive

// birth is the same for a file and its copies, since only Linux tells them apart.
func birth(string) (string, error) { return "", nil }
