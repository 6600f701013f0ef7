package lookup

import (
	"context"
	"sync"

	"github.com/larchain/tracewell/internal/proof/index"
)

// Lost has the rows that the searches of one request could not get. Finding that out waits for
// every silent holder, so a later search does not ask for them again. The zero Lost is empty.
type Lost struct{ rows sync.Map }

// ask is [source.rows] for the tables of a column that are not lost. A nil Lost has none, and keeps none.
func (l *Lost) ask(ctx context.Context, from source, c index.Column) (map[index.Table]*index.Row, error) {
	if l == nil {
		return from.rows(ctx, c)
	}
	var tables []index.Table
	for t := range c.Tables() {
		if _, lost := l.rows.Load(rowKey{t, c.Term}); !lost {
			tables = append(tables, t)
		}
	}
	if len(tables) == 0 {
		return map[index.Table]*index.Row{}, nil
	}
	rows, err := from.rows(ctx, index.Columns(tables, c.Term)[0])
	for _, t := range tables {
		if err == nil && rows[t] == nil {
			l.rows.Store(rowKey{t, c.Term}, true)
		}
	}
	return rows, err
}
