package pointer

import (
	"cmp"
	"hash/maphash"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

const (
	// maxPointers bounds a keeper's memory at about 4 MB.
	maxPointers = 1 << 14
	// perHost bounds one host's pointers, at the most that an answer can name. An honest
	// holder may share its host with liars, and nothing here can tell it from them.
	perHost = wire.MaxListed
)

type pointer struct {
	// from is the proved address that made the pointer, and alone can change it.
	from    netip.AddrPort
	holder  transport.Contact
	shards  Runs
	expires time.Time
}

// A book is the pointers that one keeper has. It reads no clock and takes no lock.
//
// Hosts share its room equally, and so do the addresses of a host. Where shares are too small for
// all, it draws lots. Each keeper has its own, afresh at each renewal, so neither coming first nor
// coming often helps a liar, and no number of liars keeps a holder out for good.
type book struct {
	rule  history.HostRule
	seed  maphash.Seed
	hosts map[netip.Prefix][]pointer // never empty
	count int
	// soonest is a time before which no pointer expires.
	soonest time.Time
}

// put records an announcement from a proved address, and reports whether there was room.
func (b *book) put(from netip.AddrPort, a Announcement, now time.Time) bool {
	b.expire(now)
	p := pointer{from: from, holder: transport.Contact{ID: a.Holder, Addr: from}, shards: a.Shards, expires: now.Add(a.Lifetime)}
	if a.Port != 0 {
		p.holder.Addr = netip.AddrPortFrom(from.Addr(), a.Port)
	}
	host := b.rule.Of(from.Addr())
	own := b.hosts[host]
	if b.count == 0 || p.expires.Before(b.soonest) {
		b.soonest = p.expires
	}
	if i := slices.IndexFunc(own, func(old pointer) bool { return old.from == from }); i >= 0 {
		own[i] = p
		return true
	}
	b.hosts[host] = append(own, p)
	switch b.count++; {
	case len(own) == perHost:
		return b.evict(host, now) != from
	case b.count > maxPointers:
		return b.evict(b.largest(now), now) != from
	}
	return true
}

// has reports whether an address has a pointer that is still good.
func (b *book) has(from netip.AddrPort, now time.Time) bool {
	return slices.ContainsFunc(b.hosts[b.rule.Of(from.Addr())], func(p pointer) bool { return p.from == from && now.Before(p.expires) })
}

// A claim is how much room something takes, and its lot. The greatest is the first to give way.
type claim struct {
	pointers int
	lot      uint64
}

func (b *book) claim(pointers int, of netip.AddrPort, now time.Time) claim {
	type ticket struct {
		of    netip.AddrPort
		round int64
	}
	return claim{pointers, maphash.Comparable(b.seed, ticket{of, now.UnixNano() / int64(renewal)})}
}

func (c claim) over(other claim) bool {
	return cmp.Or(cmp.Compare(c.pointers, other.pointers), cmp.Compare(c.lot, other.lot)) > 0
}

// largest returns a host that has most pointers.
func (b *book) largest(now time.Time) (found netip.Prefix) {
	var most claim
	for host, own := range b.hosts {
		if len(own) < most.pointers {
			continue
		}
		if c := b.claim(len(own), netip.AddrPortFrom(host.Addr(), 0), now); c.over(most) {
			found, most = host, c
		}
	}
	return found
}

// evict drops a pointer of the address that has most in a host, and returns who made it.
func (b *book) evict(host netip.Prefix, now time.Time) netip.AddrPort {
	own, counts := b.hosts[host], map[netip.Prefix]int{}
	for _, p := range own {
		counts[history.ByAddress.Of(p.from.Addr())]++
	}
	at, most := 0, claim{}
	for i, p := range own {
		if c := b.claim(counts[history.ByAddress.Of(p.from.Addr())], p.from, now); c.over(most) {
			at, most = i, c
		}
	}
	loser := own[at].from
	if b.hosts[host] = slices.Delete(own, at, at+1); len(own) == 1 {
		delete(b.hosts, host)
	}
	b.count--
	return loser
}

func (b *book) expire(now time.Time) {
	if now.Before(b.soonest) {
		return
	}
	b.count, b.soonest = 0, now.Add(MaxLifetime)
	for host, own := range b.hosts {
		own = slices.DeleteFunc(own, func(p pointer) bool { return !now.Before(p.expires) })
		if b.hosts[host] = own; len(own) == 0 {
			delete(b.hosts, host)
		}
		b.count += len(own)
		for _, p := range own {
			if p.expires.Before(b.soonest) {
				b.soonest = p.expires
			}
		}
	}
}

// holders returns those who have announced a shard. Hosts take turns, so one
// with many pointers buries no other. In a turn, the nearest to a point come first.
// But an identity here is unproved. So if an answer cannot name all, its second half is drawn at random, by host.
func (b *book) holders(shard item.Shard, point uint64, now time.Time) []transport.Contact {
	type ranked struct {
		transport.Contact
		turn int
		draw float64
	}
	b.expire(now)
	var found []ranked
	for _, own := range b.hosts {
		earlier := len(found)
		for i := range own {
			if own[i].shards.Has(shard) {
				found = append(found, ranked{own[i].holder, len(found) - earlier, float64(len(own))})
			}
		}
	}
	slices.SortFunc(found, func(a, b ranked) int {
		return cmp.Or(a.turn-b.turn, cmp.Compare(uint64(a.ID)^point, uint64(b.ID)^point), a.Addr.Compare(b.Addr))
	})
	if len(found) > wire.MaxListed {
		rest := found[wire.MaxListed/2:]
		for i := range rest {
			rest[i].draw *= rand.ExpFloat64()
		}
		slices.SortFunc(rest, func(a, b ranked) int { return cmp.Compare(a.draw, b.draw) })
	}
	holders := make([]transport.Contact, len(found))
	for i, r := range found {
		holders[i] = r.Contact
	}
	return holders
}
