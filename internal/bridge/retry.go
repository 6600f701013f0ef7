package bridge

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/proof/history"
)

const (
	// checkpointPatience is ample for the few hundred bytes that a source has at hand.
	checkpointPatience = firstContact
	// maxRetryPause is how late the source's return is noticed, well within the 10 s aimed at for a new block.
	maxRetryPause = 2 * time.Second
	// warnEvery keeps a lasting fault in the log's last screen, without filling it.
	warnEvery = 30 * time.Second
)

// A fatal error is one that trying again will not cure.
type fatal struct{ error }

func (f fatal) Unwrap() error { return f.error }

// persist repeats a call to the source until it works, fails for good, or ctx ends.
func (b *Bridge) persist(ctx context.Context, what string, call func(context.Context) error) error {
	var failure *sourceFailure
	defer b.vitals.update(func(v *vitals) { delete(v.failing, failure) })
	for pause := 100 * time.Millisecond; ; pause = min(2*pause, maxRetryPause) {
		began := time.Now()
		err := call(ctx)
		switch {
		case err == nil || ctx.Err() != nil:
			return ctx.Err()
		case errors.Is(err, history.ErrInvalid), errors.Is(err, history.ErrConflict):
			return fmt.Errorf("the source does not have the chain that the root file names: %w", err)
		case errors.As(err, &fatal{}):
			return fmt.Errorf("cannot %s: %w", what, err)
		}
		if failure == nil {
			failure = &sourceFailure{since: began}
		}
		b.vitals.update(func(v *vitals) { failure.err, v.failing[failure] = err, struct{}{} })
		b.warner.warn("waiting for the source", "to", what, "err", err)
		if err := beat.Sleep(ctx, pause); err != nil {
			return err
		}
	}
}

// A promptFeed gives up on a checkpoint after [checkpointPatience], so that a silent source shows as soon as one that refuses.
type promptFeed struct{ history.Feed }

func (f promptFeed) Checkpoint(ctx context.Context) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, checkpointPatience)
	defer cancel()
	return f.Feed.Checkpoint(ctx)
}

// A warner logs each message once in a while, however often it applies.
type warner struct {
	logger *slog.Logger
	mu     sync.Mutex
	last   map[string]time.Time
}

func (w *warner) warn(message string, args ...any) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.last == nil {
		w.last = map[string]time.Time{}
	}
	if time.Since(w.last[message]) >= warnEvery {
		w.last[message] = time.Now()
		w.logger.Warn(message, args...)
	}
}
