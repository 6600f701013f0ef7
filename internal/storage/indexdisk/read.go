package indexdisk

import (
	"fmt"

	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
)

func (b *Builder) head(t index.Table) (head, error) {
	if t.Level >= index.Levels || t.Number >= t.Level.Tables(b.Size()) {
		return head{}, ErrNotBuilt
	}
	return readHead(b.fs, t)
}

// Statement returns what an attester signs about a committed table. A caller that carries
// on with a folder compares the newest block's LastHash with its own chain's.
func (b *Builder) Statement(t index.Table) (index.Statement, error) {
	h, err := b.head(t)
	return h.Statement, err
}

// Page returns a page of a committed table as an item, with the signatures on its statement.
// It checks the page against the table's root, but does not check the signatures.
func (b *Builder) Page(id index.PageID, signatures index.Signatures) (item.Item, error) {
	h, err := b.head(id.Table)
	if err != nil {
		return item.Item{}, err
	}
	if id.Page < 0 || id.Page >= id.Level.Pages() {
		return item.Item{}, fmt.Errorf("there is no %v", id)
	}
	cutter, err := b.cut(h, id.Page)
	if err != nil {
		return item.Item{}, err
	}
	path, err := b.path(id)
	if err != nil {
		return item.Item{}, err
	}
	if index.Climb(cutter.Node(), id.Page, path).Hash != h.Root {
		return item.Item{}, fmt.Errorf("%w: %v", ErrDamaged, id)
	}
	return item.Item{Key: id.Key(), Block: id.Last(), Parts: []item.Part{{Data: cutter.Page(h.Statement, signatures, path)}}}, nil
}

func (b *Builder) cut(h head, page int) (*index.Cutter, error) {
	var ends [16]byte // of the page before, and of this one
	if err := readAt(b.fs, tablesFile(h.Level), ends[:], recordOffset(h.Table)+headSize+8*int64(page-1)); err != nil {
		return nil, err
	}
	start, end := int64(be.Uint64(ends[:])), int64(be.Uint64(ends[8:]))
	if page == 0 {
		start = h.start
	}
	if start < h.start || end < start || h.end < end {
		return nil, fmt.Errorf("%w: the record of the %v", ErrDamaged, h.Table)
	}
	cutter, c := new(index.Cutter), newCursor(b.fs, h.Level, start, end)
	for cutter.Reset(h.Level); c.next(); {
		cutter.Add(&c.entry)
	}
	return cutter, c.err
}

func (b *Builder) path(id index.PageID) (path []index.Node, err error) {
	tree := recordOffset(id.Table) + treeOffset(id.Level)
	var node [index.NodeSize]byte
	for _, place := range index.Siblings(id.Level.Pages(), id.Page) {
		if err := readAt(b.fs, tablesFile(id.Level), node[:], tree+index.NodeSize*int64(place-2)); err != nil {
			return nil, err
		}
		path = append(path, index.Node{Hash: [32]byte(node[:]), Touch: be.Uint32(node[32:])})
	}
	return path, nil
}
