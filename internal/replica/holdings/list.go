package holdings

import (
	"encoding/binary"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/store"
)

const (
	// fanout is the number of parts into which a large section is split.
	fanout = 16
	// maxEntrySize bounds an encoded entry.
	maxEntrySize = 48
)

// maxEntries bounds a listing of a kind, which never splits a block. That is the locators of
// the largest block and its hash's, or a shard's pages of a block that ends a table of every level.
func maxEntries(kind item.Kind, sharding item.Sharding) int {
	pages := 0
	for l := index.Level(0); kind == item.Page && l < index.Levels; l++ {
		pages += max(l.Pages()>>sharding, 1)
	}
	return max(item.MaxParts+1, pages)
}

// listedWhole returns the most items for which a section is listed and not
// split: about 2 KB of entries.
func listedWhole(kind item.Kind) int {
	if kind == item.Bundle {
		return 400
	}
	return 64
}

// split divides a range of at least two blocks into at most fanout parts.
func split(blocks store.Range) []store.Range {
	step := (blocks.To-blocks.From-1)/fanout + 1
	parts := make([]store.Range, 0, fanout)
	for from := blocks.From; from < blocks.To; {
		to := from + min(step, blocks.To-from)
		parts, from = append(parts, store.Range{From: from, To: to}), to
	}
	return parts
}

// appendList appends the request for a section's listing, with its type.
func appendList(b []byte, s Section, grain item.Grain) []byte {
	return appendGrain(appendSection(append(b, byte(TypeList)), s), grain)
}

func parseList(body []byte) (Section, item.Grain, error) {
	r := wire.OpenRequest(body, TypeList)
	s := readSection(r)
	grain := readGrain(r, s.Shard)
	return s, grain, r.Finish()
}

// A listing says what a section holds: its entries if they are few, and else a
// tally for each part of [split].
type listing struct {
	entries []store.Entry
	parts   []Tally
}

func (l listing) count() int {
	n := len(l.entries)
	for _, part := range l.parts {
		n += part.Count
	}
	return n
}

// list returns the listing of a section of the store.
func list(st Stock, s Section) (listing, error) {
	whole, err := st.Summary(s.Shard, s.Kind, s.Blocks)
	if err != nil || whole.Count == 0 {
		return listing{}, err
	}
	if whole.Count <= listedWhole(s.Kind) || s.Blocks.To-s.Blocks.From == 1 {
		entries, err := st.List(s.Shard, s.Kind, s.Blocks, item.MaxParts)
		return listing{entries: entries}, err
	}
	var l listing
	parts, err := st.Summaries(s.Shard, s.Kind, split(s.Blocks))
	for _, part := range parts {
		l.parts = append(l.parts, Tally(part))
	}
	return l, err
}

func (l listing) append(b []byte, s Section) []byte {
	if b = append(b, flags(l.parts != nil)); l.parts != nil {
		for _, t := range l.parts {
			b = t.append(b)
		}
		return b
	}
	b = binary.AppendUvarint(b, uint64(len(l.entries)))
	block := s.Blocks.From
	for _, e := range l.entries {
		b = binary.AppendUvarint(binary.AppendUvarint(b, e.Block-block), uint64(e.Size))
		if block = e.Block; s.Kind != item.Bundle {
			b = append(b, e.Key.Name[:s.Kind.NameSize()]...)
		}
	}
	return b
}

// parseListing reads the listing of a section, and refuses an entry outside it.
func parseListing(body []byte, s Section, sharding item.Sharding) (listing, error) {
	r := codec.NewReader(body)
	var l listing
	var isSplit bool
	if readFlags(r, &isSplit); isSplit {
		blocks := s.Blocks.To - s.Blocks.From
		if blocks < 2 || s.Kind == item.Bundle && blocks <= uint64(listedWhole(item.Bundle))<<sharding {
			r.Fail("a section is split that is short enough to list")
			return listing{}, r.Err()
		}
		for range split(s.Blocks) {
			l.parts = append(l.parts, readTally(r))
		}
		return l, r.Finish()
	}
	block := s.Blocks.From
	for range r.Int(min(maxEntries(s.Kind, sharding), r.Len()/2)) {
		block = readAfter(r, block)
		e := store.Entry{Key: item.BundleKey(block), Block: block, Size: r.Int(2 * item.MaxSize)}
		if s.Kind != item.Bundle {
			e.Key = item.Key{Kind: s.Kind}
			copy(e.Key.Name[:], r.Take(s.Kind.NameSize()))
		}
		if block >= s.Blocks.To || sharding.Of(e.Key) != s.Shard {
			r.Fail("entry outside the section")
		}
		if n := len(l.entries); n > 0 && l.entries[n-1].Key == e.Key {
			r.Fail("entry is repeated")
		}
		l.entries = append(l.entries, e)
	}
	return l, r.Finish()
}
