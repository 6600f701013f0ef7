// Package historydisk keeps a log in a folder, in files that outlast the loss of any one
// sector. It stands apart so that clients, which have no folder to lock, build on every system.
package historydisk

import (
	"fmt"
	"strings"

	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// Open returns the log that a folder holds, as [history.OpenLog] does.
func Open(root *history.Root, fsys disk.FS) *history.Log { return history.OpenLog(root, files{fsys}) }

type files struct{ fsys disk.FS }

func (f files) List() (names []string, err error) {
	err = f.fsys.Walk(func(name string, _ int64) {
		if strings.HasPrefix(name, history.FilePrefix) {
			names = append(names, name)
		}
	})
	return names, err
}

func (f files) ReadFile(name string) ([]byte, error) {
	data, _, err := f.read(name)
	return data, err
}

func (f files) WriteFile(name string, data []byte) error {
	return disk.Replace(f.fsys, name, encode(data))
}

func (f files) Rename(from, to string) error { return f.durable(f.fsys.Rename(from, to)) }
func (f files) Remove(name string) error     { return f.durable(f.fsys.Remove(name)) }

func (f files) durable(err error) error {
	if err != nil {
		return err
	}
	return f.fsys.SyncDir()
}

func (f files) Mend(name string, grow bool) error {
	data, state, err := f.read(name)
	if err != nil || state == sound || state == plain && !grow {
		return err
	}
	return f.WriteFile(name, data)
}

// read returns a file's contents. If the disk fails the whole, it reads each sector that it can.
func (f files) read(name string) ([]byte, condition, error) {
	raw, failed := disk.ReadSectors(f.fsys, name)
	if raw == nil {
		return nil, 0, failed
	}
	data, state := decode(raw)
	switch {
	case failed != nil && (state == plain || state == lost):
		return nil, 0, fmt.Errorf("reading %s: %w", name, failed)
	case state == lost:
		return nil, 0, fmt.Errorf("%s has more than one bad sector", name)
	}
	return data, state, nil
}
