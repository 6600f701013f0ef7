package store

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"hash/crc32"
	"math/bits"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// Before a journal is emptied, the frames of items and blobs that a replay could
// not put in place are saved in a file of salvage. So is the write of a head whose
// body could not be read. A journal that could not be read becomes such a file
// itself. The store then adopts the frames that it lacks.
// So damage to the journal costs only the frames that it touches.

const salvagePrefix = "salvage-"

func (f *folder) salvageFile(id string) string { return salvagePrefix + id + "." + f.tag }

func (j *journal) addSalvage(name string) {
	if !slices.Contains(j.salvaged, name) {
		j.salvaged, j.adoptions, j.disowned = append(j.salvaged, name), 0, nil
	}
}

// salvage saves frames. If it must do so again, that makes no second file.
func (j *journal) salvage(frames []byte) error {
	if len(frames) == 0 {
		return nil
	}
	name := j.salvageFile(fmt.Sprintf("%08x", crc32.ChecksumIEEE(frames)))
	if err := disk.Replace(j.fs, name, frames); err != nil {
		return err
	}
	j.addSalvage(name)
	return nil
}

// salvageWhole makes a file of salvage of the journal, since a read error may pass.
func (j *journal) salvageWhole() error {
	// A journal that cannot even be opened is a fault, which the operator must hear of.
	if err := j.fs.Sync(j.journalFile); err != nil {
		return err
	}
	name := j.salvageFile(rand.Text()[:8])
	if err := j.fs.Rename(j.journalFile, name); err != nil {
		return err
	}
	j.addSalvage(name)
	j.size = 0
	j.create()
	return j.fs.SyncDir()
}

// Strays are what a store has only in its salvage, or in a journal that it could not replay.
type strays struct {
	items map[item.Shard][]Missing
	// files names those that have a shard's items.
	files map[item.Shard][]string
	// unread names those that have unread bytes, which may be any items, and readErr says that one gives none at all.
	unread  []string
	readErr error
	// unreadSince is since when the disk has refused such bytes, or the body of an item, or is zero.
	unreadSince time.Time
}

// add notes a frame of a file, unless it is a blob's.
func (s *strays) add(file string, n frameName, block uint64) {
	if shard := n.table.shard(); !n.table.isCode() {
		s.items[shard] = append(s.items[shard], Missing{n.table.kind(), block, scramble(idOf(n.name))})
		s.files[shard] = slices.Compact(append(s.files[shard], file))
	}
}

func (s *Store) strays() *strays { return cmp.Or(s.journal.strays.Load(), &noStrays) }

var noStrays strays

// adopt stores the strays, or notes those that it cannot. A file of salvage is kept until all
// of it has been read and stored. It is tried again after twice as many calls each time.
func (s *Store) adopt() {
	j := s.journal
	names := slices.Clone(j.salvaged)
	if j.late != nil {
		names = append(names, j.journalFile)
	}
	if len(names) == 0 && j.strays.Load() == nil {
		return
	}
	if j.adoptions++; bits.OnesCount(j.adoptions) > 1 {
		return
	}
	left := &strays{items: map[item.Shard][]Missing{}, files: map[item.Shard][]string{}}
	for _, name := range names {
		if s.adoptFile(name, left) && name != j.journalFile && disk.IgnoreMissing(s.fs.Remove(name)) == nil {
			j.salvaged = slices.DeleteFunc(j.salvaged, func(other string) bool { return other == name })
		}
	}
	if len(left.items) == 0 && len(left.unread) == 0 {
		left = nil
	}
	if j.strays.Swap(left) != nil || left != nil {
		s.version.Add(1)
	}
}

// adoptFile reports whether the store has, or has disowned, all that a file holds. It adds what it has not to left.
func (s *Store) adoptFile(name string, left *strays) (done bool) {
	b, stored := batch{sound: map[frameName]bool{}}, true
	bundles := map[tableID]bool{}
	disowned := func(n frameName) bool {
		return !n.table.isCode() && slices.Contains(s.journal.disowned, n.table.shard())
	}
	flush := func() {
		// The first write to meet a bad sector fails, and the next goes round it.
		commit := func() bool { return s.journal.late == nil && s.recover() == nil && s.commit(&b) == nil }
		if len(b.frames) > 0 && stored && !commit() {
			stored = commit()
		}
		for _, f := range b.frames {
			if !stored {
				left.add(name, f.frameName, f.block)
			}
		}
		b.frames, b.size = nil, 0
	}
	stage := func(h head, body []byte) error {
		n := frameName{s.homeOf(h, body), h.name}
		if disowned(n) {
			return nil
		}
		if n.table.needsCode() {
			bundles[n.table] = true
		}
		if lacking, err := s.lacks(&b, n); !lacking {
			return err
		}
		body = slices.Clone(body)
		b.add(n, h.block, len(body), func(frame []byte) []byte { return append(frame, body...) })
		if b.size >= batchSize {
			flush()
		}
		return nil
	}
	bodiless, unreadSince := false, cmp.Or(s.strays().unreadSince, time.Now())
	adopter := &finder{frame: stage, unread: func(w write, h head) error {
		n := frameName{w.table, h.name}
		lacking, err := s.lacks(&b, n)
		if lacking && !disowned(n) {
			bodiless, left.unreadSince = true, unreadSince
			left.add(name, n, h.block)
		}
		return err
	}}
	size, err := s.sizeOf(name)
	unread := 0
	if err == nil {
		unread, err = s.eachWrite(name, size, func(w write) error { return s.eachFrameOf(w, adopter) }, adopter)
	}
	flush()
	for id := range bundles {
		_ = s.strand(id) // Their code may have been in the damage. A read finds that out too.
	}
	if err == nil && unread == 0 {
		return stored && !bodiless
	}
	left.unread, left.unreadSince = append(left.unread, name), unreadSince
	if err == nil && int64(unread) >= (size-headSize)/sectorSize+1 {
		err = errUnreadable
	}
	if err != nil {
		left.readErr = fmt.Errorf("%s: %w", name, err)
	}
	return false
}

// homeOf returns the table in which a sound frame belongs.
func (s *Store) homeOf(h head, body []byte) tableID {
	key := item.BundleKey(h.block)
	if key.Name != h.name {
		if h.block == 0 && new(parsed).parse(s.salt, body) != nil {
			return blobTable(h.name)
		}
		if key = keyOf(item.Kind(h.name[24]), h.name); !namesKind(key.Kind) || nameOf(key) != h.name {
			key = item.LocatorKey(h.name)
		}
	}
	return tableOf(key.Kind, s.config.Sharding.Of(key))
}
