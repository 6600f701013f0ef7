package indexdisk

import (
	"context"
	"fmt"
	"hash/crc32"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// A cursor reads a stretch of one level's entries, a buffer at a time.
type cursor struct {
	fs             disk.FS
	level          index.Level
	offset, end    int64
	buffer, unread []byte
	sum            uint32 // of all that was read
	entry          index.Entry
	err            error
}

const readBuffer = 64 << 10

func newCursor(fsys disk.FS, l index.Level, start, end int64) *cursor {
	return &cursor{fs: fsys, level: l, offset: start, end: end, buffer: make([]byte, min(end-start, readBuffer))}
}

// next reads an entry. It reports false at the end, and after an error.
func (c *cursor) next() bool {
	if len(c.unread) < 4+index.MaxEntry && c.offset < c.end {
		kept := copy(c.buffer, c.unread)
		fresh := c.buffer[kept:min(int64(len(c.buffer)), int64(kept)+c.end-c.offset)]
		c.err = readAt(c.fs, entriesFile(c.level), fresh, c.offset)
		c.unread, c.offset = c.buffer[:kept+len(fresh)], c.offset+int64(len(fresh))
		c.sum = crc32.Update(c.sum, crc32.IEEETable, fresh)
	}
	if c.err != nil || len(c.unread) == 0 {
		return false
	}
	r := codec.NewReader(c.unread)
	if c.entry.Read(r, c.level, index.Term(r.Uint32())<<32); r.Err() != nil {
		c.err = fmt.Errorf("%w: %s: %w", ErrDamaged, entriesFile(c.level), r.Err())
	}
	c.unread = r.Rest()
	return c.err == nil
}

// merge gives the entries of a table to its level's writer, from those of its children.
func (b *Builder) merge(ctx context.Context, t index.Table) error {
	if err := b.levels[t.Level-1].flush(); err != nil {
		return err
	}
	heads, cursors := make([]head, t.Level.Children()), make([]*cursor, t.Level.Children())
	var waiting queue
	for i := range cursors {
		var err error
		if heads[i], err = readHead(b.fs, t.Child(i)); err != nil {
			return err
		}
		if cursors[i] = newCursor(b.fs, t.Level-1, heads[i].start, heads[i].end); cursors[i].next() {
			waiting.push(cursors[i].entry.Term, i)
		}
	}
	var m index.Merger
	for count := 0; len(waiting) > 0; count++ {
		if count%4096 == 0 && ctx.Err() != nil {
			return ctx.Err()
		}
		term := waiting.first().term
		for m.Reset(term); len(waiting) > 0 && waiting.first().term == term; {
			i := waiting.first().child
			m.Add(t.Level, i, &cursors[i].entry)
			if waiting = waiting[:len(waiting)-1]; cursors[i].next() {
				waiting.push(cursors[i].entry.Term, i)
			}
		}
		b.levels[t.Level].add(m.Entry())
	}
	for i, c := range cursors {
		if c.err != nil {
			return c.err
		}
		if c.sum != heads[i].sum {
			return fmt.Errorf("%w: the entries of the %v", ErrDamaged, t.Child(i))
		}
	}
	return nil
}

// A queue has the next term of each child, sorted so that the least comes last. It has at most 64, so it is no heap.
type queue []queued

type queued struct {
	term  index.Term
	child int
}

func (q queue) first() queued { return q[len(q)-1] }

func (q *queue) push(term index.Term, child int) {
	s := append(*q, queued{})
	i := len(s) - 1
	for ; i > 0 && (s[i-1].term < term || s[i-1].term == term && s[i-1].child < child); i-- {
		s[i] = s[i-1]
	}
	s[i], *q = queued{term, child}, s
}
