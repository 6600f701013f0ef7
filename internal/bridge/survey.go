package bridge

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/addressbook"
	"github.com/larchain/tracewell/internal/overlay/reach"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

// joinTime is how long a new peer takes to enter tables: two rounds of its check of its address.
const joinTime = 2 * reach.RoundGap

// addresses returns peers to rejoin through, from all over the table.
func (b *Bridge) addresses() []transport.Contact {
	contacts := b.table.In(wire.Slice{})
	rand.Shuffle(len(contacts), func(i, j int) { contacts[i], contacts[j] = contacts[j], contacts[i] })
	return contacts[:min(len(contacts), addressbook.Size)]
}

// followPeers keeps the table fresh, at a pace that keeps the traffic for it under 10 KB/s.
//
// It calls formed once the table has stopped growing fast. A network that is starting shows only
// the first peers to have proved their addresses, and those would be given every shard.
func (b *Bridge) followPeers(ctx context.Context, formed func()) error {
	for answered, pause := false, time.Duration(0); ; {
		var saved []transport.Contact
		if !answered {
			saved = addressbook.Load(b.cfg.FS)
		}
		before := b.table.Len()
		answered = b.table.Survey(ctx, routing.Native{Caller: b.endpoint, Network: b.cfg.Root.Mark()}, b.cfg.Root.Bootstrap, saved)
		b.table.VetRivals(ctx, b.endpoint)
		b.placer.meet()
		peers := b.table.Len()
		pause = min(2*pause, 5*time.Second+time.Duration(peers)*9*time.Millisecond)
		growing := peers > before+before/16 || pause == 0
		if growing || peers < item.Copies {
			pause = joinTime
		}
		if !growing {
			formed()
		}
		if err := beat.Sleep(ctx, pause); err != nil {
			return err
		}
	}
}
