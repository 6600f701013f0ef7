package index

import (
	"errors"
	"math/bits"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/proof/history"
)

const (
	rowBits  = 5
	pageRows = 1 << rowBits

	// MaxRow bounds a row, and so a page, whatever the blocks hold. A row that
	// would be longer overflows: it has only the [Summary] of all its entries.
	MaxRow = 32 << 10
)

// The first byte of a row that is not empty.
const (
	rowListed = iota
	rowOverflow
)

func (l Level) rowOf(t Term) int { return int(t >> (TermBits - l.depth())) }

// A Cutter cuts the entries of one page into rows, in bounded memory.
type Cutter struct {
	level Level
	rows  [pageRows]struct {
		Summary
		data     []byte
		overflow bool
	}
}

// Reset starts on a page of a level.
func (c *Cutter) Reset(l Level) {
	c.level = l
	for i := range c.rows {
		r := &c.rows[i]
		r.Summary, r.data, r.overflow = Summary{}, r.data[:0], false
	}
}

// Add adds the page's next entry, in order of term.
func (c *Cutter) Add(e *Entry) {
	r := &c.rows[c.level.rowOf(e.Term)%pageRows]
	r.Summary = Summary{max(r.Touch, e.Touch), r.Children | e.Children, r.Roles | e.Roles}
	if !r.overflow {
		if len(r.data) == 0 {
			r.data = append(r.data, rowListed)
		}
		r.data = e.Append(r.data, c.level)
	}
	if r.overflow = r.overflow || len(r.data) > MaxRow; r.overflow {
		r.data = appendUvarints(r.data[:0], rowOverflow, r.Children, uint64(r.Roles))
	}
}

func (c *Cutter) cut() (rows pageBody) {
	for i := range c.rows {
		rows[i].data, rows[i].touch = c.rows[i].data, c.rows[i].Touch
	}
	return rows
}

// Node returns the root of the page's rows.
func (c *Cutter) Node() Node {
	rows := c.cut()
	return rows.tree()[1]
}

// Page returns the page as peers store it, given its path to the root of a signed statement.
func (c *Cutter) Page(s Statement, signatures Signatures, path []Node) []byte {
	b, rows := appendPath(seal{signatures, s.LastHash}.append(nil), path), c.cut()
	for _, r := range rows {
		b = appendUvarints(b, uint64(r.touch), uint64(len(r.data)))
	}
	for _, r := range rows {
		b = append(b, r.data...)
	}
	return b
}

type pageBody [pageRows]struct {
	data  []byte
	touch uint32
}

func (p *pageBody) tree() Tree {
	t := make(Tree, 2*pageRows)
	for i, r := range p {
		t[pageRows+i] = rowNode(r.data, r.touch)
	}
	t.Fill()
	return t
}

// A Page is a stored page, divided into its fields. Only [Page.Verify] checks them.
type Page struct {
	id   PageID
	seal seal
	path []Node
	rows pageBody
}

// ParsePage divides a page's data, and shares its memory. It hashes nothing.
func ParsePage(id PageID, data []byte) (*Page, error) {
	r := codec.NewReader(data)
	p := &Page{id: id, seal: readSeal(r), path: readPath(r, id.Level, pageBits[id.Level])}
	var sizes [pageRows]int
	for i := range p.rows {
		p.rows[i].touch, sizes[i] = readTouch(r, id.Level), r.Int(MaxRow)
	}
	for i, size := range sizes {
		p.rows[i].data = r.Take(size)
	}
	if err := r.Finish(); err != nil {
		return nil, invalid(id, err)
	}
	return p, nil
}

// Verify checks every byte of the page, given the header of its table's last block.
func (p *Page) Verify(t Trust, last history.Proven) error {
	if err := p.id.endsWith(p.seal.lastHash, last); err != nil {
		return err
	}
	return t.check(p.id.Table, p.seal, Climb(p.rows.tree()[1], p.id.Page, p.path))
}

func (t Table) endsWith(sealed [32]byte, last history.Proven) error {
	if last.Number() != t.Last() || last.Hash() != sealed {
		return invalid(t, errors.New("it does not end with the proved header"))
	}
	return nil
}

// appendRow appends the row that has a term, with its proof.
func (p *Page) appendRow(b []byte, term Term) []byte {
	i, tree := p.id.Level.rowOf(term)%pageRows, p.rows.tree()
	b = p.seal.append(b)
	for _, place := range Siblings(pageRows, i) {
		b = appendPath(b, tree[place:place+1])
	}
	return codec.AppendBytes(appendUvarints(appendPath(b, p.path), uint64(p.rows[i].touch)), p.rows[i].data)
}

// row is the [Row] that a reader would get from appendRow, but with no hashing.
func (p *Page) row(term Term) (*Row, error) {
	own := p.id.Level.rowOf(term) % pageRows
	row := &Row{table: p.id.Table, term: term}
	row.addPath(p.path)
	for i, r := range p.rows {
		if i != own {
			shared := p.id.Level.depth() - bits.Len(uint(i^own))
			row.touches[shared] = max(row.touches[shared], r.touch)
		}
	}
	return row, row.read(p.rows[own].data, p.rows[own].touch)
}
