package lookup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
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
	read *read
	from Holder
	data []byte
	top  *smt.Hash // nil if the holder gave no piece
}

type hintClaim struct {
	index.Hint
	read *read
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
		s.judgePiece(c, source)
	}
}

func (s *State) judgePiece(c pieceClaim, source chainindex.Source) {
	if !bytes.Equal(c.data, c.Answer(source).Data) {
		s.blamePiece(c)
	}
}

// judgeHints blames the sender of each hint that a proved row contradicts, and returns the other hints.
func (s *State) judgeHints(claims []hintClaim, row *index.Row) []hintClaim {
	return slices.DeleteFunc(claims, func(h hintClaim) bool {
		err := h.Check(row)
		if err != nil {
			s.client.Network.Blame(h.from, err)
		}
		return err != nil
	})
}

// Discrepancies are the answers of which some may be lies: pieces that did not join, and hints that differed.
type Discrepancies struct {
	state  *State
	pieces []pieceClaim
	hints  []dispute
}

// A dispute is the hints for a column, and the tables of that column on which they first differ.
type dispute struct {
	index.Column
	claims []hintClaim
}

// Discrepancies takes the discrepancies that finished reads have left, or returns nil if there are none. It sends nothing.
func (s *State) Discrepancies() *Discrepancies {
	d := &Discrepancies{state: s, pieces: s.takePieces(func(c pieceClaim) bool { return c.read.ended.Load() })}
	s.mu.Lock()
	defer s.mu.Unlock()
	d.pieces = slices.DeleteFunc(d.pieces, func(c pieceClaim) bool { return c.top == nil || c.Whole() || s.header != nil && s.joins(c) })
	for c, claims := range s.hints {
		if slices.ContainsFunc(claims, func(h hintClaim) bool { return !h.read.ended.Load() }) {
			continue
		}
		delete(s.hints, c)
		var disputed []index.Table
		for i, a := range claims {
			for _, b := range claims[:i] {
				if t, differ := c.Dispute(a.Hint, b.Hint); differ {
					disputed = append(disputed, t)
				}
			}
		}
		if len(disputed) > 0 && s.client.Trust.HasAttesters() {
			d.hints = append(d.hints, dispute{index.Columns(disputed, c.Term)[0], claims})
		}
	}
	if len(d.pieces)+len(d.hints) == 0 {
		return nil
	}
	return d
}

// joins reports whether a piece is true of the state that is being read. The mutex must be held.
func (s *State) joins(c pieceClaim) bool {
	hash, proved := s.nodes.Hash(s.header.StateRoot, c.From)
	return proved && hash == *c.top
}

// Settle finds who has lied, and blames them. No honest holder is blamed, and no answer needs to wait for it. Nil discrepancies cost nothing.
func (d *Discrepancies) Settle(ctx context.Context) error {
	if d == nil {
		return nil
	}
	// One that cannot be judged must not stop the others, so errors come back as results.
	ofPieces, _ := each(ctx, d.pieces, func(ctx context.Context, c pieceClaim) (error, error) { return d.state.auditPiece(ctx, c), nil })
	ofHints, _ := each(ctx, d.hints, func(ctx context.Context, h dispute) (error, error) { return d.state.auditHints(ctx, h), nil })
	return errors.Join(append(ofPieces, ofHints...)...)
}

// auditPiece compares a piece with the whole path after its block, which that block's header proves.
func (s *State) auditPiece(ctx context.Context, c pieceClaim) error {
	then := s.client.At(c.Block)
	r := then.newRead(c.From.Path, false)
	header, err := r.askPiece(ctx, chainindex.PieceQuestion{Block: c.Block, From: smt.Prefix{Path: c.From.Path}})
	if err != nil {
		return err
	}
	if hash, proved := then.nodes.Hash(header.StateRoot, c.From); proved {
		if hash != *c.top {
			s.blamePiece(c)
		}
		return nil
	}
	source, _, err := r.Sources.get(ctx, r.Network, c.Key())
	if err == nil {
		s.judgePiece(c, source)
	}
	return err
}

func (s *State) auditHints(ctx context.Context, d dispute) error {
	rows, err := s.client.search().rows(ctx, d.Column, new([]Holder))
	for _, row := range rows {
		d.claims = s.judgeHints(d.claims, row)
	}
	return err
}
