package lookup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/larchain/tracewell/internal/base/panics"
	"github.com/larchain/tracewell/internal/larchain/chainindex"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/smt"
)

const (
	// maxPasses is how often a read asks holders for pieces, before it pays for rows and bundles that nobody can falsify.
	maxPasses = 12
	// retryWidth is how many holders get each question at once, after answers have failed to join.
	retryWidth = 2
)

// A read proves one key.
type read struct {
	*search
	state    *State
	path     smt.Path
	withCode bool
	// A thorough read asks every holder before it takes a page for lost, and tells a full row from that. A fail-fast one is cheaper.
	thorough bool
	// guessed, if it is not nil, is told of new guesses. If wantsGuesses is set, a holder is asked for some.
	guessed      func()
	wantsGuesses bool
	// ended is set once the read's claims may be audited. Before that, a true piece may lack only those above it.
	ended atomic.Bool
	// The search's mutex guards the rest. Origins says where leaves lay that pieces did not open, and votes has all hints so far.
	origins map[smt.Hash][]smt.Prefix
	votes   map[index.Column][]index.Hint
	// full says whether a column has been proved to have a full row.
	full map[index.Column]bool
}

func (s *State) newRead(path smt.Path, withCode bool) *read {
	return &read{
		search: s.client.search(), state: s, path: path, withCode: withCode,
		origins: map[smt.Hash][]smt.Prefix{}, votes: map[index.Column][]index.Hint{}, full: map[index.Column]bool{},
	}
}

// A target is the subtree that a read lacks.
type target struct {
	smt.Prefix
	gap smt.Gap
}

func (t target) term() index.Term { return index.TermOf(t.Path) }

// next returns what the read lacks, or false if it is complete.
func (r *read) next() (target, bool) {
	_, _, gap := r.state.known(r.path, r.withCode)
	if gap == nil {
		return target{}, false
	}
	t := target{smt.Prefix{Path: r.path, Depth: gap.Depth}, *gap}
	r.mu.Lock()
	defer r.mu.Unlock()
	// Each lift of a leaf starts from deeper than the next, so the deepest origin is the oldest.
	below := t.Prefix
	for _, origin := range r.origins[gap.Hash] {
		if origin.Depth > t.Depth && below.Contains(origin.Path) {
			if t.Prefix = origin; origin.Contains(r.path) {
				t.Path = r.path
			}
		}
	}
	return t, true
}

// dropClaim forgets one claim of the origin that a target follows, which may be false.
func (r *read) dropClaim(t target) {
	r.mu.Lock()
	defer r.mu.Unlock()
	origins := r.origins[t.gap.Hash]
	if i := slices.IndexFunc(origins, func(o smt.Prefix) bool { return o.Depth == t.Depth && o.Contains(t.Path) }); i >= 0 {
		r.origins[t.gap.Hash] = slices.Delete(origins, i, i+1)
	}
}

// whole asks the state's own block for the path from the root.
func (r *read) whole() chainindex.PieceQuestion {
	return chainindex.PieceQuestion{Block: r.state.block, From: smt.Prefix{Path: r.path}, Code: r.withCode}
}

func (r *read) run(ctx context.Context) error {
	defer r.ended.Store(true)
	if _, lacking := r.next(); !lacking {
		return nil
	}
	var top []wanted
	if _, proved := r.state.Header(); !proved {
		top = append(top, wanted{PieceQuestion: r.whole()})
	}
	term, previous := index.TermOf(r.path), target{}
	steps, err := r.pass(ctx, top, term, 1)
	defer r.askGuesses(ctx, steps)()
	for pass := 0; err == nil && pass < maxPasses; pass++ {
		t, lacking := r.next()
		if !lacking {
			return nil
		}
		if t == previous {
			r.dropClaim(t)
			t, _ = r.next()
		}
		if previous = t; pass > 0 && t.term() == term {
			// A piece or a hint was false. Both are asked for again, since nothing shows which.
			steps, err = r.pass(ctx, slices.Repeat(r.plan(steps, t), retryWidth), term, retryWidth)
			continue
		}
		if t.term() != term {
			term = t.term()
			steps, err = r.pass(ctx, nil, term, 1)
		}
		if err == nil {
			err = r.askPieces(ctx, r.plan(steps, t))
		}
	}
	// Holders that each lack many pages may have all of them together.
	if err != nil && (!r.thorough || len(r.votes) == 0 || !errors.Is(err, ErrUnavailable)) {
		return err
	}
	return r.runOnProofs(ctx)
}

// askGuesses asks the last block that touched the key for guesses, until the function that it returns is called.
// The question goes just before the one for the last piece, and to the same holder, so its answer seldom comes later.
func (r *read) askGuesses(ctx context.Context, steps []step) (stop func()) {
	if !r.wantsGuesses || len(steps) == 0 || steps[len(steps)-1].Shared < index.TermBits {
		return func() {}
	}
	var asking panics.Group
	ctx, cancel := context.WithCancel(ctx)
	q := chainindex.GuessQuestion{Block: steps[len(steps)-1].Block, Term: index.TermOf(r.path)}
	asking.Go(func() {
		_ = r.ask(ctx, q, func(reply Reply) error { // a call only takes longer without them
			guesses, err := q.Read(reply.Part)
			r.state.addGuesses(guesses)
			r.guessed()
			return err
		})
	})
	return func() {
		cancel()
		asking.Wait()
	}
}

// pass asks for pieces, and at the same time asks so many holders of each column for a term's steps.
// It does not wait for the steps if the pieces complete the read.
func (r *read) pass(ctx context.Context, questions []wanted, term index.Term, holders int) (steps []step, err error) {
	hinting, stop := context.WithCancel(ctx)
	defer stop()
	var wg panics.Group
	var hintErr error
	wg.Go(func() { steps, hintErr = r.steps(hinting, term, r.state.block+1, r.poll(holders)) })
	err = r.askPieces(ctx, questions)
	if _, lacking := r.next(); err != nil || !lacking {
		stop()
		wg.Wait()
		return nil, err
	}
	wg.Wait()
	r.state.hinted.Store(hintErr == nil)
	return steps, hintErr
}

// runOnProofs finishes a read with proved rows and whole bundles, so each pass brings it nearer to block 0.
func (r *read) runOnProofs(ctx context.Context) error {
	hint := r.provedHint
	if !r.Trust.HasAttesters() {
		hint = r.poll(1)
	}
	clear(r.origins)
	for path, size := r.path, r.state.block+1; ; {
		t, lacking := r.next()
		if !lacking {
			return nil
		}
		if t.Path != path {
			path, size = t.Path, r.state.block+1
		}
		if size == 0 {
			return fmt.Errorf("%w: the blocks that it names do not prove the key", ErrUnavailable)
		}
		steps, err := r.steps(ctx, t.term(), size, hint)
		if err != nil {
			return err
		}
		questions := r.plan(steps, t)
		if err := r.inWaves(ctx, questions, func(ctx context.Context, w wanted) error {
			_, err := r.makePiece(ctx, w.PieceQuestion)
			return err
		}); err != nil {
			return err
		}
		size = questions[len(questions)-1].Block
	}
}

// plan returns the pieces that join into the path below a target, newest first. There is at least one.
func (r *read) plan(steps []step, t target) (questions []wanted) {
	from, code := t.Prefix, r.withCode && t.Path == r.path
	for _, s := range steps {
		if !s.blind && s.Shared < min(t.Depth, index.TermBits) {
			continue
		}
		// Whoever touched a leaf's subtree opened the leaf, but has the code only if it touched the account.
		last := !s.blind && (s.Shared == index.TermBits || t.gap.IsLeaf() && !code)
		questions = append(questions, wanted{chainindex.PieceQuestion{Block: s.Block, From: from, Code: code && (last || s.blind && t.Depth >= index.TermBits)}, s.blind})
		if last {
			return questions
		}
		if !s.blind {
			from.Depth = s.Shared + 1
		}
	}
	return append(questions, wanted{PieceQuestion: chainindex.PieceQuestion{From: from, Code: code}})
}
