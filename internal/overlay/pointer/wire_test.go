package pointer

import (
	"bytes"
	"encoding/hex"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
)

var sample = Announcement{Holder: 0x0102030405060708, Lifetime: 15 * time.Minute, Shards: Runs{{3, 5}, {9, 9}}}

func TestAnnouncementVector(t *testing.T) {
	const want = "400102030405060708000084070203020200"
	if got := hex.EncodeToString(sample.Encode()); got != want {
		t.Errorf("encoded as %s, want %s", got, want)
	}
}

func TestAStrangerHasTheFirstHoldersInOneRoundTripAndAllInTwo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const oneWay, holders = 50 * time.Millisecond, 100
		sim := netsim.New(netsim.Uniform{Path: netsim.Path{Delay: oneWay}}, 1)
		listen := func(host int, cfg transport.Config) *transport.Endpoint {
			conn, err := sim.Listen(address(host, 0), netsim.Peer)
			if err != nil {
				t.Fatal(err)
			}
			e := transport.New(conn, cfg)
			t.Cleanup(func() { e.Close() })
			return e
		}
		k := NewKeeper(sharding, history.ByAddress)
		for i := range holders {
			ip := netip.AddrFrom16([16]byte{0: 0x2a, 15: byte(i)})
			announce(t, k, transport.Contact{ID: transport.ID(1 + i), Addr: netip.AddrPortFrom(ip, 7000)}, everything)
		}
		keeper := transport.Contact{ID: listen(1, transport.Config{Handler: k}).ID(), Addr: address(1, 0)}
		client := listen(2, transport.Config{})
		for _, q := range []Lookup{{}, {All: true}} {
			start := time.Now()
			reply, err := q.Do(t.Context(), client, keeper)
			if took := time.Since(start); err != nil || len(reply.Holders) != min(holders, q.Limit()) || reply.More == q.All || took > 3*oneWay {
				t.Errorf("%+v: %d holders after %v, more %v: %v", q, len(reply.Holders), took, reply.More, err)
			}
		}
	})
}

func TestAKeeperCannotAimAClientAtItsOwnNetwork(t *testing.T) {
	public := transport.Contact{ID: 1, Addr: address(5, 0)}
	body := Reply{Holders: []transport.Contact{{ID: 2, Addr: netip.MustParseAddrPort("192.168.0.1:53")}, public}}.Encode()
	if got, err := (Lookup{}).DecodeReply(address(1, 0), body); err != nil || !slices.Equal(got.Holders, []transport.Contact{public}) {
		t.Errorf("holders %v, %v", got.Holders, err)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(sample.Encode())
	f.Add(Lookup{Shard: 300, All: true}.Ask().Body)
	f.Add(Reply{Holders: []transport.Contact{{ID: 1, Addr: address(1, 0)}}, More: true}.Encode())
	f.Fuzz(func(t *testing.T, body []byte) {
		if a, err := DecodeAnnouncement(body); err == nil {
			if !bytes.Equal(a.Encode(), body) || !slices.Equal(join(slices.Clone(a.Shards)), a.Shards) {
				t.Errorf("%x decodes as %+v", body, a)
			}
		}
		if q, err := DecodeLookup(body); err == nil && !bytes.Equal(q.Ask().Body, body) {
			t.Errorf("%x decodes as %+v", body, q)
		}
		if p, err := (Lookup{}).DecodeReply(address(1, 0), body); err == nil && len(p.Holders) > FirstHolders {
			t.Errorf("%x decodes as %d holders", body, len(p.Holders))
		}
		k := NewKeeper(sharding, history.BySubnet)
		k.Serve(t.Context(), transport.Request{From: address(1, 0), Proved: true, Body: body})
		if k.book.count > 1 {
			t.Errorf("%x made %d pointers", body, k.book.count)
		}
	})
}
