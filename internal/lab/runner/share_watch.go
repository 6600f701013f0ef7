package runner

import (
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/lab/fleet"
	"github.com/larchain/tracewell/internal/lab/record"
)

const (
	// PulseEvery is how often a machine records how it stands.
	PulseEvery = 10 * time.Second
	// The copies of watchedBlocks blocks are followed, to time repair.
	watchedBlocks = 256
	watchEvery    = 5 * time.Second
)

func (s *share) watchPulse() {
	var last fleet.Totals
	var lastCPU record.MS
	for beat.Sleep(s.watching, PulseEvery) == nil {
		now, cpu := s.fleet.Measure(), s.world.Process().CPU
		s.history.Add(record.Entry{Pulse: &record.Pulse{
			Serving: len(s.fleet.Serving()), Items: now.Items, Known: now.Known, Mirrors: now.Mirrors, MirrorsDue: now.MirrorsDue,
			Upkeep: now.Upkeep - last.Upkeep, PeersCPU: int64(now.CPU - last.CPU), OwnCPU: int64(cpu - lastCPU),
		}})
		last, lastCPU = now, cpu
	}
}

// watchSample records which hosts serve the blocks of a sample that all machines share.
func (s *share) watchSample() {
	random := s.plan.Random("watched", 0)
	sample := make([]uint64, watchedBlocks)
	for i := range sample {
		sample[i] = 1 + random.Uint64N(s.plan.Blocks)
	}
	last := map[int][]uint64{}
	for wait := time.Duration(0); beat.Sleep(s.watching, wait) == nil; wait = watchEvery {
		now := s.fleet.Served(sample)
		for _, host := range s.Spread.Hosts[s.Machine] {
			if before, seen := last[host]; !seen || !slices.Equal(before, now[host]) {
				last[host] = now[host]
				s.history.Add(record.Entry{Watched: &record.Watched{Host: host, Blocks: now[host]}})
			}
		}
	}
}
