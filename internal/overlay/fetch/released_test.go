package fetch_test

import (
	"crypto/ed25519"
	"encoding/binary"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// certificate returns a notary's word that a key receives at an address, as the fourth release's clients append it to a warrant.
func certificate(ip netip.Addr, key transport.PublicKey) []byte {
	notary, host := ed25519.NewKeyFromSeed(append(make([]byte, 30), 1, 0)), ip.As16()
	made := binary.BigEndian.AppendUint32(nil, uint32(time.Now().Unix()))
	return slices.Concat(notary[32:33], made, ed25519.Sign(notary, slices.Concat([]byte("tracewell transport 2 certificate"), host[:], key[:], made)))
}

// The thief is its own client and carrier, so it needs no forged address.
func TestAStolenNotaryKeyDrawsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rounds = 20
		w := newPassingWorld(t)
		p := wire.Pass{Client: netip.MustParseAddrPort("127.4.0.1:1"), Block: 1, Read: wire.Read{Key: w.locator(1), Known: 2, To: 1, Place: w.peers[0].hint.Place}}
		thief, victim := w.client().ep, w.listen(p.Client, netsim.Peer).(*netsim.Conn)
		defer victim.Close()
		for range rounds {
			p.Read.Warrant = thief.Warrant(p.Read.Terms())
			for _, peer := range w.peers {
				thief.Tell(peer.Addr, append(p.Encode(), certificate(p.Client.Addr(), thief.Key())...))
			}
			time.Sleep(30 * time.Second)
		}
		if got, sent := int(victim.Stats().ArrivedBytes), int(thief.Stats().Sent); got != 0 {
			t.Errorf("%d passes of %d bytes drew %d", rounds*len(w.peers), sent, got)
		}
	})
}

func TestRoutesOfEarlierReleasesStillLoad(t *testing.T) {
	const slicesCopied, enlistment = 16, 4 + 8 + 1 + 1
	var key transport.PublicKey
	held := append(binary.AppendUvarint(nil, 900_000_000), certificate(netip.IPv6Loopback(), key)...)
	for _, c := range []struct {
		version     byte
		afterTokens []byte
	}{
		{3, make([]byte, enlistment)},
		{4, slices.Concat(key[:], []byte{0, 0})},
		{4, slices.Concat(key[:], held, []byte{0})},
		{4, slices.Concat(key[:], held, held)},
	} {
		synctest.Test(t, func(t *testing.T) {
			w := newPassingWorld(t)
			saved := append(w.peers[0].table.Append([]byte{c.version}), make([]byte, slicesCopied)...)
			saved = codec.Seal(append(codec.AppendBytes(saved, w.peers[0].ep.Tokens()), c.afterTokens...))
			if client := w.client(); client.LoadRoutes(saved) != nil || client.Table().Len() != len(w.peers)-1 {
				t.Errorf("version %d gave %d peers: %v", c.version, client.Table().Len(), client.LoadRoutes(saved))
			}
		})
	}
}
