package fetch_test

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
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

func TestNewKeysBuyALiarFewLies(t *testing.T) {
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
		c, honest := w.client(), w.place(0, w.peers[:1])[0].Contact
		liar := transport.Contact{ID: honest.ID, Addr: netip.MustParseAddrPort("127.3.0.1:1")}
		c.Ban(t.Context(), liar, transport.PublicKey{1}, item.ErrInvalid)
		c.Banned(honest)
		time.Sleep(time.Second)
		w.mustGet(c, 0, 0)

		restarted := w.client()
		if err := restarted.LoadBans(fetch.ThisChain, c.SaveBans(fetch.ThisChain)); err != nil {
			t.Fatal(err)
		}
		time.Sleep(48 * time.Hour)
		if restarted.Banned(honest) || !restarted.Banned(liar) {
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
			c.Banned(liar)
			if time.Sleep(time.Minute); !c.Banned(liar) {
				t.Error("the ban is lost")
			}
			saved = c.SaveBans(fetch.ThisChain)
		}
	})
}
