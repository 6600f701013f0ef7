package light

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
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
	// Most bans outlast a root file, but none is taken to another network: the
	// honest peers of one would look like liars to a client of the other.
	f := &folder{own: subfolder(stateDir, root.Marshal()), chain: subfolder(stateDir, []byte(root.Network()))}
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
	own, chain dir
	codeSound  bool        // as loaded
	unsaved    atomic.Bool // bans

	mu sync.Mutex // held while bans are saved
}

func (f *folder) Banned(context.Context, transport.Contact, error) { f.unsaved.Store(true) }

// load takes in whatever is sound. The rest is written afresh on saving.
func (f *folder) load(into *fetch.Fetcher) {
	f.loadCheckpoint(into)
	loadBans(f.chain, fetch.ThisChain, into)
	loadBans(f.own, fetch.ThisRoot, into)
	_ = into.LoadRoutes(f.own.read(routesFile))
	f.codeSound = into.LoadBlobs(f.own.read(codeFile)) == nil
}

func (f *folder) loadCheckpoint(into *fetch.Fetcher) {
	if saved, err := into.Anchor().Restore(f.own.read(checkpointFile)); err == nil {
		_ = into.Advance(saved) // Restore has just found that the two agree.
	}
}

// loadBans returns the files that it has read.
func loadBans(d dir, scope fetch.Scope, into *fetch.Fetcher) []string {
	names := d.list(bansPrefix)
	for _, name := range names {
		_ = into.LoadBans(scope, d.read(name))
	}
	return names
}

func (f *folder) saveBans(from *fetch.Fetcher) error {
	if !f.unsaved.Swap(false) {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	err := cmp.Or(mergeBans(f.chain, fetch.ThisChain, from), mergeBans(f.own, fetch.ThisRoot, from))
	if err != nil {
		f.unsaved.Store(true)
	}
	return err
}

func mergeBans(d dir, scope fetch.Scope, from *fetch.Fetcher) error {
	merged := loadBans(d, scope, from)
	if err := d.write(bansPrefix+rand.Text(), from.SaveBans(scope)); err != nil {
		return err
	}
	for _, name := range merged {
		_ = os.Remove(d.path(name)) // Another process may have been first.
	}
	return nil
}

func (f *folder) save(from *fetch.Fetcher) error {
	f.own.tidy()
	f.chain.tidy()
	f.loadCheckpoint(from) // another process may have saved a newer one
	err := cmp.Or(
		f.saveBans(from),
		f.own.write(checkpointFile, from.Anchor().Marshal()),
		f.own.write(routesFile, from.SaveRoutes()),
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
	info, err := os.Stat(f.own.path(codeFile))
	if err == nil && f.codeSound && time.Since(info.ModTime()).Abs() < codeFresh {
		return nil
	}
	return f.own.write(codeFile, from.SaveBlobs())
}
