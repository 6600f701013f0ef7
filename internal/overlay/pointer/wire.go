package pointer

import (
	"context"
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

// The first bytes of this package's requests.
const (
	TypeAnnounce wire.Type = 0x40
	TypeLookup   wire.Type = 0x41
)

// Types lists the requests that a [Keeper] serves.
var Types = []wire.Type{TypeAnnounce, TypeLookup}

// MaxLifetime bounds the time for which a pointer can outlast its holder. It lets one with 24,000 keepers renew at the usual pace.
const MaxLifetime = 2 * time.Hour

// An Announcement says that its sender has items in some shards. It takes the
// place of the last one from the same address. The reply is empty.
type Announcement struct {
	Holder transport.ID
	// Port is where the holder listens, or zero for the port that it sends from.
	// It cannot name an IP address: that is the one which it has proved.
	Port uint16
	// Lifetime travels in whole seconds.
	Lifetime time.Duration
	Shards   Runs
}

// Encode returns the request.
func (a Announcement) Encode() []byte {
	b := binary.BigEndian.AppendUint64([]byte{byte(TypeAnnounce)}, uint64(a.Holder))
	b = binary.BigEndian.AppendUint16(b, a.Port)
	return a.Shards.append(binary.AppendUvarint(b, uint64(a.Lifetime/time.Second)))
}

// DecodeAnnouncement reads a request.
func DecodeAnnouncement(body []byte) (Announcement, error) {
	r := wire.OpenRequest(body, TypeAnnounce)
	a := Announcement{
		Holder: transport.ID(r.Uint64()), Port: r.Uint16(),
		Lifetime: time.Duration(r.Int(int(MaxLifetime/time.Second))) * time.Second, Shards: readRuns(r),
	}
	if a.Holder == 0 {
		r.Fail("no holder")
	}
	return a, r.Finish()
}

const (
	// FirstHolders is how many holders a keeper names unless it is asked for all: twice a shard's copies.
	FirstHolders = 2 * item.Copies
	// longestContact is what a contact on IPv6 takes, and replyOverhead the rest of a reply.
	longestContact, replyOverhead = 26, 9
)

// A Lookup asks a keeper who has announced a shard.
type Lookup struct {
	Shard item.Shard
	// All asks for every holder, once a reply has said that there are more. That
	// reply has proved the asker's address, so a long list can follow at once.
	All bool
}

// Limit returns the most holders that the reply may name.
func (q Lookup) Limit() int {
	if q.All {
		return maxPointers
	}
	return FirstHolders
}

// Ask returns the request, padded so that a stranger has the first holders after one round trip.
func (q Lookup) Ask() transport.Ask {
	b := binary.AppendUvarint([]byte{byte(TypeLookup)}, uint64(q.Shard))
	return transport.Ask{
		Body:   appendFlag(b, q.All),
		Class:  transport.Client,
		Expect: replyOverhead + longestContact*FirstHolders,
		Limit:  replyOverhead + longestContact*q.Limit(),
	}
}

// DecodeLookup reads a request.
func DecodeLookup(body []byte) (Lookup, error) {
	r := wire.OpenRequest(body, TypeLookup)
	return Lookup{Shard: item.Shard(r.Int(item.MaxShard)), All: r.Int(1) == 1}, r.Finish()
}

// A Reply answers a [Lookup]. A keeper can invent any of it.
type Reply struct {
	// Holders come one of each host at a time, and then nearest to the shard's point first.
	Holders []transport.Contact
	// More says that the keeper has left some out, which [Lookup.All] would bring.
	More bool
}

// Encode returns the reply.
func (p Reply) Encode() []byte { return wire.AppendContacts(appendFlag(nil, p.More), p.Holders) }

// DecodeReply reads what a keeper has answered. It drops the addresses that the keeper has no business naming.
func (q Lookup) DecodeReply(keeper netip.AddrPort, body []byte) (Reply, error) {
	r := codec.NewReader(body)
	p := Reply{More: r.Int(1) == 1, Holders: wire.ReadContacts(r, nil)}
	if len(p.Holders) > q.Limit() || p.More && q.All {
		r.Fail("more holders than a keeper has room for")
	}
	if err := r.Finish(); err != nil {
		return Reply{}, err
	}
	p.Holders = routing.Credible(keeper, p.Holders)
	return p, nil
}

// Do asks one keeper.
func (q Lookup) Do(ctx context.Context, c routing.Caller, keeper transport.Contact) (Reply, error) {
	reply, err := c.Do(ctx, keeper, q.Ask())
	if err != nil {
		return Reply{}, err
	}
	return q.DecodeReply(keeper.Addr, reply.Body)
}

func appendFlag(b []byte, flag bool) []byte {
	if flag {
		return append(b, 1)
	}
	return append(b, 0)
}
