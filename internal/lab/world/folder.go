package world

import (
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/larchain/tracewell/internal/storage/disk"
)

// A folder is a [Disk] at a path.
type folder string

func (f folder) snapshot() folder { return f + ".snapshot" }

func (f folder) Inspect() (disk.FS, error) { return disk.Inspect(string(f)) }

func (f folder) Erase() error { return os.RemoveAll(string(f)) }

func (f folder) Snapshot() error { return f.copyTo(f.snapshot()) }

func (f folder) Restore() error { return f.snapshot().copyTo(f) }

// copyTo passes over files, or a whole folder, that are gone.
func (f folder) copyTo(to folder) error {
	if err := errors.Join(to.Erase(), os.MkdirAll(string(to), 0o755)); err != nil {
		return err
	}
	files, err := os.ReadDir(string(f))
	for _, file := range files {
		data, err := os.ReadFile(filepath.Join(string(f), file.Name()))
		if err == nil {
			err = os.WriteFile(filepath.Join(string(to), file.Name()), data, 0o600)
		}
		if disk.IgnoreMissing(err) != nil {
			return err
		}
	}
	return disk.IgnoreMissing(err)
}

func (f folder) Corrupt(random *rand.Rand, n int) error {
	files, err := os.ReadDir(string(f))
	if err != nil {
		return err
	}
	sizes, total := map[string]int64{}, int64(0)
	for _, file := range files {
		if info, err := file.Info(); err == nil {
			sizes[file.Name()], total = info.Size(), total+info.Size()
		}
	}
	names := slices.Sorted(maps.Keys(sizes))
	for ; n > 0 && total > 0; n-- {
		i, offset := 0, random.Int64N(total)
		for ; offset >= sizes[names[i]]; i++ {
			offset -= sizes[names[i]]
		}
		if err := flip(filepath.Join(string(f), names[i]), offset, byte(1+random.IntN(255))); !errors.Is(err, fs.ErrNotExist) && err != nil {
			return err
		}
	}
	return nil
}

// flip changes one byte, unless the file has shrunk past it.
func flip(path string, offset int64, mask byte) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	var b [1]byte
	if n, _ := file.ReadAt(b[:], offset); n == 1 {
		_, err = file.WriteAt([]byte{b[0] ^ mask}, offset)
	}
	return errors.Join(err, file.Close())
}
