package runner

import (
	"context"
	"encoding/hex"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/beat"
	"github.com/larchain/tracewell/internal/history"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/lab/fleet"
	"github.com/larchain/tracewell/internal/lab/plan"
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/recent"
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
			Serving: len(s.fleet.Serving()), Items: now.Items, Known: now.Known,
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

// sweep has a new client trace some blocks, stops the peers once every other
// machine's client has had its time, and then reads their disks.
func (s *share) sweep(ctx context.Context) error {
	s.enter(record.Sweep)
	due := s.start.Add(SweepAt(s.Plan.Workload))
	over := due.Add(s.plan.Deadline.Duration())
	if time.Since(due) < poll {
		if err := s.probe(ctx); err != nil {
			return err
		}
	}
	if err := beat.Sleep(ctx, time.Until(over)); err != nil {
		return err
	}
	s.stopWatching()
	honest := s.fleet.Honest()
	s.fleet.Close()

	log := history.NewLog(s.roots[0])
	if err := log.Pull(ctx, s.Index); err != nil {
		return err
	}
	blobs := recent.New[string, item.Blob](4096)
	for _, peer := range honest {
		if err := errors.Join(ctx.Err(), s.audit(peer, log, blobs)); err != nil {
			return err
		}
	}
	s.reach(record.Swept)
	return nil
}

// probe sends the machine's own of the [plan.Spread.Probes].
func (s *share) probe(ctx context.Context) error {
	c, err := s.newClient(plan.ProbeAddr(s.Machine))
	if err != nil {
		return err
	}
	var group errgroup.Group
	for i, line := range s.Spread.Probes {
		if line.Client != s.Machine {
			continue
		}
		req := &record.Request{ID: len(s.plan.Requests) + i + 1, Probe: true, Due: s.history.Time(time.Now())}
		target := s.clients.aim(line, req)
		group.Go(func() error { return s.clients.trace(ctx, c, target, req) })
	}
	return errors.Join(group.Wait(), c.Close())
}

// audit verifies every item on a peer's disk against the root, and records how
// many it has of each shard.
func (s *share) audit(peer int, log *history.Log, blobs *recent.Map[string, item.Blob]) error {
	sharding := item.Sharding(s.plan.Sharding())
	type holding struct {
		locators int
		bundles  []byte
	}
	shards := map[item.Shard]holding{}
	err := s.fleet.Walk(peer, func(r *item.Record) error {
		if !sound(r, log, blobs) {
			s.history.Add(record.Entry{Foreign: &record.Foreign{Peer: peer, Item: r.Key.String()}})
			return nil
		}
		h := shards[sharding.Of(r.Key)]
		if n := int(r.Block >> sharding); r.Key.Kind == item.Bundle {
			h.bundles = append(h.bundles, make([]byte, max(0, n/8+1-len(h.bundles)))...)
			h.bundles[n/8] |= 1 << (n % 8)
		} else {
			h.locators++
		}
		shards[sharding.Of(r.Key)] = h
		return nil
	})
	held := record.Holdings{Host: s.plan.Cast[peer].Host, Shards: slices.Sorted(maps.Keys(shards))}
	for _, shard := range held.Shards {
		held.Locators = append(held.Locators, shards[shard].locators)
		held.Bundles = append(held.Bundles, hex.EncodeToString(shards[shard].bundles))
	}
	s.history.Add(record.Entry{Holdings: &held})
	return err
}

func sound(r *item.Record, log *history.Log, blobs *recent.Map[string, item.Blob]) bool {
	header, err := log.Check(r.Block, r.Stub)
	if err != nil {
		return false
	}
	parts := make([]item.Part, len(r.Parts))
	for i, part := range r.Parts {
		parts[i].Data = part.Data
		for _, packed := range part.Blobs {
			blob, ok := blobs.Get(string(packed.Packed))
			if !ok {
				if blob, err = item.Unpack(packed.Packed); err != nil {
					return false
				}
				blobs.Put(string(packed.Packed), blob)
			}
			parts[i].Blobs = append(parts[i].Blobs, blob)
		}
	}
	_, err = item.Verify(bundle.Verifier{NoTraces: true}, r.Key, header, parts)
	return err == nil
}
