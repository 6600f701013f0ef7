//go:build open

package index

import (
	"math"
	"testing"
)

// See journal/bugs/full-pages-burden-a-holder.md.
func TestAnAnswerReadsLittleMoreThanItsRows(t *testing.T) {
	notes := make([]Note, 80_000) // nearly as many as a page holds
	for i := range notes {
		notes[i] = Note{Term: Term(uint64(i) * (math.MaxUint64 / uint64(len(notes)))), Roles: 2}
	}
	data, read := pageOf(3, notes...), 0
	answer := Column{Mask: math.MaxUint64, Term: 100}.ProveRows(func(id PageID) *Page {
		read += len(data)
		page, err := ParsePage(id, data)
		if err != nil {
			t.Fatal(err)
		}
		return page
	})
	if read > 4*len(answer) {
		t.Errorf("an answer of %d bytes has read %d", len(answer), read)
	}
}
