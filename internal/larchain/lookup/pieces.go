package lookup

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/larchain/chainindex"
	"github.com/larchain/tracewell/internal/proof/smt"
)

// The first wave of pieces has firstWave blind ones, and each later one waveGrowth times as many.
const firstWave, waveGrowth = 4, 8

// A wanted piece is one of a plan. A blind one is of a blind step, and so most likely needless.
type wanted struct {
	chainindex.PieceQuestion
	blind bool
}

var errComplete = errors.New("the read is complete")

// askPieces asks holders, and stops once the read is complete.
func (r *read) askPieces(ctx context.Context, pieces []wanted) error {
	return r.inWaves(ctx, pieces, func(ctx context.Context, w wanted) error {
		ask := r.askPiece
		if w.blind {
			ask = r.askHolders
		}
		_, err := ask(ctx, w.PieceQuestion)
		return err
	})
}

// inWaves gets pieces until the read is complete. Whoever fills rows chooses how many are
// blind, and how heavy, so the first wave has all the others, and only the newest of those.
func (r *read) inWaves(ctx context.Context, pieces []wanted, get func(context.Context, wanted) error) error {
	var wave, blind []wanted
	for _, w := range pieces {
		if w.blind {
			blind = append(blind, w)
		} else {
			wave = append(wave, w)
		}
	}
	slices.SortStableFunc(blind, func(a, b wanted) int { return cmp.Compare(b.Block, a.Block) })
	for size := firstWave; len(wave)+len(blind) > 0; size *= waveGrowth {
		size = min(size, len(blind))
		if err := r.wave(ctx, append(wave, blind[:size]...), get); errors.Is(err, errComplete) {
			break
		} else if err != nil {
			return err
		}
		wave, blind = nil, blind[size:]
	}
	return nil
}

// wave gets pieces side by side, and then makes those that get has left as too heavy, one at a time. It may end with errComplete.
func (r *read) wave(ctx context.Context, pieces []wanted, get func(context.Context, wanted) error) error {
	orComplete := func(err error) error {
		if _, lacking := r.next(); !lacking {
			return errComplete
		}
		return err
	}
	heavy, err := each(ctx, pieces, func(ctx context.Context, w wanted) (bool, error) {
		err := get(ctx, w)
		if errors.Is(err, bundle.ErrHeavy) {
			return true, orComplete(nil)
		}
		return false, orComplete(err)
	})
	for i, w := range pieces {
		if err == nil && heavy[i] {
			_, err = r.makePiece(ctx, w.PieceQuestion)
			err = orComplete(err)
		}
	}
	return err
}

// askPiece files one holder's piece, if it has one. It makes that of a heavy block itself.
func (r *read) askPiece(ctx context.Context, q chainindex.PieceQuestion) (larchain.Header, error) {
	header, err := r.askHolders(ctx, q)
	if errors.Is(err, bundle.ErrHeavy) {
		return r.makePiece(ctx, q)
	}
	return header, err
}

// askHolders is askPiece, but fails with [bundle.ErrHeavy] where that would take a replay.
func (r *read) askHolders(ctx context.Context, q chainindex.PieceQuestion) (header larchain.Header, err error) {
	if r.Sources.has(q.Key()) {
		return r.makePiece(ctx, q)
	}
	heavy := 0
	err = r.ask(ctx, q, func(reply Reply) error {
		piece, h, err := q.Read(reply.Part, reply.Header)
		switch {
		case err == nil:
			header = h
			r.state.claim(pieceClaim{q, r, reply.From, reply.Data, new(r.file(q, piece, h, reply))})
		case errors.Is(err, chainindex.ErrNotReached):
			r.state.claim(pieceClaim{q, r, reply.From, reply.Data, nil})
			return nil
		case errors.Is(err, bundle.ErrHeavy):
			if heavy++; heavy < maxDenials {
				return errAskAnother
			}
		}
		return err
	})
	// Any other piece may be needless, because it is blind or its hint was false.
	if errors.Is(err, ErrUnavailable) && !r.state.bringsHeader(q) {
		return header, ctx.Err()
	}
	return header, err
}

// makePiece files a piece that it works out from the verified bundle or tile.
func (r *read) makePiece(ctx context.Context, q chainindex.PieceQuestion) (larchain.Header, error) {
	source, proven, err := r.Sources.get(ctx, r.Network, q.Key())
	if err != nil {
		return larchain.Header{}, r.failed(err)
	}
	r.state.judgePieces(q.Key(), source)
	if piece, ok := source.Piece(q.From); ok {
		r.file(q, piece, source.Header(), Reply{Part: q.Answer(source), Header: proven})
	}
	return source.Header(), nil
}

func (r *read) file(q chainindex.PieceQuestion, piece smt.Piece, header larchain.Header, reply Reply) smt.Hash {
	r.mu.Lock()
	if piece.Origin.Depth > 0 {
		r.origins[piece.End] = append(r.origins[piece.End], piece.Origin)
	}
	r.mu.Unlock()
	if r.guessed != nil && piece.Leaf != nil {
		defer r.guessed() // a dry run need not wait for the other pieces
	}
	return r.state.add(q, piece, header, reply)
}
