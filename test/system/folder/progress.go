package folder

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
)

// Progress is how far a bridge says that it has come.
type Progress struct {
	Final  uint64
	Stored []uint64
	// Indexed has runs of first and last.
	Indexed [][2]uint64
}

// ReadProgress reads a bridge's progress.json. A file that cannot be read is no progress, and one that is not whole is an error.
func ReadProgress(dir string) (Progress, error) {
	var file struct {
		Final           uint64
		Stored, Indexed [][2]uint64
	}
	if text, err := os.ReadFile(filepath.Join(dir, "progress.json")); err == nil {
		if err := json.Unmarshal(text, &file); err != nil {
			return Progress{}, err
		}
	}
	p := Progress{Final: file.Final, Indexed: file.Indexed}
	for _, run := range file.Stored {
		for block := run[0]; block <= run[1]; block++ {
			p.Stored = append(p.Stored, block)
		}
	}
	return p, nil
}

// HasIndexed reports whether a block's pages or tiles are said to be settled.
func (p Progress) HasIndexed(block uint64) bool {
	return slices.ContainsFunc(p.Indexed, func(run [2]uint64) bool { return run[0] <= block && block <= run[1] })
}
