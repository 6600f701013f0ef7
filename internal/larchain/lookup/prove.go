package lookup

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/panics"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/smt"
)

// retryPause is the time between two reads of a key, while a likely holder has not been heard.
const retryPause = 500 * time.Millisecond

// Prove adds a key to the facts, with its account's code if that is wanted. If guessed is not nil, it also
// asks what else the key's last transaction touched, and calls guessed once [State.Peek] has those values.
//
// It goes on until ctx ends, unless all likely holders of something that it needs have said that they lack it.
func (s *State) Prove(ctx context.Context, key larchain.Key, withCode bool, guessed func()) error {
	own := s.newRead(smt.Path(key.Path()), withCode)
	end, err := s.awaitTurn(ctx, own.path)
	if err != nil {
		return err
	}
	defer end()
	if _, lacking := own.next(); !lacking {
		return nil
	}
	reading, finish := context.WithCancel(ctx)
	defer finish()
	// The block itself may prove the key, whatever becomes of the index. Its holders may be gone too, so no read waits for them.
	var beside panics.Group
	stuck := make(chan struct{})
	askOwn := sync.OnceFunc(func() {
		beside.Go(func() {
			if own.fromOwnBlock(reading, stuck) {
				finish()
			}
		})
	})
	if _, begun := s.Header(); begun && !s.hinted.Load() { // or else the read asks it anyway, if that can help
		askOwn()
	}
	r := s.newRead(own.path, withCode)
	_, foreseen := s.guess(r.path)
	r.guessed, r.wantsGuesses = guessed, guessed != nil && !foreseen
	var detour panics.Group
	r.call = s.waiting(sync.OnceFunc(func() {
		detour.Go(func() {
			if s.detour(reading, r) {
				finish()
			}
		})
	}))
	if err = r.run(reading); mayPass(err) && reading.Err() == nil {
		askOwn()
		if err = r.insist(reading, sync.OnceFunc(func() { close(stuck) })); mayPass(err) {
			beside.Wait()
		}
	}
	finish()
	beside.Wait()
	detour.Wait()
	if _, lacking := own.next(); !lacking {
		return nil
	} else if errors.Is(ctx.Err(), context.Canceled) {
		return context.Canceled
	}
	return err
}

// mayPass reports whether other holders could do away with an error. They could only hide a second history.
func mayPass(err error) bool {
	return errors.Is(err, ErrUnavailable) && !errors.Is(err, history.ErrConflict)
}

// insist follows a read that has failed with thorough ones, and calls failed after each that is refused.
func (r *read) insist(ctx context.Context, failed func()) error {
	var refusal error
	for {
		again := r.state.newRead(r.path, r.withCode)
		again.call, again.guessed, again.thorough = r.call, r.guessed, true
		err := again.run(ctx)
		if ctx.Err() != nil {
			return cmp.Or(refusal, err) // which says more
		} else if !mayPass(err) {
			return err
		}
		failed()
		if refusal = err; !again.unheard.Load() || beat.Sleep(ctx, retryPause) != nil {
			return refusal
		}
	}
}

// fromOwnBlock reports whether the state's own block completes the read. It tries a replay only once stuck is closed, since that leaves no evidence.
func (r *read) fromOwnBlock(ctx context.Context, stuck <-chan struct{}) bool {
	defer r.ended.Store(true)
	if _, err := r.askPiece(ctx, r.whole()); err != nil {
		return false
	}
	if t, lacking := r.next(); !lacking || !t.gap.IsLeaf() {
		return !lacking
	}
	select {
	case <-stuck:
	case <-ctx.Done():
	}
	// A delete may have lifted a leaf that the block never opened. The replay shows where that lay, and so that it is not the key's.
	source, _, err := r.Sources.get(ctx, r.Network, r.whole().Key())
	if err != nil {
		return false
	}
	if piece, _ := source.Piece(r.whole().From); piece.Origin.Contains(r.path) {
		return false
	}
	r.state.mu.Lock()
	defer r.state.mu.Unlock()
	r.state.cleared[r.path] = true
	return true
}
