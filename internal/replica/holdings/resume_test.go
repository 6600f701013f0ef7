package holdings

import (
	"net/netip"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

// The line needs 400 s for the item.
const slowLine, longItem = 25_000, 10_000_000

// pullLong asks an idle line for a last copy, of which the puller has so many bytes, and books it if it is admitted.
func pullLong(u *Uplink, at time.Duration, puller uint16, has int) bool {
	now := time.Unix(1e9, 0).Add(at)
	d := Demand{Pull{Kind: item.Bundle, Blocks: blockset.Set{{From: 1, To: 2}}}, netip.AddrPortFrom(netip.IPv6Loopback(), puller), 1, true, nil}
	if has > 0 {
		d.Bookmarks = wire.Bookmarks{{Length: has}}
	}
	admitted := u.Admit(now, slowLine, 0, d)
	if admitted {
		u.Book(now, slowLine, d, longItem-has)
	}
	return admitted
}

func TestALineWaitsForAPullerThatBrokeOffButNotForLong(t *testing.T) {
	var u Uplink
	pullLong(&u, 0, 1, 0)
	if pullLong(&u, time.Millisecond, 2, 0) || pullLong(&u, time.Minute, 2, 0) {
		t.Error("another puller starts again at once")
	}
	if !pullLong(&u, 64*time.Second, 1, 1_000_000) {
		t.Error("the first cannot go on")
	}
	if pullLong(&u, 2*time.Minute, 2, 0) || !pullLong(&u, 2*time.Minute+askingGap, 2, 0) {
		t.Error("the line does not wait just one gap for a dead puller")
	}
}

func TestAPullerThatGetsNowhereLosesTheLine(t *testing.T) {
	var u Uplink
	pullLong(&u, 0, 1, 0)
	for at := 5 * time.Second; !pullLong(&u, at, 2, 0); at += 5 * time.Second {
		if pullLong(&u, at, 1, 100_000+int(at.Seconds())); at > time.Minute {
			t.Fatal("it keeps the line with a byte a second")
		}
	}
}
