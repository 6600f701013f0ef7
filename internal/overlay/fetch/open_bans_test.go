//go:build open

package fetch_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
)

// The first release heard no appeals, and so kept to this.
func TestAppealsBuyALiarNoMoreThanElevenLies(t *testing.T) { appealForThreeDays(t, 11) }

// An appeal pings the address, to see whose key is there.
func TestABannedPeerIsSentNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, wan, 4, listItem(0, 0))
		c, liar := w.client(), w.place(0, w.peers[:1])[0]
		c.Ban(t.Context(), liar.Contact, liar.ep.Key(), item.ErrInvalid)
		time.Sleep(10 * time.Second)
		before := liar.ep.Stats().Received
		if w.get(c, 0, 0) == nil {
			t.Fatal("the banned holder was read")
		}
		if got := liar.ep.Stats().Received - before; got > 0 {
			t.Errorf("it was sent %d bytes", got)
		}
	})
}
