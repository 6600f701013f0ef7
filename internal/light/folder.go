package light

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchain/tracewell/internal/fetch"
	"github.com/larchain/tracewell/internal/history"
	"github.com/larchain/tracewell/internal/transport"
)

// The files of a state folder. Each carries a checksum or signatures, and one
// that fails them is as good as absent, so none is synced.
const (
	checkpointFile = "checkpoint"
	routesFile     = "routes"
	codeFile       = "code"
	// Bans are the union of the files with this prefix. A process writes all
	// that it knows to a new one, and only then removes those that it has read,
	// so processes need no lock to keep each other's bans.
	bansPrefix = "bans-"
	tempPrefix = "temp-"

	maxFileSize = 32 << 20
	// abandonedAfter is the age at which a temporary file's writer must have died.
	abandonedAfter = time.Hour
	// codeFresh is the age up to which the code file is good enough.
	codeFresh = 10 * time.Second
)

// Open returns a client on a new UDP socket, which keeps its state below a
// folder; or below the user's cache folder, if that is empty. Nothing in the
// folder is trusted, and other processes may use it at the same time. A folder
// that cannot be written is an error of [Client.Close] alone.
func Open(root *history.Root, stateDir string) (*Client, error) {
	conn, err := transport.Listen(":0")
	if err != nil {
		return nil, err
	}
	if stateDir == "" {
		cache, err := os.UserCacheDir()
		if err != nil {
			return New(Config{Root: root, Conn: conn}), nil //nolint:nilerr // A user without a home needs no state.
		}
		stateDir = filepath.Join(cache, "tracewell")
	}
	// Each root file has a folder of its own: the honest peers of one network
	// would look like liars to a client of another.
	name := sha256.Sum256(root.Marshal())
	f := &folder{dir: filepath.Join(stateDir, fmt.Sprintf("%x", name[:8]))}
	c := New(Config{Root: root, Conn: conn, Observer: f})
	c.folder = f
	f.load(c.fetcher)
	return c, nil
}

// keepBans saves new bans at once, so that they survive a process that is killed.
func (c *Client) keepBans() {
	if c.folder != nil {
		_ = c.folder.saveBans(c.fetcher) // Close tries again, and reports.
	}
}

// A folder keeps a fetcher's state, and observes it to learn of new bans.
type folder struct {
	fetch.Unobserved
	dir       string
	codeSound bool        // as loaded
	unsaved   atomic.Bool // bans

	mu sync.Mutex // held while bans are saved
}

func (f *folder) Banned(context.Context, transport.Contact, error) { f.unsaved.Store(true) }

// load takes in whatever is sound. The rest is written afresh on saving.
func (f *folder) load(into *fetch.Fetcher) {
	f.loadCheckpoint(into)
	f.loadBans(into)
	_ = into.LoadRoutes(f.read(routesFile))
	f.codeSound = into.LoadBlobs(f.read(codeFile)) == nil
}

func (f *folder) loadCheckpoint(into *fetch.Fetcher) {
	if saved, err := into.Anchor().Restore(f.read(checkpointFile)); err == nil {
		_ = into.Advance(saved) // Restore has just found that the two agree.
	}
}

// loadBans returns the files that it has read.
func (f *folder) loadBans(into *fetch.Fetcher) []string {
	names := f.list(bansPrefix)
	for _, name := range names {
		_ = into.LoadBans(f.read(name))
	}
	return names
}

func (f *folder) saveBans(from *fetch.Fetcher) error {
	if !f.unsaved.Swap(false) {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	merged := f.loadBans(from)
	if err := f.write(bansPrefix+rand.Text(), from.SaveBans()); err != nil {
		f.unsaved.Store(true)
		return err
	}
	for _, name := range merged {
		_ = os.Remove(filepath.Join(f.dir, name)) // Another process may have been first.
	}
	return nil
}

func (f *folder) save(from *fetch.Fetcher) error {
	for _, name := range f.list(tempPrefix) {
		if info, err := os.Lstat(filepath.Join(f.dir, name)); err == nil && time.Since(info.ModTime()) > abandonedAfter {
			_ = os.Remove(filepath.Join(f.dir, name))
		}
	}
	f.loadCheckpoint(from) // another process may have saved a newer one
	err := cmp.Or(
		f.saveBans(from),
		f.write(checkpointFile, from.Anchor().Marshal()),
		f.write(routesFile, from.SaveRoutes()),
		f.saveCode(from),
	)
	if err != nil {
		return fmt.Errorf("the client's state was not saved: %w", err)
	}
	return nil
}

// saveCode leaves a sound file as it is while it is fresh. It is by far the
// largest, and a script that runs one trace after another would pay for it each time.
func (f *folder) saveCode(from *fetch.Fetcher) error {
	info, err := os.Stat(filepath.Join(f.dir, codeFile))
	if err == nil && f.codeSound && time.Since(info.ModTime()).Abs() < codeFresh {
		return nil
	}
	return f.write(codeFile, from.SaveBlobs())
}

func (f *folder) list(prefix string) (names []string) {
	entries, _ := os.ReadDir(f.dir)
	for _, e := range entries {
		if strings.HasPrefix(e.Name(), prefix) {
			names = append(names, e.Name())
		}
	}
	return names
}

// read returns nothing for a file that is missing, huge, or would block.
func (f *folder) read(name string) []byte {
	path := filepath.Join(f.dir, name)
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() || info.Size() > maxFileSize {
		return nil
	}
	data, _ := os.ReadFile(path)
	return data
}

// write replaces a file in one step, so that no reader sees half of it.
func (f *folder) write(name string, data []byte) error {
	if err := os.MkdirAll(f.dir, 0o700); err != nil {
		return err
	}
	temp := filepath.Join(f.dir, tempPrefix+rand.Text())
	err := os.WriteFile(temp, data, 0o600)
	if err == nil {
		err = os.Rename(temp, filepath.Join(f.dir, name))
	}
	if err != nil {
		_ = os.Remove(temp)
	}
	return err
}
