package merge

import (
	"cmp"
	"slices"

	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/proof/item"
)

// repairs follows the copies of the blocks that the machines watched. Each time
// that one falls below its full number, every change is written until it is back.
// lastCopies has when each machine last gained a block that was short.
func repairs(in Input, f *Figures) (entries []record.Entry, lastCopies map[int]record.MS) {
	lastCopies = map[int]record.MS{}
	var (
		held    = map[int][]uint64{} // by host
		copies  = map[uint64]int{}
		fell    = map[uint64]record.MS{}
		seconds []float64
	)
	for _, e := range sightings(in) {
		change := map[uint64]int{}
		for _, block := range held[e.Watched.Host] {
			change[block]--
		}
		for _, block := range e.Watched.Blocks {
			change[block]++
		}
		held[e.Watched.Host] = e.Watched.Blocks
		for block, by := range change {
			copies[block] += by
			if _, short := fell[block]; !short && by < 0 && copies[block] < item.Copies {
				fell[block] = e.At
			}
			since, short := fell[block]
			if !short || by == 0 {
				continue
			}
			if by > 0 {
				lastCopies[e.machine] = e.At
			}
			entries = append(entries, record.Entry{At: e.At, Repaired: &record.Repaired{
				Item: item.BundleKey(block).String(), Killed: since, Copies: copies[block],
			}})
			if copies[block] >= item.Copies {
				seconds = append(seconds, float64(e.At-since)/1000)
				delete(fell, block)
			}
		}
	}
	f.RepairS, f.Unrepaired = spreadOf(seconds), len(fell)
	return entries, lastCopies
}

type sighting struct {
	record.Entry
	machine int
}

// sightings returns what every host was seen to serve, in order of time. The
// hosts of a machine that died serve nothing from then on.
func sightings(in Input) (all []sighting) {
	for _, r := range in.Records {
		hosts, last := map[int]bool{}, record.MS(0)
		die := func(at record.MS) {
			for host := range hosts {
				all = append(all, sighting{record.Entry{At: at, Watched: &record.Watched{Host: host}}, r.Machine.Index})
			}
		}
		for _, e := range r.Entries {
			if e.Machine != nil {
				die(last)
			} else if e.Watched != nil {
				hosts[e.Watched.Host], all = true, append(all, sighting{e, r.Machine.Index})
			}
			last = e.At
		}
		// A record is collected before its machine is destroyed, so the fault tells the time better.
		if i := slices.IndexFunc(in.Faults, func(e workload.Event) bool {
			return e.Do == workload.Kill && record.Millis(e.At.Duration()) >= last
		}); i >= 0 {
			last = record.Millis(in.Faults[i].At.Duration())
		}
		if !slices.ContainsFunc(r.Entries, func(e record.Entry) bool { return e.Phase != nil && *e.Phase == record.Sweep }) {
			die(last)
		}
	}
	slices.SortStableFunc(all, func(a, b sighting) int { return cmp.Compare(a.At, b.At) })
	return all
}
