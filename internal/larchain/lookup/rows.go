package lookup

import (
	"context"
	"errors"
	"math/bits"

	"github.com/larchain/tracewell/internal/larchain/chainindex"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/index"
)

// rows returns the proved rows of a column, by table. It lacks those that no holder has given.
//
// A row that decides an answer or a ban must also be of the client's own chain, which costs the head of a block.
func (s *search) rows(ctx context.Context, c index.Column, lacking *[]Holder, decides func(*index.Row) bool) (map[index.Table]*index.Row, error) {
	if !s.Trust.HasAttesters() {
		return nil, index.ErrNoAttesters
	}
	found := map[index.Table]*index.Row{}
	err := s.askBeyond(ctx, chainindex.RowsQuestion(c), lacking, func(reply Reply) error {
		rows, err := c.VerifyRows(s.Trust, reply.Data)
		if err != nil {
			return err
		}
		usable, err := each(ctx, rows, func(ctx context.Context, row *index.Row) (bool, error) {
			if isNew := found[row.Table()] == nil; !isNew || !decides(row) {
				return isNew, nil
			}
			last, proved := s.header(ctx, row.Table().Last())
			if !proved {
				return false, nil
			}
			return true, row.CheckChain(last)
		})
		if err != nil {
			return err
		}
		for i, row := range rows {
			if usable[i] {
				found[row.Table()] = row
			}
		}
		if len(found) < bits.OnesCount64(c.Mask) {
			return errLacking
		}
		return nil
	})
	if err != nil && !errors.Is(err, ErrUnavailable) {
		return nil, err
	}
	return found, ctx.Err()
}

func everyRow(*index.Row) bool { return true }
func noRow(*index.Row) bool    { return false }

// header returns a block's place in the history, if that can be had.
func (s *search) header(ctx context.Context, block uint64) (history.Proven, bool) {
	if block == 0 {
		_, proven, err := s.Network.Source(ctx, index.Tile(0).Key())
		return proven, err == nil
	}
	_, proven, err := s.Network.Block(ctx, block, 0)
	return proven, err == nil
}
