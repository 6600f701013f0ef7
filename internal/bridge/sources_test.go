package bridge

import (
	"net/netip"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/item"
)

func TestASlowHostIsSeldomASourceUnlessItIsTheOnlyOne(t *testing.T) {
	l, bundle := newLags(), &lot{fanOut: true, records: []*item.Record{{Key: item.BundleKey(1)}}}
	var peers []*peer
	for i, lag := range []time.Duration{time.Second, 10 * time.Millisecond, 15 * time.Millisecond} {
		p := &peer{host: netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(i)}), 32)}
		l.observe(p.host, lag)
		bundle.move(p, sound)
		if peers = append(peers, p); i == 0 && l.source(bundle, nil, time.Now()) != p {
			t.Fatal("the only holder is not named")
		}
	}
	named := map[*peer]int{}
	for range 10_000 {
		named[l.source(bundle, nil, time.Now())]++
	}
	if slow, a, b := named[peers[0]], named[peers[1]], named[peers[2]]; slow > 300 || min(a, b) < 4000 {
		t.Errorf("the slow host was named %d times, and the quick ones %d and %d", slow, a, b)
	}
}
