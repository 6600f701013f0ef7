package pointer

import (
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

var everything = Runs{{0, item.MaxShard}}

// announce has a peer announce shards for a minute, and reports whether they are kept.
func announce(t *testing.T, k *Keeper, c transport.Contact, shards Runs) bool {
	body := Announcement{Holder: c.ID, Lifetime: time.Minute, Shards: shards}.Encode()
	return k.Serve(t.Context(), transport.Request{From: c.Addr, Proved: true, Body: body}).Body != nil
}

func holdersOf(k *Keeper, shard item.Shard) []transport.Contact {
	return k.Lookup(Lookup{Shard: shard, All: true}).Holders
}

func TestAPointerNamesOnlyAProvedAddress(t *testing.T) {
	k := NewKeeper(sharding, history.ByAddress)
	req := transport.Request{From: address(1, 0), Body: Announcement{Holder: 7, Port: 9, Lifetime: time.Hour, Shards: everything}.Encode()}
	if resp := k.Serve(t.Context(), req); !resp.NeedProof || len(holdersOf(k, 0)) > 0 {
		t.Fatalf("a forged source was believed: %+v", resp)
	}
	req.Proved = true
	k.Serve(t.Context(), req)
	want := []transport.Contact{{ID: 7, Addr: netip.AddrPortFrom(req.From.Addr(), 9)}}
	if got := holdersOf(k, 0); !slices.Equal(got, want) {
		t.Errorf("holders %v, want %v", got, want)
	}
}

func TestAPointerLastsUntilItExpiresOrItsHolderReplacesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := NewKeeper(sharding, history.ByAddress)
		holder := transport.Contact{ID: 7, Addr: address(1, 0)}
		announce(t, k, holder, Runs{{1, 1}})
		time.Sleep(50 * time.Second)
		announce(t, k, holder, Runs{{2, 3}})
		// Another address, even on the same host, cannot speak for it.
		announce(t, k, transport.Contact{ID: 7, Addr: address(1, 1)}, nil)
		time.Sleep(59 * time.Second)
		if len(holdersOf(k, 1)) > 0 || !slices.Equal(holdersOf(k, 3), []transport.Contact{holder}) {
			t.Errorf("holders %v and %v, want only the second announcement", holdersOf(k, 1), holdersOf(k, 3))
		}
		if time.Sleep(time.Second); len(holdersOf(k, 3)) > 0 || len(k.book.hosts) > 0 {
			t.Error("a pointer has outlived its lifetime")
		}
	})
}

func TestLiarsNeitherPushAPointerOutNorKeepOneOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := NewKeeper(sharding, history.ByAddress)
		early, late := transport.Contact{ID: 1, Addr: address(0, 0)}, transport.Contact{ID: 2, Addr: address(1, 0)}
		announce(t, k, early, Runs{{5, 5}})
		for i := range maxPointers / perHost {
			for port := range perHost + 1 {
				announce(t, k, transport.Contact{ID: transport.ID(100 + i), Addr: address(100+i, port)}, everything)
				if len(k.book.hosts[history.ByAddress.Of(address(100+i, port).Addr())]) > perHost {
					t.Fatalf("a host has more than %d pointers", perHost)
				}
			}
		}
		if !announce(t, k, late, Runs{{5, 5}}) {
			t.Error("a full keeper refused a new host")
		}
		got := holdersOf(k, 5)
		if len(got) != maxPointers || !slices.Contains(got, early) || !slices.Contains(got, late) {
			t.Errorf("%d pointers, want %d with both true ones", len(got), maxPointers)
		}
		if first := k.Lookup(Lookup{Shard: 5}); len(first.Holders) != FirstHolders || !first.More {
			t.Errorf("the first reply has %d holders, and More is %v", len(first.Holders), first.More)
		}
	})
}

func TestLiarsOnAHoldersOwnHostNeitherKeepItOutNorBuryAnother(t *testing.T) {
	const liars = 1000
	k := NewKeeper(sharding, history.ByAddress)
	point := transport.ID(sharding.Point(5))
	for port := range liars {
		announce(t, k, transport.Contact{ID: point ^ transport.ID(1+port), Addr: address(0, port)}, everything)
	}
	beside, elsewhere := transport.Contact{ID: ^point, Addr: address(0, liars)}, transport.Contact{ID: ^point ^ 1, Addr: address(1, 0)}
	announce(t, k, beside, Runs{{5, 5}})
	announce(t, k, elsewhere, Runs{{5, 5}})
	if got := holdersOf(k, 5); !slices.Contains(got[:min(len(got), wire.MaxListed)], beside) {
		t.Error("an answer does not name the holder that shares the liars' host")
	}
	if !slices.Contains(k.Lookup(Lookup{Shard: 5}).Holders, elsewhere) {
		t.Error("the first reply does not name the holder on another host")
	}
}

// named reports whether an answer to a read would name a holder of shard 5.
func named(k *Keeper, holder transport.Contact) bool {
	holders := holdersOf(k, 5)
	return slices.Contains(holders[:min(len(holders), wire.MaxListed)], holder)
}

// machine returns an address in one of many subnets.
func machine(subnet, last, port int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(subnet >> 8), byte(subnet), byte(last)}), uint16(1+port))
}

func TestAnotherMachineInAHoldersSubnetCannotKeepItOut(t *testing.T) {
	for name, hosts := range map[string]int{"of a keeper with room": 1, "of a full keeper": maxPointers / 4} {
		k, holder := NewKeeper(sharding, history.BySubnet), transport.Contact{ID: 1, Addr: machine(0, 1, 0)}
		flood := func() {
			for i := range min(maxPointers, 2*perHost*hosts) {
				announce(t, k, transport.Contact{ID: 2, Addr: machine(i%hosts, 2, i/hosts)}, everything)
			}
		}
		flood()
		announce(t, k, holder, Runs{{5, 5}})
		if flood(); !slices.Contains(holdersOf(k, 5), holder) {
			t.Errorf("it is kept out %s", name)
		}
	}
}

// The liars announce before the holder and after it, and claim the IDs nearest the shard.
// In the worst case a round fails one time in 40, so all six do once in four billion.
func TestNoNumberOfLiarsHidesAPointerForGood(t *testing.T) {
	const keepers, rounds, searches = 13, 6, 20
	for name, c := range map[string]struct {
		liars int
		at    func(i int) netip.AddrPort
	}{
		"at the holder's address":       {4 * perHost, func(i int) netip.AddrPort { return machine(0, 1, 1+i) }},
		"on more hosts than are named":  {4 * wire.MaxListed, func(i int) netip.AddrPort { return machine(1+i, 1, 0) }},
		"on more hosts than are kept":   {maxPointers + 20, func(i int) netip.AddrPort { return machine(1+i, 1, 0) }},
		"there and on many other hosts": {maxPointers, func(i int) netip.AddrPort { return machine(i/4, 1, 1+i%4) }},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				point := transport.ID(sharding.Point(5))
				holder := transport.Contact{ID: ^point, Addr: machine(0, 1, 0)}
				var all [keepers]*Keeper
				for turn := range rounds * keepers {
					k := &all[turn%keepers]
					if *k == nil {
						*k = NewKeeper(sharding, history.BySubnet)
					}
					for i := range 2*c.liars + 1 {
						from := transport.Contact{ID: point ^ 1, Addr: c.at(i % c.liars)}
						if i == c.liars {
							from = holder
						}
						(*k).book.put(from.Addr, Announcement{Holder: from.ID, Lifetime: MaxLifetime, Shards: everything}, time.Now())
					}
					for range searches {
						if named(*k, holder) {
							return
						}
					}
					if turn%keepers == keepers-1 {
						time.Sleep(renewal)
					}
				}
				t.Error("no keeper ever names the holder")
			})
		})
	}
}
