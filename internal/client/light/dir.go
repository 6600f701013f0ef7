package light

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"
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

func (d dir) list(prefix string) (names []string) {
	entries, _ := os.ReadDir(string(d))
	for _, e := range entries {
		if strings.HasPrefix(e.Name(), prefix) {
			names = append(names, e.Name())
		}
	}
	return names
}

// read returns nothing for a file that is missing, huge, or would block.
func (d dir) read(name string) []byte {
	path := d.path(name)
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() || info.Size() > maxFileSize {
		return nil
	}
	data, _ := os.ReadFile(path)
	return data
}

// write replaces a file in one step, so that no reader sees half of it.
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

// tidy removes what writers that died have left.
func (d dir) tidy() {
	for _, name := range d.list(tempPrefix) {
		if info, err := os.Lstat(d.path(name)); err == nil && time.Since(info.ModTime()) > abandonedAfter {
			_ = os.Remove(d.path(name))
		}
	}
}
