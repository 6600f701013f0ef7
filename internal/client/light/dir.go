package light

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/larchain/tracewell/internal/storage/disk"
)

const (
	tempPrefix  = "temp-"
	maxFileSize = 32 << 20
	// abandonedAfter is the age at which a temporary file's writer must have died.
	abandonedAfter = time.Hour
)

// A dir is a folder that processes share without a lock. It is made at the first write.
type dir string

// subfolder returns the folder below parent that is named after the hash of key.
func subfolder(parent string, key []byte) dir {
	sum := sha256.Sum256(key)
	return dir(filepath.Join(parent, fmt.Sprintf("%x", sum[:8])))
}

func (d dir) path(name string) string { return filepath.Join(string(d), name) }

// list returns the finished files that have a prefix.
func (d dir) list(prefix string) (names []string) {
	entries, _ := os.ReadDir(string(d))
	for _, e := range entries {
		if strings.HasPrefix(e.Name(), prefix) && !isTemporary(e.Name()) {
			names = append(names, e.Name())
		}
	}
	return names
}

// read returns nothing for a file that is missing, unreadable, huge, or would block.
func (d dir) read(name string) []byte {
	path := d.path(name)
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() || info.Size() > maxFileSize {
		return nil
	}
	data, _ := os.ReadFile(path)
	return data
}

// write replaces a file in one step, so that no reader sees half of it. A power loss may leave it empty.
func (d dir) write(name string, data []byte) error {
	if err := os.MkdirAll(string(d), 0o700); err != nil {
		return err
	}
	temp := d.path(tempPrefix + rand.Text())
	err := os.WriteFile(temp, data, 0o600)
	if err == nil {
		err = os.Rename(temp, d.path(name))
	}
	if err != nil {
		_ = os.Remove(temp)
	}
	return err
}

// publish is write for what cannot be learnt again. The file outlasts a power loss, and the folder's owner can read it whoever wrote it.
func (d dir) publish(name string, data []byte) error {
	if err := os.MkdirAll(string(d), 0o700); err != nil {
		return err
	}
	return disk.Publish(d.path(name), data)
}

// isTemporary reports whether a file's writer has not finished it.
func isTemporary(name string) bool {
	return strings.HasPrefix(name, tempPrefix) || strings.HasSuffix(name, disk.TempSuffix)
}

// tidy removes what writers that died have left.
func (d dir) tidy() {
	entries, _ := os.ReadDir(string(d))
	for _, e := range entries {
		if info, err := e.Info(); err == nil && isTemporary(e.Name()) && time.Since(info.ModTime()) > abandonedAfter {
			_ = os.Remove(d.path(e.Name()))
		}
	}
}
