package index

import (
	"errors"
	"slices"

	"github.com/larchain/tracewell/internal/base/codec"
)

// A Step says that a block touched a key whose path shares so many first bits with a
// term, and that no later block among those asked about touched one that shares as many.
type Step struct {
	Block  uint64
	Shared int
}

// A Hint says which blocks of a column last touched each ever smaller subtree around its
// term. A holder's comes with no proof, since the state root checks all that it leads to.
type Hint struct {
	// Steps are newest first, and each shares more bits than the one before.
	Steps []Step
	// Unknown masks the tables that the steps leave out: the holder lacks the page, or the row overflows.
	Unknown uint64
}

// Add extends a hint with the next older table, whose row is nil if it cannot be had.
func (h *Hint) Add(t Table, row *Row) {
	switch {
	case h.complete():
	case row == nil || row.HidesTouches():
		h.Unknown |= t.bit()
	default:
		start, least, newest := len(h.Steps), 0, uint32(0)
		if start > 0 {
			least = h.Steps[start-1].Shared + 1
		}
		for shared := TermBits; shared >= least; shared-- {
			if touch := row.touches[shared]; touch > newest {
				h.Steps, newest = append(h.Steps, Step{t.First() + uint64(touch) - 1, shared}), touch
			}
		}
		slices.Reverse(h.Steps[start:])
	}
}

// complete reports whether the hint has reached the term itself, so that no older table matters.
func (h *Hint) complete() bool { return len(h.Steps) > 0 && h.Steps[len(h.Steps)-1].Shared == TermBits }

// Hint is a holder's answer to a column, for a reader of state.
func (c Column) Hint(shelf Shelf) []byte {
	var h Hint
	for t := range c.Tables() {
		if h.complete() {
			break
		}
		var row *Row
		if p := shelf(c.Page(t)); p != nil {
			if r, err := p.row(c.Term); err == nil {
				row = r
			}
		}
		h.Add(t, row)
	}
	b := appendUvarints(nil, h.Unknown)
	for _, s := range h.Steps {
		b = appendUvarints(b, s.Block-c.firstBlock(), uint64(s.Shared))
	}
	return b
}

func (c Column) firstBlock() uint64 { return c.Group << blockBits[c.Level+1] }

func (c Column) tableOf(s Step) Table { return Table{c.Level, c.Level.Tables(s.Block)} }

// ReadHint decodes an answer from [Column.Hint]. It checks only that some index could give it.
func (c Column) ReadHint(data []byte) (Hint, error) {
	r := codec.NewReader(data)
	h := Hint{Unknown: r.Uvarint()}
	if h.Unknown&^c.Mask != 0 {
		r.Fail("a table was not asked for")
	}
	for previous := (Step{MaxBlocks, -1}); r.Len() > 0 && r.Err() == nil; {
		s := Step{c.firstBlock() + uint64(r.Int(1<<blockBits[c.Level+1]-1)), r.Int(TermBits)}
		if t := c.tableOf(s); !c.has(t) || h.Unknown&t.bit() != 0 || s.Block >= previous.Block || s.Shared <= previous.Shared {
			r.Fail("a step is out of place")
		}
		h.Steps, previous = append(h.Steps, s), s
	}
	if err := r.Finish(); err != nil {
		return Hint{}, invalid("a hint", err)
	}
	return h, nil
}

// within returns the steps that are newer than a table, and those in it.
func (h Hint) within(t Table) (newer, inside []Step) {
	from := len(h.Steps)
	if i := slices.IndexFunc(h.Steps, func(s Step) bool { return s.Block <= t.Last() }); i >= 0 {
		from = i
	}
	to := from
	for to < len(h.Steps) && h.Steps[to].Block >= t.First() {
		to++
	}
	return h.Steps[:from:from], h.Steps[from:to]
}

// Dispute returns the newest table that two hints for the column both claim to know, and disagree on.
// If they agree on all that is newer, its row shows at least one of them false.
func (c Column) Dispute(a, b Hint) (Table, bool) {
	for t := range c.Tables() {
		_, inA := a.within(t)
		if _, inB := b.within(t); (a.Unknown|b.Unknown)&t.bit() == 0 && !slices.Equal(inA, inB) {
			return t, true
		}
	}
	return Table{}, false
}

// Check fails if a proved row of its column shows that no honest holder gave the hint.
func (h Hint) Check(row *Row) error {
	if h.Unknown&row.table.bit() != 0 {
		return nil
	}
	newer, inside := h.within(row.table)
	want := Hint{Steps: newer}
	if want.Add(row.table, row); want.Unknown != 0 || !slices.Equal(want.Steps[len(newer):], inside) {
		return invalid(row.table, errors.New("a hint contradicts its signed row"))
	}
	return nil
}
