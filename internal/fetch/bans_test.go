package fetch_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/fetch"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/transport"
)

// Someone on the path can lie under a key of their own from an honest peer's address.
func TestOneLieUnderAnotherKeyShunsAnAddressBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, wan, 4, listItem(0, 0))
		w.place(0, w.peers)
		c, honest := w.client(), w.peers[0].Contact
		forger := transport.Contact{ID: honest.ID + 1, Addr: honest.Addr}
		if c.Ban(t.Context(), forger, item.ErrInvalid); !c.Banned(honest) {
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
				c.Ban(t.Context(), liar, item.ErrInvalid)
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
