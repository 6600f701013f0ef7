package store

import (
	"io"
	"sync/atomic"

	"github.com/larchain/tracewell/internal/storage/disk"
)

// A patchedFS shows the data files as they will be once the journal is replayed, on a disk that takes no writes.
// The bytes stay in the journal, which may be larger than the peer's memory.
type patchedFS struct {
	disk.FS
	// files is nil unless a start is unfinished.
	files atomic.Pointer[patchedFiles]
}

// patchedFiles has, by name, the files that lack writes of a journal.
type patchedFiles map[string]*patchedFile

type patchedFile struct {
	// The disk has stored bytes of the file, and the patches bring it to size.
	stored, size int64
	patches      []patch
}

// A patch is a write, whose bytes are at an offset of a journal. If they were mended from its parity, they are in data.
type patch struct {
	off, size int64
	journal   string
	at        int64
	data      []byte
}

func (f *patchedFS) file(name string) *patchedFile {
	if files := f.files.Load(); files != nil {
		return (*files)[name]
	}
	return nil
}

func (f *patchedFS) ReadAt(name string, b []byte, off int64) error {
	file, end := f.file(name), off+int64(len(b))
	if file == nil {
		return f.FS.ReadAt(name, b, off)
	} else if end > file.size {
		return io.ErrUnexpectedEOF
	}
	if clear(b); off < file.stored {
		if err := f.FS.ReadAt(name, b[:min(end, file.stored)-off], off); err != nil {
			return err
		}
	}
	for _, p := range file.patches {
		from, to := max(off, p.off), min(end, p.off+p.size)
		if from >= to {
			continue
		}
		if part := b[from-off : to-off]; p.data != nil {
			copy(part, p.data[from-p.off:])
		} else if err := f.FS.ReadAt(p.journal, part, p.at+from-p.off); err != nil {
			return err
		}
	}
	return nil
}

func (f *patchedFS) Size(name string) (int64, error) {
	if file := f.file(name); file != nil {
		return file.size, nil
	}
	return f.FS.Size(name)
}

func (f *patchedFS) Walk(visit func(name string, size int64)) error {
	files := f.files.Load()
	if files == nil {
		return f.FS.Walk(visit)
	}
	for name, file := range *files {
		visit(name, file.size)
	}
	return f.FS.Walk(func(name string, size int64) {
		if (*files)[name] == nil {
			visit(name, size)
		}
	})
}

// serveUnreplayed is for a start that cannot finish the journal's writes. It makes those that it can, and has reads see the rest.
func (j *journal) serveUnreplayed() {
	files := patchedFiles{}
	_, _ = j.eachWriteAt(j.journalFile, j.size, func(w write, at int64) error {
		j.manifest.note(w)
		w, err := j.redirect(w)
		if err != nil || j.putInPlace(w) {
			return nil //nolint:nilerr // What is left out is among the strays.
		}
		name, p := j.name(w.fileID), patch{off: w.off, size: int64(len(w.data)), journal: j.journalFile, at: at}
		if files[name] == nil {
			stored, err := j.sizeOf(name)
			if err != nil || stored == 0 && w.isHead() {
				return nil //nolint:nilerr // as above
			}
			files[name] = &patchedFile{stored: stored, size: stored}
		}
		if at < 0 {
			p.data = append([]byte{}, w.data...)
		}
		file := files[name]
		file.size, file.patches = max(file.size, p.off+p.size), append(file.patches, p)
		return nil
	}, nil)
	j.fs.files.Store(&files)
}

// putInPlace reports whether a data file has a write, or has now taken it.
func (j *journal) putInPlace(w write) bool {
	ok, _ := j.inPlace(w)
	return ok || j.reapply(w) == nil
}

// unpatched returns the folder as the disk has it.
func (f folder) unpatched() *folder {
	f.fs = &patchedFS{FS: f.fs.FS}
	return &f
}
