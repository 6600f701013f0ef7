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
		honest := wire.PartialRead{Key: item.BundleKey(1), Block: 1, Bytes: make([]byte, 1<<20)}
		u.Keep(source(0), honest, time.Minute)
		for liar := 1; liar <= 2*wire.MaxBookmarks; liar++ {
			junk := honest
			junk.Bytes = slices.Concat(honest.Bytes, bytes.Repeat([]byte{byte(liar)}, (transport.MaxReply-1<<20)>>(2*wire.MaxBookmarks-liar)))
			u.Keep(source(liar), junk, time.Millisecond)
			partialReads := u.For(source(0), all)
			if len(partialReads) > wire.MaxBookmarks || !bytes.Equal(partialReads[0].Bytes, honest.Bytes) {
				t.Fatalf("after %d liars, the first of %d partial reads has %d bytes", liar, len(partialReads), len(partialReads[0].Bytes))
			}
			if len(partialReads[len(partialReads)-1].Bytes) == transport.MaxReply {
				t.Fatal("more than one reply is kept")
			}
		}
		time.Sleep(11 * time.Minute)
		if partialReads := u.For(source(0), all); len(partialReads) > 0 {
			t.Errorf("%d partial reads are kept for good", len(partialReads))
		}
	})
}
