package fetch_test

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
)

// Someone on the path can lie under a key of their own from an honest peer's address.
func TestOneLieUnderAnotherKeyShunsAnAddressBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, wan, 4, listItem(0, 0))
		w.place(0, w.peers)
		c, honest := w.client(), w.peers[0].Contact
		forger := transport.Contact{ID: honest.ID + 1, Addr: honest.Addr}
		if c.Ban(t.Context(), forger, transport.PublicKey{1}, item.ErrInvalid); !c.Banned(honest) {
			t.Error("another key at the address is asked at once")
		}
		time.Sleep(10 * time.Minute)
		if w.mustGet(c, 0, 0); c.Banned(honest) || !c.Banned(forger) {
			t.Errorf("after ten minutes, the honest key is banned: %t, and the forger's: %t", c.Banned(honest), c.Banned(forger))
		}
		if !c.Banned(transport.Contact{Addr: honest.Addr}) {
			t.Error("a call that names no key may go to the address")
		}
	})
}

// An appeal clears each new key, so a liar that has one is read if nobody else delivers.
func TestANewKeyAtALiarsAddressIsAskedOnlyWhenOthersFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, wan, 8, listItem(0, 0), listItem(1, 0))
		w.place(0, w.peers)
		c, renamed := w.client(), w.place(1, w.peers[7:])[0]
		var reads atomic.Int32
		renamed.behave(func(_ context.Context, _ wire.Read, reply []byte) []byte {
			reads.Add(1)
			return reply
		})
		for old := range byte(3) {
			c.Ban(t.Context(), transport.Contact{ID: renamed.ID + 1 + transport.ID(old), Addr: renamed.Addr}, transport.PublicKey{1 + old}, item.ErrInvalid)
			reads.Store(0)
			for range 20 {
				w.mustGet(c, 0, 0)
				time.Sleep(time.Second)
			}
			if reads.Load() > 0 {
				t.Errorf("it was asked %d times for what others have", reads.Load())
			}
			w.mustGet(c, 1, 0)
		}
	})
}

func TestAnAddressThatGoesOnLyingIsShunnedEverLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, wan, 4, listItem(0, 0))
		c, liar, lies := w.client(), w.peers[0].Contact, 0
		for range 3 * 24 * 60 {
			if !c.Banned(liar) {
				c.Ban(t.Context(), liar, transport.PublicKey{byte(1 + lies)}, item.ErrInvalid)
				liar.ID++
				lies++
				saved := c.SaveBans(fetch.ThisChain)
				if c = w.client(); c.LoadBans(fetch.ThisChain, saved) != nil {
					t.Fatal("the bans do not load")
				}
			}
			time.Sleep(time.Minute)
		}
		if lies > 11 {
			t.Errorf("%d lies in three days", lies)
		}
	})
}

// The liar's key is made up here, since grinding one would take 2^64 tries.
func TestALiarWithAnHonestPeersIDDoesNotGetItBanned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, wan, 4, listItem(0, 0))
		w.root.Bootstrap = w.root.Bootstrap[1:] // or it is called under no ID
		c, honest := w.client(), w.place(0, w.peers[:1])[0].Contact
		liar := transport.Contact{ID: honest.ID, Addr: netip.MustParseAddrPort("127.3.0.1:1")}
		c.Ban(t.Context(), liar, transport.PublicKey{1}, item.ErrInvalid)
		w.mustGet(c, 0, 0)

		restarted := w.client()
		if err := restarted.LoadBans(fetch.ThisChain, c.SaveBans(fetch.ThisChain)); err != nil {
			t.Fatal(err)
		}
		time.Sleep(48 * time.Hour)
		if w.mustGet(restarted, 0, 0); restarted.Banned(honest) || !restarted.Banned(liar) {
			t.Errorf("after a restart, the honest peer is banned: %t, and the liar: %t", restarted.Banned(honest), restarted.Banned(liar))
		}
	})
}

func TestALiarThatMovesIsPingedOnceAndNeverAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, wan, 4, listItem(0, 0))
		c, liar := w.client(), w.peers[0]
		pong, err := c.Do(t.Context(), liar.Contact, transport.Ask{Body: wire.Ping{}.Encode()})
		if err != nil {
			t.Fatal(err)
		}
		c.Ban(t.Context(), transport.Contact{ID: liar.ID, Addr: netip.MustParseAddrPort("127.3.0.1:1")}, pong.Key, item.ErrInvalid)
		var afterPing uint64
		for hour := range 48 {
			if _, err := c.From(t.Context(), liar.Contact, fetch.Want{Key: item.BundleKey(0)}); !errors.Is(err, fetch.ErrBanned) {
				t.Fatalf("a read from the liar at its new address ended with %v", err)
			}
			if time.Sleep(time.Hour); hour == 0 {
				afterPing = liar.ep.Stats().Received
			}
		}
		if got := liar.ep.Stats().Received; got != afterPing {
			t.Errorf("the liar was sent %d more bytes after it had shown its key", got-afterPing)
		}
	})
}

func TestBansThatWereSavedWithoutKeysStillHold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, wan, 4, listItem(0, 0))
		liar := w.peers[0].Contact
		// Version 1, with one ban at another address, from the first second of 1970.
		saved := append(wire.AppendContacts([]byte{1}, []transport.Contact{{ID: liar.ID, Addr: w.peers[1].Addr}}), 1)
		saved = binary.BigEndian.AppendUint32(saved, crc32.ChecksumIEEE(saved))
		for range 2 {
			c := w.client()
			if err := c.LoadBans(fetch.ThisChain, saved); err != nil {
				t.Fatal(err)
			}
			_, _ = c.From(t.Context(), liar, fetch.Want{Key: item.BundleKey(0)}) // which gives it an appeal
			if time.Sleep(time.Minute); !c.Banned(liar) {
				t.Error("the ban is lost")
			}
			saved = c.SaveBans(fetch.ThisChain)
		}
	})
}

// The peers here are real ones, since an appeal asks a holder's neighbours what their pings have shown.
func TestALastHolderIsReadThoughALiarHasBorrowedItsAddressOrItsID(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: 24, Blocks: 8})
		for _, key := range []item.Key{item.BundleKey(3), n.Keys()[len(n.Keys())-1]} {
			last := holdersOf(n, key)[0]
			for name, forger := range map[string]transport.Contact{
				"address": {ID: last.ID + 1, Addr: last.Addr}, "address and ID": last,
				"ID": {ID: last.ID, Addr: netip.MustParseAddrPort("127.3.0.1:1")},
			} {
				if from, err := readAfterALie(t, n, key, last, forger); err != nil || from != last {
					t.Errorf("%v, after a lie with its last holder's %s: from %v, %v", key, name, from, err)
				}
			}
		}
	})
}

// holdersOf returns the peers that have an item, nearest first.
func holdersOf(n *peertest.Network, key item.Key) (holders []transport.Contact) {
	for _, node := range n.Nearest(key) {
		if node.Peer.Has(key) {
			holders = append(holders, node.Contact)
		}
	}
	return holders
}

// readAfterALie returns who serves a new client that has caught a forger, and every holder but one, lying.
// If it is a peer that repair has given a copy meanwhile, that one was not the last, and another client tries.
func readAfterALie(t *testing.T, n *peertest.Network, key item.Key, last, forger transport.Contact) (transport.Contact, error) {
	endpoint := transport.New(n.Socket(), transport.Config{})
	defer endpoint.Close()
	c := fetch.New(fetch.Config{Root: n.Root, Endpoint: endpoint, Verifier: n.Chain})
	defer c.Close()
	holders := holdersOf(n, key)
	for _, other := range holders {
		if other == last {
			continue
		}
		pong, err := c.Do(t.Context(), other, transport.Ask{Body: wire.Ping{}.Encode()})
		if err != nil {
			t.Fatal(err)
		}
		c.Ban(t.Context(), other, pong.Key, item.ErrInvalid)
	}
	c.Ban(t.Context(), forger, transport.PublicKey{1}, item.ErrInvalid)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	got, err := c.Get(ctx, fetch.Want{Key: key})
	if err == nil && !slices.Contains(holders, got.From) && slices.Contains(holdersOf(n, key), got.From) {
		return readAfterALie(t, n, key, last, forger)
	}
	return got.From, err
}

func TestAClientRejoinsThroughAnEntryWhoseAddressWasBorrowed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, wan, 8, listItem(0, 0))
		w.place(0, w.peers[4:])
		c := w.client()
		for i, entry := range w.peers[:4] {
			c.Ban(t.Context(), transport.Contact{ID: entry.ID + 1, Addr: entry.Addr}, transport.PublicKey{byte(1 + i)}, item.ErrInvalid)
		}
		w.mustGet(c, 0, 0)
	})
}

func TestABannedEntryIsPingedOnlyOnceOthersHaveFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, wan, 8, listItem(0, 0))
		w.place(0, w.peers[4:])
		c, entry := w.client(), w.peers[0]
		c.Ban(t.Context(), transport.Contact{ID: entry.ID + 1, Addr: entry.Addr}, transport.PublicKey{1}, item.ErrInvalid)
		before, anyone := entry.ep.Stats().Received, transport.Contact{Addr: entry.Addr}
		w.mustGet(c, 0, 0)
		_, err := c.Do(t.Context(), anyone, transport.Ask{Body: wire.Ping{}.Encode()})
		c.Peers(t.Context(), 3, false)
		if time.Sleep(time.Second); !errors.Is(err, fetch.ErrBanned) || entry.ep.Stats().Received != before {
			t.Errorf("the address was called while others answered: %v", err)
		}
		c.Peers(t.Context(), 3, true)
		if time.Sleep(time.Second); c.Banned(anyone) {
			t.Error("the entry had no appeal after a round in which nobody answered")
		}
	})
}

func TestNoBanIsForgottenAndOldOnesTakeLittleRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const liars = 20_000
		w := newWorld(t, wan, 4, listItem(0, 0))
		c, restarted := w.client(), w.client()
		liar := func(i int) transport.Contact {
			return transport.Contact{ID: transport.ID(1 + i), Addr: netip.AddrPortFrom(netip.MustParseAddr("127.3.0.1"), uint16(1+i))}
		}
		for i := range liars {
			c.Ban(t.Context(), liar(i), transport.PublicKey{1}, item.ErrInvalid)
		}
		time.Sleep(24 * time.Hour)
		saved := c.SaveBans(fetch.ThisChain)
		if err := restarted.LoadBans(fetch.ThisChain, saved); err != nil || len(saved) > 17*liars {
			t.Fatalf("the bans take %d bytes: %v", len(saved), err)
		}
		for i := range liars {
			if !restarted.Banned(liar(i)) {
				t.Fatalf("liar %d is forgotten", i)
			}
		}
	})
}

func TestBansOfVersionTwoStillHold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, wan, 4, listItem(0, 0))
		key := transport.PublicKey{1}
		saved := wire.AppendContacts(wire.AppendContacts([]byte{2}, nil), []transport.Contact{{ID: key.ID(), Addr: w.peers[1].Addr}})
		saved = append(append(saved, 1), key[:]...)
		c := w.client()
		if err := c.LoadBans(fetch.ThisChain, binary.BigEndian.AppendUint32(saved, crc32.ChecksumIEEE(saved))); err != nil || !c.ShunIfBanned(key, w.peers[1].Addr) {
			t.Errorf("the ban is lost: %v", err)
		}
	})
}

func TestNewKeysBuyALiarFewLies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keys, most = 30, 11
		w := newWorld(t, wan, 8, listItem(0, 0))
		c, liar, chances := w.client(), w.place(0, w.peers[7:])[0], 0
		for old := range byte(keys) {
			c.Ban(t.Context(), transport.Contact{ID: liar.ID + 1 + transport.ID(old), Addr: liar.Addr}, transport.PublicKey{1 + old}, item.ErrInvalid)
			if w.get(c, 0, 0) == nil {
				chances++
			}
		}
		if chances > most {
			t.Errorf("an address that had just lied was read again %d times of %d", chances, keys)
		}
	})
}

func TestALieFromThePathDoesNotShunAnHonestKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, wan, 4, listItem(0, 0))
		c, honest := w.client(), w.place(0, w.peers[:1])[0].Contact
		w.mustGet(c, 0, 0)
		c.Ban(t.Context(), transport.Contact{ID: honest.ID + 1, Addr: honest.Addr}, transport.PublicKey{1}, item.ErrInvalid)
		if c.Banned(honest) {
			t.Error("a peer that has just served is shunned for a lie under another key")
		}
	})
}

func TestSavedBansStopGrowing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batch = 5000
		c := newWorld(t, wan, 4, listItem(0, 0)).client()
		var sizes []int
		for round := range byte(3) {
			for i := range batch {
				liar := transport.Contact{ID: transport.ID(int(round)*batch + i + 1), Addr: netip.MustParseAddrPort("127.3.0.1:1")}
				c.Ban(t.Context(), liar, transport.PublicKey{1 + round, byte(i >> 8), byte(i)}, item.ErrInvalid)
			}
			sizes = append(sizes, len(c.SaveBans(fetch.ThisChain)))
		}
		if sizes[2] > sizes[1]*11/10 {
			t.Errorf("one address's new keys grew the saved bans to %v bytes", sizes)
		}
	})
}

// The liar has the only copy, so each search gives it an appeal. The client restarts after every lie.
func TestALiarThatWaitsForItsAppealsGainsFewLiesInThreeDays(t *testing.T) { appealForThreeDays(t, 16) }

func appealForThreeDays(t *testing.T, maxLies int) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, wan, 8, listItem(0, 0))
		c, liar, lies := w.client(), w.place(0, w.peers[7:])[0], 0
		for start := time.Now(); time.Since(start) < 72*time.Hour; time.Sleep(time.Since(start) / 10) {
			if w.get(c, 0, 0) != nil {
				continue
			}
			lies++
			c.Ban(t.Context(), transport.Contact{ID: liar.ID + transport.ID(lies), Addr: liar.Addr}, transport.PublicKey{byte(lies)}, item.ErrInvalid)
			saved := c.SaveBans(fetch.ThisChain)
			if c = w.client(); c.LoadBans(fetch.ThisChain, saved) != nil {
				t.Fatal("the bans do not load")
			}
		}
		if lies < 8 || lies > maxLies {
			t.Errorf("%d lies in three days", lies)
		}
	})
}

func TestBansOfVersionThreeStillHold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, wan, 4, listItem(0, 0))
		key, heir := transport.PublicKey{1}, w.peers[1].Contact
		saved := append(binary.BigEndian.AppendUint64([]byte{3, 1}, uint64(key.ID())), key[:8]...)
		saved = wire.AppendContacts(saved, []transport.Contact{{ID: key.ID(), Addr: heir.Addr}})
		now := uint64(time.Now().Unix())
		saved = binary.AppendUvarint(binary.AppendUvarint(saved, now), now)
		c := w.client()
		err := c.LoadBans(fetch.ThisChain, binary.BigEndian.AppendUint32(saved, crc32.ChecksumIEEE(saved)))
		if err != nil || !c.Banned(heir) || !c.ShunIfBanned(key, w.peers[2].Addr) {
			t.Errorf("the ban is lost: %v", err)
		}
	})
}
