package bridge_test

import (
	"errors"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
	"github.com/larchain/tracewell/internal/storage/historydisk"
)

// The other partner's parcels bring the history, which says nothing of this bridge's source.
func TestAPartnerGivesUpOnlyOnASourceThatHasNeverAnswered(t *testing.T) {
	simulate(t, layout{peers: 8, blocks: 10, blockScale: 0.03}, func(t *testing.T, n *network) {
		partners, folder := []netip.AddrPort{bridgeAddr(1), bridgeAddr(2)}, disktest.NewMem()
		n.bridge(bridge.Config{To: 5, Partners: partners})
		start := func(source bridge.Source) *run {
			partners = []netip.AddrPort{partners[0], bridgeAddr(n.bridges + 1)}
			return n.bridge(bridge.Config{From: 6, To: 11, Partners: partners, Self: 1, FS: folder, Source: source})
		}
		time.Sleep(2 * time.Second)
		for range 2 {
			if err := start(unreachable{n.archive}).wait(time.Minute); err == nil || !strings.Contains(err.Error(), "connection refused") {
				t.Fatalf("with a source that has never answered: %v", err)
			}
			must(0, historydisk.Open(n.root, folder).Pull(t.Context(), n.archive)) // in case no parcel has come in time
		}
		r := start(n.archive)
		time.Sleep(30 * time.Second)
		r.stop()
		if err := start(unreachable{n.archive}).wait(time.Minute); !errors.Is(err, errRunning) {
			t.Errorf("with a source that has answered before: %v", err)
		}
	})
}
