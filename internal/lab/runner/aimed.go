package runner

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/pipeline"
	"github.com/larchain/tracewell/internal/lab/catalog"
	"github.com/larchain/tracewell/internal/lab/fleet"
	"github.com/larchain/tracewell/internal/lab/plan"
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

// aim returns the key that an event names, and notes its block for the sweep.
func (r *run) aim(e *workload.Event) (item.Key, error) {
	block := r.publisher.resolve(e.Block)
	r.named = append(r.named, block)
	if e.Of != workload.AtLocator {
		return item.BundleKey(block), nil
	}
	hash, _, err := r.firstHash(block)
	return item.LocatorKey(hash), err
}

func (r *run) point(key item.Key) uint64 {
	sharding := item.Sharding(r.plan.Sharding())
	return sharding.Point(sharding.Of(key))
}

func (r *run) killHolders(step int, e *workload.Event) error {
	key, err := r.aim(e)
	if err != nil {
		return err
	}
	census, err := r.fleet.Census(r.truth)
	if err != nil {
		return err
	}
	aimed, _, _ := r.truth.Find(key)
	victims := chooseVictims(census, aimed, r.fleet.Holders(key, true), e.Keep, r.plan.Random("kill_holders", step))
	r.noteFault(workload.KillHolders, victims)
	r.fleet.Kill(victims, false)
	killed := r.history.Time(time.Now())
	r.watchers.Go(func() { r.watchRepair(key, killed) })
	return r.fleet.Discard(victims)
}

// chooseVictims picks among an item's holders, on disk or in a cache, until
// keep are left. It spares one that has the last copy of another item. Caches
// go first, so that those which are kept have the item on disk.
func chooseVictims(census *fleet.Census, aimed catalog.ID, serving []int, keep int, random *rand.Rand) []int {
	copies := make([]int, len(census.Hosts))
	var onDisk []int
	for peer, held := range census.Held {
		for _, id := range held {
			if copies[id]++; id == aimed {
				onDisk = append(onDisk, peer)
			}
		}
	}
	slices.Sort(onDisk)
	random.Shuffle(len(onDisk), func(i, j int) { onDisk[i], onDisk[j] = onDisk[j], onDisk[i] })
	holders := append(slices.DeleteFunc(serving, func(peer int) bool { return slices.Contains(onDisk, peer) }), onDisk...)

	var victims []int
	for _, peer := range holders {
		held := census.Held[peer]
		if len(holders)-len(victims) <= keep || slices.ContainsFunc(held, func(id catalog.ID) bool { return id != aimed && copies[id] == 1 }) {
			continue
		}
		victims = append(victims, peer)
		for _, id := range held {
			copies[id]--
		}
	}
	return victims
}

// watchRepair records each rise in an item's copies, until it has them all.
func (r *run) watchRepair(key item.Key, killed record.MS) {
	for most, watching := -1, true; most < item.Copies && watching; watching = beat.Sleep(r.watching, poll) == nil {
		if copies := r.fleet.Hosts(r.fleet.Holders(key, false)); copies > most {
			most = copies
			r.history.Add(record.Entry{Repaired: &record.Repaired{Item: key.String(), Killed: killed, Copies: copies}})
		}
	}
}

// surround starts peers whose identities lie nearer to a key than any other peer's. Each gets an address at which it counts.
func (r *run) surround(step int, s plan.Step) error {
	key, err := r.aim(s.Event)
	if err != nil {
		return err
	}
	point, others := r.point(key), r.fleet.Contacts()
	routing.SortByDistance(others, point)
	// The bounds keep the work finite when a peer happens to lie very near, or none runs.
	const nearest, farthest = 1 << 46, 1 << 60
	distance := uint64(farthest)
	if len(others) > 0 {
		distance = min(max(uint64(others[0].ID)^point, nearest), farthest)
	}
	keys, addrs := grind(len(s.Peers), point, distance, r.plan.Random("surround", step)), make([]netip.AddrPort, len(s.Peers))
	table := routing.NewTable(0, r.root().Hosts)
	table.Merge(wire.Slice{}, others)
	for i, peer := range s.Peers {
		id := routing.IDOf(keys[i])
		if addrs[i], err = r.plan.BuyAddress(peer, id); err != nil {
			return err
		}
		attacker := transport.Contact{ID: id, Addr: addrs[i]}
		if table.Add(attacker); !table.Counts(attacker) {
			return fmt.Errorf("%v does not count, so it would surround nothing", attacker)
		}
	}
	r.fleet.Move(s.Peers, keys, addrs)
	r.startPeers(s.Peers)
	return nil
}

// grind returns keys whose identities lie within a distance of a point. It uses
// every core, and gives the keys that one would: the first that random leads to.
func grind(count int, point, distance uint64, random *rand.Rand) (keys []ed25519.PrivateKey) {
	type batch [256]uint64
	batches := func(yield func(batch) bool) {
		for more := true; more; {
			var seeds batch
			for i := range seeds {
				seeds[i] = random.Uint64()
			}
			more = yield(seeds)
		}
	}
	try := func(_ context.Context, seeds batch) (near []ed25519.PrivateKey) {
		seed := make([]byte, ed25519.SeedSize)
		for _, s := range seeds {
			binary.BigEndian.PutUint64(seed, s)
			if key := ed25519.NewKeyFromSeed(seed); uint64(routing.IDOf(key))^point < distance {
				near = append(near, key)
			}
		}
		return near
	}
	for near := range pipeline.Map(context.Background(), batches, runtime.GOMAXPROCS(0), try) {
		if keys = append(keys, near...); len(keys) >= count {
			break
		}
	}
	return keys[:count]
}
