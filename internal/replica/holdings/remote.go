package holdings

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/store"
)

const (
	// A peer has callTimeout for a reply, which allows for a path whose first packet takes seconds,
	// and a second more for each minSpeed bytes that have come. That is two thirds of 100 kbit/s.
	callTimeout = 10 * time.Second
	minSpeed    = 8 << 10
)

// ErrShort means that a peer lists fewer items than it claimed.
var ErrShort = errors.New("peer lists less than it claimed")

// A Remote asks one peer about its holdings.
type Remote struct {
	Endpoint *transport.Endpoint
	Sharding item.Sharding
	Peer     transport.Contact
	// Grain is that of every shard in its questions and answers.
	Grain item.Grain
	// Class ranks its calls.
	Class transport.Class
}

func (r Remote) call(ctx context.Context, ask transport.Ask) ([]byte, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	ask.Class = r.Class
	stream := r.Endpoint.Open(ctx, r.Peer, ask)
	defer afterOverdue(ctx, stream, func() { cancel(context.DeadlineExceeded) })()
	reply, err := stream.Finish()
	if err != nil {
		return nil, fmt.Errorf("asking %v about its holdings: %w", r.Peer, cmp.Or(context.Cause(ctx), err))
	}
	return reply.Body, nil
}

// afterOverdue calls late once a reply has used up its time, unless ctx has ended. Its waits for a turn on the caller's own line do not count.
// Most replies come within the first tick, and so cost no goroutine.
func afterOverdue(ctx context.Context, reply *transport.Stream, late func()) (stop func() bool) {
	const tick = time.Second
	return time.AfterFunc(tick, func() {
		for waited := time.Duration(0); ; {
			p := reply.Progress()
			if !p.Paused {
				waited += tick
			}
			if waited >= callTimeout+time.Duration(p.Received)*time.Second/minSpeed {
				late()
			}
			if beat.Sleep(ctx, tick) != nil {
				return
			}
		}
	}).Stop
}

// Summary returns what the peer claims to hold.
func (r Remote) Summary(ctx context.Context, q SummaryRequest) (*Summary, error) {
	q.Grain = r.Grain
	body, err := r.call(ctx, transport.Ask{Body: q.Append(nil), Limit: q.replySize()})
	if err != nil {
		return nil, err
	}
	s, err := ParseSummary(body, r.Sharding.At(r.Grain))
	if err == nil {
		err = s.check(q, r.Sharding.At(r.Grain))
	}
	if err != nil {
		return nil, err
	}
	return s, nil
}

// Nudge asks the peer to look at this one's claims to some shards.
func (r Remote) Nudge(ctx context.Context, shards []item.Shard, need Need) error {
	_, err := r.call(ctx, transport.Ask{Body: Nudge{r.Endpoint.ID(), shards, r.Grain, need}.Append(nil), Limit: 1})
	return err
}

// Farewell tells the peer that this one is retiring, and returns the others who have.
func (r Remote) Farewell(ctx context.Context) ([]transport.Contact, error) {
	const contactSize = 32 // at most
	body, err := r.call(ctx, transport.Ask{Body: Farewell{r.Endpoint.ID()}.Append(nil), Limit: 1 + MaxRetired*contactSize})
	if err != nil {
		return nil, err
	}
	return wire.DecodeContacts(body)
}

func (r Remote) list(ctx context.Context, s Section) (listing, error) {
	sharding := r.Sharding.At(r.Grain)
	body, err := r.call(ctx, transport.Ask{Body: appendList(nil, s, r.Grain), Limit: maxEntrySize * maxEntries(s.Kind, sharding)})
	if err != nil {
		return listing{}, err
	}
	return parseListing(body, s, sharding)
}

// Sample returns the item at a position among those that the peer claimed in a
// section. The caller draws it before the peer lists anything,
// so a peer that keeps a tenth of its claim can show one time in ten.
func (r Remote) Sample(ctx context.Context, s Section, position int) (store.Entry, error) {
descend:
	for {
		listing, cancel := context.WithTimeout(ctx, callTimeout) // junk must not keep one of a peer's few audits busy
		l, err := r.list(listing, s)
		cancel()
		if err != nil {
			return store.Entry{}, err
		}
		if position < len(l.entries) {
			if !distinct(l.entries) {
				break
			}
			return l.entries[position], nil
		}
		for i, part := range l.parts {
			if position < part.Count {
				s.Blocks = split(s.Blocks)[i]
				continue descend
			}
			position -= part.Count
		}
		break
	}
	return store.Entry{}, ErrShort
}

func distinct(entries []store.Entry) bool {
	keys := make(map[item.Key]bool, len(entries))
	for _, e := range entries {
		keys[e.Key] = true
	}
	return len(keys) == len(entries)
}
