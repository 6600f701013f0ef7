package bridge

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/recent"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
)

// A peer takes a kind of item that it does not know for junk: it rejects the whole offer, and shuns its
// sender. So it is offered a page, a tile or an epoch only once it has understood a read of that kind, or of a later one.

const (
	// upgradeCheck is how soon a peer that did not is asked again.
	upgradeCheck = time.Minute
	// maxIndexers is more peers than a network has.
	maxIndexers = 1 << 15
)

var errUnknownKind = errors.New("the peer must be upgraded to keep this kind of item")

// newestKey returns a key of the newest kind among some lots. Kinds are numbered in the order in which peers learnt them.
func newestKey(lots []admit.Lot) (newest item.Key) {
	for _, l := range lots {
		if key := l.Records[0].Key; key.Kind > newest.Kind {
			newest = key
		}
	}
	return newest
}

// beyond reports whether a lot is of a kind that a peer has lately not known.
func (l *lot) beyond(p *peer, now time.Time) bool {
	return now.Before(p.unknownUntil) && l.records[0].Key.Kind >= p.unknown
}

// indexers has the newest kind that each peer has shown that it knows. It is safe for concurrent use.
type indexers struct {
	mu    sync.Mutex
	known *recent.Map[transport.Contact, item.Kind]
}

// confirm returns nil if a peer knows every kind of item in a batch, and [errUnknownKind] if it does not.
func (x *indexers) confirm(ctx context.Context, e *transport.Endpoint, peer transport.Contact, batch admit.Batch) error {
	key := newestKey(batch.Lots)
	x.mu.Lock()
	known, _ := x.known.Get(peer)
	if x.mu.Unlock(); key.Kind <= max(known, item.Locator) {
		return nil
	}
	read := wire.Read{Key: key, Known: 1, To: 1, Probe: true, Upkeep: true}
	if _, err := e.Do(ctx, peer, transport.Ask{Body: read.Encode(), Class: transport.Urgent, Limit: transport.UsualReply}); errors.Is(err, transport.ErrReset) {
		return errUnknownKind
	} else if err != nil {
		return err
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	x.known.Put(peer, key.Kind)
	return nil
}

// doubt has a peer asked again: it may have been rolled back.
func (x *indexers) doubt(peer transport.Contact) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.known.Delete(peer)
}
