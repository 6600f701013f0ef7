package store

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"hash/crc32"
	"math/bits"
	"slices"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// recoveryPrefix starts the name of a recovery file. Before the journal is
// emptied, a replay saves there each frame that it could not put in its data
// file, and each write of a head whose body it could not read. An unreadable
// journal becomes a recovery file itself. The store later imports the frames
// that it lacks. So damage to the journal loses only the frames that it
// touches.

const recoveryPrefix = "salvage-"

func (f *folder) recoveryFile(id string) string { return recoveryPrefix + id + "." + f.tag }

// addRecoveryFile notes a new recovery file, and resets the backoff so that it
// is imported at the next chance.
func (j *journal) addRecoveryFile(name string) {
	if !slices.Contains(j.recoveryFiles, name) {
		j.recoveryFiles, j.importCalls, j.droppedShards = append(j.recoveryFiles, name), 0, nil
	}
}

// saveForRecovery writes frames to a recovery file. The file is named by their
// checksum, so a repeated replay makes no second file.
func (j *journal) saveForRecovery(frames []byte) error {
	if len(frames) == 0 {
		return nil
	}
	name := j.recoveryFile(fmt.Sprintf("%08x", crc32.ChecksumIEEE(frames)))
	if err := disk.Replace(j.fs, name, frames); err != nil {
		return err
	}
	j.addRecoveryFile(name)
	return nil
}

// keepAsRecoveryFile renames an unreadable journal to a recovery file, since
// the read error may be temporary, and starts an empty journal.
func (j *journal) keepAsRecoveryFile() error {
	// A journal that cannot even be opened is a fault, which the operator must hear of.
	if err := j.fs.Sync(j.journalFile); err != nil {
		return err
	}
	name := j.recoveryFile(rand.Text()[:8])
	if err := j.fs.Rename(j.journalFile, name); err != nil {
		return err
	}
	j.addRecoveryFile(name)
	j.size = 0
	j.create()
	return j.fs.SyncDir()
}

// unappliedFrames describes the items that the store has only in recovery
// files, or in a journal that it could not replay.
type unappliedFrames struct {
	missing []MissingData
	// unread names the files with unreadable bytes, which may hide any items.
	// readErr is set if a file cannot be read at all.
	unread  []string
	readErr error
}

// add records that the item in a frame of file could not be imported, and so is
// missing. Blobs are not recorded.
func (s *unappliedFrames) add(file string, n frameName, block uint64) {
	if !n.scope.isCode() {
		s.missing = append(s.missing, MissingData{Shard: n.scope.shard(), Items: []MissingItem{{n.scope.kind(), block, splitMix64(idOf(n.name))}}, Files: []string{file}})
	}
}

// unapplied returns the frames that wait to be imported from recovery files. It
// is never nil.
func (s *Store) unapplied() *unappliedFrames { return cmp.Or(s.journal.unapplied.Load(), &noUnapplied) }

var noUnapplied unappliedFrames

// importRecoveryFiles stores the frames of the recovery files, and records as
// missing those that it cannot store, or that are only in a journal not yet
// replayed. A recovery file is deleted once all of it has been read and stored.
// To back off, it acts only on the 1st, 2nd, 4th, 8th call, and so on.
func (s *Store) importRecoveryFiles() {
	j := s.journal
	names := slices.Clone(j.recoveryFiles)
	if j.replayedLate != nil {
		names = append(names, j.journalFile)
	}
	if len(names) == 0 && j.unapplied.Load() == nil {
		return
	}
	if j.importCalls++; bits.OnesCount(j.importCalls) > 1 {
		return
	}
	left := &unappliedFrames{}
	for _, name := range names {
		if s.importFile(name, left) && name != j.journalFile && disk.IgnoreMissing(s.fs.Remove(name)) == nil {
			j.recoveryFiles = slices.DeleteFunc(j.recoveryFiles, func(other string) bool { return other == name })
		}
	}
	if len(left.missing) == 0 && len(left.unread) == 0 {
		left = nil
	}
	if j.unapplied.Swap(left) != nil || left != nil {
		s.version.Add(1)
	}
}

// importFile stores each frame of one recovery file or journal that the store
// lacks, except those of dropped shards. It reports whether nothing in the file
// is still needed, and adds what it could not read or store to left.
func (s *Store) importFile(name string, left *unappliedFrames) (done bool) {
	b, stored := batch{present: map[frameName]bool{}}, true
	var bundles []frameName
	dropped := func(n frameName) bool {
		return !n.scope.isCode() && slices.ContainsFunc(s.journal.droppedShards, n.scope.shards().overlaps)
	}
	flush := func() {
		// Try twice: the first write to meet a bad sector fails, and the next
		// goes to a new file.
		commit := func() bool {
			return s.journal.replayedLate == nil && s.recoverFromFault() == nil && s.commit(&b) == nil
		}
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
		n := frameName{s.scopeOfFrame(h, body), h.name}
		if dropped(n) {
			return nil
		}
		if n.scope.needsCode() {
			bundles = append(bundles, n)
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
	bodiless := false
	importer := &frameVisitor{frame: stage, unreadable: func(w write, h head) error {
		n := frameName{w.scope, h.name}
		lacking, err := s.lacks(&b, n)
		if lacking && !dropped(n) {
			bodiless = true
			left.add(name, n, h.block)
		}
		return err
	}}
	size, err := s.sizeOf(name)
	unread := 0
	if err == nil {
		unread, err = s.eachWrite(name, size, func(w write) error { return s.eachFrameOf(w, importer) }, importer)
	}
	flush()
	for _, n := range bundles { // The bundles' blobs may have been in the damaged bytes. This check unlists any bundle that lacks one.
		_, _ = retryOnDamage(s, func() (entry, error) {
			return findIn(s, n.scope, func(t *table) (entry, error) {
				e, err := t.find(n.name)
				if err != nil {
					return e, err
				}
				return e, s.checkBlobs(t, e)
			})
		})
	}
	if err == nil && unread == 0 {
		return stored && !bodiless
	}
	left.unread = append(left.unread, name)
	if err == nil && int64(unread) >= (size-headSize)/sectorSize+1 {
		err = errUnreadable
	}
	if err != nil {
		left.readErr = fmt.Errorf("%s: %w", name, err)
	}
	return false
}

// scopeOfFrame works out the kind and shard of an intact frame from its
// contents alone, since a recovered frame may have lost the write that named
// its file.
func (s *Store) scopeOfFrame(h head, body []byte) scope {
	key := item.BundleKey(h.block)
	if key.Name != h.name {
		if h.block == 0 && new(parsedItem).parse(s.salt, body) != nil {
			return blobScope(h.name)
		}
		if key = keyOf(item.Kind(h.name[24]), h.name); key.Kind != item.Page && key.Kind != item.Tile || nameOf(key) != h.name {
			key = item.LocatorKey(h.name)
		}
	}
	return scopeOf(key.Kind, s.config.Sharding.Of(key))
}
