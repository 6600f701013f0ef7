package pointer

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

const (
	// maxPointers bounds a keeper's memory at about 4 MB. To fill it against a
	// newcomer takes as many hosts, which is most of a network of 20,000.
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
// Nothing but its own end or expiry removes a host's oldest pointer, so
// announcements from elsewhere cannot push a holder out.
type book struct {
	rule  history.HostRule
	hosts map[netip.Prefix][]pointer // each oldest first, and never empty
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
	switch i := slices.IndexFunc(own, func(old pointer) bool { return old.from == from }); {
	case i >= 0:
		own[i] = p
	case len(own) == perHost, b.count == maxPointers && !b.evict(len(own)+1):
		return false
	default:
		b.hosts[host] = append(own, p)
		b.count++
	}
	if b.count == 1 || p.expires.Before(b.soonest) {
		b.soonest = p.expires
	}
	return true
}

// evict drops the newest pointer of the host that has most, if that has more than share.
func (b *book) evict(share int) bool {
	var largest netip.Prefix
	most := share
	for host, own := range b.hosts {
		if len(own) > most {
			largest, most = host, len(own)
		}
	}
	if most == share {
		return false
	}
	b.hosts[largest] = slices.Delete(b.hosts[largest], most-1, most)
	b.count--
	return true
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
func (b *book) holders(shard item.Shard, point uint64, now time.Time) []transport.Contact {
	type ranked struct {
		transport.Contact
		turn int
	}
	b.expire(now)
	var found []ranked
	for _, own := range b.hosts {
		earlier := len(found)
		for i := range own {
			if own[i].shards.Has(shard) {
				found = append(found, ranked{own[i].holder, len(found) - earlier})
			}
		}
	}
	slices.SortFunc(found, func(a, b ranked) int {
		return cmp.Or(a.turn-b.turn, cmp.Compare(uint64(a.ID)^point, uint64(b.ID)^point), a.Addr.Compare(b.Addr))
	})
	holders := make([]transport.Contact, len(found))
	for i, r := range found {
		holders[i] = r.Contact
	}
	return holders
}
