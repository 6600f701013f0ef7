package beat

import (
	"context"
	"time"
)

// Sleep waits for a time, or until ctx ends and then returns its error.
func Sleep(ctx context.Context, d time.Duration) error {
	if d > 0 {
		select {
		case <-time.After(d):
			return nil
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// Signal wakes a loop that waits on a channel with room for one value. It never
// blocks, and signals that come before the loop has woken count as one.
func Signal(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

// Send delivers a value unless ctx ends first, and reports whether it did.
func Send[T any](ctx context.Context, to chan<- T, value T) bool {
	select {
	case to <- value:
		return true
	case <-ctx.Done():
		return false
	}
}
