package transport

import "net/netip"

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

// A pool divides something scarce by one rule: nobody may take more who already
// holds as much as is free, and no host that holds a third as much. So one class
// gets at most half, one host a quarter, and some is always left for a newcomer.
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
	return p.free > 0 && p.held[group] < p.free && 3*p.held[host] <= p.free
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

// The methods below run with s.mu held.

// memoryFor returns the pool for a reply of so many bytes.
func (s *server) memoryFor(bytes int) *pool {
	if bytes <= turnPieces*dataPayload {
		return &s.small
	}
	return &s.large
}

// hasRoom reports whether one more long reply may be taken in. An
// unproved one must also fit the accounts to which its first pull will move it.
func (s *server) hasRoom(o owner, bytes int) bool {
	proved, memory := owner{o.host, o.class, true}, s.memoryFor(bytes)
	return s.replies.admits(o) && memory.admits(o) && s.replies.admits(proved) && memory.admits(proved)
}

// claim sets memory aside for a call's reply, in place of any that it had.
func (s *server) claim(c *call, bytes int, class Class) bool {
	s.unclaim(c)
	o := owner{c.asker.host, class, c.asker.proved}
	if c.crowded = !s.hasRoom(o, bytes); c.crowded {
		return false
	}
	s.hold(c, o, bytes)
	return true
}

func (s *server) hold(c *call, o owner, bytes int) {
	s.unclaim(c)
	c.holder, c.memory = o, max(bytes, 1)
	s.replies.add(o, 1)
	s.memoryFor(c.memory).add(o, c.memory)
}

func (s *server) unclaim(c *call) {
	if c.memory > 0 {
		s.replies.add(c.holder, -1)
		s.memoryFor(c.memory).add(c.holder, -c.memory)
		c.memory = 0
	}
}
