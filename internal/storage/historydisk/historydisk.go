// Package historydisk keeps a log in a folder. It stands apart so that clients,
// which have no folder to lock, build on every system.
package historydisk

import (
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// Open returns the log that a folder holds, as [history.OpenLog] does.
func Open(root *history.Root, fsys disk.FS) *history.Log { return history.OpenLog(root, files{fsys}) }

type files struct{ fsys disk.FS }

func (f files) ReadFile(name string) ([]byte, error)     { return disk.ReadFile(f.fsys, name) }
func (f files) WriteFile(name string, data []byte) error { return disk.Replace(f.fsys, name, data) }
