// Package fetch gets verified items from untrusted peers.
//
// It asks all the likely holders of an item at once, reads from the first to
// answer, and moves the rest of the work to others whenever that would finish
// sooner, which covers slow, stalled and dripping holders with one rule. Parts
// are checked in order as they come. The sender of a wrong one is banned, and
// nobody else is: silence, a reset, "busy" and "behind" are not lies.
package fetch

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchain/tracewell/internal/history"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/routing"
	"github.com/larchain/tracewell/internal/transport"
)

// Why an item was not fetched. A fetch can also end with history.ErrConflict,
// history.ErrBeyondPin or item.ErrUnsupported.
var (
	// ErrNotFound means that the peers who should hold the item say that they do not.
	ErrNotFound = errors.New("no peer has it")
	// ErrUnavailable means that nobody delivered the item in time. It also
	// matches item.ErrInvalid if all who offered to do so lied.
	ErrUnavailable = errors.New("no peer delivered it")
	// ErrBanned means that a call was not made, or its reply not used, because the peer has lied.
	ErrBanned = errors.New("peer is banned")
)

// Config sets up a [Fetcher].
type Config struct {
	Root     *history.Root
	Endpoint *transport.Endpoint
	Verifier item.Verifier
	// Table is the table of a node that keeps one fresh itself. Without it,
	// the Fetcher keeps its own, and a cache of blobs, as a light client needs.
	Table *routing.Table
	// Log is the node's history, if it keeps one. Items are then asked for
	// against its checkpoint. [Fetcher.Items] needs it.
	Log *history.Log
	// Observer, if not nil, is told what the Fetcher does.
	Observer Observer
}

// A Fetcher is safe for concurrent use. It sends nothing while no call is made.
type Fetcher struct {
	cfg       Config
	table     *routing.Table
	directory *directory // nil if the table is not the Fetcher's own
	blobs     *BlobCache
	guides    guides
	bans      *bans
	intros    *introductions
	line      *line
	transfers atomic.Int32  // fetches that are reading a long reply
	checking  chan struct{} // has a value for each item of a batch or an audit that is being verified

	mu     sync.Mutex
	anchor history.Anchor
}

// New returns a Fetcher that knows only the root file.
func New(cfg Config) *Fetcher {
	if cfg.Observer == nil {
		cfg.Observer = Unobserved{}
	}
	f := &Fetcher{cfg: cfg, table: cfg.Table, anchor: cfg.Root.Anchor(), bans: newBans(), blobs: NewBlobCache(0)}
	f.intros, f.line = newIntroductions(), newLine()
	f.checking = make(chan struct{}, parallelChecks)
	if cfg.Table == nil {
		f.table = routing.NewTable(0, cfg.Root.Hosts)
		f.directory = newDirectory(f)
		f.blobs = NewBlobCache(clientBlobCache)
	}
	return f
}

// Close waits for the upkeep that follows a fetch. It does not close the endpoint.
func (f *Fetcher) Close() {
	defer f.bans.close()
	if f.directory != nil {
		f.directory.close()
	}
}

// Table returns the peers that the Fetcher knows of.
func (f *Fetcher) Table() *routing.Table { return f.table }

// Anchor returns the newest checkpoint accepted.
func (f *Fetcher) Anchor() history.Anchor {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.cfg.Log != nil {
		if a := f.cfg.Log.Anchor(); a.Size() > f.anchor.Size() {
			f.anchor = a
		}
	}
	return f.anchor
}

// Advance accepts a checkpoint if it is newer. It fails with history.ErrConflict.
func (f *Fetcher) Advance(a history.Anchor) (err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.anchor, err = f.anchor.Newer(a)
	return err
}

// A Want names the first parts of an item.
type Want struct {
	Key item.Key
	// Parts is how many, the head included. Zero, or more than there are, means all.
	Parts int
	// Upkeep marks a read that serves no client: see wire.Read.
	Upkeep bool
	// ForCache marks a read that fills a cache: see wire.Read. It is not worth a wide
	// search, so it asks only the likely holders, and gives up once none offers the item.
	ForCache bool
	// Allowance, if not nil, returns how long [Fetcher.From] may take while so many bytes
	// have come. Past that it fails with context.DeadlineExceeded. It must not fall as they grow.
	Allowance func(received int64) time.Duration
}

// A Result is the verified first parts of an item.
type Result struct {
	Header history.Proven
	// Check has been fed Parts.
	Check item.Check
	Parts []item.Part
	// From sent the head.
	From transport.Contact
}

// Get finds the holders of an item and reads it. It keeps trying until ctx
// ends, unless the item seems not to exist.
func (f *Fetcher) Get(ctx context.Context, want Want) (Result, error) {
	r := newRun(ctx, f, want)
	if f.directory != nil {
		if r.starved = starved(); !r.starved {
			r.ticket = f.intros.ticket(want.Key, r.start)
		}
	}
	r.search = newSearch(r)
	r.search.startRound(r.start)
	if f.directory != nil {
		f.directory.beforeFetch(r)
	}
	result, err := r.loop()
	if f.directory != nil {
		f.directory.afterFetch(want.Key, r.search)
	}
	if err == nil && want.Key.Kind == item.Locator && r.ticket.id != 0 {
		f.intros.located(result.Header.Number(), r.ticket)
	}
	return result, err
}

// From reads from one peer alone. Its error is ErrNotFound, item.ErrInvalid,
// history.ErrBehind, ErrBanned, one of the transport's, or that of ctx.
func (f *Fetcher) From(ctx context.Context, holder transport.Contact, want Want) (Result, error) {
	r := newRun(ctx, f, want)
	r.probe(holder)
	return r.loop()
}

// Timing says where the time of one fetch went. Times count from its start.
type Timing struct {
	// Found is when the first holder answered, and FirstByte when parts began to come.
	Found, FirstByte, Done time.Duration
	// Verifying is the time spent on checks, which overlaps the transfer.
	Verifying time.Duration
	// Probes counts the peers asked, and Transfers the long replies started.
	Probes, Transfers int
	// Bytes counts what came in replies with parts, wanted or not.
	Bytes int
}
