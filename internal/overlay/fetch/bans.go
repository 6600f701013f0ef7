package fetch

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/base/panics"
	"github.com/larchain/tracewell/internal/base/recent"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

const (
	// A liar's key is banned for good. Its address is shunned only for a
	// time: it may pass to an honest peer, and a lie proves a key, not an address.
	minShun, maxShun = 10 * time.Minute, 24 * time.Hour
	// maxShunned addresses are remembered, and up to twice as many. It is twice the liars among 20,000 peers.
	maxShunned = 8192
	// maxCleared is room for a crowd's worth of contacts that have been cleared, or have appealed.
	maxCleared = 1024
	// Keys cost a liar nothing. Past freeLies from an address, each makes appeals there wait four times as long.
	freeLies = 3
	// Past savedLies, a key is banned only for this run: the address has shown that it has any number more.
	savedLies = 16
)

// ErrShunned is the [ErrBanned] of a call that was not made only because a liar has had the peer's address. The peer may be honest.
var ErrShunned = fmt.Errorf("%w for its address", ErrBanned)

// A Scope says how far the proof of a lie reaches.
type Scope uint8

const (
	// ThisChain is the scope of a reply that is wrong whatever checkpoint is trusted.
	ThisChain Scope = iota
	// ThisRoot is that of a history proof that fails. If the attesters have signed
	// two histories, the root file may pin one and an honest sender have the other.
	ThisRoot
)

// A keyPrefix is the start of a key. With the key's ID it makes 128 bits, which nobody can match.
// It is zero in a ban that was saved without a key, which then holds for every key with the ID.
type keyPrefix [8]byte

type ban struct {
	key   keyPrefix
	scope Scope
	// surplus marks a key past its address's [savedLies].
	surplus bool
	// unproved marks a key that was banned with [ErrUnproved].
	unproved bool
}

// An offence is the lies that have come from one address.
type offence struct {
	first, last time.Time
	// id is that of the last liar there.
	id    transport.ID
	scope Scope
	// lies counts the keys that have lied there.
	lies int
}

// hearsAppeals reports whether the address has waited long enough since its last lie. It never waits past [offence.recent].
func (o offence) hearsAppeals() bool {
	return o.lies <= freeLies || !o.recent() || time.Since(o.last) >= appealPause<<(2*(min(o.lies, savedLies)-freeLies-1))
}

// worthSaving holds for a day for each lie, so that a liar that pauses does not start afresh.
func (o offence) worthSaving() bool {
	return time.Since(o.last) < maxShun*time.Duration(min(max(o.lies, 1), savedLies))
}

// recent holds, after the last lie, for as long as the lies went on. So a liar that keeps making new keys stays among those who are asked last.
func (o offence) recent() bool {
	return time.Since(o.last) < min(max(o.last.Sub(o.first), minShun), maxShun)
}

// bans are by key, but a contact has only an address and a 64-bit ID. A liar on the path
// can borrow an honest peer's address, and a rich one can match its ID. So a contact that
// shares either with a liar is asked nothing until an appeal has shown that its key is another.
type bans struct {
	ctx     context.Context // of the appeals that no search waits for
	stop    context.CancelFunc
	appeals panics.Group

	mu sync.Mutex
	// keys never forgets. Each entry has cost the client a lie to read, and an address has few chances to lie.
	keys  map[transport.ID][]ban
	addrs *recent.Map[netip.AddrPort, offence]
	// cleared holds the contacts that have shown another key, and appealed when each last tried to.
	cleared  *recent.Map[transport.Contact, struct{}]
	appealed *recent.Map[transport.Contact, time.Time]
	// served holds who last delivered a verified item from each address.
	served *recent.Map[netip.AddrPort, transport.ID]
	// forkChecks counts those under way at each address, and secondHistory is the conflict that one has proved, or nil.
	forkChecks    map[netip.AddrPort]int
	secondHistory error
	// news counts what has been learnt at first hand.
	news uint64
}

func newBans() *bans {
	ctx, stop := context.WithCancel(context.Background())
	return &bans{
		ctx: ctx, stop: stop, keys: map[transport.ID][]ban{}, addrs: recent.New[netip.AddrPort, offence](maxShunned),
		cleared: recent.New[transport.Contact, struct{}](maxCleared), appealed: recent.New[transport.Contact, time.Time](maxCleared),
		served: recent.New[netip.AddrPort, transport.ID](maxCleared), forkChecks: map[netip.AddrPort]int{},
	}
}

// close ends the appeals, and waits for the fork checks.
func (b *bans) close() {
	b.mu.Lock()
	b.stop()
	b.mu.Unlock()
	b.appeals.Wait()
}

// trust notes the senders of verified parts, unless their address is shunned. A later lie under another key says nothing against them.
func (b *bans) trust(senders []sender) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for i, s := range senders {
		if i > 0 && s == senders[i-1] {
			continue
		}
		if o, _ := b.addrs.Get(s.Addr); !o.recent() {
			b.served.Put(s.Addr, s.ID)
		}
	}
}

// The methods of bans from here on need b.mu.

func (b *bans) addKey(id transport.ID, entry ban) {
	list := b.keys[id]
	if i := slices.IndexFunc(list, func(old ban) bool { return old.key == entry.key }); i >= 0 {
		list[i].scope, list[i].surplus = min(list[i].scope, entry.scope), list[i].surplus && entry.surplus
		list[i].unproved = list[i].unproved && entry.unproved
	} else {
		b.keys[id] = append(list, entry)
	}
}

func (b *bans) addOffence(addr netip.AddrPort, o offence) {
	if old, known := b.addrs.Get(addr); known {
		if o.scope, o.lies = min(o.scope, old.scope), max(o.lies, old.lies); old.first.Before(o.first) {
			o.first = old.first
		}
		if old.last.After(o.last) {
			o.last, o.id = old.last, old.id
		}
	}
	b.addrs.Put(addr, o)
}

// caught records that a liar is at an address now, from which so many keys have lied at least.
func (b *bans) caught(liar transport.Contact, scope Scope, lies int) {
	b.addOffence(liar.Addr, offence{time.Now(), time.Now(), liar.ID, scope, lies})
	for c := range b.cleared.All {
		if c.Addr == liar.Addr {
			b.cleared.Delete(c)
		}
	}
	b.news++
}

func (b *bans) find(key transport.PublicKey) (ban, bool) {
	for _, entry := range b.keys[key.ID()] {
		if entry.key == keyPrefix(key[:]) || entry.key == (keyPrefix{}) {
			return entry, true
		}
	}
	return ban{}, false
}

// bars reports whether a contact may be a liar.
func (b *bans) bars(c transport.Contact) bool {
	o, offended := b.addrs.Get(c.Addr)
	if offended {
		id, hasServed := b.served.Get(c.Addr)
		offended = !hasServed || id != c.ID
	}
	// A call that names no key may reach the liar's own.
	if len(b.keys[c.ID]) > 0 || offended && (o.recent() || c.ID == 0 && time.Since(o.last) < maxShun) {
		_, cleared := b.cleared.Get(c)
		return !cleared
	}
	return false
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
	unproved := errors.Is(why, ErrUnproved)
	f.bans.mu.Lock()
	if unproved && f.bans.secondHistory != nil {
		f.bans.mu.Unlock()
		return
	}
	o, _ := f.bans.addrs.Get(liar.Addr)
	if !slices.ContainsFunc(f.bans.keys[liar.ID], func(old ban) bool { return old.key == keyPrefix(key[:]) }) {
		o.lies++
	}
	f.bans.addKey(liar.ID, ban{keyPrefix(key[:]), scope, o.lies > savedLies, unproved})
	f.bans.caught(liar, scope, o.lies)
	f.cfg.Observer.Banned(ctx, liar, why)
	f.bans.mu.Unlock()
	f.experience.noteFailure(liar)
}

// Banned reports whether a contact may not be asked now.
func (f *Fetcher) Banned(c transport.Contact) bool {
	f.bans.mu.Lock()
	defer f.bans.mu.Unlock()
	return f.bans.bars(c)
}

// ShunIfBanned shuns the address of a reply that has come under a banned key, and reports whether it has.
func (f *Fetcher) ShunIfBanned(key transport.PublicKey, from netip.AddrPort) bool {
	f.bans.mu.Lock()
	defer f.bans.mu.Unlock()
	entry, banned := f.bans.find(key)
	if banned {
		f.bans.caught(transport.Contact{ID: key.ID(), Addr: from}, entry.scope, 0)
	}
	return banned
}

// open starts a call, unless the peer is banned or is having a fork check. Every other call of a Fetcher starts here.
// A caller that has named a banned peer has no other in mind, so that peer gets an appeal.
func (f *Fetcher) open(ctx context.Context, to transport.Contact, ask transport.Ask) (*transport.Stream, error) {
	b := f.bans
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.bars(to) {
		if to.ID != 0 {
			f.startAppeal(to)
		}
		if len(b.keys[to.ID]) == 0 {
			return nil, ErrShunned
		}
		return nil, ErrBanned
	}
	if b.forkChecks[to.Addr] > 0 && b.secondHistory == nil {
		return nil, errInForkCheck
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
	if err == nil && f.ShunIfBanned(reply.Key, reply.From.Addr) {
		return transport.Reply{}, ErrBanned
	}
	return reply, err
}
