package chainindex

import (
	"errors"
	"fmt"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A RowsQuestion asks for rows, with the proofs that they are signed and of the asker's own chain. The answer comes
// with the history proof of its newest table's last block, and ends with an ancestry proof for each older table's.
type RowsQuestion index.Column

// Key implements [Question].
func (q RowsQuestion) Key() item.Key { return newestPage(index.Column(q)) }

// Append implements [Question].
func (q RowsQuestion) Append(b []byte) []byte { return index.Column(q).Append(append(b, askRows)) }

// Held returns the column of the tables that an answer says it has.
func (q RowsQuestion) Held(answer []byte) index.Column {
	q.Mask &= codec.NewReader(answer).Uvarint()
	return index.Column(q)
}

// answer leaves out a table whose chain the holder cannot prove.
func (q RowsQuestion) answer(h Holder) []byte {
	var newest *index.Table
	var proofs []byte
	rows := index.Column(q).ProveRows(func(id index.PageID) *index.Page {
		page := h.Pages(id)
		if page != nil && newest == nil {
			newest = &id.Table
		} else if page != nil {
			proof, err := h.Ancestry(id.Last(), newest.Last())
			if err != nil {
				return nil
			}
			proofs = append(proofs, proof...)
		}
		return page
	})
	return append(rows, proofs...)
}

// Split divides an answer into its rows, and the ancestry proof of each table, newest first. That of the newest is empty.
func (q RowsQuestion) Split(answer []byte) (rows []byte, proofs [][]byte, err error) {
	var newest uint64
	var sizes []int
	end := len(answer)
	for t := range q.Held(answer).Tables() {
		size := 0
		if newest = max(newest, t.Last()); t.Last() < newest {
			size = history.AncestrySize(t.Last(), newest)
		}
		sizes, end = append(sizes, size), end-size
	}
	if end < 0 {
		return nil, nil, invalid(errors.New("rows: the answer is cut short"))
	}
	r := codec.NewReader(answer[end:])
	for _, size := range sizes {
		proofs = append(proofs, r.Take(size))
	}
	return answer[:end], proofs, nil
}

// Read verifies an answer, and returns the rows that the holder has, newest first. Its error is a verifier's.
func (q RowsQuestion) Read(trust index.Trust, answer []byte, proven history.Proven) ([]*index.Row, error) {
	data, proofs, err := q.Split(answer)
	if err != nil {
		return nil, err
	}
	rows, err := index.Column(q).VerifyRows(trust, data)
	for i, row := range rows {
		if last := row.Table().Last(); i > 0 {
			err = proven.VerifyAncestry(last, row.LastHash(), proofs[i])
		} else if last != proven.Number() || row.LastHash() != proven.Hash() {
			err = errors.New("it does not end with the proved header")
		}
		if err != nil {
			return nil, invalid(fmt.Errorf("the %v: %w", row.Table(), err))
		}
	}
	return rows, err
}
