package bridge

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/recent"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
)

// A peer takes a kind of item that it does not know for junk: it rejects the whole offer, and shuns its
// sender. So it is offered a page or a tile only once it has understood a read of one.

const (
	// upgradeCheck is how soon a peer that did not is asked again.
	upgradeCheck = time.Minute
	// maxIndexers is more peers than a network has.
	maxIndexers = 1 << 15
)

var errUnknownKind = errors.New("the peer must be upgraded to keep the index")

func ofIndex(key item.Key) bool { return key.Kind == item.Page || key.Kind == item.Tile }

// beyond reports whether a lot is of a kind that a peer has lately not known.
func (l *lot) beyond(p *peer, now time.Time) bool {
	return now.Before(p.noIndexUntil) && ofIndex(l.records[0].Key)
}

// indexers are the peers that know the index's items. It is safe for concurrent use.
type indexers struct {
	mu    sync.Mutex
	known *recent.Map[transport.Contact, struct{}]
}

// confirm returns nil if a peer knows every kind of item in a batch, and [errUnknownKind] if it does not.
func (x *indexers) confirm(ctx context.Context, e *transport.Endpoint, peer transport.Contact, batch admit.Batch) error {
	i := slices.IndexFunc(batch.Lots, func(l admit.Lot) bool { return ofIndex(l.Records[0].Key) })
	x.mu.Lock()
	_, known := x.known.Get(peer)
	if x.mu.Unlock(); known || i < 0 {
		return nil
	}
	read := wire.Read{Key: batch.Lots[i].Records[0].Key, Known: 1, To: 1, Probe: true, Upkeep: true}
	if _, err := e.Do(ctx, peer, transport.Ask{Body: read.Encode(), Class: transport.Urgent, Limit: transport.UsualReply}); errors.Is(err, transport.ErrReset) {
		return errUnknownKind
	} else if err != nil {
		return err
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	x.known.Put(peer, struct{}{})
	return nil
}

// doubt has a peer asked again: it may have been rolled back.
func (x *indexers) doubt(peer transport.Contact) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.known.Delete(peer)
}
