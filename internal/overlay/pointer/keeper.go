package pointer

import (
	"context"
	"hash/maphash"
	"net/netip"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A Keeper keeps other peers' pointers, and tells them to whoever asks. Route
// [Types] to it. It is safe for concurrent use.
type Keeper struct {
	sharding item.Sharding

	mu   sync.Mutex
	book book
}

// replyNew answers an announcement that replaces none.
const replyNew = 1

// NewKeeper returns a keeper with no pointers.
func NewKeeper(sharding item.Sharding, hosts history.HostRule) *Keeper {
	return &Keeper{sharding: sharding, book: book{rule: hosts, seed: maphash.MakeSeed(), hosts: map[netip.Prefix][]pointer{}}}
}

// Serve implements [transport.Handler].
func (k *Keeper) Serve(_ context.Context, req transport.Request) transport.Response {
	if q, err := DecodeLookup(req.Body); err == nil {
		if q.All && !req.Proved {
			return transport.Response{NeedProof: true}
		}
		return transport.Response{Body: k.Lookup(q).Encode(), Class: transport.Client}
	}
	a, err := DecodeAnnouncement(req.Body)
	if err != nil {
		return transport.Response{}
	}
	if !req.Proved {
		return transport.Response{NeedProof: true, Class: transport.Urgent}
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	now, reply := time.Now(), []byte{}
	if !k.book.has(req.From, now) {
		reply = []byte{replyNew}
	}
	if !k.book.put(req.From, a, now) {
		return transport.Response{}
	}
	return transport.Response{Body: reply, Class: transport.Urgent}
}

// Lookup returns the holders that have announced a shard, the best first.
func (k *Keeper) Lookup(q Lookup) Reply {
	k.mu.Lock()
	holders := k.book.holders(q.Shard, k.sharding.Point(q.Shard), time.Now())
	k.mu.Unlock()
	return Reply{Holders: holders[:min(len(holders), q.Limit())], More: len(holders) > q.Limit()}
}
