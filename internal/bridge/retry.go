package bridge

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/proof/history"
)

const (
	// checkpointTimeout is ample for the few hundred bytes that a source has at hand.
	checkpointTimeout = firstContact
	// maxRetryPause is how late the source's return is noticed, well within the 10 s aimed at for a new block.
	maxRetryPause = 2 * time.Second
	// warnEvery keeps a lasting fault in the log's last screen, without filling it.
	warnEvery = 30 * time.Second
)

// A fatal error is one that trying again will not cure.
type fatal struct{ error }

func (f fatal) Unwrap() error { return f.error }

// A retry follows the failures of one repeated call to a source, for the status and the log. The caller must clear it.
type retry struct {
	*Bridge
	// poll says that the call is for the checkpoint, which any source may give.
	poll    bool
	failure *sourceFailure
	pause   time.Duration
}

// failed takes the error of a call. It sets the pause before the next, or returns an error if none would work.
func (r *retry) failed(what string, began time.Time, err error) error {
	switch {
	case errors.Is(err, history.ErrInvalid), errors.Is(err, history.ErrConflict):
		return fmt.Errorf("the source does not have the chain that the root file names: %w", err)
	case errors.As(err, &fatal{}):
		return err
	case r.failure == nil:
		r.failure = &sourceFailure{since: began, poll: r.poll}
	}
	r.pause = min(max(2*r.pause, 100*time.Millisecond), maxRetryPause)
	r.vitals.update(func(v *vitals) { r.failure.err, v.failing[r.failure] = err, struct{}{} })
	r.logLimiter.warn("waiting for the source", "to", what, "err", err)
	return nil
}

func (r *retry) clear() {
	if r.failure != nil {
		r.vitals.update(func(v *vitals) { delete(v.failing, r.failure) })
		r.failure, r.pause = nil, 0
	}
}

// A promptFeed gives up on a checkpoint after [checkpointTimeout], so that a silent source shows as soon as one that refuses.
type promptFeed struct{ history.Feed }

func (f promptFeed) Checkpoint(ctx context.Context) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, checkpointTimeout)
	defer cancel()
	return f.Feed.Checkpoint(ctx)
}

// A logLimiter logs each message once in a while, however often it applies.
type logLimiter struct {
	logger *slog.Logger
	mu     sync.Mutex
	last   map[string]time.Time
}

func (w *logLimiter) warn(message string, args ...any) {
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
