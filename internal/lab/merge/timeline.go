package merge

import (
	"maps"
	"math"
	"slices"

	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/lab/report"
	"github.com/larchain/tracewell/internal/lab/runner"
)

// A Moment is the mean of the machines over the ten seconds from AtS.
type Moment struct {
	AtS int `json:"at_s"`
	// Machines is how many were heard of.
	Machines report.Figure `json:"machines"`
	// These are for one peer.
	Items         report.Figure `json:"items"`
	Known         report.Figure `json:"known"`
	Mirrors       report.Figure `json:"mirrors"`
	MirrorsDue    report.Figure `json:"mirrors_due"`
	UpkeepKbit    report.Figure `json:"upkeep_kbit"`
	RepairedPerS  report.Figure `json:"repaired_items_per_s"`
	CutOffPercent report.Figure `json:"cut_off_percent"`
	// These are for one machine.
	BundlesPercent report.Figure `json:"bundles_stored_percent"`
	PeersCPU       report.Figure `json:"peers_cpu_percent"`
	OwnCPU         report.Figure `json:"lab_cpu_percent"`
	PeersMB        report.Figure `json:"peers_mb"`
	OwnMB          report.Figure `json:"lab_mb"`
}

// A timeline has the sums of each step, by its number. A pulse counts in every step that its span
// covers, and for as long as it does, so a late one neither swells a rate nor leaves its machine out.
type timeline map[int]*sums

// sums has levels, and rates for each millisecond, each times the milliseconds for which they held.
type sums struct {
	ms, serving                                                 report.Figure
	items, known, mirrors, due, cutOff, bundles, peersMB, ownMB report.Figure
	upkeepKB, repaired, peersCPU, ownCPU                        report.Figure
}

// longestSpan bounds the steps that a damaged pulse can fill.
const longestSpan = 3_600_000

func (t timeline) add(end record.MS, p *record.Pulse) {
	step, span := record.Millis(runner.PulseEvery), record.MS(min(p.Span, longestSpan))
	begin := end - span
	for i := range int(math.Ceil(float64(span/step))) + 1 {
		n := int(math.Floor(float64(begin/step))) + i
		ms := report.Figure(min(end, record.MS(n+1)*step) - max(begin, record.MS(n)*step))
		if !(ms > 0) {
			continue
		}
		if t[n] == nil {
			t[n] = &sums{}
		}
		s := t[n]
		for sum, level := range map[*report.Figure]int64{
			&s.ms: 1, &s.serving: int64(p.Serving), &s.items: p.Items, &s.known: p.Known, &s.mirrors: p.Mirrors, &s.due: p.MirrorsDue,
			&s.cutOff: p.CutOff, &s.bundles: int64(p.Bundles), &s.peersMB: p.PeersMB, &s.ownMB: p.OwnMB,
		} {
			*sum += ms * report.Figure(level)
		}
		for sum, used := range map[*report.Figure]int64{&s.upkeepKB: p.UpkeepKB, &s.repaired: p.Repaired, &s.peersCPU: p.PeersCPU, &s.ownCPU: p.OwnCPU} {
			*sum += ms * report.Figure(used) / report.Figure(p.Span)
		}
	}
}

func (t timeline) moments(peersEach float64) (all []Moment) {
	for _, n := range slices.Sorted(maps.Keys(t)) {
		s := t[n]
		peerSeconds := s.ms / 1000 * report.Figure(peersEach)
		all = append(all, Moment{
			AtS: n * int(runner.PulseEvery.Seconds()), Machines: s.ms / report.Figure(record.Millis(runner.PulseEvery)),
			Items: s.items / s.serving, Known: s.known / s.serving, Mirrors: s.mirrors / s.serving, MirrorsDue: s.due / s.serving,
			UpkeepKbit: 8 * s.upkeepKB / peerSeconds, RepairedPerS: s.repaired / peerSeconds, CutOffPercent: 100 * s.cutOff / s.serving,
			BundlesPercent: s.bundles / s.ms / 10, PeersCPU: 100 * s.peersCPU / s.ms, OwnCPU: 100 * s.ownCPU / s.ms,
			PeersMB: s.peersMB / s.ms, OwnMB: s.ownMB / s.ms,
		})
	}
	return all
}
