package index

import (
	"math/bits"
	"slices"

	"github.com/larchain/tracewell/internal/base/codec"
)

// A Row is what one table says of one term. Other packages get one only from [Column.VerifyRows].
type Row struct {
	table    Table
	lastHash [32]byte // of the table's last block, as its seal has it
	term     Term
	entry    Entry // the term's; or if the row overflows, the summary of all
	// touches has the last touch among the keys that share exactly so many first bits with the term.
	// If the row overflows, it lacks those in the row.
	touches  [TermBits + 1]uint32
	overflow bool
}

// Table returns the table that the row is from.
func (r *Row) Table() Table { return r.table }

// HidesTouches reports whether the row overflows, and so does not say which of its keys were touched.
func (r *Row) HidesTouches() bool { return r.overflow && r.entry.Touch > 0 }

// LastHash returns the hash of the table's last block, which names its chain. The attesters'
// signatures do not show that it is the reader's, if they have signed another chain under the same ID.
func (r *Row) LastHash() [32]byte { return r.lastHash }

// A Place is a transaction in which a term occurs.
type Place struct {
	Block uint64
	Tx    int
	Roles Roles
}

// Find returns where in the table the term has any of the roles: either the transactions, or a mask of the
// table's children that must be asked instead. At level 0 the child is the block. If both are empty, it has none.
func (r *Row) Find(roles Roles) (places []Place, children uint64) {
	if len(r.entry.Postings) == 0 && r.entry.Roles&roles != 0 {
		return nil, r.entry.Children
	}
	for _, p := range r.entry.Postings {
		if p.Roles&roles != 0 {
			places = append(places, Place{r.table.First() + uint64(p.Offset), int(p.Tx), p.Roles})
		}
	}
	return places, 0
}

// Touched returns a mask of the table's children in which the term may have been touched: those up to the one with its last touch.
func (r *Row) Touched() (children uint64) {
	if r.entry.Touch == 0 {
		return 0
	}
	return 2<<((r.entry.Touch-1)>>r.table.Level.childBits()) - 1
}

// addPath notes the touches beside the top of a path.
func (r *Row) addPath(path []Node) {
	for i, n := range path {
		r.touches[len(path)-1-i] = n.Touch
	}
}

func (r *Row) read(data []byte, touch uint32) error {
	if len(data) == 0 {
		return nil
	}
	in, l := codec.NewReader(data), r.table.Level
	if r.overflow = in.Int(rowOverflow) == rowOverflow; r.overflow {
		r.entry.Summary = readSummary(in, l, touch)
		return in.Finish()
	}
	var e Entry
	for in.Len() > 0 && in.Err() == nil {
		e.Read(in, l, r.term)
		shared := bits.LeadingZeros64(uint64(e.Term ^ r.term))
		if r.touches[shared] = max(r.touches[shared], e.Touch); shared == TermBits {
			r.entry = Entry{r.term, e.Summary, slices.Clone(e.Postings)}
		}
	}
	return in.Finish()
}

// A Shelf returns a page that a holder has verified and stored, or nil if it has none.
type Shelf func(PageID) *Page

// ProveRows is a holder's answer to a column: the row of each table that it has, with its proof.
func (c Column) ProveRows(shelf Shelf) []byte {
	var held uint64
	rows := [][]byte{nil} // after the mask. To grow one slice would leave five times its size as garbage
	for t := range c.Tables() {
		if p := shelf(c.Page(t)); p != nil {
			held, rows = held|t.bit(), append(rows, p.appendRow(nil, c.Term))
		}
	}
	rows[0] = appendUvarints(nil, held)
	return slices.Concat(rows...)
}

// VerifyRows checks an answer from [Column.ProveRows]. It returns the rows that the holder has, newest first.
func (c Column) VerifyRows(t Trust, data []byte) (rows []*Row, err error) {
	in, held := codec.NewReader(data), c
	if held.Mask = in.Uvarint(); held.Mask&^c.Mask != 0 {
		in.Fail("a table was not asked for")
	}
	for table := range held.Tables() {
		s, path := readSeal(in), readPath(in, c.Level, c.Level.depth())
		touch, data := readTouch(in, c.Level), in.Take(in.Int(MaxRow))
		if in.Err() != nil {
			break
		}
		if err := t.check(table, s, Climb(rowNode(data, touch), c.Level.rowOf(c.Term), path)); err != nil {
			return nil, err
		}
		row := &Row{table: table, lastHash: s.lastHash, term: c.Term}
		row.addPath(path)
		if err := row.read(data, touch); err != nil {
			return nil, unreadable(table, err)
		}
		rows = append(rows, row)
	}
	if err := in.Finish(); err != nil {
		return nil, invalid("rows", err)
	}
	return rows, nil
}
