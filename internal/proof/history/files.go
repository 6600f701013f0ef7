package history

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/base/codec"
)

// Files is the folder in which a [Log] is kept. Nothing read from it is trusted.
// Each change is made in one step, and is durable on return. The error for a
// file that does not exist matches [fs.ErrNotExist]; any other may pass.
type Files interface {
	List() ([]string, error)
	ReadFile(name string) ([]byte, error)
	WriteFile(name string, data []byte) error
	Rename(from, to string) error
	Remove(name string) error
	// Mend writes a file anew if it can be read, but would not outlast one more fault.
	// Only if grow is set may the file then take more room.
	Mend(name string, grow bool) error
}

// FilePrefix begins the name of each of a log's files.
const FilePrefix = "history."

// Each file starts with fileVersion.
const (
	fileVersion = 1
	tipFile     = FilePrefix + "tip"   // the checkpoint, then the recent header hashes
	rootsFile   = FilePrefix + "roots" // the epoch roots, perhaps more than the tip needs
)

// epochFile holds the header hashes of one closed epoch.
func epochFile(index uint64) string { return fmt.Sprintf("%s%d", FilePrefix, index) }

// former returns the name of an earlier tipFile or rootsFile. A number tells it from the others.
func former(name string, number int) string { return fmt.Sprintf("%s.%d", name, number) }

// formerNumber returns the number in the name of a former tip, or false for any other name.
func formerNumber(name string) (number int, ok bool) {
	_, err := fmt.Sscanf(name, tipFile+".%d", &number)
	return number, err == nil && number > 0 && name == former(tipFile, number)
}

// readFile returns what follows a file's version.
func readFile(files Files, name string) ([]byte, error) {
	b, err := files.ReadFile(name)
	if err != nil {
		return nil, err
	}
	if len(b) == 0 || b[0] != fileVersion {
		return nil, fmt.Errorf("%w: %s has an unknown version", ErrInvalid, name)
	}
	return b[1:], nil
}

func writeFile(files Files, name string, body []byte) error {
	return files.WriteFile(name, append([]byte{fileVersion}, body...))
}

// readHashes returns the hashes in a file.
func readHashes(files Files, name string) ([][32]byte, error) {
	b, err := readFile(files, name)
	return ReadHashes(codec.NewReader(b)), err
}

func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// AppendHashes appends a list of hashes, without its length.
func AppendHashes(b []byte, hashes [][32]byte) []byte {
	for _, h := range hashes {
		b = append(b, h[:]...)
	}
	return b
}

// ReadHashes returns as many hashes as r has left.
func ReadHashes(r *codec.Reader) [][32]byte {
	hashes := make([][32]byte, r.Len()/32)
	for i := range hashes {
		hashes[i] = r.Hash()
	}
	return hashes
}

// cut returns count hashes from first on, sharing the list's memory.
func cut(hashes [][32]byte, first uint64, count int) ([][32]byte, error) {
	if err := within(first, count, uint64(len(hashes))); err != nil {
		return nil, err
	}
	return hashes[first:][:count:count], nil
}

// memoryFiles is the folder of a log that need not outlive its process.
type memoryFiles struct {
	mu    sync.Mutex
	files map[string][]byte
}

func (m *memoryFiles) List() ([]string, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Collect(maps.Keys(m.files)), nil
}

func (m *memoryFiles) ReadFile(name string) ([]byte, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if data, ok := m.files[name]; ok {
		return data, nil
	}
	return nil, fs.ErrNotExist
}

func (m *memoryFiles) WriteFile(name string, data []byte) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.files[name] = data
	return nil
}

func (m *memoryFiles) Rename(from, to string) error {
	data, err := m.ReadFile(from)
	if err != nil {
		return err
	}
	return errors.Join(m.WriteFile(to, data), m.Remove(from))
}

func (m *memoryFiles) Remove(name string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.files, name)
	return nil
}

func (m *memoryFiles) Mend(string, bool) error { return nil }
