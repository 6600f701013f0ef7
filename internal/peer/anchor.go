package peer

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"net/netip"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
)

// A peer counts only under a key that fits its host, and it learns its address only from others. So it changes its key
// whenever strangers reach it at a host that the key does not fit. It keeps its data, which then lies far from its new
// position. It leaves pointers to that data and hands it on, as any holder does that the network has grown away from.

// Nothing proves a peer's address: liars that are most of its latest relays can name any, until honest ones are drawn again.
// So each change makes the next wait longer, and a new address must stand for the whole wait: 0, 1, 5, 21, 85 minutes.
// Whoever could name the address at will would get six changes a day, and a line that reconnects every night waits a minute.
const (
	firstWait     = time.Minute
	waitGrowth    = 4
	changesMemory = 24 * time.Hour
)

// A keyPace decides when a peer may change its key. It reads no clock.
type keyPace struct {
	changes []time.Time
	// host is where strangers have reached the peer, under a key that does not fit, at every look from since on.
	host  netip.Prefix
	since time.Time
}

// due takes the host for which the peer needs a key, or the zero prefix if it needs none.
func (k *keyPace) due(host netip.Prefix, now time.Time) bool {
	if host != k.host {
		k.host, k.since = host, now
	}
	k.changes = slices.DeleteFunc(k.changes, func(at time.Time) bool { return now.Sub(at) > changesMemory })
	var wait time.Duration
	for range k.changes {
		wait = wait*waitGrowth + firstWait
	}
	return host.IsValid() && now.Sub(k.since) >= wait
}

func (k *keyPace) changed(now time.Time) { *k = keyPace{changes: append(k.changes, now)} }

func fits(root *history.Root, key ed25519.PrivateKey, addr netip.AddrPort) bool {
	return root.Hosts.Fits(uint64(routing.IDOf(key)), addr.Addr())
}

// nextKey finds a key to follow an old one, for an address.
func nextKey(ctx context.Context, root *history.Root, old ed25519.PrivateKey, addr netip.AddrPort) (ed25519.PrivateKey, error) {
	seed := [ed25519.SeedSize]byte(old.Seed())
	rand.Read(seed[lastingSeed:])
	return routing.FindKey(ctx, seed, root.Hosts.Position(addr), root.Hosts.AnchorBits())
}

// stayAnchored keeps the peer's key fit for its host, until ctx ends or the peer begins to retire.
func (p *Peer) stayAnchored(ctx context.Context, cfg Config) {
	select {
	case <-p.now().member.Checked():
	case <-ctx.Done():
	}
	var pace keyPace
	for ; ctx.Err() == nil && !p.retiring.Load(); _ = beat.Sleep(ctx, beat.Align(time.Second)) {
		s := p.now()
		addr, host := s.member.Finding().Addr, netip.Prefix{}
		if addr.IsValid() && !fits(cfg.Root, s.key, addr) {
			host = cfg.Root.Hosts.Of(addr.Addr())
		}
		if !pace.due(host, time.Now()) {
			continue
		}
		if key, err := nextKey(ctx, cfg.Root, s.key, addr); err == nil {
			p.changeKey(ctx, cfg, key)
			pace.changed(time.Now())
		}
	}
}

// changeKey ends the session and begins one under a key, unless the peer has moved or begun to retire while that was being found.
func (p *Peer) changeKey(ctx context.Context, cfg Config, key ed25519.PrivateKey) {
	select {
	case p.keyHeld <- struct{}{}:
		defer func() { <-p.keyHeld }()
	case <-ctx.Done():
		return
	}
	old := p.now()
	found, own := old.member.Finding(), old.member.Hint()
	if p.retiring.Load() || !found.Addr.IsValid() || !fits(cfg.Root, key, found.Addr) {
		return
	}
	p.saveKey(cfg.FS, key)
	cfg.Key, cfg.Known, cfg.Measured = key, old.table.EntriesIn(wire.Slice{}), hint.Hint{Place: own.Place, Uplink: own.Uplink}
	_ = old.end() // a socket that stays open shows below
	for warned := false; ctx.Err() == nil; _ = beat.Sleep(ctx, time.Second) {
		var err error
		if cfg.Conn, err = cfg.Relisten(); err == nil {
			p.begin(cfg, found)
			p.logger.Info("took a key that fits this host's address", "id", routing.IDOf(key), "addr", found.Addr)
			return
		} else if !warned {
			warned = true
			p.logger.Warn("cannot listen again under a new key; trying each second", "err", err)
		}
	}
}
