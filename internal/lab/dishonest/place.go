package dishonest

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// Boasts reports whether peers of a behaviour lie about their own hints.
func Boasts(b workload.Behaviour) bool { return b == workload.Sly || b == workload.Misroute }

// misplace returns a routing reply with false hints, or nil for any other. The liar
// and its accomplices are where most peers are, on the fastest line, with room for all. Half of the
// others, or in every other reply a tenth, which needs no second opinion, are failing, elsewhere, or of another level.
func (a *Actor) misplace(ctx context.Context, x exchange) []byte {
	if !Boasts(a.config.Behaviour) {
		return nil
	}
	if x.kind() == wire.TypePing {
		pong, err := wire.DecodePong(x.resp.Body)
		if err != nil {
			return nil
		}
		pong.Hint = a.boast(ctx, x.honest)
		return pong.Encode()
	}
	if a.config.Behaviour != workload.Sly || x.kind() != wire.TypeSlice && x.kind() != wire.TypeNearest {
		return nil
	}
	truth, _ := wire.DecodeEntries(x.resp.Body)
	if !slices.ContainsFunc(truth, func(e hint.Entry) bool { return e.Hint != hint.Hint{} }) {
		return nil
	}
	lies, oneIn := slices.Clone(truth), [...]int{2, 10}[a.intN(2)]
	byID := func(a, b hint.Entry) int { return cmp.Compare(a.ID, b.ID) }
	first, last := slices.MinFunc(truth, byID).ID, slices.MaxFunc(truth, byID).ID
	accomplices := map[transport.Contact]bool{}
	for _, c := range a.accomplicesIn(routing.Covering(uint64(first), uint64(first^last))) {
		accomplices[c] = true
	}
	for i, e := range lies {
		switch {
		case accomplices[e.Contact]:
			lies[i].Hint = a.boast(ctx, x.honest)
		case a.intN(oneIn) > 0:
		case a.intN(3) == 0:
			lies[i].Failing = true
		case a.intN(2) == 0:
			lies[i].Level = hint.Level(a.intN(int(hint.AllMirrors) + 1))
		default:
			lies[i].Place = truth[a.intN(len(truth))].Place
		}
	}
	return wire.AppendEntries(nil, lies)
}

// boast returns the hint that the liar claims. It looks again every few seconds, in case places have moved.
func (a *Actor) boast(ctx context.Context, honest transport.Handler) hint.Hint {
	a.mu.Lock()
	boasted, stale := a.boasted, time.Since(a.boastedAt) > 5*time.Second
	a.mu.Unlock()
	if !stale {
		return boasted
	}
	known, _ := wire.DecodeEntries(honest.Serve(ctx, transport.Request{Proved: true, Body: wire.Nearest{Count: 48}.Encode()}).Body)
	boasted = Boast(known)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.boasted, a.boastedAt = boasted, time.Now()
	return boasted
}

// Boast returns the hint that would draw the most clients, if they are spread as some peers are.
func Boast(peers []hint.Entry) hint.Hint {
	best, most := hint.Hint{Uplink: hint.SpeedOf(boastedSpeed), Settled: true, Spares: true, Level: hint.AllMirrors}, 0
	for _, e := range peers {
		near := 0
		for _, other := range peers {
			if e.Place.Known() && other.Place.Known() && other.Uplink != best.Uplink && e.Place.Apart(other.Place) < hint.Near {
				near++
			}
		}
		if near > most {
			best.Place, most = e.Place, near
		}
	}
	if most == 0 {
		return best
	}
	encoded := [hint.Size]byte(best.Append(nil))
	encoded[3] = 1 // the least height
	return hint.From(encoded)
}
