package logsync

import "github.com/larchain/tracewell/internal/disk"

// Files keeps a log in a folder. It is a [history.Files].
type Files struct{ FS disk.FS }

// ReadFile returns the whole of a file.
func (f Files) ReadFile(name string) ([]byte, error) { return disk.ReadFile(f.FS, name) }

// WriteFile replaces a file durably.
func (f Files) WriteFile(name string, data []byte) error { return disk.Replace(f.FS, name, data) }
