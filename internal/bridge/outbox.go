package bridge

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/replica/admit"
)

const (
	// The size of an [outbox] lies within these.
	minOutbox, maxOutbox = 2 * admit.BatchBytes, 24 * admit.BatchBytes
	// leastParcel is what a small parcel counts for.
	leastParcel = admit.BatchBytes / 2
	// A fetch is quick or slow if it takes under or over these. A loaded owner takes seconds.
	quickFetch, slowFetch = grace, 3 * grace
)

// An outbox bounds the bytes of parcels that their owners have been told of and have yet to fetch. If all fetched from a slow
// builder at once, each would give up and begin again, for ever. So it shrinks with each fetch that fails or is slow. It is safe for concurrent use.
type outbox struct {
	room *semaphore.Weighted
	// quick has a value for each of the last fetches that were. Each shows that one which drags on does so through its owner.
	quick chan struct{}

	mu       sync.Mutex
	withheld int64 // of the room
}

func newOutbox() *outbox {
	return &outbox{room: semaphore.NewWeighted(maxOutbox), quick: make(chan struct{}, maxOutbox/admit.BatchBytes/2)}
}

// leave gives back a parcel's room, and changes the size by some bytes. It cannot shrink by more than that room.
func (o *outbox) leave(room, change int64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	withheld := min(max(o.withheld-change, 0), maxOutbox-minOutbox)
	o.room.Release(room + o.withheld - withheld)
	o.withheld = withheld
}

// announce tells the owner of a parcel in its turn, and asks again if that has news before the turn is over.
func (h *handover) announce(ctx context.Context) (receipts []admit.Receipt, final bool, err error) {
	room, change := int64(max(h.size, leastParcel)), int64(0)
	if err := h.outbox.room.Acquire(ctx, room); err != nil {
		return nil, false, err
	}
	defer func() { h.outbox.leave(room, change) }()
	if h.partners[h.to.owner].dropped.Load() { // or each of its parcels would hold a turn for minutes
		return nil, false, errUnusable
	}
	if receipts, final, err = h.ask(ctx); !errors.Is(err, admit.ErrBusy) {
		return receipts, final, err
	}
	began := time.Now()
	fetched, news := h.awaitFetch(ctx)
	took := time.Since(began)
	if news {
		receipts, final, err = h.ask(ctx)
	}
	switch {
	case fetched && took < quickFetch:
		change = room
		beat.Signal(h.outbox.quick)
	case (took > slowFetch || errors.Is(err, admit.ErrUnreachable)) && !h.dragged:
		change, h.dragged = -room, true
	}
	return receipts, final, err
}

// awaitFetch returns once a parcel's turn is over.
func (h *handover) awaitFetch(ctx context.Context) (fetched, news bool) {
	var excused <-chan struct{}
	for range partnerPatience / grace {
		select {
		case <-h.out.Fetched:
			return true, false
		case <-h.out.Ready:
			return false, true
		case <-time.After(grace):
			if excused = h.outbox.quick; h.out.Asked.Load() {
				continue
			}
		case <-excused:
		case <-ctx.Done():
		}
		break
	}
	return false, false
}
