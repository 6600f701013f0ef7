package lookup

import (
	"context"
	"errors"
	"fmt"

	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/larchain/chainindex"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A source gives what a list is made from, all of it verified. It is the peers, or the [Proofs] that they once gave.
type source interface {
	// rows lacks the tables that cannot be had.
	rows(context.Context, index.Column) (map[index.Table]*index.Row, error)
	// excerpt fails with [bundle.ErrHeavy] if the block must be replayed instead.
	excerpt(context.Context, chainindex.ExcerptQuestion) (larchain.Header, []bundle.Included, error)
	replay(ctx context.Context, block uint64, txs int) (Replayed, error)
}

type peers struct {
	Client
	proofs *Proofs // may be nil
}

func (p peers) rows(ctx context.Context, c index.Column) (map[index.Table]*index.Row, error) {
	if !p.Trust.HasAttesters() {
		return map[index.Table]*index.Row{}, nil
	}
	s := p.search()
	s.proofs = p.proofs
	return s.rows(ctx, c)
}

func (p peers) excerpt(ctx context.Context, q chainindex.ExcerptQuestion) (header larchain.Header, txs []bundle.Included, err error) {
	denials := 0
	if err = p.search().ask(ctx, q, func(reply Reply) (err error) {
		_, task := budget.Fork(ctx)
		defer task.End()
		if err = task.Run(0, func() (err error) {
			header, txs, err = q.Read(reply.Part, reply.Header)
			return err
		}); err == nil {
			return p.proofs.addExcerpt(q, reply)
		} else if errors.Is(err, bundle.ErrHeavy) {
			if denials++; denials < maxDenials {
				return errAskAnother
			}
		}
		return err
	}); err != nil {
		err = fmt.Errorf("block %d: %w", q.Block, err)
	}
	return header, txs, err
}

func (p peers) replay(ctx context.Context, block uint64, txs int) (Replayed, error) {
	b, header, err := p.Network.Block(ctx, block, txs)
	if err != nil {
		return Replayed{}, fmt.Errorf("block %d: %w", block, unavailable(err))
	}
	return replayed(b), p.proofs.addBundle(header, b.Parts())
}

func replayed(b bundle.Block) Replayed {
	return Replayed{b.Header(), b.Parent(), b.TxHashes(), b.Executions(), item.Size(b.Parts())}
}
