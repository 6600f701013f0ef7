package transport

import (
	"net/netip"
	"sync"
	"time"
)

// UsualReply is the longest reply that is sent in one turn. A longer one is better sent from a [Source].
const UsualReply = turnPieces * dataPayload

const (
	defaultMaxTransfers = 256
	// These bound the replies that are being built or kept for sending. The last one taken in may pass its
	// bound, so replies that end in one turn have their own. Half of that keeps 100 Mbit/s busy with clients.
	smallMemory, largeMemory = 8 << 20, 12 << 20
)

// An owner says whose share of a pool a call takes.
type owner struct {
	host  netip.Prefix
	class Class
	// proved is false while the address could be forged. Such calls share
	// one account, and take nothing from those of the host or class that they name.
	proved bool
}

// A pool divides something scarce by one rule: a class may take more while it holds less
// than is free, and a host while it holds half of the difference at most. So one class gets at most
// half, and one host a quarter, and it takes as many hosts as there are replies to fill a class's half.
// These are the dynamic thresholds of Choudhury and Hahne (1998).
type pool struct {
	free int
	held map[owner]int // by the keys that accounts returns
}

func newPool(size int) pool { return pool{size, map[owner]int{}} }

func (o owner) accounts() (group, host owner) {
	if o.proved {
		group = owner{class: o.class, proved: true}
	}
	return group, owner{host: o.host, proved: o.proved}
}

func (p *pool) admits(o owner) bool {
	group, host := o.accounts()
	left := p.free - p.held[group]
	return left > 0 && 2*p.held[host] <= left
}

// overdrawn reports whether a host's two accounts together are past what [pool.admits] allows one.
func (p *pool) overdrawn(o owner) bool {
	group, _ := o.accounts()
	other := p.held[owner{host: o.host, proved: !o.proved}]
	both := other + p.held[owner{host: o.host, proved: o.proved}]
	return other > 0 && 2*both > p.free-p.held[group]-other
}

// add takes n units, or gives them back if n is negative.
func (p *pool) add(o owner, n int) {
	p.free -= n
	group, host := o.accounts()
	for _, account := range [...]owner{group, host} {
		if p.held[account] += n; p.held[account] == 0 {
			delete(p.held, account)
		}
	}
}

// bufferStep is the step between the sizes of reused buffers, which bounds what one wastes.
const bufferStep = 16 << 10

// buffers holds the memory of replies that have ended, by size, up to that of a pull between peers. New
// memory would be faulted in, cleared and collected, which costs more than sealing it does.
var buffers [(512<<10)/bufferStep + 1]sync.Pool

// newBuffer returns one with room for some bytes, and for at most half as many more and a step.
func newBuffer(bytes int) *[]byte {
	least := bytes / bufferStep
	for size := least; size < len(buffers) && size <= least+least/2; size++ {
		if b, ok := buffers[size].Get().(*[]byte); ok {
			return b
		}
	}
	if least < len(buffers) {
		bytes = (least+1)*bufferStep - 1
	}
	return new(make([]byte, 0, bytes))
}

// The methods below run with s.mu held.

// memoryFor returns the pool for a reply of so many bytes.
func (s *server) memoryFor(bytes int) *pool {
	if bytes <= UsualReply {
		return &s.small
	}
	return &s.large
}

// fits reports whether a pool has room for one more. An unproved
// call must also fit the accounts to which its first pull will move it.
func (p *pool) fits(o owner) bool { return p.admits(o) && p.admits(owner{o.host, o.class, true}) }

// makeRoom reports whether a reply may take from a pool. A host that holds none of it may take the
// place of a reply that is a second old and waits for its reader: so slow readers, however many, keep nobody out.
func (s *server) makeRoom(p *pool, o owner, now time.Time) bool {
	_, host := o.accounts()
	for i := 0; !p.fits(o); {
		if !o.proved || p.held[host] > 0 || i == len(s.sender.calls) {
			return false
		}
		c := s.sender.calls[i]                                       // they are in order of age
		frees := p == &s.replies || p == c.pool && o.class == Client // peers wait for memory, and come back
		if frees && c.holder.class == o.class && now.Sub(c.arrived) > quietWait && s.ready(c) == 0 {
			s.drop(c)
		} else {
			i++
		}
	}
	return true
}

// claim sets memory aside for a call's reply, in place of any that it had.
func (s *server) claim(c *call, bytes int, class Class) bool {
	s.unclaim(c)
	o, memory := owner{c.asker.host, class, c.asker.proved}, s.memoryFor(bytes)
	if c.roomless = !s.replies.fits(o) || !memory.fits(o); c.roomless {
		return false
	}
	s.hold(c, o, memory, bytes)
	return true
}

func (s *server) hold(c *call, o owner, memory *pool, bytes int) {
	s.unclaim(c)
	c.holder, c.pool, c.memory = o, memory, bytes
	s.replies.add(o, 1)
	memory.add(o, bytes)
}

func (s *server) unclaim(c *call) {
	if c.pool != nil {
		s.replies.add(c.holder, -1)
		c.pool.add(c.holder, -c.memory)
		c.pool = nil
	}
}

// end forgets a call, and frees its reply's memory.
func (s *server) end(c *call) {
	s.unclaim(c)
	delete(s.calls, c.id)
	if b := c.buffer; b != nil && cap(*b)/bufferStep < len(buffers) && s.sender.sending != c {
		buffers[cap(*b)/bufferStep].Put(b)
	}
}
