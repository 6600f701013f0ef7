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
	journaled := map[tableID][]write{}
	size, err := f.sizeOf(f.journalFile)
	if err != nil {
		return err
	}
	_, err = f.eachWrite(f.journalFile, size, func(w write) error {
		w.data = slices.Clone(w.data)
		journaled[w.table] = append(journaled[w.table], w)
		return nil
	}, nil)
	if err != nil {
		return err
	}
	found, err := f.list()
	if err != nil {
		return err
	}
	ids := found.tables(maps.Keys(journaled))
	codeFirst := func(id tableID) tableID { return (id + 1<<24) % tableOf(codeKind+1, 0) }
	slices.SortFunc(ids, func(a, b tableID) int { return cmp.Compare(codeFirst(a), codeFirst(b)) })

	packed := map[item.BlobHash][]byte{}
	for _, id := range ids {
		seen := map[[32]byte]bool{}
		err := f.eachFrame(id, found.filesOf(id), journaled[id], func(h head, body []byte) error {
			if id.isCode() {
				packed[h.name] = body
				return nil
			}
			p := parsed{Record: item.Record{Key: keyOf(id.kind(), h.name), Block: h.block}}
			if err := p.parse(f.salt, body); err != nil || seen[h.name] {
				return ignoreCorrupt(err)
			}
			for i, blob := range p.blobs {
				if p.blobs[i].Packed = packed[blob.Hash]; p.blobs[i].Packed == nil {
					return nil
				}
			}
			seen[h.name] = true
			return visit(&p.Record)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// eachFrame calls visit for the sound frames of a table's files, and then for
// those that the journal holds for it.
func (f *folder) eachFrame(id tableID, files []segment, journaled []write, visit func(head, []byte) error) (err error) {
	for i := 0; i < len(files) && err == nil; i++ {
		_, err = f.scan(f.name(fileID{id, files[i].gen}), 0, files[i].size, func(_ int64, h head, body []byte) error {
			if body == nil {
				return nil
			}
			return visit(h, slices.Clone(body))
		})
	}
	for _, w := range journaled {
		if err == nil {
			err = f.eachFrameOf(w, &finder{frame: visit, unread: func(write, head) error { return nil }})
		}
	}
	return err
}

// A finder is told of the frames of items and blobs that a journal has.
type finder struct {
	// frame takes the head and body of a sound one.
	frame func(head, []byte) error
	// unread takes the write of a head whose body the disk would not give, or whose file is missing.
	unread func(write, head) error
}

// eachFrameOf reports the frames that a write of the journal makes.
func (f *folder) eachFrameOf(w write, to *finder) error {
	for rest := w.data; len(rest) >= headSize; {
		h, ok := f.salt.parseHead(rest)
		if ok && w.isHead() {
			body, err := f.read(f.name(w.fileID), w.off+headSize, h.size-headSize)
			if _, statErr := f.fs.Size(f.name(w.fileID)); errors.Is(err, errUnreadable) || errors.Is(statErr, fs.ErrNotExist) {
				return to.unread(w, h)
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
