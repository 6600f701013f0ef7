package transport

import (
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/codec"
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

func TestRepliesThatAreBeingBuiltTakeRoom(t *testing.T) {
	s, body := newSender(nil, 0, defaultMaxTransfers), make([]byte, replyMemory/6)
	request := func(caller byte) Request {
		return Request{sender: s, id: transferID{netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 1, caller}), 1), 1}}
	}
	for caller := range byte(4) {
		if got := request(caller).Claim(len(body), Client); got != (caller < 3) {
			t.Fatalf("claim %d of a third of the clients' memory: %v", caller+1, got)
		}
	}
	if !s.start(t.Context(), request(0).id, sealer{total: len(body)/dataPayload + 1}, Response{Body: body, Class: Client}, 1) {
		t.Error("a reply was turned away after its claim")
	}
	if s.unclaim(request(0).id); request(3).Claim(len(body), Client) {
		t.Error("a reply that waits to be sent takes no room")
	}
	if s.unclaim(request(1).id); !request(3).Claim(len(body), Client) {
		t.Error("a claim outlasted its handler")
	}
}

func TestRepliesThatGoAheadEndOneByOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, body := newSender(nil, 0, defaultMaxTransfers), make([]byte, 400_000)
		var ids []transferID
		for caller := range byte(3) {
			ids = append(ids, transferID{netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 1, caller}), 1), 1})
			s.start(t.Context(), ids[caller], sealer{total: pieces(len(body), dataPayload)}, Response{Body: body, Class: Client, Ahead: caller > 0}, maxFirstWindow)
			time.Sleep(10 * time.Millisecond)
		}
		pull, _ := encodePull(1, feedback{latest: noPiece}, []int{maxFirstWindow})
		s.pull(ids[1], codec.NewReader(pull[1+8:]))
		var order []transferID
		sent := 0
		for range 1000 {
			if next, train := s.next(make([]int, MaxTrain)); next != nil {
				order, sent = append(order, next.id), sent+len(train)
			}
			time.Sleep(time.Millisecond)
		}
		if order = slices.Compact(order); !slices.Equal(order, []transferID{ids[1], ids[2], ids[0]}) || sent <= 3*maxFirstWindow {
			t.Errorf("%d pieces were sent, to %v", sent, order)
		}
	})
}
