package dishonest

import (
	"context"
	"math"
	"slices"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

// misroute replaces the contacts in every reply that has some, and replays warrants.
func (a *Actor) misroute(ctx context.Context, x exchange) []byte {
	a.boaster.meet(x)
	reply := x.resp.Body
	if nearest, err := wire.DecodeNearest(x.req.Body); err == nil {
		truth, _ := wire.DecodeContacts(reply)
		return wire.AppendContacts(nil, a.around(nearest.Point, len(truth)))
	}
	if slice, err := wire.DecodeSlice(x.req.Body); err == nil {
		truth, _ := wire.DecodeContacts(reply)
		named := a.accomplicesIn(slice)
		for len(named) < len(truth) {
			named = append(named, a.ghost(slice))
		}
		return wire.AppendContacts(nil, named)
	}
	if x.kind() == holdings.TypeSummary {
		return a.feignMirrors(reply)
	}
	if x.kind() == wire.TypeObserve {
		// Every misrouter names the same false address, so that their votes add up.
		return wire.Observation{Addr: a.config.Dead(0), Dialers: a.around(uint64(a.intN(math.MaxInt))<<1, wire.MaxDialers)}.Encode()
	}
	if read, err := wire.DecodeRead(x.req.Body); err == nil {
		if read.Warrant != nil {
			a.replays.replay(ctx, x, read)
		}
		return reworded(reply, func(answer *wire.Answer) {
			point := a.sharding.Point(a.sharding.Of(read.Key))
			if answer.Status == wire.StatusNotHere { // it invents pointers
				answer.Contacts = make([]transport.Contact, max(len(answer.Contacts), item.Copies))
			}
			for _, list := range []*[]transport.Contact{&answer.Contacts, &answer.Members, &answer.Keepers} {
				*list = a.around(point, len(*list))
			}
			if answer.Pusher != 0 {
				answer.Pusher = a.around(uint64(answer.Pusher), 2)[a.intN(2)].ID
			}
			if len(answer.Shortlist) > 0 {
				answer.Shortlist = under(answer.Shortlist, a.around(uint64(answer.Shortlist[0].ID), len(answer.Shortlist)))
			}
		})
	}
	return reply
}

// under returns other peers with the hints of true entries.
func under(truth []hint.Entry, others []transport.Contact) []hint.Entry {
	for i, c := range others {
		truth[i].Contact = c
	}
	return truth[:len(others)]
}

// around returns n contacts: the accomplices nearest a point, and as many dead
// addresses with identities that lie nearer than any real peer's.
func (a *Actor) around(point uint64, n int) []transport.Contact {
	const ghostBits = 24
	named := a.accomplicesNear(point, n/2)
	for len(named) < n {
		named = append(named, a.ghost(wire.SliceOf(point, ghostBits)))
	}
	routing.SortByDistance(named, point)
	return slices.Clip(named)
}

// accomplicesNear returns the n accomplices nearest a point, or all if there are fewer.
func (a *Actor) accomplicesNear(point uint64, n int) (named []transport.Contact) {
	for bits := 12; bits >= 0 && len(named) < n; bits -= 4 {
		named = a.accomplicesIn(wire.SliceOf(point, bits))
	}
	routing.SortByDistance(named, point)
	return named[:min(len(named), n)]
}

func (a *Actor) accomplicesIn(s wire.Slice) []transport.Contact {
	var in []transport.Contact
	for _, c := range a.config.Accomplices() {
		if s.Contains(c.ID) {
			in = append(in, c)
		}
	}
	return in
}
