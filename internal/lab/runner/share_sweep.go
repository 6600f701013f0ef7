package runner

import (
	"context"
	"encoding/hex"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/recent"
	"github.com/larchain/tracewell/internal/lab/catalog"
	"github.com/larchain/tracewell/internal/lab/plan"
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// replayedShare is the share of bundles that a sweep replays. All are compared by their prints.
const replayedShare = 1.0 / 32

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
	serving, honest, mirrors := s.fleet.Serving(), s.fleet.Honest(), s.fleet.Mirrors()
	s.fleet.Close()

	log := history.NewLog(s.roots[0])
	if err := log.Pull(ctx, s.Index); err != nil {
		return err
	}
	blobs := recent.New[string, item.Blob](4096)
	for _, peer := range serving {
		if err := errors.Join(ctx.Err(), s.audit(peer, !slices.Contains(honest, peer), mirrors[peer], log, blobs)); err != nil {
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
		req := &record.Request{ID: s.Lines + i + 1, Probe: true, Due: s.history.Time(time.Now())}
		target := s.clients.aim(line, req).target
		group.Go(func() error { return s.clients.trace(ctx, c, target, req) })
	}
	return errors.Join(group.Wait(), c.Close())
}

// audit reads every item on a peer's disk, and records what it has of each shard.
func (s *share) audit(peer int, liar bool, mirrors []item.Shard, log *history.Log, blobs *recent.Map[string, item.Blob]) error {
	sharding := item.Sharding(s.plan.Sharding())
	type holding struct {
		locators int
		bundles  []byte
		print    catalog.Print
	}
	shards, random := map[item.Shard]holding{}, s.plan.Random("replayed", peer)
	err := s.fleet.Walk(peer, func(r *item.Record) error {
		parts, sound := check(r, log, blobs, r.Key.Kind != item.Bundle || random.Float64() < replayedShare)
		if !sound {
			s.history.Add(record.Entry{Foreign: &record.Foreign{Peer: peer, Item: r.Key.String()}})
			return nil
		}
		h := shards[sharding.Of(r.Key)]
		if n := int(r.Block >> sharding); r.Key.Kind == item.Bundle {
			h.bundles = append(h.bundles, make([]byte, max(0, n/8+1-len(h.bundles)))...)
			h.bundles[n/8] |= 1 << (n % 8)
			h.print = h.print.Plus(catalog.PrintOf(parts))
		} else if r.Key.Kind == item.Locator {
			h.locators++
		}
		shards[sharding.Of(r.Key)] = h
		return nil
	})
	held := record.Holdings{Peer: peer, Host: s.plan.Cast[peer].Host, Shards: slices.Sorted(maps.Keys(shards)), Mirrors: mirrors, Liar: liar}
	for _, shard := range held.Shards {
		held.Locators = append(held.Locators, shards[shard].locators)
		held.Bundles = append(held.Bundles, hex.EncodeToString(shards[shard].bundles))
		held.Prints = append(held.Prints, shards[shard].print)
	}
	s.history.Add(record.Entry{Holdings: &held})
	return err
}

// check unpacks a record and checks its header, and if told to, verifies the rest.
func check(r *item.Record, log *history.Log, blobs *recent.Map[string, item.Blob], verify bool) (parts []item.Part, sound bool) {
	header, err := log.Check(r.Block, r.Stub)
	if err != nil {
		return nil, false
	}
	parts = make([]item.Part, len(r.Parts))
	for i, part := range r.Parts {
		parts[i].Data = part.Data
		for _, packed := range part.Blobs {
			blob, ok := blobs.Get(string(packed.Packed))
			if !ok {
				if blob, err = item.Unpack(packed.Packed); err != nil {
					return nil, false
				}
				blobs.Put(string(packed.Packed), blob)
			}
			parts[i].Blobs = append(parts[i].Blobs, blob)
		}
	}
	if verify {
		_, err = item.Verify(bundle.Verifier{NoTraces: true}, r.Key, header, parts)
	}
	return parts, err == nil
}
