//go:build !linux

package proc

// Favour does nothing here.
func Favour() (undo func()) { return func() {} }
