// Package store keeps one peer's items in a folder of bounded size.
//
// Each shard has a file of bundles and a file of locators, and all shards
// share sixteen files of blobs. These files only grow, so dropping a shard is
// removing two files. A batch that touches many of them is made durable by one
// fsync of a journal. Indexes are on disk, and can be rebuilt from the data.
//
// Every read is checksummed. What is found damaged is forgotten, never served,
// so that repair fetches it again. What may yet be sound is a [Doubt], and is
// not deleted. docs/storage.md gives the formats.
package store

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
)

var (
	// ErrNotFound says that the store has no sound copy.
	ErrNotFound = errors.New("not stored")
	// ErrClosed is the error of a change to a closed store.
	ErrClosed = errors.New("store is closed")
)

// Config says what a store holds.
type Config struct {
	Sharding item.Sharding
	// Network is any text that identifies the chain. A folder that was filled
	// under another Network or Sharding is refused with [ErrOtherNetwork].
	Network string
	// Reserve is the room left free for the folder's other files to grow or
	// be replaced in.
	Reserve int64

	unpacked int // replaces maxUnpacked in tests
}

// A Store is safe for concurrent use. Reads never wait for writes, unless
// they meet damage.
type Store struct {
	folder
	quota     *disk.Quota
	config    Config
	minDirect int // the constant, which tests lower

	// writing is held for every change to files or tables, and guards the
	// fields that follow it.
	writing sync.Mutex
	journal *journal
	closed  bool
	// newBlobs says that blobs have been listed since bundles were last revived.
	newBlobs bool
	// unswept counts the bytes of bundles dropped, and of code left by failed writes, since blobs were last swept.
	unswept int64
	// heldBy is how things stood when the last sweep was held back, if it was.
	heldBy *Omissions
	// stretched says that the quota allows more than the capacity.
	stretched bool
	// laggards holds the tables whose indexes were furthest behind when they were last ranked.
	laggards []tableID
	// tidiedAt is the version at the last call of Tidy.
	tidiedAt uint64
	// roll has the lines of the roll's file, once rollCalled. Reading that is tried until rollDue.
	roll       []byte
	rollCalled bool
	rollDue    time.Time
	// rollStruck says that the file may still have lines of shards that were dropped.
	rollStruck bool
	// struck has the shards that were dropped before the roll could be read.
	struck []item.Shard
	// grewAt has when files were last found to have been added to by another program.
	grewAt map[tableID]time.Time

	scrubbing sync.Mutex
	scrubbed  scrubCursor

	mu     sync.RWMutex
	tables catalog
	tally
	// listErr is why the folder could not be listed when that was last tried.
	listErr error
	// awaited has the shards that fall short of the roll. Only the writer changes it.
	awaited map[item.Shard]absence
	// leaving says that those are among the doubts.
	leaving bool

	version atomic.Uint64
	damaged atomic.Uint64
}

// table returns the present state of a table, which may be empty.
func (s *Store) table(id tableID) *table {
	if t := s.lookIn(id); t != noTable {
		return t
	}
	return s.emptyTable(id)
}

// lookIn is table for a search, for which an empty table needs no names.
func (s *Store) lookIn(id tableID) *table {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.tableLocked(id)
}

func (s *Store) tableLocked(id tableID) *table { return s.tables.table(&s.folder, id) }

// troubledTables returns the tables that have omissions, in order.
func (s *Store) troubledTables() []*table { return s.inOrder(s.troubled) }

func (s *Store) inOrder(tables map[tableID]*table) []*table {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.SortedFunc(maps.Values(tables), func(a, b *table) int { return cmp.Compare(a.id, b.id) })
}

// change runs do as the only writer.
func (s *Store) change(do func() error) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.closed {
		return ErrClosed
	}
	defer s.writeIndexes()
	defer s.revive()
	defer s.endStretch()
	return do()
}

// Version returns a number that changes whenever the holdings or the doubts do. It also
// differs after a restart that finds other holdings.
func (s *Store) Version() uint64 { return s.version.Load() }

// Shards returns the shards that hold any item, in order.
func (s *Store) Shards() []item.Shard { return s.At(0).Shards() }

// Free returns the room for more items, in bytes: what both the capacity and
// the device have left. There is none during a [Store.Fault].
func (s *Store) Free() int64 {
	if s.Fault() != nil {
		return 0
	}
	return max(s.room(s.quota.Usable())-batchSize, 0)
}

// room returns what is left of a capacity once the journal is emptied, and
// room is set aside to write every index and to rewrite any file of blobs.
func (s *Store) room(capacity int64) int64 {
	s.mu.RLock()
	aside, largest := int64(s.recent)*(entrySize+1), int64(s.longest)*(entrySize+1)
	for shard := range item.Shard(blobTables) {
		largest = max(largest, s.tableLocked(tableOf(blobKind, shard)).end)
	}
	s.mu.RUnlock()
	return capacity - s.quota.Used() + s.journal.length.Load() - s.config.Reserve - aside - disk.Cost(largest)
}

// Stats describes a store at one moment.
type Stats struct {
	// Capacity, Used and Free are in bytes. Used covers the whole folder.
	// Capacity is less than was offered if the device has no room for that.
	Capacity, Used, Free int64
	Shards               int
	Bundles              Summary
	Locators             Summary
	Blobs                Summary
	// Damaged counts the items, blobs and indexes found damaged since Open.
	Damaged uint64
	Omissions
	// Over is how many bytes the folder has beyond the capacity that was offered.
	Over int64
	// WriteError is the text of [Store.Fault], or empty.
	WriteError string
}

// Stats returns the store's totals, without reading the disk.
func (s *Store) Stats() Stats {
	st := Stats{
		Capacity: s.quota.Usable(), Used: s.quota.Used(), Free: s.Free(),
		Damaged: s.damaged.Load(), Omissions: s.omissions(),
		Over: max(s.quota.Used()-s.quota.Capacity(), 0),
	}
	if err := s.Fault(); err != nil {
		st.WriteError = err.Error()
	}
	if s.unlisted() != nil {
		return st
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	st.Shards, st.Bundles, st.Locators, st.Blobs = s.shards, s.byKind[item.Bundle], s.byKind[item.Locator], s.byKind[blobKind]
	return st
}

// Close empties the journal, so that the next Open is quick. Nothing is lost
// if it is never called.
func (s *Store) Close() error {
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.closed {
		return nil
	}
	s.closed = true
	defer s.saveRoll()
	return s.settle()
}
