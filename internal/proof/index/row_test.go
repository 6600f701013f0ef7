package index

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/proof/item"
)

var (
	lastHash = [32]byte{5}
	trust    = TrustOf(historytest.NewBuilder(lastHash).Root(1))
	fifth    = PageID{Table: Table{0, 5}}
	column   = Column{Level: 0, Mask: 1 << 5, Term: 100}
)

// pageOf returns the page of block 5, as so many attesters sign it.
func pageOf(signers int, notes ...Note) []byte {
	var c Cutter
	for e := range Entries(notes) {
		c.Add(e)
	}
	s := Statement{fifth.Table, lastHash, c.Node().Hash}
	return c.Page(s, s.Sign(historytest.ChainID, historytest.Attesters(signers)...), nil)
}

func shelfOf(tb testing.TB, data []byte) Shelf {
	page, err := ParsePage(fifth, data)
	if err != nil {
		tb.Fatal(err)
	}
	return func(id PageID) *Page {
		if id != fifth {
			return nil
		}
		return page
	}
}

var someNotes = []Note{{100, 3, Touched}, {100, 3, 4}, {100, 9, 2}, {101, 0, 0}, {1 << 63, 2, 8}}

func TestARowNeedsAQuorumOnItsOwnTable(t *testing.T) {
	proof := column.ProveRows(shelfOf(t, pageOf(3, someNotes...)))
	rows, err := column.VerifyRows(trust, proof)
	if err != nil || len(rows) != 1 {
		t.Fatal(rows, err)
	}
	if places, children := rows[0].Find(6); children != 0 || !slices.Equal(places, []Place{{5, 3, 5}, {5, 9, 2}}) {
		t.Errorf("Find = %v, %b", places, children)
	}
	otherChain := historytest.NewBuilder(lastHash).Root(1)
	otherChain.ChainID++
	for name, err := range map[string]error{
		"two of four":   errorOf(column.VerifyRows(trust, column.ProveRows(shelfOf(t, pageOf(2, someNotes...))))),
		"another table": errorOf(Column{0, 1, column.Mask, column.Term}.VerifyRows(trust, proof)),
		"another row":   errorOf(Column{0, 0, column.Mask, 1 << 60}.VerifyRows(trust, proof)),
		"another chain": errorOf(column.VerifyRows(TrustOf(otherChain), proof)),
	} {
		if !errors.Is(err, item.ErrInvalid) {
			t.Errorf("%s: %v", name, err)
		}
	}
	if err := errorOf(column.VerifyRows(Trust{}, proof)); !errors.Is(err, ErrNoAttesters) || errors.Is(err, item.ErrInvalid) {
		t.Errorf("with no attesters: %v", err)
	}
}

func errorOf[A any](_ A, err error) error { return err }

func TestAPageIsStoredOnlyUnderItsOwnChain(t *testing.T) {
	page := shelfOf(t, pageOf(3, someNotes...))(fifth)
	if err := page.Verify(trust, historytest.Proven(5, lastHash)); err != nil {
		t.Error(err)
	}
	if page.Verify(trust, historytest.Proven(5, [32]byte{6})) == nil || page.Verify(trust, historytest.Proven(4, lastHash)) == nil {
		t.Error("a page passed under another header")
	}
}

func TestARowChecksAHint(t *testing.T) {
	shelf := shelfOf(t, pageOf(3, someNotes...))
	near := Column{Mask: column.Mask, Term: 102} // 100 and 101 share 62 bits with it
	rows, _ := near.VerifyRows(trust, near.ProveRows(shelf))
	honest, err := near.ReadHint(near.Hint(shelf))
	if err != nil || !slices.Equal(honest.Steps, []Step{{5, 62}}) || honest.Check(rows[0]) != nil || (Hint{Unknown: near.Mask}).Check(rows[0]) != nil {
		t.Errorf("the honest hint is %v, %v", honest, err)
	}
	for _, lie := range []Hint{{}, {Steps: []Step{{5, 61}}}, {Steps: []Step{{5, 64}}}} {
		if table, differ := near.Dispute(honest, lie); !differ || table != fifth.Table || !errors.Is(lie.Check(rows[0]), item.ErrInvalid) {
			t.Errorf("%v was not shown false", lie)
		}
	}
}

func FuzzPage(f *testing.F) {
	f.Add(pageOf(3, someNotes...), uint8(0), uint64(100))
	f.Fuzz(func(t *testing.T, data []byte, level uint8, term uint64) {
		c := Column{Level: Level(level % Levels), Mask: 1, Term: Term(term)}
		page, err := ParsePage(c.Page(Table{Level: c.Level}), data)
		if err != nil {
			return
		}
		// A holder must come to no harm from a page that its disk has changed.
		shelf := func(PageID) *Page { return page }
		_, _ = c.ReadHint(c.Hint(shelf))
		if _, err := c.VerifyRows(trust, c.ProveRows(shelf)); err == nil {
			t.Error("a row of a table that nobody signed was accepted")
		}
	})
}

func FuzzAnswers(f *testing.F) {
	shelf := shelfOf(f, pageOf(3, someNotes...))
	honest := column.ProveRows(shelf)
	f.Add(honest)
	f.Add(column.Hint(shelf))
	f.Fuzz(func(t *testing.T, data []byte) {
		if rows, err := column.VerifyRows(trust, data); err == nil && len(rows) > 0 && !bytes.Equal(data, honest) {
			t.Error("another row was accepted")
		}
		if h, err := column.ReadHint(data); err == nil && slices.ContainsFunc(h.Steps, func(s Step) bool { return s.Block != 5 }) {
			t.Errorf("a hint names blocks that were not asked about: %v", h)
		}
	})
}

func FuzzEntry(f *testing.F) {
	for e := range Entries(slices.Clone(someNotes)) {
		f.Add(e.Append(nil, 0), uint8(0))
		f.Add(e.Append(nil, 3), uint8(3))
	}
	f.Fuzz(func(t *testing.T, data []byte, level uint8) {
		var e Entry
		r, l := codec.NewReader(data), Level(level%Levels)
		if e.Read(r, l, 0); r.Finish() == nil && (!bytes.Equal(e.Append(nil, l), data) || len(data) > MaxEntry) {
			t.Errorf("%+v has two encodings, or is too long", e)
		}
	})
}
