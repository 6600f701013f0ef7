package census

import (
	"context"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/routing"
	"github.com/larchain/tracewell/internal/transport"
)

const (
	// A peer has helloTimeout to answer, and maxHellos are waited for at once.
	helloTimeout = 3 * time.Second
	maxHellos    = 256
	// Each peer that is found is asked for askedNearest more, so that one false
	// table hides nobody.
	askedNearest = 12
)

// A crawl finds live peers by asking each for others. It has no rounds, so
// the dead cost one timeout however many they are.
type crawl struct {
	t *Taker
	// toward gives the point near which a peer is asked for others.
	toward func(transport.ID) uint64
	// found is called once for each peer that answers, in a goroutine of its own.
	found func(transport.Contact)
	// limit bounds the contacts that are tried, since liars can invent them.
	limit int

	hellos chan struct{}
	tasks  sync.WaitGroup
	mu     sync.Mutex
	tried  map[transport.Contact]bool
	live   map[transport.ID]bool
}

// run asks the bootstrap entries, and some peers that the Taker has found
// before, for their first so many, and crawls on from those. It reports whether any peer answered.
func (c *crawl) run(ctx context.Context, first int) bool {
	c.hellos, c.tried, c.live = make(chan struct{}, maxHellos), map[transport.Contact]bool{}, map[transport.ID]bool{}
	c.try(ctx, routing.Resolve(ctx, c.t.root.Bootstrap), first)
	c.try(ctx, c.t.table.Nearest(c.toward(0), askedNearest), first)
	c.tasks.Wait()
	return len(c.live) > 0
}

// try asks the contacts that are new for n more each.
func (c *crawl) try(ctx context.Context, contacts []transport.Contact, n int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, to := range contacts {
		if !c.tried[to] && !c.live[to.ID] && len(c.tried) < c.limit {
			c.tried[to] = true
			c.tasks.Go(func() { c.hello(ctx, to, n) })
		}
	}
}

func (c *crawl) hello(ctx context.Context, to transport.Contact, n int) {
	c.hellos <- struct{}{}
	call, cancel := context.WithTimeout(ctx, helloTimeout)
	from, others, err := routing.AskNearest(call, c.t.endpoint, to, c.toward(to.ID), n)
	cancel()
	<-c.hellos
	if err != nil {
		c.t.table.Remove(to)
		return
	}
	c.t.table.Add(from)
	c.mu.Lock()
	again := c.live[from.ID]
	c.live[from.ID] = true
	c.mu.Unlock()
	if c.try(ctx, others, askedNearest); !again {
		c.found(from)
	}
}
