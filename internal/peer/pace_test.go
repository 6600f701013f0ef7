package peer

import (
	"net/netip"
	"testing"
	"time"
)

// changesOver returns when a peer changes its key, while it is seen at the host that a function gives.
func changesOver(span time.Duration, seenAt func(since time.Duration, changes int) byte) (at []time.Duration) {
	var pace keyPace
	start, fitted := time.Now(), byte(0)
	for since := time.Duration(0); since < span; since += time.Second {
		seen, host := seenAt(since, len(at)), netip.Prefix{}
		if seen != fitted {
			host = netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, seen, 0}), 24)
		}
		if pace.due(host, start.Add(since)) {
			pace.changed(start.Add(since))
			fitted, at = seen, append(at, since)
		}
	}
	return at
}

func TestWhoeverNamesTheAddressGetsFewChangesOfKey(t *testing.T) {
	const day = 24 * time.Hour
	if at := changesOver(7*day, func(_ time.Duration, changes int) byte { return byte(changes%2 + 1) }); len(at) > 7*6 {
		t.Errorf("%d changes in a week, at %v", len(at), at)
	}
	// Liars that win the vote for two minutes in every ten move the peer once, and it comes back.
	at := changesOver(day, func(since time.Duration, _ int) byte { return byte(1 + since/time.Minute%10/8) })
	if len(at) != 3 {
		t.Errorf("changes at %v", at)
	}
}

func TestALineThatReconnectsEveryNightWaitsAMinute(t *testing.T) {
	const night = 23 * time.Hour
	at := changesOver(10*night, func(since time.Duration, _ int) byte { return byte(1 + since/night) })
	for i, since := range at {
		if late := since - time.Duration(i)*night; late > time.Minute || len(at) != 10 {
			t.Errorf("change %d of %d is %v late", i, len(at), late)
		}
	}
}
