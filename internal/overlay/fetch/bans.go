package fetch

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/base/recent"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

const (
	// maxBans liars are always remembered, and up to twice as many.
	maxBans = 8192
	// A liar's key is banned for good. Its address is shunned only for a
	// time: it may pass to an honest peer, and a lie proves a key, not an address.
	leastShun, mostShun = 10 * time.Minute, 24 * time.Hour
	// A namesake has checkTime to show its key, and after as long again it gets another chance.
	checkTime = 3 * time.Second
	// maxChecks bounds the namesakes that are being pinged, since anyone can invent them.
	maxChecks = 64
)

// A Scope says how far the proof of a lie reaches.
type Scope uint8

const (
	// ThisChain is the scope of a reply that is wrong whatever checkpoint is trusted.
	ThisChain Scope = iota
	// ThisRoot is that of a history proof that fails. If the attesters have signed
	// two histories, the root file may pin one and an honest sender have the other.
	ThisRoot
)

type ban struct {
	// key is zero in a ban that was saved without one, which then holds for every key with the ID.
	key transport.PublicKey
	// addr is where the key was last seen.
	addr  netip.AddrPort
	at    time.Time
	scope Scope
}

// A spree is the time from the first lie that came from an address to the last.
type spree struct{ first, last time.Time }

// shuns holds for as long again as the spree lasted. So new keys buy a liar ever
// fewer lies, and one who forges an honest peer's address keeps others from that
// peer's key for little longer than they stay on the path.
func (s spree) shuns(id transport.ID) bool {
	term := min(max(s.last.Sub(s.first), leastShun), mostShun)
	if id == 0 {
		term = mostShun // a call that names no key may reach the liar's own
	}
	return time.Since(s.last) < term
}

// bans are by key, but a contact has only a 64-bit ID, which a liar may have
// ground to match an honest peer's. So a contact with a liar's ID at another
// address is a namesake: either that liar, moved, or its victim. It is asked
// nothing until a ping, which asks for nothing, has shown that its key is another.
type bans struct {
	ctx    context.Context // of the pings
	stop   context.CancelFunc
	checks sync.WaitGroup

	mu    sync.Mutex
	ids   *recent.Map[transport.ID, []ban]
	addrs *recent.Map[netip.AddrPort, spree]
	// cleared holds the namesakes that have shown another key, and pinged the time at which others were asked to.
	cleared  *recent.Map[transport.Contact, struct{}]
	pinged   *recent.Map[transport.Contact, time.Time]
	checking int
	// news counts what has been learnt at first hand.
	news uint64
}

func newBans() *bans {
	ctx, stop := context.WithCancel(context.Background())
	return &bans{
		ctx: ctx, stop: stop,
		ids: recent.New[transport.ID, []ban](maxBans), addrs: recent.New[netip.AddrPort, spree](maxBans),
		cleared: recent.New[transport.Contact, struct{}](maxChecks), pinged: recent.New[transport.Contact, time.Time](maxChecks),
	}
}

// close ends the pings.
func (b *bans) close() {
	b.mu.Lock()
	b.stop()
	b.mu.Unlock()
	b.checks.Wait()
}

// add, find and standing need b.mu.

func (b *bans) add(id transport.ID, entry ban) {
	list, _ := b.ids.Get(id)
	if i := slices.IndexFunc(list, func(old ban) bool { return old.key == entry.key }); i < 0 {
		list = append(list, entry)
	} else if list[i].scope = min(entry.scope, list[i].scope); !entry.at.Before(list[i].at) {
		list[i].addr, list[i].at = entry.addr, entry.at
	}
	b.ids.Put(id, list)
	lies, known := b.addrs.Get(entry.addr)
	if !known || entry.at.Before(lies.first) {
		lies.first = entry.at
	}
	if entry.at.After(lies.last) {
		lies.last = entry.at
	}
	b.addrs.Put(entry.addr, lies)
}

func (b *bans) find(key transport.PublicKey) (ban, bool) {
	list, _ := b.ids.Get(key.ID())
	for _, entry := range list {
		if entry.key == key || entry.key == (transport.PublicKey{}) {
			return entry, true
		}
	}
	return ban{}, false
}

// standing reports whether a contact may not be asked, and whether that is only because it is a namesake.
func (b *bans) standing(c transport.Contact) (banned, namesake bool) {
	list, _ := b.ids.Get(c.ID)
	lies, known := b.addrs.Get(c.Addr)
	if known && lies.shuns(c.ID) || slices.ContainsFunc(list, func(e ban) bool { return e.addr == c.Addr || e.key == transport.PublicKey{} }) {
		return true, false
	}
	if len(list) == 0 {
		return false, false
	}
	_, cleared := b.cleared.Get(c)
	return !cleared, !cleared
}

// IsLie reports whether an error from checking an authenticated reply shows that its sender lied.
func IsLie(err error) bool {
	return errors.Is(err, item.ErrInvalid) || errors.Is(err, history.ErrInvalid) || errors.Is(err, codec.ErrMalformed)
}

// Ban drops a peer, with the contact and key that a reply has given, for a lie in that reply.
func (f *Fetcher) Ban(ctx context.Context, liar transport.Contact, key transport.PublicKey, why error) {
	scope := ThisChain
	if errors.Is(why, history.ErrInvalid) {
		scope = ThisRoot
	}
	f.bans.mu.Lock()
	f.bans.add(liar.ID, ban{key, liar.Addr, time.Now(), scope})
	f.bans.news++
	f.cfg.Observer.Banned(ctx, liar, why)
	f.bans.mu.Unlock()
	f.experience.letDown(liar)
}

// Banned reports whether a contact may not be asked now. If it only shares a
// liar's ID, its key is checked meanwhile, and the answer may soon change.
func (f *Fetcher) Banned(c transport.Contact) bool {
	f.bans.mu.Lock()
	defer f.bans.mu.Unlock()
	return f.refuses(c)
}

// surelyBanned is Banned, but false for a namesake, which may soon be cleared.
func (f *Fetcher) surelyBanned(c transport.Contact) bool {
	f.bans.mu.Lock()
	defer f.bans.mu.Unlock()
	banned, namesake := f.bans.standing(c)
	return banned && !namesake
}

// refuses is Banned for a caller that holds f.bans.mu.
func (f *Fetcher) refuses(c transport.Contact) bool {
	b := f.bans
	banned, namesake := b.standing(c)
	if !namesake || b.checking == maxChecks || b.ctx.Err() != nil {
		return banned
	}
	if last, _ := b.pinged.Get(c); time.Since(last) > 2*checkTime {
		b.pinged.Put(c, time.Now())
		b.checking++
		b.checks.Go(func() { f.checkKey(c) })
	}
	return banned
}

func (f *Fetcher) checkKey(namesake transport.Contact) {
	ctx, cancel := context.WithTimeout(f.bans.ctx, checkTime)
	defer cancel()
	reply, err := f.cfg.Endpoint.Do(ctx, namesake, transport.Ask{Body: wire.Ping{}.Encode(), Expect: 1 + wire.MaxStatus, Limit: 1})
	honest := err == nil && !f.BannedKey(reply.Key, reply.From.Addr)
	f.bans.mu.Lock()
	defer f.bans.mu.Unlock()
	if f.bans.checking--; honest {
		f.bans.cleared.Put(namesake, struct{}{})
		f.bans.news++
	}
}

// BannedKey reports whether the key under which a reply has come is banned. Its
// owner has then moved to the reply's address, which is not asked again.
func (f *Fetcher) BannedKey(key transport.PublicKey, from netip.AddrPort) bool {
	f.bans.mu.Lock()
	defer f.bans.mu.Unlock()
	entry, banned := f.bans.find(key)
	if banned && entry.addr != from {
		f.bans.add(key.ID(), ban{entry.key, from, time.Now(), entry.scope})
		f.bans.news++
	}
	return banned
}

// open starts a call, unless the peer is banned. Every call of a Fetcher starts here.
func (f *Fetcher) open(ctx context.Context, to transport.Contact, ask transport.Ask) (*transport.Stream, error) {
	f.bans.mu.Lock()
	defer f.bans.mu.Unlock()
	if f.refuses(to) {
		return nil, ErrBanned
	}
	f.cfg.Observer.Asked(ctx, to)
	return f.cfg.Endpoint.Open(ctx, to, ask), nil
}

// Do is transport.Endpoint.Do for peers that are not banned.
func (f *Fetcher) Do(ctx context.Context, to transport.Contact, ask transport.Ask) (transport.Reply, error) {
	stream, err := f.open(ctx, to, ask)
	if err != nil {
		return transport.Reply{}, err
	}
	return f.finish(stream)
}

func (f *Fetcher) finish(stream *transport.Stream) (transport.Reply, error) {
	reply, err := stream.Finish()
	if err == nil && (f.BannedKey(reply.Key, reply.From.Addr) || f.Banned(reply.From)) {
		return transport.Reply{}, ErrBanned
	}
	return reply, err
}
