package dishonest

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/logsync"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

// Much of the reply for an empty block is its answer, which no client can check.
func TestJunkSpoilsEvenTheShortestItem(t *testing.T) {
	data := codec.AppendBytes(nil, []byte("a short part"))
	reply := append(wire.Answer{Status: wire.StatusParts, Offer: wire.Offer{Speed: 1 << 20, Sizes: []int{300}}}.Encode(), data...)
	a := &Actor{random: rand.New(rand.NewPCG(1, 0)), decoys: map[item.Kind][2]item.Key{}}
	for range 200 {
		spoiled := a.junk(t.Context(), exchange{req: transport.Request{Body: read.Encode()}, resp: transport.Response{Body: reply}})
		if _, sent, err := wire.CutAnswer(spoiled); err == nil && bytes.Equal(sent, data) {
			t.Fatalf("%x has the true data", spoiled)
		}
	}
}

func TestJunkSpoilsLinks(t *testing.T) {
	a, link := &Actor{random: rand.New(rand.NewPCG(1, 0))}, make([]byte, 1+3*32)
	for range 200 {
		x := exchange{req: transport.Request{Body: []byte{byte(logsync.TypeLink), 1, 0, 4}}, resp: transport.Response{Body: bytes.Clone(link)}}
		if bytes.Equal(a.junk(t.Context(), x), link) {
			t.Fatal("it sent the true link")
		}
	}
}
