package store

import (
	"errors"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/proof/item"
)

// review looks again at all that a table does not list, and lists what has become sound. It also holds the table against the manifest.
func (s *Store) review(id tableID) error {
	_, err := mending(s, func() (struct{}, error) { return struct{}{}, s.publishReviewed(s.table(id)) })
	return err
}

// revive reviews the tables with a bundle whose missing blob is back. Without this,
// one damaged byte in a popular contract would cost every bundle that uses it.
func (s *Store) revive() {
	if !s.newBlobs {
		return
	}
	s.newBlobs = false
	for _, t := range s.troubledTables() {
		blobs := s.blobFinder(t.id.shard())
		back := func(o omission) bool {
			if o.cause != setAside || o.missing == nil {
				return false
			}
			listed, err := blobs(*o.missing)
			return listed || err != nil
		}
		if slices.ContainsFunc(t.omitted, back) && s.review(t.id) != nil {
			s.newBlobs = true // for the next change
		}
	}
}

// blobFinder returns a function that tells whether a blob is listed for a shard, and remembers its answers.
func (s *Store) blobFinder(shard item.Shard) func(item.BlobHash) (bool, error) {
	known := map[item.BlobHash]bool{}
	return func(hash item.BlobHash) (bool, error) {
		listed, ok := known[hash]
		if !ok {
			_, err := s.blobEntry(shard, hash)
			if err != nil && !errors.Is(err, ErrNotFound) {
				return false, err
			}
			listed = err == nil
			known[hash] = listed
		}
		return listed, nil
	}
}

// A review is one look at what a table does not list.
type review struct {
	*table
	hasBlob func(item.BlobHash) (bool, error)
	// unsettled says that the journal may have sound bytes for those that are corrupt.
	unsettled bool
	// found holds the entries to list, by id, and left what stays out.
	found map[uint64][]entry
	left  []omission
	// listed holds the entries that the table had.
	listed []entry
	// corrupt holds the frames with a sound head and a bad body, in files that no manifest has seen written.
	corrupt []entry
}

// publishReviewed publishes the state that a review of t arrives at.
func (s *Store) publishReviewed(t *table) error {
	r := review{table: t, hasBlob: s.blobFinder(t.id.shard()), unsettled: s.journal.mayBeTorn && s.journal.covers(t), found: map[uint64][]entry{}}
	if err := r.run(); err != nil {
		return err
	}
	var found []entry
	for _, entries := range r.found {
		found = append(found, entries...)
	}
	slices.SortFunc(found, byID)
	next := t.with(found, t.end)
	next.omitted = r.left
	next.stale = t.stale || len(found) > 0 || !slices.EqualFunc(next.recorded(), t.recorded(), sameOmission)
	s.ageUnread(next)
	s.account(next, slices.Concat(r.listed, found), r.corrupt)

	before := s.table(t.id)
	s.publish(next)
	if slices.ContainsFunc(next.omitted, func(o omission) bool { return o.cause == setAside }) {
		beat.Signal(s.codeLacks)
	}
	s.newBlobs = s.newBlobs || t.id.isCode() && len(found) > 0
	if next.total != before.total || !slices.Equal(next.missing, before.missing) || !slices.EqualFunc(next.omitted, before.omitted, sameOmission) {
		s.version.Add(1)
	}
	return nil
}

// account works out what an unpublished table lacks, given all its entries, and adds its items to the manifest, with some corrupt ones.
func (s *Store) account(t *table, listed, corrupt []entry) {
	held := s.manifest.holding(t.id)
	known, sound := slices.Concat(listed, corrupt), int64(0) // in the last segment
	for _, e := range listed {
		if e.off >= t.base {
			sound += int64(e.size)
		}
	}
	for i, o := range t.omitted {
		if o.off >= t.base && !o.unread() {
			sound += int64(o.size)
		}
		if o.cause < replaced {
			known = append(known, o.entry)
		}
		// The manifest has seen every write to a file that has a generation.
		gen, at := t.locate(o.off)
		written := indexOf(held.files, gen)
		t.omitted[i].accounted = t.id.kind() == item.Bundle && gen != 0 && written >= 0 && at+int64(o.size) <= held.files[written].size ||
			t.id.kind() == item.Locator && o.cause == gap && t.badSectors && time.Since(t.unreadSince) >= PassingError
	}
	if t.harmed = sound < t.last().size; !t.id.hasPositions() {
		return
	}
	held.items = held.items.Union(t.positions(t.id, known))
	s.manifest.set(t.id, held)
	t.missing = held.items.Minus(t.positions(t.id, listed))
	t.gone = slices.DeleteFunc(held.files, func(f segment) bool { return len(t.missing) == 0 || !t.lacksPartOf(f) })
}

// lacksPartOf reports whether a file of the manifest is gone, or shorter.
func (t *table) lacksPartOf(f segment) bool {
	files := t.files()
	i := indexOf(files, f.gen)
	return i < 0 || files[i].size < f.size
}

func sameOmission(a, b omission) bool {
	return a.entry == b.entry && a.cause == b.cause && a.mayHideItems() == b.mayHideItems()
}

func (r *review) run() error {
	for _, o := range r.omitted {
		if o.cause == padding {
			r.left = append(r.left, o)
		} else if o.cause != gap {
			if err := r.judge(o, o.missing != nil); ignoreCorrupt(err) != nil {
				return err
			}
		}
	}
	holes, err := r.holes()
	if err != nil {
		return err
	}
	for _, hole := range holes {
		if err := r.search(hole); err != nil {
			return err
		}
	}
	// The copy of a frame may have been found after it.
	for i, o := range r.left {
		if o.cause < replaced && slices.ContainsFunc(r.found[o.id], func(e entry) bool { return r.isCopy(e, o.entry) }) {
			r.left[i] = omission{entry: o.entry, cause: replaced}
		}
	}
	slices.SortFunc(r.left, func(a, b omission) int { return byOffset(a.entry, b.entry) })
	return nil
}

// judge adds a frame to what is found or left, unless it is corrupt. It returns the error of reading it.
func (r *review) judge(o omission, checked bool) error {
	copied, err := r.hasCopy(o.entry)
	if err != nil {
		return err
	}
	if !checked {
		_, err = r.checkBody(o.entry)
	}
	var missing *item.BlobHash
	if err == nil && !copied && r.id.needsCode() {
		missing, err = r.missingBlob(o)
	}
	if d, damaged := errors.AsType[*damage](err); damaged && d.location == (location{r.id, o.entry}) {
		if !d.unreadable && !r.unsettled {
			return errCorrupt
		}
		err = errUnreadable
	} else if err != nil {
		return err
	}
	switch {
	case copied:
		r.left = append(r.left, omission{entry: o.entry, cause: replaced})
	case err != nil:
		r.left = append(r.left, omission{entry: o.entry, cause: unreadable})
	case missing != nil:
		r.left = append(r.left, omission{entry: o.entry, cause: setAside, missing: missing})
	default:
		r.found[o.id] = append(r.found[o.id], o.entry)
	}
	return err
}

// hasCopy reports whether another frame of the same item is listed, or will be.
func (r *review) hasCopy(e entry) (bool, error) {
	copied := slices.ContainsFunc(r.found[e.id], func(other entry) bool { return r.isCopy(other, e) })
	err := r.each(e.id, e.id, func(other entry) bool {
		copied = copied || r.isCopy(other, e)
		return !copied
	})
	return copied, err
}

// isCopy reports whether two frames that share an id are of one item. Without both heads, the blocks decide.
func (t *table) isCopy(a, b entry) bool {
	first, errA := t.readHead(a)
	second, errB := t.readHead(b)
	return a.block == b.block && (errA != nil || errB != nil || first.name == second.name)
}

// missingBlob returns a blob that a bundle names and the store does not list, or nil.
func (r *review) missingBlob(o omission) (*item.BlobHash, error) {
	if o.missing != nil {
		if listed, err := r.hasBlob(*o.missing); !listed {
			return o.missing, err
		}
	}
	blobs, err := r.blobsOf(o.entry)
	for _, blob := range blobs {
		if listed, err := r.hasBlob(blob.Hash); !listed {
			return new(blob.Hash), err
		}
	}
	return nil, err
}

// holes returns the parts of the files that are neither listed, found nor left.
func (r *review) holes() (holes []entry, err error) {
	var known []entry
	for _, entries := range r.found {
		known = append(known, entries...)
	}
	for _, o := range r.left {
		known = append(known, o.entry)
	}
	r.listed, err = r.entries(All)
	known = append(known, r.listed...)
	for base, f := range r.extents() {
		holes = append(holes, uncovered(base, base+f.size, known)...)
	}
	return holes, err
}

// search judges the frames in a hole. If any of it is unread, all that is not such a frame is a gap.
func (r *review) search(hole entry) error {
	var frames []entry
	unread, err := r.scanData(hole.off, hole.end(), func(e entry, body []byte) error {
		if e.end() > hole.end() {
			return nil
		}
		err := r.judge(omission{entry: e}, body != nil)
		if err == nil || errors.Is(err, errUnreadable) {
			frames = append(frames, e)
		} else if gen, _ := r.locate(e.off); gen == 0 {
			r.corrupt = append(r.corrupt, e)
		}
		return ignoreCorrupt(err)
	})
	if err != nil || unread == 0 {
		return err
	}
	for _, e := range uncovered(hole.off, hole.end(), frames) {
		r.left = append(r.left, omission{entry: e, cause: gap})
	}
	return nil
}

// uncovered returns the stretches between two offsets that no entry covers, and that have room for a frame.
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
