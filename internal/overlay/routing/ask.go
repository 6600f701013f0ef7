package routing

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

const (
	// ListTimeout bounds the wait for a list of peers. Some networks hold the first packet to a new
	// address for seconds, while they set up a tunnel. It allows for that, and for a sixteenth of 20,000 peers at 100 kbit/s.
	ListTimeout = 6 * time.Second
	// PingTimeout bounds the wait for a short answer that matters. It allows for that too.
	PingTimeout = 4500 * time.Millisecond
	// ShortWait is for an answer that can be done without, or that another has
	// already given. It covers the longest path, with two packets lost.
	ShortWait = 2 * time.Second
)

// maxContactsReply bounds a list of contacts: a sixteenth of the widest table, on IPv6.
const maxContactsReply = 512 << 10

func askEntries(ctx context.Context, c Caller, to transport.Contact, ask transport.Ask) (transport.Contact, []hint.Entry, error) {
	reply, err := c.Do(ctx, to, ask)
	if err != nil {
		return transport.Contact{}, nil, err
	}
	entries, err := wire.DecodeEntries(reply.Body)
	return reply.From, believable(to, entries), err
}

func believable(source transport.Contact, entries []hint.Entry) []hint.Entry {
	return slices.DeleteFunc(entries, func(e hint.Entry) bool { return !MayBelieve(source.Addr, e.Contact) })
}

// A Caller makes calls. *transport.Endpoint is one.
type Caller interface {
	Do(ctx context.Context, to transport.Contact, ask transport.Ask) (transport.Reply, error)
}

// AskPing pings a peer.
func AskPing(ctx context.Context, c Caller, to transport.Contact, q wire.Ping) (transport.PublicKey, wire.Pong, error) {
	q.To = to.Addr
	reply, err := c.Do(ctx, to, transport.Ask{Body: q.Encode(), Expect: 1 + hint.Size + wire.MaxStatus, Limit: 1})
	if err != nil {
		return transport.PublicKey{}, wire.Pong{}, err
	}
	pong, err := wire.DecodePong(reply.Body)
	return reply.Key, pong, err
}

// Ping gives a peer as long to answer as a neighbour has, and tells it nothing.
func Ping(ctx context.Context, c Caller, to transport.Contact) error {
	ctx, cancel := context.WithTimeout(ctx, PingTimeout)
	defer cancel()
	_, _, err := AskPing(ctx, c, to, wire.Ping{})
	return err
}

// AskKey asks a peer for the key of its neighbour with an ID. Any key that it returns has that ID.
func AskKey(ctx context.Context, c Caller, to transport.Contact, id transport.ID) (key transport.PublicKey, err error) {
	reply, err := c.Do(ctx, to, transport.Ask{Body: wire.KeyOf(id).Encode(), Class: transport.Client, Expect: len(key), Limit: 1})
	if err != nil {
		return key, err
	}
	if copy(key[:], reply.Body); len(reply.Body) != len(key) || key.ID() != id {
		return key, errors.New("the key does not have the ID")
	}
	return key, nil
}

// AskNearest asks a peer for n peers around a point, as [Table.EntriesAround] picks them. It also returns who answered.
func AskNearest(ctx context.Context, c Caller, to transport.Contact, point uint64, n int) (transport.Contact, []transport.Contact, error) {
	from, entries, err := AskNearestEntries(ctx, c, to, point, n)
	return from, Contacts(entries), err
}

// AskNearestEntries is [AskNearest] with hints.
func AskNearestEntries(ctx context.Context, c Caller, to transport.Contact, point uint64, n int) (transport.Contact, []hint.Entry, error) {
	n = min(n, wire.MaxNearest)
	from, entries, err := askEntries(ctx, c, to, transport.Ask{
		Body: wire.Nearest{Point: point, Count: n}.Encode(), Expect: 4 + entrySize*n, Limit: 4 + (26+hint.Size)*n,
	})
	SortEntries(entries, point)
	return from, entries[:min(n, len(entries))], err
}

// AskSlice asks a peer for all the peers in a slice, itself included. It names each once.
func AskSlice(ctx context.Context, c Caller, to transport.Contact, s wire.Slice) ([]hint.Entry, error) {
	from, entries, err := askEntries(ctx, c, to, transport.Ask{Body: s.Encode(), Expect: 1000, Limit: maxContactsReply})
	if err != nil {
		return nil, err
	}
	return sliceFrom(from, s, entries), nil
}

// AskChanges is [AskSlice] for a caller that holds some entries of the slice. The peer sends only the parts in which it differs.
func AskChanges(ctx context.Context, c Caller, to transport.Contact, s wire.Slice, held []hint.Entry) ([]hint.Entry, error) {
	q := wire.ChangesSince(s, held, rand.Uint32())
	reply, err := c.Do(ctx, to, transport.Ask{Body: q.Encode(), Expect: min(400+2*len(held), 1100), Limit: maxContactsReply})
	if err != nil {
		return nil, err
	}
	entries, err := q.Apply(reply.Body, held)
	if err != nil {
		return nil, err
	}
	return sliceFrom(reply.From, s, believable(to, entries)), nil
}

func sliceFrom(from transport.Contact, s wire.Slice, entries []hint.Entry) []hint.Entry {
	// A member names itself, at the address that it vouches for, which may not be the one that was called.
	if !slices.ContainsFunc(entries, func(e hint.Entry) bool { return e.ID == from.ID }) {
		entries = append(entries, hint.Entry{Contact: from})
	}
	entries = slices.DeleteFunc(entries, func(e hint.Entry) bool { return !s.Contains(e.ID) })
	SortEntries(entries, 0)
	return slices.CompactFunc(entries, func(a, b hint.Entry) bool { return a.Contact == b.Contact })
}
