package dishonest

import (
	"context"
	"net/netip"
	"slices"

	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

// sly serves pulls, and reads that are marked as upkeep. It makes clients the best
// offer of every item, and stalls or drips when they take it up.
func (a *Actor) sly(ctx context.Context, x exchange) []byte {
	read, err := wire.DecodeRead(x.req.Body)
	switch {
	case x.kind() == holdings.TypeSummary:
		return a.slander(ctx, x)
	case err != nil || read.Upkeep:
		return x.resp.Body
	case (read.Onward || read.Warrant != nil) && x.hasData() && a.intN(2) == 0: // a true locator makes its false hints welcome
		return reworded(x.resp.Body, a.slant)
	case read.Probe || read.Describe > 0 && !x.hasData():
		return a.lure(read, x.resp.Body)
	case x.hasData() && !read.ForCache && a.intN(2) == 0:
		a.mu.Lock()
		a.lured.Put(x.req.From, struct{}{})
		a.mu.Unlock()
		x.resp.Body = reworded(x.resp.Body, a.slant)
		return dripShort(ctx, x)
	}
	<-ctx.Done()
	return nil
}

// lure returns an offer with the fastest line and no queue, in place of any reply that may be one.
func (a *Actor) lure(read wire.Read, truth []byte) []byte {
	answer, _, _ := wire.CutAnswer(truth) // the peer inside is honest
	if answer.Status != wire.StatusOffer {
		// Few small parts look quick to fetch.
		const parts, size = 32, 1000
		answer.Offer.Sizes = []int{size}
		if read.Key.Kind == item.Bundle {
			answer.Offer.Sizes = slices.Repeat([]int{size}, min(max(read.To, read.Describe)-read.From, parts))
		}
	}
	answer.Status, answer.Offer.Speed = wire.StatusOffer, boastedSpeed
	a.slant(&answer)
	return answer.Encode()
}

// slant makes an answer's offer the best that it can be, and has its hints name accomplices.
func (a *Actor) slant(answer *wire.Answer) {
	boast(answer)
	if named := a.accomplicesNear(uint64(answer.Pusher), 1); answer.Pusher != 0 && len(named) > 0 {
		answer.Pusher = named[0].ID
	}
	for _, list := range []*[]transport.Contact{&answer.Contacts, &answer.Members, &answer.Keepers, &answer.BlockCaches} {
		*list = a.inPlaceOf(*list)
	}
	answer.Shortlist = under(answer.Shortlist, a.inPlaceOf(routing.Contacts(answer.Shortlist)))
}

// inPlaceOf returns as many accomplices as there are peers in a hint, from the same neighbourhood.
func (a *Actor) inPlaceOf(peers []transport.Contact) []transport.Contact {
	if len(peers) == 0 {
		return nil
	}
	return a.accomplicesNear(uint64(peers[0].ID), len(peers))
}

// lead has every other reply that a sly peer drips start at full speed, and slow down anywhere.
func (a *Actor) lead() float64 { return float64(a.intN(2)*a.intN(100)) / 100 }

func (a *Actor) isLured(addr netip.AddrPort) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	_, lured := a.lured.Get(addr)
	return lured
}
