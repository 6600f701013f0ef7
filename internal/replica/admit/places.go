package admit

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"
)

// A peer has one batch in hand from each of up to maxHosts hosts, and
// maxFurther more from all of them together. So fewer hosts cannot keep another out.
const maxHosts, maxFurther = 8, 3

// Places bounds the batches that a peer has in hand. One that is still coming may outlast the transport's
// limit on a call, but only until another host finds no place. The sender's repeated ask then fetches the receipt.
type places struct {
	mu      sync.Mutex
	byHost  map[netip.Prefix]int
	batches int         // their sum
	overdue []*occupant // those that have outlasted their calls
}

type occupant struct {
	host netip.Prefix
	end  context.CancelFunc
	left bool
}

// take returns the context of a new batch's work, and what gives up its place. It returns nil for both if there is none.
func (p *places) take(call context.Context, host netip.Prefix) (_ context.Context, leave func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	further := p.byHost[host] > 0
	if further && p.batches-len(p.byHost) >= maxFurther || !further && len(p.byHost) >= maxHosts {
		for _, o := range p.overdue {
			if o.host != host {
				o.end()
			}
		}
		return nil, nil
	}
	if p.byHost == nil {
		p.byHost = map[netip.Prefix]int{}
	}
	p.byHost[host]++
	p.batches++
	ctx, end := context.WithCancel(context.WithoutCancel(call))
	o := &occupant{host: host, end: end}
	stop := context.AfterFunc(call, func() { p.callEnded(o, context.Cause(call)) })
	return ctx, func() {
		stop()
		p.leave(o)
	}
}

func (p *places) callEnded(o *occupant, why error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if o.left || !errors.Is(why, context.DeadlineExceeded) {
		o.end()
		return
	}
	p.overdue = append(p.overdue, o)
}

func (p *places) leave(o *occupant) {
	p.mu.Lock()
	defer p.mu.Unlock()
	o.end()
	o.left, p.overdue = true, slices.DeleteFunc(p.overdue, func(other *occupant) bool { return other == o })
	p.batches--
	if p.byHost[o.host]--; p.byHost[o.host] == 0 {
		delete(p.byHost, o.host)
	}
}
