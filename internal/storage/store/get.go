package store

import (
	"errors"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/proof/item"
)

// tableFor returns a table to look a key up in.
func (s *Store) tableFor(key item.Key) *table {
	if !slices.Contains(itemKinds[:], key.Kind) {
		return noTable
	}
	return s.lookIn(tableOf(key.Kind, s.config.Sharding.Of(key)))
}

var noTable = &table{index: noIndex}

// A Want says which of an item's bytes a reader needs.
type Want struct {
	// From and To are the first part wanted and the one after the last. They may lie past the end.
	From, To int
	// Sized is how many of the first parts the reader wants the sizes of.
	Sized int
	// Skip, if not nil, tells the blobs that the reader has already.
	Skip func(item.BlobHash) bool
	// Most, if not zero, bounds the sizes of the wanted parts together. If they are larger, their bytes may be missing.
	Most int
}

func (w Want) skips(hash item.BlobHash) bool { return w.Skip != nil && w.Skip(hash) }

func (w Want) covers(bytes int) bool { return w.Most == 0 || bytes <= w.Most }

// Get returns an item whose checksums, and those of its blobs, have just
// passed. If there is none, the error is [ErrNotFound].
func (s *Store) Get(key item.Key) (*item.Record, error) {
	r := new(reading)
	if err := s.readItem(r, key, Want{To: item.MaxParts}); err != nil {
		return nil, err
	}
	return &r.Record, nil
}

// View is [Store.Get] for a reader that needs only some parts, and only until
// use returns. It reads little else from the disk, and allocates nothing. The
// record has all its parts and its blobs' hashes, but what was not wanted may be empty.
// A part's size is that of its data, and of its packed blobs that are not skipped.
// Views of over longView bytes take turns, so use must not wait for another.
func (s *Store) View(key item.Key, want Want, use func(rec *item.Record, sizes []int)) error {
	r := readings.Get().(*reading)
	r.turns = s.longViews
	err := s.readItem(r, key, want)
	if err == nil {
		use(&r.Record, r.sizes)
	}
	if r.hasTurn {
		<-s.longViews
		r.hasTurn = false
	}
	if r.taken <= batchSize/2 { // A rare large item gives its memory back.
		if r.taken > len(r.memory) {
			r.memory = make([]byte, 2*r.taken)
		}
		readings.Put(r)
	}
	return err
}

// A reading is an item and the memory that holds its bytes.
type reading struct {
	parsed
	sizes  []int
	memory []byte
	taken  int // may pass the length of memory
	// turns, if not nil, must be given a value before more than longView bytes are taken.
	turns   chan struct{}
	hasTurn bool
}

const longView = 2 << 20

var readings = sync.Pool{New: func() any { return new(reading) }}

// take returns size bytes, which may hold anything.
func (r *reading) take(size int) []byte {
	if r.taken += size; r.taken > longView && r.turns != nil {
		r.turns <- struct{}{}
		r.turns, r.hasTurn = nil, true
	}
	if r.taken > len(r.memory) {
		return make([]byte, size)
	}
	return r.memory[r.taken-size : r.taken : r.taken]
}

func (s *Store) readItem(r *reading, key item.Key, want Want) error {
	_, err := view(s, func() (entry, error) {
		defer func() { r.turns = nil }() // Any further try is the writer's, for which the view that has the turn may be waiting.
		t := s.tableFor(key)
		e, err := r.find(t, key, want)
		if err != nil {
			return e, err
		}
		return e, s.readBlobs(r, t, e, want)
	})
	return err
}

// find reads the wanted parts of an item, without their blobs.
func (r *reading) find(t *table, key item.Key, want Want) (entry, error) {
	r.taken = 0
	name := nameOf(key)
	e, err := t.search(name, func(e entry) (bool, error) {
		h, err := r.read(t, e, want)
		return h.name == name, t.blame(err, e)
	})
	r.Key, r.Block = key, e.block
	return e, err
}

// readBlobs reads the blobs of the wanted parts, and works out the wanted sizes.
func (s *Store) readBlobs(r *reading, t *table, e entry, want Want) (err error) {
	from, to := want.within(len(r.Parts))
	r.sizes = r.sizes[:0]
	total := 0 // of the wanted bytes
	for i := from; i < to; i++ {
		total += r.dataSize(i)
	}
	for i, p := range r.Parts {
		wanted, sized := from <= i && i < to, i < want.Sized
		if !wanted && !sized {
			continue
		}
		size := r.dataSize(i)
		for j := range p.Blobs {
			blob := &p.Blobs[j]
			if want.skips(blob.Hash) {
				continue
			}
			if wanted && want.covers(total) {
				blob.Packed, err = s.blobBody(t.id.shard(), blob.Hash, r.take)
				size, total = size+len(blob.Packed), total+len(blob.Packed)
			} else {
				// The index alone is asked. Should two blobs share an id, a size is wrong, and no more.
				var found entry
				found, err = s.blobEntry(t.id.shard(), blob.Hash)
				size += found.size - bodyStart
			}
			if err != nil {
				return t.blameBlob(err, e, blob.Hash)
			}
		}
		if sized {
			r.sizes = append(r.sizes, size)
		}
	}
	return nil
}

func (w Want) within(parts int) (from, to int) { return min(w.From, w.To, parts), min(w.To, parts) }

// read reads and checks the wanted parts of an entry, without their blobs.
func (r *reading) read(t *table, e entry, want Want) (head, error) {
	if e.size >= minSplit && (want.From > 0 || want.To < item.MaxParts || !want.covers(e.size)) {
		start := r.take(sectorSize)
		if err := t.readData(start, e.off); err != nil {
			return head{}, err
		}
		if listEnd(start[bodyStart:]) > 0 {
			return r.readSplit(t, e, want, start)
		}
	}
	h, body, err := t.readEntry(e, r.take(e.size))
	if err == nil {
		err = r.parse(t.salt, body)
	}
	return h, err
}

// readSplit is read for a split body, given the start of its frame.
func (r *reading) readSplit(t *table, e entry, want Want, start []byte) (head, error) {
	h, ok := t.salt.parseHead(start)
	end := bodyStart + listEnd(start[bodyStart:])
	if !ok || idOf(h.name) != e.id || h.size != e.size || end > e.size {
		return head{}, errCorrupt
	}
	if end > len(start) {
		start = r.take(end)
		if err := t.readData(start, e.off); err != nil {
			return h, err
		}
	}
	if err := r.parseSplit(t.salt, start[bodyStart:end], e.size-bodyStart); err != nil {
		return h, err
	}
	from, to := want.within(len(r.Parts))
	first, last := r.cuts[from], r.cuts[to]
	if first == last || !want.covers(last.off-first.off) {
		return h, nil
	}
	data := r.take(last.off - first.off)
	if err := t.readData(data, e.off+int64(bodyStart+first.off)); err != nil {
		return h, err
	}
	if salt(first.sum.sum(data)) != last.sum {
		return h, errCorrupt
	}
	r.setData(from, to, data)
	return h, nil
}

// blameBlob turns a blob that was not found into the damage of the item that needs it.
func (t *table) blameBlob(err error, e entry, blob item.BlobHash) error {
	if errors.Is(err, ErrNotFound) {
		return &damage{location: location{t.id, e}, missing: &blob}
	}
	return err
}

// Has reports whether an item is listed. It does not read the item's body, so
// a later Get may still find it damaged.
func (s *Store) Has(key item.Key) bool {
	_, err := vouch(s, func() (entry, error) { return s.tableFor(key).find(nameOf(key)) })
	return err == nil
}
