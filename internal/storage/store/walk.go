package store

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"slices"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// Walk calls visit once for each item of which a folder has a sound copy,
// blobs included. It writes nothing and trusts no index, so it can check the
// folder of a peer that is running or has crashed. It keeps the blobs in memory.
func Walk(fsys disk.FS, visit func(*item.Record) error) error {
	f, err := findFolder(fsys)
	if err != nil {
		return err
	}
	// The journal is read first: whatever leaves it later is in the data files.
	journaled := map[fileID][]write{}
	size, err := f.sizeOf(f.journalFile)
	if err != nil {
		return err
	}
	_, err = f.eachWrite(f.journalFile, size, func(w write) error {
		w.data = slices.Clone(w.data)
		journaled[w.fileID] = append(journaled[w.fileID], w)
		return nil
	}, nil)
	if err != nil {
		return err
	}
	found, err := f.list()
	if err != nil {
		return err
	}
	ids := found.tables(slices.Collect(maps.Keys(journaled)))
	codeFirst := func(id fileID) scope { return id.scope - scopeOf(codeKind, 0) } // which wraps around
	slices.SortStableFunc(ids, func(a, b fileID) int { return cmp.Compare(codeFirst(a), codeFirst(b)) })

	packed, seen := map[item.BlobHash][]byte{}, map[item.Key]bool{}
	for _, id := range ids {
		err := f.eachFrame(id, found.data[id], journaled[id], func(h head, body []byte) error {
			if id.isCode() {
				packed[h.name] = body
				return nil
			}
			p := parsedItem{Record: item.Record{Key: keyOf(id.kind(), h.name), Block: h.block}}
			if err := p.parse(f.salt, body); err != nil || seen[p.Key] {
				return ignoreCorrupt(err)
			}
			for i, blob := range p.blobs {
				if p.blobs[i].Packed = packed[blob.Hash]; p.blobs[i].Packed == nil {
					return nil
				}
			}
			seen[p.Key] = true
			return visit(&p.Record)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// eachFrame calls visit for the sound frames of a table's file, and then for
// those that the journal holds for it.
func (f *folder) eachFrame(id fileID, size int64, journaled []write, visit func(head, []byte) error) error {
	_, err := f.scan(f.name(id), 0, size, func(_ int64, h head, body []byte) error {
		if body == nil {
			return nil
		}
		return visit(h, slices.Clone(body))
	})
	for _, w := range journaled {
		if err == nil {
			err = f.eachFrameOf(w, &frameVisitor{frame: visit, unreadable: func(write, head) error { return nil }})
		}
	}
	return err
}

// A frameVisitor is told of the frames of items and blobs that a journal has.
type frameVisitor struct {
	// frame takes the head and body of a sound one.
	frame func(head, []byte) error
	// unreadable takes the write of a head whose body the disk would not give, or whose file is missing.
	unreadable func(write, head) error
}

// eachFrameOf reports the frames that a write of the journal makes.
func (f *folder) eachFrameOf(w write, to *frameVisitor) error {
	for rest := w.data; len(rest) >= headSize; {
		h, ok := f.salt.parseHead(rest)
		if ok && w.isHead() {
			body, err := f.read(f.name(w.fileID), w.off+headSize, h.size-headSize)
			if _, statErr := f.fs.Size(f.name(w.fileID)); errors.Is(err, errUnreadable) || errors.Is(statErr, fs.ErrNotExist) {
				return to.unreadable(w, h)
			} else if err != nil {
				return ignoreCorrupt(err)
			}
			rest = slices.Concat(rest, body)
		}
		if !ok || h.size > len(rest) {
			break
		}
		if _, body, err := f.salt.parseFrame(rest[:h.size]); err == nil {
			if err := to.frame(h, body); err != nil {
				return err
			}
		}
		rest = rest[h.size:]
	}
	return nil
}
