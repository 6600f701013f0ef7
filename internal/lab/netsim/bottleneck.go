package netsim

import (
	"sync"
	"time"
)

// A bottleneck is a line that all packets take.
type bottleneck struct {
	rate  Rate
	queue time.Duration

	mu   sync.Mutex
	line line
}

// Narrow has all packets that this Network sends from now on share one line, in place of any earlier one.
func (n *Network) Narrow(rate Rate, queue time.Duration) {
	n.shared.Store(&bottleneck{rate: rate, queue: queue})
}

// carry returns when a packet is through both the bottleneck and its sender's own line, which is rid of it at sent; or false if the queue is full.
func (b *bottleneck) carry(size int, now, sent time.Duration) (time.Duration, bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	through, ok := b.line.carry(size, now, b.rate, b.queue)
	return max(through, sent), ok
}
