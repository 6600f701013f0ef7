package lookup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/larchain/tracewell/internal/larchain/chainindex"
	"github.com/larchain/tracewell/internal/proof/index"
)

// A step is a block to ask for a piece. If it is blind, the index does not say what the block touched.
type step struct {
	index.Step
	blind bool
}

// A finding is the hint that a read follows for a column.
type finding struct {
	index.Hint
	// lost masks the unknown tables that may be in no holder's hands. The others are unknown since their rows are full.
	lost uint64
}

type finder func(context.Context, index.Column) (finding, error)

// steps returns, newest first, those of the first size blocks that last touched each ever smaller subtree around a term.
func (r *read) steps(ctx context.Context, term index.Term, size uint64, hint finder) ([]step, error) {
	var steps []step
	var touched uint64 // the last block that is known to have touched the term; none before it matters
	r.missing = 0
	for tables := index.Prefix(size); len(tables) > 0; {
		columns := index.Columns(tables, term)
		hints, err := each(ctx, columns, hint)
		if err != nil {
			return nil, err
		}
		var unknown []index.Table
		lost := map[index.Table]bool{}
		for i, h := range hints {
			for _, s := range h.Steps {
				if steps = append(steps, step{Step: s}); s.Shared == index.TermBits {
					touched = max(touched, s.Block)
				}
			}
			columns[i].Mask = h.lost
			for t := range columns[i].Tables() {
				lost[t] = true
			}
			columns[i].Mask = h.Unknown
			unknown = slices.AppendSeq(unknown, columns[i].Tables())
		}
		slices.SortFunc(unknown, func(a, b index.Table) int { return cmp.Compare(a.First(), b.First()) })
		tables = nil
		for _, t := range unknown {
			if t.Last() <= touched {
				continue
			}
			if lost[t] {
				if err := r.lack(t); err != nil {
					return nil, err
				}
			}
			if t.Level == 0 {
				steps = append(steps, step{index.Step{Block: t.Number}, true})
				continue
			}
			for i := range t.Level.Children() {
				tables = append(tables, t.Child(i))
			}
		}
		if !r.thorough && len(tables) > maxMissing { // other holders may save all those
			return nil, fmt.Errorf("%w: the %v and others are unknown", ErrUnavailable, unknown[0])
		}
	}
	return unhidden(steps), nil
}

// unhidden sorts steps, and drops each that shares no more bits than a later one.
func unhidden(steps []step) (kept []step) {
	slices.SortFunc(steps, func(a, b step) int { return cmp.Compare(b.Block, a.Block) })
	shared := -1
	for _, s := range steps {
		if s.Block > 0 && shared < index.TermBits && (s.blind || s.Shared > shared) {
			if kept = append(kept, s); !s.blind {
				shared = s.Shared
			}
		}
	}
	return kept
}

// poll returns a function that asks so many more holders for a column's hint, and returns the one that most have given.
func (r *read) poll(holders int) finder {
	return func(ctx context.Context, c index.Column) (finding, error) {
		_, err := each(ctx, slices.Repeat([]index.Column{c}, holders), r.askHint)
		r.mu.Lock()
		defer r.mu.Unlock()
		f := finding{Hint: likeliest(c, r.votes[c])}
		// With no attesters nothing proves a row full, so a thorough read takes the holders' word for it.
		if believed := r.thorough && !r.Trust.HasAttesters() && len(r.votes[c]) > 0; !believed && !r.full[c] {
			f.lost = f.Unknown
		}
		return f, err
	}
}

// likeliest returns the commonest hint, and of those the last that knows the most. With none, all tables are unknown.
func likeliest(c index.Column, hints []index.Hint) index.Hint {
	best, most := index.Hint{Unknown: c.Mask}, 0
	for _, h := range hints {
		votes := 0
		for _, other := range hints {
			if other.Unknown == h.Unknown && slices.Equal(other.Steps, h.Steps) {
				votes++
			}
		}
		if lacksMany(h) {
			votes = 0
		}
		if cmp.Or(votes-most, bits.OnesCount64(best.Unknown)-bits.OnesCount64(h.Unknown)) >= 0 {
			best, most = h, votes
		}
	}
	return best
}

// lacksMany reports whether a hint lacks more tables than can be on their way. That is likely its holder's fault, and costs many calls.
func lacksMany(h index.Hint) bool { return bits.OnesCount64(h.Unknown) > 2 }

// askHint adds a holder's hint to the votes, if any answers.
func (r *read) askHint(ctx context.Context, c index.Column) (h index.Hint, err error) {
	denials, lacking := 0, new([]Holder)
	err = r.askBeyond(ctx, chainindex.HintQuestion(c), lacking, func(reply Reply) (err error) {
		if h, err = c.ReadHint(reply.Data); err != nil {
			return err
		}
		r.state.claimHint(c, hintClaim{h, r, reply.From})
		r.mu.Lock()
		r.votes[c] = append(r.votes[c], h)
		r.mu.Unlock()
		switch denials++; {
		case !lacksMany(h):
		case r.thorough && !r.isFull(ctx, c, h, lacking):
			return errLacking
		case !r.thorough && denials < maxDenials:
			return errAskAnother
		}
		return nil
	})
	if errors.Is(err, ErrUnavailable) {
		err = ctx.Err()
	}
	return h, err
}

// isFull reports whether a column has a full row, as that of a hint's newest unknown table proves.
// One is enough: it took a chain's transactions to fill it, and excuses at most the column's other tables.
func (r *read) isFull(ctx context.Context, c index.Column, h index.Hint, lacking *[]Holder) bool {
	newest := c
	newest.Mask = 1 << (bits.Len64(h.Unknown) - 1)
	r.mu.Lock()
	full, asked := r.full[newest]
	r.mu.Unlock()
	if !asked {
		rows, _ := r.rows(ctx, newest, lacking) // one that cannot be had is lost
		for _, row := range rows {
			full = row.HidesTouches()
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.full[newest], r.full[c] = full, full || r.full[c]
	return full
}

// provedHint works out a column's hint from its proved rows.
func (r *read) provedHint(ctx context.Context, c index.Column) (f finding, err error) {
	rows, err := r.rows(ctx, c, new([]Holder))
	r.state.mu.Lock()
	defer r.state.mu.Unlock()
	for t := range c.Tables() {
		before := f.Unknown
		if f.Add(t, rows[t]); rows[t] == nil {
			f.lost |= f.Unknown &^ before
		} else if slices.ContainsFunc(r.state.hints[c], func(h hintClaim) bool { return h.Check(rows[t]) != nil }) {
			r.state.hints[c] = r.state.judgeHints(r.state.hints[c], rows[t])
		}
	}
	return f, err
}
