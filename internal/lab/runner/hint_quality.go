package runner

import (
	"fmt"
	"maps"
	"slices"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/plan"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/hint"
)

// shares counts how often each of some statements is true.
type shares map[string][2]int

func (s shares) add(statement string, holds bool) {
	n := s[statement]
	if n[1]++; holds {
		n[0]++
	}
	s[statement] = n
}

// logHints compares the hints in a few honest peers' tables with the truth, and logs the percentages.
func (r *run) logHints() {
	const tables = 8
	if r.plan.Network == workload.LAN {
		return
	}
	honest, model, s := r.fleet.Honest(), plan.LinksOf(&r.plan.Scenario).Model(), shares{}
	var last hint.Entry
	for _, e := range r.fleet.Tables(honest[:min(len(honest), tables)]) {
		if !r.fleet.IsHonest(e.Addr) {
			s.add("sound_"+string(r.fleet.Behaviour(e.Addr)), e.Sound())
			continue
		}
		s.add("sound_honest", e.Sound())
		s.add("mirroring", e.Level > 0)
		s.add("mirroring_all", e.Level == hint.AllMirrors)
		s.add("filling", e.Filling)
		s.add("spares", e.Spares)
		uplink := float64(e.Uplink.Bytes()) * 8 / float64(model.AccessOf(e.Addr, netsim.Peer).Up)
		s.add("uplink_unknown", uplink == 0)
		s.add("uplink_too_high", uplink > 1.5)
		s.add("uplink_too_low", uplink > 0 && uplink < 1/1.5)
		if last.Place.Known() {
			s.add("round_trip_right", (e.Place.RTT(last.Place)-roundTrip(model, e.Addr, last.Addr)).Abs() < hint.Near/2)
		}
		last = e
	}
	var figures []any
	for _, statement := range slices.Sorted(maps.Keys(s)) {
		figures = append(figures, statement, fmt.Sprintf("%d%%", 100*s[statement][0]/s[statement][1]))
	}
	r.log.Info("hints", figures...)
}
