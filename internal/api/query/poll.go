package query

import (
	"context"
	"time"
)

type pollKey struct{}

type sharedPoll struct {
	succeeded chan bool // empty while a poll runs
	timeout   time.Duration
}

// WithSharedPoll returns a context for calls that were all made at one time, as a batch's are.
// A poll for the newest checkpoint that begins after that is fresh enough for each of them.
// timeout is their sender's own, or 0 if that is unknown.
func WithSharedPoll(ctx context.Context, timeout time.Duration) context.Context {
	shared := sharedPoll{make(chan bool, 1), timeout}
	shared.succeeded <- false
	return context.WithValue(ctx, pollKey{}, shared)
}

// Poll runs poll, unless one has succeeded under the same [WithSharedPoll]. It first waits for one that is running there.
func Poll(ctx context.Context, poll func(context.Context) error) error {
	shared, ok := ctx.Value(pollKey{}).(sharedPoll)
	if !ok {
		return poll(ctx)
	}
	if shared.timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, shared.timeout)
		defer cancel()
	}
	select {
	case succeeded := <-shared.succeeded:
		defer func() { shared.succeeded <- succeeded }()
		if succeeded {
			return nil
		}
		err := poll(ctx)
		succeeded = err == nil && ctx.Err() == nil // One that was cut short may have heard only the quickest peer.
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
