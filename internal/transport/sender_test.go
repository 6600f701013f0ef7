package transport

import (
	"net/netip"
	"testing"
)

func TestACrowdTakesHalfOfTheMemoryForReplies(t *testing.T) {
	s, body := newSender(nil, 0, defaultMaxTransfers), make([]byte, 200_000)
	admit := func(caller int, class Class) bool {
		from := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 1, byte(caller)}), 1)
		return s.start(t.Context(), transferID{from, 1}, sealer{total: len(body)/dataPayload + 1}, Response{Body: body, Class: class}, 1)
	}
	taken := 0
	for admit(taken, Client) {
		taken++
	}
	if want := replyMemory/2/len(body) + 1; taken != want {
		t.Errorf("%d replies to clients were taken in, want %d", taken, want)
	}
	if !admit(taken, Urgent) {
		t.Error("the crowd has left no room for an audit")
	}
}
