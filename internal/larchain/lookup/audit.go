package lookup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/larchain/tracewell/internal/larchain/chainindex"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/proof/smt"
)

// A pieceClaim is a holder's answer about a piece. One that does not join may
// still be true of its block: the hint that named the block may have been false.
type pieceClaim struct {
	chainindex.PieceQuestion
	from Holder
	data []byte
	top  *smt.Hash // nil if the holder gave no piece
}

type hintClaim struct {
	index.Hint
	from Holder
}

func (s *State) claim(c pieceClaim) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pieces = append(s.pieces, c)
}

func (s *State) claimHint(c index.Column, h hintClaim) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hints[c] = append(s.hints[c], h)
}

// takePieces removes the claims that match, and returns them. It calls match with the mutex held.
func (s *State) takePieces(match func(pieceClaim) bool) (taken []pieceClaim) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pieces = slices.DeleteFunc(s.pieces, func(c pieceClaim) bool {
		if match(c) {
			taken = append(taken, c)
			return true
		}
		return false
	})
	return taken
}

func (s *State) blamePiece(c pieceClaim) {
	s.client.Network.Blame(c.from, fmt.Errorf("%w: a piece is not of the state after block %d", item.ErrInvalid, c.Block))
}

// judgePieces settles every claim about a bundle or a tile, since each question has one right answer.
func (s *State) judgePieces(key item.Key, source chainindex.Source) {
	for _, c := range s.takePieces(func(c pieceClaim) bool { return c.Key() == key }) {
		if !bytes.Equal(c.data, c.Answer(source).Data) {
			s.blamePiece(c)
		}
	}
}

// judgeHints blames the sender of each hint for a column that a proved row contradicts.
func (s *State) judgeHints(c index.Column, row *index.Row) {
	s.mu.Lock()
	claims := slices.Clone(s.hints[c])
	s.mu.Unlock()
	for _, h := range claims {
		if err := h.Check(row); err != nil {
			s.client.Network.Blame(h.from, err)
		}
	}
}

// Audit finds who lied during the reads so far, and blames them. No answer waits for it: call it after
// the reads. It sends nothing unless a piece did not join, or two hints differed. No honest holder is blamed.
func (s *State) Audit(ctx context.Context) error {
	s.takePieces(func(c pieceClaim) bool { return c.top == nil || c.Whole() || s.header == nil || s.joins(c) })
	s.mu.Lock()
	suspects, columns := slices.Clone(s.pieces), slices.Collect(maps.Keys(s.hints))
	s.mu.Unlock()
	// One that cannot be judged must not stop the others, so errors come back as results.
	ofPieces, _ := each(ctx, suspects, func(ctx context.Context, c pieceClaim) (error, error) { return s.auditPiece(ctx, c), nil })
	ofHints, _ := each(ctx, columns, func(ctx context.Context, c index.Column) (error, error) { return s.auditHints(ctx, c), nil })
	return errors.Join(append(ofPieces, ofHints...)...)
}

// joins reports whether a piece is true of the state that is being read. The mutex must be held.
func (s *State) joins(c pieceClaim) bool {
	hash, proved := s.nodes.Hash(s.header.StateRoot, c.From)
	return proved && hash == *c.top
}

// auditPiece compares a piece with the whole path after its block, which that block's header proves.
func (s *State) auditPiece(ctx context.Context, c pieceClaim) error {
	r := s.newRead(c.From.Path, false)
	whole := chainindex.PieceQuestion{Block: c.Block, From: smt.Prefix{Path: c.From.Path}}
	header, err := r.askPiece(ctx, whole)
	if err != nil {
		return err
	}
	s.mu.Lock()
	hash, proved := s.nodes.Hash(header.StateRoot, c.From)
	s.mu.Unlock()
	if !proved {
		_, err := r.makePiece(ctx, whole)
		return err
	}
	same := func(o pieceClaim) bool { return o.PieceQuestion == c.PieceQuestion && o.top == c.top }
	if len(s.takePieces(same)) > 0 && hash != *c.top {
		s.blamePiece(c)
	}
	return nil
}

// auditHints gets the row on which each two hints for a column first differ.
func (s *State) auditHints(ctx context.Context, c index.Column) error {
	s.mu.Lock()
	claims := slices.Clone(s.hints[c])
	s.mu.Unlock()
	var disputed []index.Table
	for i, a := range claims {
		for _, b := range claims[:i] {
			if t, differ := c.Dispute(a.Hint, b.Hint); differ {
				disputed = append(disputed, t)
			}
		}
	}
	if len(disputed) > 0 && s.client.Trust.HasAttesters() {
		rows, err := s.client.search().rows(ctx, index.Columns(disputed, c.Term)[0])
		if err != nil {
			return err
		}
		for _, row := range rows {
			s.judgeHints(c, row)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.hints, c)
	return nil
}
