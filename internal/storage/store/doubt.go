package store

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/larchain/tracewell/internal/proof/item"
)

// ErrUnproved refuses to drop a shard of which the store has a [Doubt].
var ErrUnproved = errors.New("the shard has data that is unread or set aside, and that nobody has proved")

// A Doubt is what a shard's files hold, or may hold, beyond what the store lists: what
// the disk would not give, and bundles that lack a blob. No proof of the listed items covers it.
// It ends when the bytes can be read, or the items are stored again.
type Doubt struct {
	Shard item.Shard
	// Items are those that the store can name.
	Items []Missing
	// Unknown says that some unread bytes may be any items. It ends, too, once
	// they have proved to be a sector that is bad for good.
	Unknown bool
}

// Missing names an item whose key may be unreadable.
type Missing struct {
	Kind  item.Kind
	Block uint64
	// Digest is the [Digest] of its key.
	Digest uint64
}

// ShownBy reports whether these items are all that the doubt is about, or more.
func (d Doubt) ShownBy(items []Missing) bool {
	shown := make(map[Missing]bool, len(items))
	for _, m := range items {
		shown[m] = true
	}
	return !d.Unknown && !slices.ContainsFunc(d.Items, func(m Missing) bool { return !shown[m] })
}

// Doubts returns the doubts of all shards, in order, also of those that list nothing. It does
// not read the disk, and changes only with [Store.Version]. Unread blobs add none of
// their own, since a bundle that needs one is either listed or set aside.
func (s *Store) Doubts() (doubts []Doubt) {
	shards := map[item.Shard]bool{}
	strays := s.strays()
	for shard := range strays.items {
		shards[shard] = true
	}
	if strays.unknown {
		shards[0] = true
		for g := range s.bundleGists() {
			shards[g.id.shard()] = true
		}
	}
	for _, t := range s.troubledTables() {
		shards[t.id.shard()] = true
	}
	absent := s.absencesInDoubt()
	for shard := range absent {
		shards[shard] = true
	}
	for _, shard := range slices.Sorted(maps.Keys(shards)) {
		if d := s.doubt(shard).and(absent[shard]); !d.ShownBy(nil) {
			doubts = append(doubts, d)
		}
	}
	return doubts
}

func (s *Store) doubt(shard item.Shard) Doubt {
	// Unknown strays outlast any drop, so one shard stands for all. But they may be the heads of bodies that a file does not list.
	strays := s.strays()
	d := Doubt{Shard: shard, Items: slices.Clone(strays.items[shard])}
	d.Unknown = strays.unknown && (shard == 0 || !s.lookIn(tableOf(item.Bundle, shard)).whole())
	for _, kind := range itemKinds {
		for _, o := range s.lookIn(tableOf(kind, shard)).omitted {
			if o.cause < replaced {
				d.Items = append(d.Items, Missing{kind, o.block, scramble(o.id)})
			}
			d.Unknown = d.Unknown || o.mayHideItems()
		}
	}
	return d
}

// and returns a doubt about all that either is about, in order.
func (d Doubt) and(o Doubt) Doubt {
	d.Items, d.Unknown = slices.Concat(d.Items, o.Items), d.Unknown || o.Unknown
	// An item that was stored again has several frames.
	slices.SortFunc(d.Items, func(a, b Missing) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Block, b.Block), cmp.Compare(a.Digest, b.Digest))
	})
	d.Items = slices.Compact(d.Items)
	return d
}

var itemKinds = [...]item.Kind{item.Bundle, item.Locator}

// Omissions counts what a store has on its disk, and cannot serve.
type Omissions struct {
	// Unread counts the items, blobs and stretches of files that the disk would not give, and
	// that have not been fetched again. Of sectors that are bad for good, only known items count.
	Unread int
	// ReadError is the disk's reason, unless it refuses only some sectors of files that it otherwise gives.
	ReadError string
	// SetAside counts the sound bundles that wait for a blob.
	SetAside int
	// Awaited names a file that has lost bundles which may yet come back, if there is one.
	Awaited string
}

func (s *Store) omissions() (n Omissions) {
	strays := s.strays()
	if strays.unknown {
		n.Unread++
	}
	if strays.readErr != nil {
		n.ReadError = strays.readErr.Error()
	}
	aside := map[uint64]bool{} // by block
	for _, t := range s.troubledTables() {
		for _, o := range t.omitted {
			switch {
			case o.cause == setAside:
				aside[o.block] = true
			case o.unread() && !o.lasting:
				if n.Unread++; !t.spotty && n.ReadError == "" {
					n.ReadError = cmp.Or(t.readErr, errUnreadable).Error()
				}
			case o.cause == unreadable && t.id.kind() != blobKind:
				n.Unread++
			}
		}
	}
	n.SetAside = len(aside)
	if n.Unread == 0 { // or the bundles may be among those
		n.Awaited = s.Awaited()
	}
	return n
}
