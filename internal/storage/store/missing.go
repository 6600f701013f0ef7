package store

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/larchain/tracewell/internal/proof/item"
)

// ErrUnproved refuses to drop a shard whose [MissingData] no proof covers.
var ErrUnproved = errors.New("the shard has data that is missing or unreadable, and that nobody has proved")

// MissingData is what a shard has been given, or may have been given, beyond
// what the store lists. It may be the last copy, and a proof of the listed
// items does not cover it. It is cleared when the files can be read again or
// the items are stored again, and never by a timeout.
type MissingData struct {
	Shard item.Shard
	// Items are the missing items that the store can name: every bundle, page
	// and tile that it cannot serve, and unreadable locators.
	Items []MissingItem
	// Unknown says that further items may be missing, which the store cannot
	// name.
	Unknown bool
	// Files names the files concerned.
	Files []string
}

// A MissingItem identifies an item without its key, which may be unreadable.
type MissingItem struct {
	Kind  item.Kind
	Block uint64
	// Digest is the [Digest] of its key.
	Digest uint64
}

// CoveredBy reports whether items include everything that may be missing. That
// is never so if d is Unknown.
func (d MissingData) CoveredBy(items []MissingItem) bool {
	covered := make(map[MissingItem]bool, len(items))
	for _, m := range items {
		covered[m] = true
	}
	return !d.Unknown && !slices.ContainsFunc(d.Items, func(m MissingItem) bool { return !covered[m] })
}

// MissingData returns what is missing from each group, in order, including
// groups that list nothing. It does not read the disk, and its result changes
// only with [Store.Version]. Unreadable blobs are left out, since each bundle
// that needs one is either listed or reported here itself.
//
// While the store cannot tell what it has held, group 0 and every group that
// lists anything are Unknown.
func (g Groups) MissingData() (missing []MissingData) {
	byGroup := map[item.Shard]MissingData{}
	add := func(group item.Shard, d MissingData) {
		old := byGroup[group]
		byGroup[group] = MissingData{group, append(old.Items, d.Items...), old.Unknown || d.Unknown, append(old.Files, d.Files...)}
	}
	known := slices.Clone(g.store.unapplied().missing)
	for _, t := range g.store.tablesWithProblems() {
		known = append(known, t.missingData()...)
	}
	for _, d := range known {
		add(g.grain.Group(d.Shard), d)
	}
	if files := g.store.unaccountedFiles(); files != nil {
		for _, group := range append(g.Shards(), 0) {
			add(group, MissingData{Unknown: true, Files: files})
		}
	}
	for _, group := range slices.Sorted(maps.Keys(byGroup)) {
		d := byGroup[group]
		slices.SortFunc(d.Items, func(a, b MissingItem) int {
			return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Block, b.Block), cmp.Compare(a.Digest, b.Digest))
		})
		slices.Sort(d.Files)
		missing = append(missing, MissingData{group, slices.Compact(d.Items), d.Unknown, slices.Compact(d.Files)})
	}
	return missing
}

// missingData returns one record for each item that the table should serve and
// cannot, and an Unknown record for each shard that may have items in an
// unreadable gap.
func (t *table) missingData() (missing []MissingData) {
	if t.id.isCode() || !t.hasProblems() {
		return nil
	}
	files := []string{t.dataFile}
	for block, key := range t.listOf(t.id.scope).Items(t.missing) {
		missing = append(missing, MissingData{Shard: t.sharding.Of(key), Items: []MissingItem{{key.Kind, block, Digest(key)}}, Files: files})
	}
	for _, o := range t.unlisted {
		if o.reason < duplicate {
			missing = append(missing, MissingData{Shard: t.id.shardOf(o.entry), Items: []MissingItem{{t.id.kind(), o.block, splitMix64(o.id)}}, Files: files})
		}
		for shard := t.id.shard(); o.mayHideItems() && t.id.shards().has(shard); shard++ {
			missing = append(missing, MissingData{Shard: shard, Unknown: true, Files: files})
		}
	}
	return missing
}

// Retire tells the store that the whole folder is to be given up. This matters
// only if all the store's files were once removed. Until then such a store
// works like a new one, since no drop can touch the removed files. From now on
// it reports their contents as Unknown [MissingData], since they may be the
// last copies.
func (s *Store) Retire() {
	s.retiring.Store(true)
	s.version.Add(1)
}

// unaccountedFiles names the files that keep the store from knowing what it has
// held: unreadable recovery files, a lost manifest, the folder itself (".") if
// it is unreadable, or another store's data file. Nothing may be deleted while
// there are any.
func (s *Store) unaccountedFiles() []string {
	files := slices.Clip(s.unapplied().unread)
	if s.manifest.lost.Load() && (s.retiring.Load() || !s.manifest.emptied.Load()) {
		files = append(files, manifestPrefix+"*")
	}
	if check := s.lastCheck.Load(); check.err != nil {
		return append(files, ".")
	} else if check.foreign != "" {
		return append(files, check.foreign)
	}
	return files
}

// Problems counts what a store has been given, and cannot serve.
type Problems struct {
	// Unreadable counts the unreadable items and ranges of files that have not
	// been fetched again. Blobs count unless they are in a bad sector.
	Unreadable int
	// ReadError is the disk's error, unless only some sectors of otherwise
	// readable files are bad.
	ReadError string
	// MissingBlob counts the intact bundles that are not served because a blob
	// is missing.
	MissingBlob int
	// MissingFile names a file that is missing or has lost items, if there is one.
	MissingFile string
	// Unaccounted names the files, if any, that keep the store from knowing
	// what it has held. No shard can then be dropped.
	Unaccounted string
}

// problems sums up missing and unreadable data for the operator, without
// reading the disk. It leaves out bad sectors that hide no missing item.
func (s *Store) problems() (n Problems) {
	unapplied := s.unapplied()
	if n.Unreadable = len(unapplied.unread); unapplied.readErr != nil {
		n.ReadError = unapplied.readErr.Error()
	}
	n.Unaccounted = strings.Join(s.unaccountedFiles(), ", ")
	for _, t := range s.tablesWithProblems() {
		noBlob, unread := map[uint64]bool{}, 0 // by block
		for _, o := range t.unlisted {
			switch {
			case o.reason == blobMissing:
				noBlob[o.block] = true
			case !o.isUnreadable(), t.badSectors && (t.id.isCode() || o.inManifest && len(t.missing) == 0):
			default:
				if unread++; !t.badSectors && n.ReadError == "" {
					n.ReadError = cmp.Or(t.readErr, errUnreadable).Error()
				}
			}
		}
		n.MissingBlob, n.Unreadable = n.MissingBlob+len(noBlob), n.Unreadable+unread
		if (n.MissingFile == "" || t.end == 0) && int(t.missing.Len()) > len(noBlob) && unread == 0 {
			n.MissingFile = t.dataFile
		}
	}
	return n
}
