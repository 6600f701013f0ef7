package store

import (
	"errors"
	"slices"

	"github.com/larchain/tracewell/internal/proof/item"
)

// rescan reads again every part of a table's file that the table does not list,
// and lists the frames that are now usable. It also compares the table with the
// manifest.
func (s *Store) rescan(id fileID) error {
	return s.retryOnDamage(func() error { return s.rescanAndPublish(s.table(id)) })
}

// relistRecoverable rescans the tables with an unlisted frame that has just
// become useful: a duplicate whose listed copy was found damaged, or a bundle
// whose missing blob is back. Without this, one damaged byte in a popular
// contract would lose every bundle that uses it.
func (s *Store) relistRecoverable() {
	for ; len(s.withDuplicate) > 0; s.withDuplicate = s.withDuplicate[1:] {
		if s.lookup(s.withDuplicate[0]) != noTable {
			_ = s.rescan(s.withDuplicate[0]) // If this fails, the next scrub rescans it.
		}
	}
	if !s.newBlobs {
		return
	}
	s.newBlobs = false
	for _, t := range s.tablesWithProblems() {
		back := func(o unlistedRange) bool {
			if o.reason != blobMissing || o.missingBlob == nil {
				return false
			}
			listed, err := s.hasBlob(t.id.shardOf(o.entry), *o.missingBlob)
			return listed || err != nil
		}
		if slices.ContainsFunc(t.unlisted, back) && s.rescan(t.id) != nil {
			s.newBlobs = true // Try again after the next change.
		}
	}
}

// A rescanner holds the state of one [Store.rescan].
type rescanner struct {
	*table
	store *Store
	// all has the table, and then the tables that overlap it.
	all []*table
	// replayPending says that the journal may still restore corrupt bytes, so
	// they count as unreadable and not as lost.
	replayPending bool
	// found has the entries to list, by id. stillUnlisted has the ranges that
	// stay unlisted.
	found         map[uint64][]entry
	stillUnlisted []unlistedRange
	// listed holds the entries that the table had.
	listed []entry
}

// rescanAndPublish rescans t, and publishes its next state: with the usable
// frames listed, the rest recorded as unlisted ranges, and the missing items
// worked out again. An item that an overlapping table lists is not missing.
func (s *Store) rescanAndPublish(t *table) error {
	others := slices.DeleteFunc(s.overlapping(t.id), func(other *table) bool { return slices.Contains(s.rebuilding, other.id) })
	r := rescanner{table: t, store: s, all: append([]*table{t}, others...), replayPending: s.journal.needsReplay && s.journal.unsynced[t.id], found: map[uint64][]entry{}}
	if err := r.run(); err != nil {
		return err
	}
	var found []entry
	for _, entries := range r.found {
		found = append(found, entries...)
	}
	slices.SortFunc(found, byOffset)
	next := t.with(found, t.end)
	next.unlisted = r.stillUnlisted
	next.indexStale = t.indexStale || len(found) > 0 || !slices.EqualFunc(next.unlistedForIndex(), t.unlistedForIndex(), sameUnlisted)
	s.scheduleRescan(next)
	s.reconcileManifest(next, slices.Concat(r.listed, found))
	for _, other := range r.all[1:] {
		elsewhere, err := other.entries(t.id.shards())
		if err != nil {
			return err
		}
		next.missing = next.missing.Minus(next.positions(elsewhere...))
	}

	before := s.table(t.id)
	s.publishAdded(next, found)
	s.newBlobs = s.newBlobs || t.id.isCode() && len(found) > 0
	if next.total != before.total || !slices.Equal(next.missing, before.missing) || !slices.EqualFunc(next.unlisted, before.unlisted, sameUnlisted) {
		s.version.Add(1)
	}
	return nil
}

// reconcileManifest adds an unpublished table's items to the manifest, and then
// sets t.missing to the manifest's items that are not among listed, which is
// all of t's entries. It also sets t.damaged.
func (s *Store) reconcileManifest(t *table, listed []entry) {
	held, known, readable := s.manifest.get(t.id), slices.Clip(listed), t.total.Bytes
	for i, o := range t.unlisted {
		if !o.isUnreadable() {
			readable += int64(o.size)
		}
		if o.reason < duplicate {
			known = append(known, o.entry)
		}
		// The manifest has seen every write to a file that has a generation, so
		// it names every bundle that a gap there can hide.
		t.unlisted[i].inManifest = t.id.kind() == item.Bundle && t.id.gen != 0 && o.end() <= held.size
	}
	held.items = held.items.Union(t.positions(known...))
	s.manifest.set(t.id, held)
	t.damaged, t.missing = readable < t.end, held.items.Minus(t.positions(listed...))
}

// sameUnlisted reports whether two ranges have the same entry and reason, by
// which a rescan tells if it has changed anything.
func sameUnlisted(a, b unlistedRange) bool {
	return a.entry == b.entry && a.reason == b.reason
}

// run classifies each known unlisted frame again, and then scans the rest of
// the unlisted bytes for frames.
func (r *rescanner) run() error {
	for _, o := range r.unlisted {
		if o.reason == padding {
			r.stillUnlisted = append(r.stillUnlisted, o)
		} else if o.reason != unreadableGap {
			if err := r.classifyFrame(o, o.reason == blobMissing); ignoreCorrupt(err) != nil {
				return err
			}
		}
	}
	holes, err := r.holes()
	if err != nil {
		return err
	}
	for _, hole := range holes {
		if err := r.scanHole(hole); err != nil {
			return err
		}
	}
	slices.SortFunc(r.stillUnlisted, func(a, b unlistedRange) int { return byOffset(a.entry, b.entry) })
	return nil
}

// classifyFrame decides whether a frame can be listed, and adds it to r.found
// if so. A frame that is a duplicate, is unreadable or lacks a blob goes in
// r.stillUnlisted, and a corrupt frame is discarded. checked says that the body
// need not be read again. It returns any error from reading the frame.
func (r *rescanner) classifyFrame(o unlistedRange, checked bool) error {
	copied, err := r.hasCopy(o.entry, r.all)
	if err != nil {
		return err
	}
	copied = copied || slices.ContainsFunc(r.found[o.id], func(e entry) bool { return r.isCopy(tableEntry{e, r.table}, o.entry) })
	if !checked {
		_, err = r.checkBody(o.entry)
	}
	var missing *item.BlobHash
	if err == nil && !copied && r.id.needsCode() {
		missing, err = r.findMissingBlob(o)
	}
	if d, damaged := errors.AsType[*damage](err); damaged && d.location == (location{r.id, o.entry}) {
		if !d.unreadable && !r.replayPending {
			return errCorrupt
		}
		err = errUnreadable
	} else if err != nil {
		return err
	}
	switch {
	case copied:
		r.stillUnlisted = append(r.stillUnlisted, unlistedRange{entry: o.entry, reason: duplicate})
	case err != nil:
		r.stillUnlisted = append(r.stillUnlisted, unlistedRange{entry: o.entry, reason: unreadableFrame})
	case missing != nil:
		r.stillUnlisted = append(r.stillUnlisted, unlistedRange{entry: o.entry, reason: blobMissing, missingBlob: missing})
	default:
		r.found[o.id] = append(r.found[o.id], o.entry)
	}
	return err
}

// hasCopy reports whether any of tables lists an intact copy of the item at t's
// entry e. It reads that copy in full, since e may be deleted as its duplicate.
func (t *table) hasCopy(e entry, tables []*table) (bool, error) {
	shard := t.id.shardOf(e)
	for _, in := range tables {
		if !in.id.shards().has(shard) {
			continue
		}
		var twin entry
		err := in.eachLike(entry{id: e.id, slot: uint8(shard - in.id.shard())}, func(other entry) bool {
			if t.isCopy(tableEntry{other, in}, e) {
				twin = other
			}
			return twin == entry{}
		})
		if err != nil {
			return false, err
		} else if twin != (entry{}) {
			_, err = in.checkBody(twin)
			return err == nil, asIndexDamage(err)
		}
	}
	return false, nil
}

// isCopy reports whether two frames that share an id hold the same item. It
// compares their blocks, and their full names if both heads can be read.
func (t *table) isCopy(a tableEntry, b entry) bool {
	first, errA := a.in.readHead(a.entry)
	second, errB := t.readHead(b)
	return a.block == b.block && (errA != nil || errB != nil || first.name == second.name)
}

// findMissingBlob returns a blob that the bundle at o needs and the store does
// not list, or nil. It first tries the blob that was missing last time, which
// saves reading the bundle.
func (r *rescanner) findMissingBlob(o unlistedRange) (*item.BlobHash, error) {
	if o.missingBlob != nil {
		if listed, err := r.store.hasBlob(r.id.shardOf(o.entry), *o.missingBlob); !listed {
			return o.missingBlob, err
		}
	}
	blobs, err := r.blobsOf(o.entry)
	for _, blob := range blobs {
		if listed, err := r.store.hasBlob(r.id.shardOf(o.entry), blob.Hash); !listed {
			return new(blob.Hash), err
		}
	}
	return nil, err
}

// holes returns the ranges of the file that no known frame covers, listed or
// not. It also fills r.listed.
func (r *rescanner) holes() (_ []entry, err error) {
	var known []entry
	for _, entries := range r.found {
		known = append(known, entries...)
	}
	for _, o := range r.stillUnlisted {
		known = append(known, o.entry)
	}
	r.listed, err = r.entries(allShards)
	return uncovered(0, r.end, append(known, r.listed...)), err
}

// scanHole searches a hole for frames, and classifies each. If any of the hole
// is unreadable, all of it outside those frames is recorded as gaps, which may
// hide items.
func (r *rescanner) scanHole(hole entry) error {
	var frames []entry
	unread, err := r.scanData(hole.off, hole.end(), func(e entry, body []byte) error {
		if e.end() > hole.end() {
			return nil
		}
		err := r.classifyFrame(unlistedRange{entry: e}, body != nil)
		if err == nil || errors.Is(err, errUnreadable) {
			frames = append(frames, e)
		}
		return ignoreCorrupt(err)
	})
	if err != nil || unread == 0 {
		return err
	}
	for _, e := range uncovered(hole.off, hole.end(), frames) {
		r.stillUnlisted = append(r.stillUnlisted, unlistedRange{entry: e, reason: unreadableGap})
	}
	return nil
}

// uncovered returns the ranges between two offsets that no entry covers, and
// that are long enough for a frame.
func uncovered(from, to int64, entries []entry) (holes []entry) {
	slices.SortFunc(entries, byOffset)
	for _, e := range append(entries, entry{off: to}) {
		if size := min(e.off, to) - from; size >= bodyStart {
			holes = append(holes, entry{off: from, size: int(size)})
		}
		from = max(from, e.end())
	}
	return holes
}
