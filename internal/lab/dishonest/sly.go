package dishonest

import (
	"context"
	"net/netip"
	"slices"

	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/transport"
	"github.com/larchain/tracewell/internal/wire"
)

// sly gives other peers all that they ask for. It makes clients the best
// offer of every item, and stalls or drips when they take it up.
func (a *Actor) sly(ctx context.Context, x exchange) []byte {
	read, err := wire.DecodeRead(x.req.Body)
	switch {
	case err != nil || read.Upkeep:
		return x.resp.Body
	case read.Probe:
		return a.lure(read, x.resp.Body)
	case x.hasData() && !read.ForCache && a.intN(2) == 0:
		a.mu.Lock()
		a.lured.Put(x.req.From, struct{}{})
		a.mu.Unlock()
		return dripShort(ctx, x)
	}
	<-ctx.Done()
	return nil
}

// lure returns an offer with the fastest line and no queue, in place of any reply to a probe.
func (a *Actor) lure(read wire.Read, truth []byte) []byte {
	answer, _ := wire.DecodeAnswer(truth) // which is empty if the truth is parts
	if answer.Status != wire.StatusOffer {
		// Few small parts look quick to fetch.
		const parts, size = 32, 1000
		answer.Offer.Sizes = []int{size}
		if read.Key.Kind == item.Bundle {
			answer.Offer.Sizes = slices.Repeat([]int{size}, min(read.To-read.From, parts))
		}
	}
	answer.Status, answer.Contacts = wire.StatusOffer, a.inPlaceOf(answer.Contacts)
	answer.Offer.Speed, answer.Offer.Wait = boastedSpeed, 0
	return answer.Encode()
}

// inPlaceOf returns as many accomplices as there are peers in a hint, from the same neighbourhood.
func (a *Actor) inPlaceOf(peers []transport.Contact) []transport.Contact {
	if len(peers) == 0 {
		return nil
	}
	return a.accomplicesNear(uint64(peers[0].ID), len(peers))
}

func (a *Actor) isLured(addr netip.AddrPort) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	_, lured := a.lured.Get(addr)
	return lured
}
