package fetch

import (
	"context"
	"errors"
	"net/netip"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/codec"
	"github.com/larchain/tracewell/internal/history"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/recent"
	"github.com/larchain/tracewell/internal/transport"
)

const (
	// maxBans liars are always remembered, and up to twice as many.
	maxBans = 8192
	// A liar's identity is banned for good. Its address is shunned only for a
	// time: it may pass to an honest peer, and a lie proves a key, not an address.
	leastShun, mostShun = 10 * time.Minute, 24 * time.Hour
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

type bans struct {
	mu    sync.Mutex
	ids   *recent.Map[transport.ID, ban]
	addrs *recent.Map[netip.AddrPort, spree]
}

func newBans() *bans {
	return &bans{ids: recent.New[transport.ID, ban](maxBans), addrs: recent.New[netip.AddrPort, spree](maxBans)}
}

// add and has need b.mu.
func (b *bans) add(id transport.ID, entry ban) {
	if old, ok := b.ids.Get(id); ok {
		entry.scope = min(entry.scope, old.scope)
	}
	b.ids.Put(id, entry)
	lies, known := b.addrs.Get(entry.addr)
	if !known || entry.at.Before(lies.first) {
		lies.first = entry.at
	}
	if entry.at.After(lies.last) {
		lies.last = entry.at
	}
	b.addrs.Put(entry.addr, lies)
}

func (b *bans) has(c transport.Contact) bool {
	_, banned := b.ids.Get(c.ID)
	lies, known := b.addrs.Get(c.Addr)
	return banned || known && lies.shuns(c.ID)
}

// IsLie reports whether an error from checking an authenticated reply shows that its sender lied.
func IsLie(err error) bool {
	return errors.Is(err, item.ErrInvalid) || errors.Is(err, history.ErrInvalid) || errors.Is(err, codec.ErrMalformed)
}

// Ban drops a peer, as a reply has named it, for a lie in that reply.
func (f *Fetcher) Ban(ctx context.Context, liar transport.Contact, why error) {
	scope := ThisChain
	if errors.Is(why, history.ErrInvalid) {
		scope = ThisRoot
	}
	f.bans.mu.Lock()
	f.bans.add(liar.ID, ban{liar.Addr, time.Now(), scope})
	f.cfg.Observer.Banned(ctx, liar, why)
	f.bans.mu.Unlock()
	f.guides.drop(liar.Addr)
}

// Banned reports whether a peer has been dropped.
func (f *Fetcher) Banned(c transport.Contact) bool {
	f.bans.mu.Lock()
	defer f.bans.mu.Unlock()
	return f.bans.has(c)
}

// open starts a call, unless the peer is banned. Every call of a Fetcher starts here.
func (f *Fetcher) open(ctx context.Context, to transport.Contact, ask transport.Ask) (*transport.Stream, error) {
	f.bans.mu.Lock()
	defer f.bans.mu.Unlock()
	if f.bans.has(to) {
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
	if err == nil && f.Banned(reply.From) {
		return transport.Reply{}, ErrBanned
	}
	return reply, err
}
