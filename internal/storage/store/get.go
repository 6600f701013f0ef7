package store

import (
	"errors"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/proof/item"
)

// findItem calls look on each table that may hold key, until one has the item.
// It handles any damage that look reports.
func findItem[T any](s *Store, key item.Key, look func(*table) (T, error)) (none T, _ error) {
	if !slices.Contains(itemKinds[:], key.Kind) {
		return none, ErrNotFound
	}
	return readOptimistic(s, func() (T, error) { return findIn(s, scopeOf(key.Kind, s.sharding.Of(key)), look) })
}

var noTable = &table{index: noIndex}

// A Want says which of an item's bytes a reader needs.
type Want struct {
	// From and To are the first part wanted and the one after the last. They may lie past the end.
	From, To int
	// Sized asks for the sizes of the first Sized parts.
	Sized int
	// Skip, if not nil, reports whether the reader already has a blob, which is
	// then not read.
	Skip func(item.BlobHash) bool
	// MaxBytes, if not zero, bounds the total size of the wanted parts. If they
	// are larger, their bytes may be left out.
	MaxBytes int
}

// skips reports whether the reader already has a blob, so that it need not be
// read.
func (w Want) skips(hash item.BlobHash) bool { return w.Skip != nil && w.Skip(hash) }

// covers reports whether so many bytes are within the reader's limit.
func (w Want) covers(bytes int) bool { return w.MaxBytes == 0 || bytes <= w.MaxBytes }

// Get returns an item whose checksums, and those of its blobs, have just
// passed. If there is none, the error is [ErrNotFound].
func (s *Store) Get(key item.Key) (*item.Record, error) {
	r := new(itemReader)
	if err := s.readItem(r, key, Want{To: item.MaxParts}); err != nil {
		return nil, err
	}
	return &r.Record, nil
}

// View is [Store.Get] for a reader that needs only some parts, and only until
// use returns. It reads little else from the disk, and allocates nothing. The
// record has all its parts and its blobs' hashes, but what was not wanted may be empty.
// A part's size is that of its data, and of its packed blobs that are not skipped.
func (s *Store) View(key item.Key, want Want, use func(rec *item.Record, sizes []int)) error {
	r := itemReaders.Get().(*itemReader)
	err := s.readItem(r, key, want)
	if err == nil {
		use(&r.Record, r.sizes)
	}
	if r.allocated <= batchSize/2 { // Only this case is pooled, so a rare large item's memory is freed.
		if r.allocated > len(r.memory) {
			r.memory = make([]byte, r.allocated+r.allocated/4)
		}
		itemReaders.Put(r)
	}
	return err
}

// An itemReader holds an item being read, and reusable memory for its bytes.
type itemReader struct {
	parsedItem
	sizes     []int
	memory    []byte
	allocated int // may exceed len(memory)
}

var itemReaders = sync.Pool{New: func() any { return new(itemReader) }}

// alloc returns size bytes, not zeroed: from r.memory while that lasts, and
// then from the heap.
func (r *itemReader) alloc(size int) []byte {
	if r.allocated += size; r.allocated > len(r.memory) {
		return make([]byte, size)
	}
	return r.memory[r.allocated-size : r.allocated : r.allocated]
}

// readItem reads the wanted parts of an item, and their blobs, into r.
func (s *Store) readItem(r *itemReader, key item.Key, want Want) error {
	_, err := findItem(s, key, func(t *table) (entry, error) {
		e, err := r.find(t, key, want)
		if err != nil {
			return e, err
		}
		return e, s.readBlobs(r, t, e, want)
	})
	return err
}

// find looks key up in one table, and reads the item's wanted parts without
// their blobs.
func (r *itemReader) find(t *table, key item.Key, want Want) (entry, error) {
	r.allocated = 0
	name := nameOf(key)
	e, err := t.search(name, func(e entry) (bool, error) {
		h, err := r.read(t, e, want)
		return h.name == name, t.asDamage(err, e)
	})
	r.Key, r.Block = key, e.block
	return e, err
}

// readBlobs reads the blobs of the wanted parts, and works out the wanted sizes.
func (s *Store) readBlobs(r *itemReader, t *table, e entry, want Want) (err error) {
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
				blob.Packed, err = s.blobBody(t.id.shardOf(e), blob.Hash, r.alloc)
				size, total = size+len(blob.Packed), total+len(blob.Packed)
			} else {
				// Only the size is needed, so the index is enough. If two blobs
				// share an id, the worst result is a wrong size.
				var found entry
				found, err = s.blobEntry(t.id.shardOf(e), blob.Hash)
				size += found.size - bodyStart
			}
			if err != nil {
				return t.asMissingBlob(err, e, blob.Hash)
			}
		}
		if sized {
			r.sizes = append(r.sizes, size)
		}
	}
	return nil
}

// within clamps the wanted range of parts to an item that has so many.
func (w Want) within(parts int) (from, to int) { return min(w.From, w.To, parts), min(w.To, parts) }

// read reads and checks the wanted parts of the frame at e, without their
// blobs. It reads the whole frame, unless the body is split and only some of it
// is wanted.
func (r *itemReader) read(t *table, e entry, want Want) (head, error) {
	if e.size >= minSplit && (want.From > 0 || want.To < item.MaxParts || !want.covers(e.size)) {
		start := r.alloc(sectorSize)
		if err := t.readData(start, e.off); err != nil {
			return head{}, err
		}
		if listEnd(start[bodyStart:]) > 0 {
			return r.readSplit(t, e, want, start)
		}
	}
	h, body, err := t.readEntry(e, r.alloc(e.size))
	if err == nil {
		err = r.parse(t.salt, body)
	}
	return h, err
}

// readSplit reads the list of parts of a split body, and then only the wanted
// parts' data, which it checks against the list's running checksums. start has
// the frame's first bytes.
func (r *itemReader) readSplit(t *table, e entry, want Want, start []byte) (head, error) {
	h, ok := t.salt.parseHead(start)
	end := bodyStart + listEnd(start[bodyStart:])
	if !ok || idOf(h.name) != e.id || h.size != e.size || end > e.size {
		return head{}, errCorrupt
	}
	if end > len(start) {
		start = r.alloc(end)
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
	data := r.alloc(last.off - first.off)
	if err := t.readData(data, e.off+int64(bodyStart+first.off)); err != nil {
		return h, err
	}
	if salt(first.sum.sum(data)) != last.sum {
		return h, errCorrupt
	}
	r.setData(from, to, data)
	return h, nil
}

// asMissingBlob turns ErrNotFound for a blob into a [damage] of the item at e,
// which cannot be served without that blob. It returns other errors unchanged.
func (t *table) asMissingBlob(err error, e entry, blob item.BlobHash) error {
	if errors.Is(err, ErrNotFound) {
		return &damage{location: location{t.id, e}, missingBlob: &blob}
	}
	return err
}

// Has reports whether an item is listed. It does not read the item's body, so
// a later Get may still find it damaged.
func (s *Store) Has(key item.Key) bool {
	if s.folderError() != nil {
		return false
	}
	_, err := findItem(s, key, func(t *table) (entry, error) { return t.find(nameOf(key)) })
	return err == nil
}
