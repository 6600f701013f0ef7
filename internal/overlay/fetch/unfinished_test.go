package fetch_test

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

func TestJunkTakesNothingFromWhatASlowSourceHasSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var u fetch.Unfinished
		source := func(i int) netip.AddrPort { return netip.AddrPortFrom(netip.IPv6Loopback(), uint16(i)) }
		all := func(item.Item) bool { return true }
		honest := wire.Stump{Key: item.BundleKey(1), Block: 1, Bytes: make([]byte, 1<<20)}
		u.Keep(source(0), honest, time.Minute)
		for liar := 1; liar <= 2*wire.MaxBookmarks; liar++ {
			junk := honest
			junk.Bytes = slices.Concat(honest.Bytes, bytes.Repeat([]byte{byte(liar)}, (transport.MaxReply-1<<20)>>(2*wire.MaxBookmarks-liar)))
			u.Keep(source(liar), junk, time.Millisecond)
			stumps := u.For(source(0), all)
			if len(stumps) > wire.MaxBookmarks || !bytes.Equal(stumps[0].Bytes, honest.Bytes) {
				t.Fatalf("after %d liars, the first of %d stumps has %d bytes", liar, len(stumps), len(stumps[0].Bytes))
			}
			if len(stumps[len(stumps)-1].Bytes) == transport.MaxReply {
				t.Fatal("more than one reply is kept")
			}
		}
		time.Sleep(11 * time.Minute)
		if stumps := u.For(source(0), all); len(stumps) > 0 {
			t.Errorf("%d stumps are kept for good", len(stumps))
		}
	})
}
