package store

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/larchain/tracewell/internal/proof/item"
)

// ErrUnproved refuses to drop a shard of which the store has a [SuspectedLoss].
var ErrUnproved = errors.New("the shard has data that is missing or unreadable, and that nobody has proved")

// A SuspectedLoss is what a shard has been given, or may have been, beyond what the store lists. No proof of
// the listed items covers it. It ends when the files can be read again or the items are stored again. Only that of a bad sector among locators ends with time.
type SuspectedLoss struct {
	Shard item.Shard
	// Items are those that the store can name: every bundle, page and tile that it cannot serve, and unread locators.
	Items []Missing
	// Unknown says that there may be any others.
	Unknown bool
	// Files names the files concerned.
	Files []string
}

// Missing names an item whose key may be unreadable.
type Missing struct {
	Kind  item.Kind
	Block uint64
	// Digest is the [Digest] of its key.
	Digest uint64
}

// ShownBy reports whether these items are all that the suspected loss is about, or more.
func (d SuspectedLoss) ShownBy(items []Missing) bool {
	shown := make(map[Missing]bool, len(items))
	for _, m := range items {
		shown[m] = true
	}
	return !d.Unknown && !slices.ContainsFunc(d.Items, func(m Missing) bool { return !shown[m] })
}

// SuspectedLosses returns the suspected losses of all shards, in order, also of those that list nothing. It does
// not read the disk, and changes only with [Store.Version]. Unread blobs add none of
// their own, since a bundle that needs one is either listed or set aside.
//
// While the store cannot tell what it has held, shard 0 and all that list anything are Unknown.
func (s *Store) SuspectedLosses() (suspectedLosses []SuspectedLoss) {
	shards := slices.Collect(maps.Keys(s.strays().items))
	for _, t := range s.troubledTables() {
		if !t.id.isCode() {
			shards = append(shards, t.id.shard())
		}
	}
	unaccounted := s.unaccounted()
	if unaccounted != nil {
		shards = append(append(shards, 0), s.Shards()...)
	}
	slices.Sort(shards)
	for _, shard := range slices.Compact(shards) {
		d := s.suspectedLoss(shard)
		if d.Unknown, d.Files = d.Unknown || unaccounted != nil, append(d.Files, unaccounted...); !d.ShownBy(nil) {
			suspectedLosses = append(suspectedLosses, d)
		}
	}
	return suspectedLosses
}

// Retire says that the whole folder is to go. Suspected losses then cover what it may have held by a manifest or a
// journal that is missing. A drop removes only files that are there, so it need not wait for those.
func (s *Store) Retire() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.retiring = true
	s.version.Add(1)
}

// unaccounted names the files for want of which the store cannot tell what it has held.
func (s *Store) unaccounted() []string {
	files := slices.Clip(s.strays().unread)
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.retiring {
		files = append(files, s.lostRecords()...)
	}
	if s.listErr != nil {
		return append(files, ".")
	} else if s.foreign != "" {
		return append(files, s.foreign)
	}
	return files
}

// lostRecords names the manifest and the journal, if they are missing.
func (s *Store) lostRecords() (files []string) {
	if s.manifest.lost.Load() {
		files = append(files, manifestPrefix+"*")
	}
	if s.manifest.journalAway.Load() {
		files = append(files, s.journalOf("*")) // which an earlier release may have written
	}
	return files
}

// suspectedLoss returns what the store knows that a shard lacks.
func (s *Store) suspectedLoss(shard item.Shard) SuspectedLoss {
	strays := s.strays()
	d := SuspectedLoss{Shard: shard, Items: slices.Clone(strays.items[shard]), Files: slices.Clone(strays.files[shard])}
	for _, kind := range itemKinds {
		t := s.lookIn(tableOf(kind, shard))
		d.Items = slices.AppendSeq(d.Items, s.itemsAt(t.id, t.missing))
		if len(t.missing) > 0 {
			d.Files = append(d.Files, t.awaited()...)
		}
		for _, o := range t.omitted {
			if o.cause < replaced {
				d.Items = append(d.Items, Missing{kind, o.block, scramble(o.id)})
			} else if !o.mayHideItems() {
				continue
			}
			name, _ := t.place(o.off)
			d.Unknown, d.Files = d.Unknown || o.mayHideItems(), append(d.Files, name)
		}
	}
	slices.SortFunc(d.Items, func(a, b Missing) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Block, b.Block), cmp.Compare(a.Digest, b.Digest))
	})
	slices.Sort(d.Files)
	d.Items, d.Files = slices.Compact(d.Items), slices.Compact(d.Files)
	return d
}

// awaited names the files in which a table's missing items may have been.
func (t *table) awaited() (names []string) {
	files := t.gone
	if len(files) == 0 {
		files = t.files()
	}
	for _, f := range files {
		names = append(names, t.name(fileID{t.id, f.gen}))
	}
	if names == nil { // They came in a file that the store had not written.
		return []string{t.stem(t.id) + ".*"}
	}
	return names
}

// Omissions counts what a store has been given, and cannot serve.
type Omissions struct {
	// Unread counts the items and stretches of files that the disk would not give, and
	// that have not been fetched again. Blobs count unless they are in a bad sector.
	Unread int
	// ReadError is the disk's reason, unless it refuses only some sectors of files that it otherwise gives.
	ReadError string
	// SetAside counts the sound bundles that wait for a blob.
	SetAside int
	// Awaited names a file that is missing or has lost items, if there is one.
	Awaited string
	// Unaccounted names the files, if any, for want of which the store cannot tell what it has held. It cannot then retire.
	Unaccounted string
}

func (s *Store) omissions() (n Omissions) {
	strays := s.strays()
	if n.Unread = len(strays.unread); strays.readErr != nil {
		n.ReadError = strays.readErr.Error()
	}
	unaccounted := s.unaccounted()
	if !s.manifest.emptied.Load() { // which works like a new store
		unaccounted = append(unaccounted, s.lostRecords()...)
	}
	slices.Sort(unaccounted)
	n.Unaccounted = strings.Join(slices.Compact(unaccounted), ", ")
	for _, t := range s.troubledTables() {
		aside, unread := map[uint64]bool{}, 0 // by block
		for _, o := range t.omitted {
			switch {
			case o.cause == setAside:
				aside[o.block] = true
			case !o.unread(), t.badSectors && (t.id.isCode() || o.accounted && len(t.missing) == 0):
			default:
				if unread++; !t.badSectors && n.ReadError == "" {
					n.ReadError = cmp.Or(t.readErr, errUnreadable).Error()
				}
			}
		}
		n.SetAside, n.Unread = n.SetAside+len(aside), n.Unread+unread
		if n.Awaited == "" && int(t.missing.Len()) > len(aside) && (unread == 0 || len(t.gone) > 0) && !slices.Equal(t.gone, []segment{presumedFile}) {
			n.Awaited = t.awaited()[0]
		}
	}
	return n
}
