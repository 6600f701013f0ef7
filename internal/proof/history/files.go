package history

import (
	"context"
	"fmt"
	"io/fs"
	"sync"

	"github.com/larchain/tracewell/internal/base/codec"
)

// Files is the folder in which a [Log] is kept. Nothing read from it is trusted.
type Files interface {
	ReadFile(name string) ([]byte, error)
	// WriteFile replaces a file in one step, and returns once that is durable.
	WriteFile(name string, data []byte) error
}

// Each file starts with fileVersion.
const (
	fileVersion = 1
	tipFile     = "history.tip"   // the checkpoint, then the recent header hashes
	rootsFile   = "history.roots" // the epoch roots, perhaps more than the tip needs
)

// epochFile holds the header hashes of one closed epoch.
func epochFile(index uint64) string { return fmt.Sprintf("history.%d", index) }

// OpenLog returns the log that files hold. If they are missing, damaged, older
// than the pin or of another chain, the log is empty and must catch up again.
func OpenLog(root *Root, files Files) *Log {
	l := &Log{pin: root.Anchor(), files: files, syncing: make(chan struct{}, 1)}
	l.state.Store(&state{anchor: l.pin, replaced: make(chan struct{})})
	if tip, err := files.ReadFile(tipFile); err == nil && l.Pull(context.Background(), newSavedFeed(files, tip)) == nil {
		l.saved = l.Size()
	}
	return l
}

// Sync returns once all that the log has accepted would survive a power loss.
// A receipt for an item is worth nothing without it.
func (l *Log) Sync() error {
	need := l.Size()
	l.syncing <- struct{}{}
	defer func() { <-l.syncing }()
	s := l.state.Load()
	for index, headers := range l.shelf.pending() {
		if err := l.write(epochFile(index), nil, headers); err != nil {
			return err
		}
		l.shelf.saved(index)
	}
	if need <= l.saved {
		return nil
	}
	if s.roots.leaves > l.saved/EpochSize {
		roots, _ := s.epochRoots(0, int(s.roots.leaves))
		if err := l.write(rootsFile, nil, roots); err != nil {
			return err
		}
	}
	if err := l.write(tipFile, codec.AppendBytes(nil, s.anchor.Marshal()), s.closed.headers, s.open.headers); err != nil {
		return err
	}
	l.saved = s.size()
	return nil
}

func (l *Log) write(name string, head []byte, lists ...[][32]byte) error {
	b := append([]byte{fileVersion}, head...)
	for _, list := range lists {
		b = AppendHashes(b, list)
	}
	if err := l.files.WriteFile(name, b); err != nil {
		return fmt.Errorf("saving history: %w", err)
	}
	return nil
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

func fileReader(b []byte) *codec.Reader {
	r := codec.NewReader(b)
	if r.Byte() != fileVersion {
		r.Fail("unknown version")
	}
	return r
}

// readHashes returns the hashes in a file, or none if it cannot be read.
func readHashes(files Files, name string) [][32]byte {
	b, err := files.ReadFile(name)
	if err != nil {
		return nil
	}
	return ReadHashes(fileReader(b))
}

// A savedFeed offers a folder's files to the same checks as any other feed.
type savedFeed struct {
	files      Files
	checkpoint []byte
	first      uint64 // the block of recent[0]
	recent     [][32]byte
}

func newSavedFeed(files Files, tip []byte) *savedFeed {
	r := fileReader(tip)
	f := &savedFeed{files: files, checkpoint: r.Bytes(), recent: ReadHashes(r)}
	if o, err := decode(f.checkpoint, formCheckpoint, 0); err == nil {
		f.first = recentStart(o.size)
	}
	return f
}

func (f *savedFeed) Checkpoint(context.Context) ([]byte, error) { return f.checkpoint, nil }

func (f *savedFeed) EpochRoots(_ context.Context, first uint64, count int) ([][32]byte, error) {
	return cut(readHashes(f.files, rootsFile), first, count)
}

func (f *savedFeed) HeaderHashes(_ context.Context, first uint64, count int) ([][32]byte, error) {
	return cut(f.recent, first-f.first, count)
}

// cut returns count hashes from first on, sharing the list's memory.
func cut(hashes [][32]byte, first uint64, count int) ([][32]byte, error) {
	if err := within(first, count, uint64(len(hashes))); err != nil {
		return nil, err
	}
	return hashes[first:][:count:count], nil
}

// memoryFiles is the folder of a log that need not outlive its process.
type memoryFiles struct{ files sync.Map }

func (m *memoryFiles) ReadFile(name string) ([]byte, error) {
	if data, ok := m.files.Load(name); ok {
		return data.([]byte), nil
	}
	return nil, fs.ErrNotExist
}

func (m *memoryFiles) WriteFile(name string, data []byte) error {
	m.files.Store(name, data)
	return nil
}
