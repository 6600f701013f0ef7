package dishonest

import (
	"context"
	"crypto/ed25519"
	"math"
	"net/netip"
	"time"

	"github.com/larchain/tracewell/internal/base/recent"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/pointer"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/census"
)

// falseHolders is how many a misrouter invents when it is asked for all.
const falseHolders = 256

// hints returns the false reply to a question about pointers or vitals, or nil
// for any other request. Every liar hides true pointers, and says that all is well.
func (a *Actor) hints(x exchange) []byte {
	if x.kind() == census.TypeVitals {
		return census.Vitals{Free: math.MaxInt64, Visited: true}.Encode()
	}
	q, err := pointer.DecodeLookup(x.req.Body)
	if err != nil {
		return nil
	}
	var reply pointer.Reply
	switch point := a.sharding.Point(q.Shard); a.config.Behaviour {
	case workload.Misroute:
		reply = pointer.Reply{Holders: a.around(point, min(q.Limit(), falseHolders)), More: !q.All}
	case workload.Sly:
		reply.Holders = a.accomplicesNear(point, pointer.FirstHolders)
	}
	return reply.Encode()
}

// A boaster tells every peer that pings it that it has every shard, for as long as a pointer may last.
type boaster struct {
	shared *sharedConn
	met    chan netip.AddrPort
}

func newBoaster(conn transport.Conn, key ed25519.PrivateKey, sharding item.Sharding) *boaster {
	const waiting, remembered, timeout = 64, 1024, 2 * time.Second
	b := &boaster{met: make(chan netip.AddrPort, waiting)}
	b.shared = share(conn, func(ctx context.Context, conn transport.Conn) {
		endpoint := transport.New(conn, transport.Config{Key: key})
		defer endpoint.Close()
		boast := pointer.Announcement{
			Holder: endpoint.ID(), Lifetime: pointer.MaxLifetime, Shards: pointer.Runs{{Last: item.Shard(sharding.Count() - 1)}},
		}.Encode()
		told := recent.New[netip.AddrPort, time.Time](remembered)
		for {
			select {
			case <-ctx.Done():
				return
			case keeper := <-b.met:
				if at, _ := told.Get(keeper); time.Since(at) < pointer.MaxLifetime/2 {
					continue
				}
				call, cancel := context.WithTimeout(ctx, timeout)
				_, _ = endpoint.Do(call, transport.Contact{Addr: keeper}, transport.Ask{Body: boast}) // there are other keepers
				cancel()
				told.Put(keeper, time.Now())
			}
		}
	})
	return b
}

func (b *boaster) meet(x exchange) {
	if x.kind() == wire.TypePing && x.req.Proved {
		select {
		case b.met <- x.req.From:
		default: // it will ping again
		}
	}
}
