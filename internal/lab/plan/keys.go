package plan

import (
	"crypto/ed25519"
	"fmt"
	"net/netip"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
)

// anchorBits is few, so that a run starts quickly. More would change nothing: honest peers lie
// at random either way, and attackers get the addresses that they need.
const anchorBits = 8

// HostRule returns the root file's rule. A host has a position for each of its peers.
func (p *Plan) HostRule() history.HostRule {
	return history.ByAddress.WithAnchoring(p.PeersPerHost, anchorBits)
}

// A keyring is filled when the first key is wanted.
type keyring struct {
	once   sync.Once
	byPeer []ed25519.PrivateKey
}

// Key returns the identity of the peer with the given index.
func (p *Plan) Key(peer int) ed25519.PrivateKey {
	p.keys.once.Do(func() { p.keys.byPeer = p.dealKeys() })
	return p.keys.byPeer[peer]
}

// DrawKey returns a key that follows from the seed, a purpose and a number.
func (p *Plan) DrawKey(purpose string, n int) ed25519.PrivateKey {
	seed := p.derive(purpose, n)
	return ed25519.NewKeyFromSeed(seed[:])
}

// dealKeys gives each peer a key at its position. Each key that is drawn goes to whoever needs it, so
// a large cast takes two draws a peer. Sybils beyond their host's positions lie anywhere, to flood the tables.
func (p *Plan) dealKeys() []ed25519.PrivateKey {
	keys, waiting := make([]ed25519.PrivateKey, len(p.Cast)), map[uint64][]int{}
	for i, peer := range p.Cast {
		if int(peer.Addr.Port()) > p.PeersPerHost {
			keys[i] = p.DrawKey("flood", i)
			continue
		}
		prefix := p.HostRule().Position(peer.Addr) >> (64 - anchorBits)
		waiting[prefix] = append(waiting[prefix], i)
	}
	for n := 0; len(waiting) > 0; n++ {
		key := p.DrawKey("key", n)
		prefix := uint64(routing.IDOf(key)) >> (64 - anchorBits)
		if peers := waiting[prefix]; len(peers) > 0 {
			if keys[peers[0]], waiting[prefix] = key, peers[1:]; len(peers) == 1 {
				delete(waiting, prefix)
			}
		}
	}
	return keys
}

// BuyAddress returns a new address for an attacker, in the region of its old one, at which an ID fits.
// It also moves the attacker in the partitions of the plan's steps, so only the goroutine that takes those may call it.
func (p *Plan) BuyAddress(peer int, id transport.ID) (netip.AddrPort, error) {
	old, links := p.Cast[peer].Addr, LinksOf(&p.Scenario)
	for ; p.bought < clientBase-boughtBase; p.bought++ {
		addr := address(boughtBase, p.bought, 1)
		if !p.HostRule().Fits(uint64(id), addr.Addr()) || links.Region(addr) != links.Region(old) {
			continue
		}
		for _, s := range p.Steps {
			if i := slices.Index(s.Inside, old.Addr()); i >= 0 {
				s.Inside[i] = addr.Addr()
			}
		}
		p.bought++
		return addr, nil
	}
	return old, fmt.Errorf("the lab has no address left at which %v fits", id)
}
