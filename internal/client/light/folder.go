package light

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"log"
	mathrand "math/rand/v2"
	"os"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/occupant"
	"github.com/larchain/tracewell/internal/base/panics"
	"github.com/larchain/tracewell/internal/chains"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
)

// The files of a state folder. Each carries a checksum or signatures, and one
// that fails them is as good as absent, so only bans are synced.
const (
	checkpointFile = "checkpoint"
	routesFile     = "routes"
	codeFile       = "code"
	keyFile        = "key"
	// Bans are the union of the files with this prefix. A process writes all
	// that it knows to a new one, and only then removes those that it has read,
	// so processes need no lock to keep each other's bans.
	bansPrefix = "bans-"

	// codeFresh is the age up to which the code file is good enough.
	codeFresh = 10 * time.Second
	// routesFresh is the same for the routes, of which a minute outdates one in 400.
	routesFresh = time.Minute
	// settleTime is how long after a request the table has taken in what that set off.
	settleTime = 3 * time.Second
)

// Open returns a client on a new UDP socket, which keeps its state below a
// folder; or below the user's cache folder, if that is empty. Nothing in the
// folder is trusted, and other processes may use it at the same time. A folder
// that cannot be written, or that has stalled, is an error of [Client.Close] alone. That of another kind of program is refused.
//
// The client also joins through the peers in bootstrap, given as HOST:PORT.
func Open(root *history.Root, stateDir string, bootstrap ...string) (*Client, error) {
	if _, err := chains.Of(root); err != nil {
		return nil, err
	}
	joining, err := root.WithBootstrap(bootstrap...)
	if err != nil {
		return nil, err
	}
	stateDir = orCache(stateDir)
	// No ban for wrong data is taken to another network: the honest peers of one
	// would look like liars to a client of the other. A ban for a false history
	// proof is taken to another pin only once the two are shown to be of one history.
	f := &folder{
		own: subfolder(stateDir, root.Identity()), banDirs: banDirsOf(stateDir, root),
		bootstrap: joining.Bootstrap, root: root, pinned: root.Anchor(), timeout: requestTimeout,
	}
	opening, cancel := context.WithTimeout(context.Background(), openTimeout)
	defer cancel()
	c := Config{Root: joining}
	var checking *job
	if stateDir != "" { // A user without a home needs no state.
		saved := make(chan ed25519.PrivateKey, 1)
		checking = inBackground(func() error {
			saved <- f.loadKey()
			if err := occupant.Check(stateDir, occupant.Client); errors.Is(err, occupant.ErrTaken) {
				return err
			}
			return nil
		})
		if err := checking.await(opening); errors.Is(err, occupant.ErrTaken) {
			return nil, err
		}
		select {
		case f.key = <-saved:
		default:
			f.key = newKey()
		}
	}
	if c.Conn, err = transport.Listen(":0"); err != nil {
		return nil, err
	}
	if stateDir == "" {
		return New(c), nil
	}
	c.Key = f.key
	client := New(c)
	client.folder = f
	f.begin(opening, checking, client.fetcher)
	return client, nil
}

// StatePath returns where the client's user may keep a file that belongs to its network, or "" if nothing is kept. The folder may not exist yet.
func (c *Client) StatePath(name string) string {
	if c.folder == nil {
		return ""
	}
	return c.folder.network().path(name)
}

// Join learns and saves the addresses of some peers, before any request needs
// them. A client that runs for long can then lose its bootstrap peers at any time.
func (c *Client) Join(ctx context.Context) {
	const peers = 32
	if c.folder != nil {
		table, native := c.fetcher.Table(), routing.Native{Caller: c.fetcher, Network: c.folder.root.Mark()}
		if bug := panics.Catch(func() error {
			table.Merge(wire.Slice{}, routing.Lookup(ctx, native, table, c.folder.bootstrap, mathrand.Uint64(), peers))
			return nil
		}); bug != nil {
			log.Print(bug) // Requests find peers for themselves.
		}
		_ = c.folder.keep(c.fetcher).await(ctx) // Close meets any failure again.
	}
}

// A folder keeps a fetcher's state.
type folder struct {
	pinned history.Anchor // the root file's
	root   *history.Root

	// own is for one root file.
	own dir
	banDirs
	// As loaded, the code file was sound, and own had bans.
	codeSound, unmoved bool
	bootstrap          []string
	key                ed25519.PrivateKey

	timeout      time.Duration // of a request, for the save that it has set off
	loading      *job          // which the others follow
	adopting     *job
	stopAdopting context.CancelFunc

	mu          sync.Mutex // for the rest. It is never held while the disk is used.
	bansVersion uint64     // as saved
	checkpoint  uint64     // its size, as saved
	routes      struct {   // as saved
		version uint64
		peers   int
		at      time.Time
	}
	saving   *job        // nil unless the news are being saved
	more     bool        // has been learnt meanwhile
	settling *time.Timer // nil unless a save is pending
	closed   bool
}

// load takes in whatever is sound. The rest is written afresh on saving.
func (f *folder) load(into *fetch.Fetcher) {
	f.loadCheckpoint(into)
	f.noteCheckpoint(into.Anchor())
	// Other processes move bans from each of these folders to the next.
	unmoved := loadBans(f.own, fetch.ThisRoot, into) // where version 1 of the bans was kept
	loadBans(f.pin, fetch.ThisRoot, into)
	loadBans(f.chain, fetch.ThisChain, into)
	f.loadTwinsBans(into)
	_ = into.LoadRoutes(f.routesDir().read(routesFile))
	f.noteRoutes(into.Table())
	f.codeSound = into.LoadBlobs(f.own.read(codeFile)) == nil
	f.unmoved = len(unmoved) > 0
}

// routesDir returns where the routes and the key are. They are the network's, but earlier releases saved them for one root file.
func (f *folder) routesDir() dir {
	if _, err := os.Stat(f.network().path(routesFile)); err != nil {
		return f.own
	}
	return f.network()
}

// network returns the folder that no other network shares. Without attesters, only the pin tells two of one chain ID apart.
func (f *folder) network() dir {
	if len(f.root.Attesters()) == 0 {
		return f.pin
	}
	return f.chain
}

const keyVersion = 1

// loadKey takes the key under which peers keep the client's tokens, or else makes one.
// Once those have expired, the old key would only let peers recognise the client.
func (f *folder) loadKey() ed25519.PrivateKey {
	d := f.routesDir()
	saved := d.read(keyFile)
	if info, err := os.Stat(d.path(keyFile)); err == nil && time.Since(info.ModTime()) < transport.TokenLife && len(saved) == 1+ed25519.SeedSize && saved[0] == keyVersion {
		return ed25519.NewKeyFromSeed(saved[1:])
	}
	return newKey()
}

func newKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil) // the system's source of randomness never fails
	return key
}

func (f *folder) saveRoutes(from *fetch.Fetcher) error {
	if from.Table().Len() == 0 { // it would hide the peers that others have saved
		return nil
	}
	return cmp.Or(f.network().write(routesFile, from.SaveRoutes()), f.network().write(keyFile, append([]byte{keyVersion}, f.key.Seed()...)))
}

func (f *folder) noteRoutes(t *routing.Table) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.routes.version, f.routes.peers, f.routes.at = t.Version(), t.Len(), time.Now()
}

func (f *folder) loadCheckpoint(into *fetch.Fetcher) {
	if saved, err := into.Anchor().Restore(f.own.read(checkpointFile)); err == nil {
		_ = into.Advance(saved) // Restore has just found that the two agree.
	}
}

// loadBans returns the files that it has taken in. One that another process merges
// meanwhile is gone only once its successor is there, so it looks until nothing is new.
func loadBans(d dir, scope fetch.Scope, into *fetch.Fetcher) (loaded []string) {
	tried := map[string]bool{}
	for again := true; again; {
		again = false
		for _, name := range d.list(bansPrefix) {
			if tried[name] {
				continue
			}
			if tried[name], again = true, true; into.LoadBans(scope, d.read(name)) == nil {
				loaded = append(loaded, name)
			}
		}
	}
	return loaded
}

// newBans reports whether there are bans to save, and their version.
func (f *folder) newBans(from *fetch.Fetcher) (version uint64, unsaved bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	version = from.BansVersion()
	return version, version != f.bansVersion
}

func (f *folder) saveBans(from *fetch.Fetcher) error {
	version, unsaved := f.newBans(from)
	if !unsaved {
		return nil
	}
	err := cmp.Or(mergeBans(f.chain, fetch.ThisChain, from), f.savePinnedBans(from), f.tellTwins(from))
	if err == nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.bansVersion = version
	}
	return err
}

func (f *folder) saveCheckpoint(from *fetch.Fetcher) error {
	f.loadCheckpoint(from) // another process may have saved a newer one
	return f.own.write(checkpointFile, from.Anchor().Marshal())
}

func mergeBans(d dir, scope fetch.Scope, from *fetch.Fetcher) error {
	merged := loadBans(d, scope, from)
	if err := d.publish(bansPrefix+rand.Text(), from.SaveBans(scope)); err != nil {
		return err
	}
	for _, name := range merged {
		_ = os.Remove(d.path(name)) // Another process may have been first.
	}
	return nil
}

// save saves everything.
func (f *folder) save(from *fetch.Fetcher) error {
	f.own.tidy()
	f.pin.tidy()
	f.chain.tidy()
	f.twins.tidy()
	return cmp.Or(f.saveBans(from), f.tellTwins(from), f.saveCheckpoint(from), f.saveRoutes(from), f.saveCode(from))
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
