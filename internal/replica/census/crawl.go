package census

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

const (
	// A peer has helloTimeout to answer, and maxHellos are waited for at once.
	helloTimeout = 3 * time.Second
	maxHellos    = 256
	// Each peer that is found is asked for askedNearest more, so that one false
	// table hides nobody.
	askedNearest = 12
	// maxTried bounds the contacts that a crawl tries, since liars can invent them.
	maxTried = 1 << 17
)

// orient fills the table, starting from the bootstrap entries and from some
// peers that the Taker has found before. It gives an [ErrNoPeers] unless one of this network answered.
func (t *Taker) orient(ctx context.Context) error {
	var (
		answered, foreign, more atomic.Bool
		hellos                  sync.WaitGroup
	)
	// Once somebody has answered, names are waited for only briefly.
	unguided, guided := context.WithCancel(ctx)
	defer guided()
	greet := func(entries []transport.Contact) {
		hellos.Go(func() {
			each(len(entries), func(i int) {
				if _, others, err := t.hello(ctx, entries[i], wire.MaxNearest); errors.Is(err, routing.ErrForeign) {
					foreign.Store(true)
				} else if err == nil {
					t.table.Merge(wire.Slice{}, others)
					answered.Store(true)
					time.AfterFunc(routing.ShortWait, guided)
					// A list that is nearly full has probably left peers out.
					more.CompareAndSwap(false, len(others) > wire.MaxNearest/2)
				}
			})
		})
	}
	greet(t.table.Nearest(0, askedNearest))
	for entries := range routing.Resolving(unguided, t.root.Bootstrap) {
		greet(entries)
	}
	hellos.Wait()
	if more.Load() {
		t.table.Survey(ctx, t.native(), t.root.Bootstrap, nil)
	}
	switch {
	case answered.Load():
		return nil
	case foreign.Load():
		return errors.Join(ErrOtherNetwork, ctx.Err())
	}
	return errors.Join(ErrNoPeers, ctx.Err())
}

// native returns the caller through which all peers are found.
func (t *Taker) native() routing.Caller {
	return routing.Native{Caller: t.endpoint, Network: t.root.Mark()}
}

// hello asks a peer for n of its neighbours, and notes in the table whether it lives.
func (t *Taker) hello(ctx context.Context, to transport.Contact, n int) (from transport.Contact, others []transport.Contact, err error) {
	call, cancel := context.WithTimeout(ctx, helloTimeout*3/2) // a third round trip tells its network
	defer cancel()
	from, others, err = routing.AskNearest(call, t.native(), to, uint64(to.ID), n)
	if err != nil {
		t.table.Remove(to)
		return from, nil, err
	}
	// A bootstrap entry may be a peer's second address. It is listed at the one that it vouches for.
	if to.ID == 0 && t.ping(ctx, from).Reach == wire.Elsewhere {
		named, _ := routing.AskSlice(call, t.native(), from, wire.SliceOf(uint64(from.ID), 64))
		return from, append(others, routing.Contacts(named)...), nil
	}
	t.table.Add(from)
	return from, others, nil
}

// A crawl finds live peers by asking each for others. It has no rounds, so
// the dead cost one timeout however many they are.
type crawl struct {
	t *Taker
	// follow says which of the neighbours that peers name are tried too.
	follow func(transport.Contact) bool
	// found is called once for each peer that answers, in a goroutine of its own.
	found func(transport.Contact)

	hellos chan struct{}
	tasks  sync.WaitGroup
	mu     sync.Mutex
	tried  map[transport.Contact]bool
	live   map[transport.ID]bool
}

func (t *Taker) newCrawl(follow func(transport.Contact) bool, found func(transport.Contact)) *crawl {
	return &crawl{
		t: t, follow: follow, found: found,
		hellos: make(chan struct{}, maxHellos), tried: map[transport.Contact]bool{}, live: map[transport.ID]bool{},
	}
}

// try starts to visit the contacts that are new. They are done when c.tasks is.
func (c *crawl) try(ctx context.Context, contacts ...transport.Contact) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, to := range contacts {
		if !c.tried[to] && !c.live[to.ID] && len(c.tried) < maxTried {
			c.tried[to] = true
			c.tasks.Go(func() { c.visit(ctx, to) })
		}
	}
}

func (c *crawl) visit(ctx context.Context, to transport.Contact) {
	c.hellos <- struct{}{}
	from, others, err := c.t.hello(ctx, to, askedNearest)
	if <-c.hellos; err != nil {
		return
	}
	for _, other := range others {
		if c.follow(other) {
			c.try(ctx, other)
		}
	}
	c.mu.Lock()
	again := c.live[from.ID]
	c.live[from.ID] = true
	c.mu.Unlock()
	if !again {
		c.found(from)
	}
}
