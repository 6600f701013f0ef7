package indexdisk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"syscall"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// An entry on disk is the first four bytes of its term, and then the entry as a row has it. A table's record is:
//
//	head      the last block's hash, the root, where its entries start and end, their CRC, and the head's CRC
//	offsets   where the entries of each page end
//	tree      the nodes of an [index.Tree] over its pages, from 2 on
const headSize = 32 + 32 + 8 + 8 + 4 + codec.SealSize

var be = binary.BigEndian

func entriesFile(l index.Level) string { return fmt.Sprintf("%s%d.entries", FilePrefix, l) }
func tablesFile(l index.Level) string  { return fmt.Sprintf("%s%d.tables", FilePrefix, l) }

func treeOffset(l index.Level) int64 { return headSize + 8*int64(l.Pages()) }

func recordOffset(t index.Table) int64 {
	return int64(t.Number) * (treeOffset(t.Level) + index.NodeSize*int64(2*t.Level.Pages()-2))
}

type head struct {
	index.Statement
	start, end int64
	sum        uint32
}

func (h head) encode() []byte {
	b := append(append(make([]byte, 0, headSize), h.LastHash[:]...), h.Root[:]...)
	return codec.Seal(be.AppendUint32(be.AppendUint64(be.AppendUint64(b, uint64(h.start)), uint64(h.end)), h.sum))
}

func readHead(fsys disk.FS, t index.Table) (head, error) {
	data := make([]byte, headSize)
	if err := readAt(fsys, tablesFile(t.Level), data, recordOffset(t)); err != nil {
		return head{}, err
	}
	r := codec.Unseal(data)
	h := head{index.Statement{Table: t, LastHash: r.Hash(), Root: r.Hash()}, int64(r.Uint64()), int64(r.Uint64()), r.Uint32()}
	if r.Finish() != nil {
		return head{}, fmt.Errorf("%w: the record of the %v", ErrDamaged, t)
	}
	return h, nil
}

// readAt reads bytes that were written, so their absence is damage.
func readAt(fsys disk.FS, name string, p []byte, offset int64) error {
	return damageIn(name, fsys.ReadAt(name, p, offset))
}

// damageIn marks the error of a read as [ErrDamaged], if the file is to blame.
func damageIn(name string, err error) error {
	switch {
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, io.ErrUnexpectedEOF):
		return fmt.Errorf("%w: %s is missing or cut short", ErrDamaged, name)
	case errors.Is(err, fs.ErrPermission), errors.Is(err, syscall.EIO), errors.Is(err, syscall.EBADMSG):
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

// entriesEnd returns where the entries of a level's first tables end, if both its files reach that far.
func entriesEnd(fsys disk.FS, l index.Level, tables uint64) (int64, error) {
	if tables == 0 {
		return 0, nil
	}
	last, err := readHead(fsys, index.Table{Level: l, Number: tables - 1})
	if err == nil {
		err = readAt(fsys, tablesFile(l), make([]byte, 1), recordOffset(index.Table{Level: l, Number: tables})-1)
	}
	if err == nil && last.end > 0 {
		err = readAt(fsys, entriesFile(l), make([]byte, 1), last.end-1)
	}
	return last.end, err
}

// An appender buffers writes to the end of a file. It keeps its first error.
type appender struct {
	fs       disk.FS
	name     string
	written  int64
	buffer   []byte
	unsynced bool
	err      error
}

const writeBuffer = 256 << 10

// open cuts the file to the length that is committed. With none it removes the file, whose fault may outlast its bytes.
func (a *appender) open(fsys disk.FS, name string, length int64) error {
	*a = appender{fs: fsys, name: name, written: length}
	if length == 0 {
		return disk.IgnoreMissing(fsys.Remove(name))
	}
	size, err := fsys.Size(name)
	switch err = disk.IgnoreMissing(err); {
	case err != nil || size == length:
		return err
	case size < length:
		return fmt.Errorf("%w: %s is missing or cut short", ErrDamaged, name)
	}
	return fsys.Truncate(name, length)
}

func (a *appender) end() int64 { return a.written + int64(len(a.buffer)) }

func (a *appender) write(p []byte) {
	if a.buffer = append(a.buffer, p...); len(a.buffer) >= writeBuffer {
		_ = a.flush() // kept for the next call
	}
}

func (a *appender) flush() error {
	if a.err == nil && len(a.buffer) > 0 {
		a.err, a.unsynced = a.fs.WriteAt(a.name, a.buffer, a.written), true
	}
	a.written, a.buffer = a.end(), a.buffer[:0]
	return a.err
}

func (a *appender) sync() error {
	if a.flush() == nil && a.unsynced {
		a.err, a.unsynced = a.fs.Sync(a.name), false
	}
	return a.err
}

// A levelWriter appends the tables of one level.
type levelWriter struct {
	level           index.Level
	entries, tables appender
	// The rest is of the table being written.
	head    head
	cutter  index.Cutter
	tree    index.Tree
	offsets []int64 // one for each page that has ended
	scratch []byte
}

func (w *levelWriter) open(fsys disk.FS, l index.Level, tables uint64) error {
	start, err := entriesEnd(fsys, l, tables)
	if err != nil {
		return err
	}
	w.level, w.head.start = l, start
	w.cutter.Reset(l)
	return errors.Join(w.entries.open(fsys, entriesFile(l), w.head.start),
		w.tables.open(fsys, tablesFile(l), recordOffset(index.Table{Level: l, Number: tables})))
}

func (w *levelWriter) add(e *index.Entry) {
	w.turnTo(w.level.PageOf(e.Term))
	w.cutter.Add(e)
	w.scratch = e.Append(be.AppendUint32(w.scratch[:0], uint32(e.Term>>32)), w.level)
	w.head.sum = crc32.Update(w.head.sum, crc32.IEEETable, w.scratch)
	w.entries.write(w.scratch)
}

// turnTo ends each page before the given one.
func (w *levelWriter) turnTo(page int) {
	if w.tree == nil {
		w.tree = make(index.Tree, 2*w.level.Pages())
	}
	for len(w.offsets) < page {
		w.tree[w.level.Pages()+len(w.offsets)], w.offsets = w.cutter.Node(), append(w.offsets, w.entries.end())
		w.cutter.Reset(w.level)
	}
}

// finish ends the table with its record.
func (w *levelWriter) finish(lastHash [32]byte) error {
	w.turnTo(w.level.Pages())
	w.head.LastHash, w.head.Root, w.head.end = lastHash, w.tree.Fill().Hash, w.entries.end()
	w.tables.write(w.head.encode())
	for _, offset := range w.offsets {
		w.tables.write(be.AppendUint64(w.scratch[:0], uint64(offset)))
	}
	for _, n := range w.tree[2:] {
		w.tables.write(n.AppendFixed(w.scratch[:0]))
	}
	w.head, w.tree, w.offsets = head{start: w.head.end}, nil, nil
	return errors.Join(w.entries.err, w.tables.err)
}

func (w *levelWriter) flush() error { return errors.Join(w.entries.flush(), w.tables.flush()) }
func (w *levelWriter) sync() error  { return errors.Join(w.entries.sync(), w.tables.sync()) }
