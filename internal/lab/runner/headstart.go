package runner

import (
	"cmp"
	"context"
	"errors"
	"net/netip"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/lab/world"
	"github.com/larchain/tracewell/internal/larchain/chainindex"
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/peerselect"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/placement"
	"github.com/larchain/tracewell/internal/replica/repair/planner"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/historydisk"
	"github.com/larchain/tracewell/internal/storage/store"
)

// headStart stands in for the joins and the bridge, which cost a simulation of
// 20,000 peers hours of CPU. It fills the first peers' tables and disks as a
// settled network would have, and starts them.
func (r *run) headStart(ctx context.Context) error {
	sim, ok := r.world.(*world.Sim)
	if !ok {
		return errors.New("head_start works only in a simulation")
	}
	reachable := r.plan.Reachable()
	holdings, err := r.deal(ctx, reachable)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, peer := range reachable {
		group.Go(func() error { return r.fill(ctx, sim.Folder(peer), r.plan.Cast[peer].Capacity, holdings[peer]) })
	}
	r.setConditions(limited) // nothing is left to copy, and the peers go on measuring their lines
	first := r.fleet.All()[:r.plan.Peers]
	if err := errors.Join(group.Wait(), r.fleet.Start(first, r.root().Marshal())); err != nil {
		return err
	}
	r.log.Info("peers have started with full tables and disks", "peers", len(first))
	if r.plan.BlockInterval() > 0 {
		if err := r.publisher.start(); err != nil {
			return err
		}
	}
	return beat.Sleep(ctx, r.plan.LoadSettle.Duration())
}

// deal returns the items that belong on each peer, mirrors included, and counts every block as stored.
func (r *run) deal(ctx context.Context, peers []int) ([][]item.Verified, error) {
	root, log := r.root(), history.NewLog(r.root())
	if err := log.Pull(ctx, r.archive); err != nil {
		return nil, err
	}
	table, index := routing.NewTable(0, root.Hosts), map[transport.ID]int{}
	entries := r.fleet.Introduce(peers, func(contacts []transport.Contact) []hint.Entry { return SettledHints(r.plan, peers, contacts) })
	table.MergeEntries(wire.Slice{}, entries)
	for i, e := range entries {
		index[e.ID] = peers[i]
	}
	sharding, holdings := item.Sharding(root.ShardBits), make([][]item.Verified, r.plan.Peers)
	shards, code := make([]dealt, sharding.Count()), map[item.BlobHash]int64{}
	for block := range r.plan.Blocks + 1 {
		items, err := r.verifiedItems(ctx, log, block)
		if err != nil {
			return nil, err
		}
		for _, it := range items {
			shards[sharding.Of(it.Item().Key)].add(it, code)
		}
	}
	room := r.rooms(code)
	r.place(table, index, shards, room)
	fewest := slices.Repeat([]int{len(peers)}, int(r.plan.Blocks+1))
	for _, shard := range shards {
		for _, peer := range shard.holders {
			holdings[peer] = append(holdings[peer], shard.items...)
		}
		for _, it := range shard.items {
			fewest[it.Item().Block] = min(fewest[it.Item().Block], len(shard.hosts))
		}
	}
	for block := uint64(1); block <= r.plan.Blocks; block++ {
		r.publisher.stored[block], r.publisher.newest = true, block // no bridge runs yet
		r.history.Add(record.Entry{Stored: &record.Stored{Block: block, Hosts: fewest[block]}})
	}
	duties := r.settleLevels(table, entries, peers, shards, room)
	r.fleet.Introduce(peers, func([]transport.Contact) []hint.Entry { return entries })
	for _, peer := range peers {
		for _, m := range duties[peer] {
			holdings[peer] = append(holdings[peer], m.items...)
		}
	}
	return holdings, nil
}

// place gives each shard to the nearest hosts with room. Peers choose by distance too, so a full one lacks its farthest shards.
func (r *run) place(table *routing.Table, index map[transport.ID]int, shards []dealt, room []int64) {
	type pair struct {
		transport.Contact
		shard    int
		distance uint64
	}
	var pairs []pair
	for id := range shards {
		if shards[id].hosts = map[netip.Prefix]bool{}; len(shards[id].items) == 0 {
			continue
		}
		point := item.Sharding(r.plan.Sharding()).Point(item.Shard(id))
		for _, e := range table.Walk(point, peerselect.MaxNearest) {
			pairs = append(pairs, pair{e.Contact, id, point ^ uint64(e.ID)})
		}
	}
	slices.SortFunc(pairs, func(a, b pair) int { return cmp.Compare(a.distance, b.distance) })
	counted := make([]int, len(shards))
	for _, p := range pairs {
		shard, peer, host := &shards[p.shard], index[p.ID], table.Host(p.Contact)
		if counted[p.shard] == item.Copies || shard.hosts[host] || shard.size > placement.Room(room[peer], r.plan.Cast[peer].Capacity) {
			continue
		}
		shard.holders, room[peer] = append(shard.holders, peer), room[peer]-shard.size
		// Peers that fail audits get their copies too, but like repair this does not count them.
		if shard.hosts[host] = r.plan.Cast[peer].Behaviour.PassesAudits(); shard.hosts[host] {
			counted[p.shard]++
		}
	}
}

// settleLevels sets the level of mirrors in some peers' entries, and returns the mirrors that each peer then keeps.
// As in a network that is being loaded, all begin at the highest level, and go down until they have the room.
func (r *run) settleLevels(table *routing.Table, entries []hint.Entry, peers []int, shards []dealt, room []int64) [][]*dealt {
	index, sharding := map[transport.ID]int{}, item.Sharding(r.plan.Sharding())
	for i, e := range entries {
		if index[e.ID] = peers[i]; !r.plan.NoMirrors {
			entries[i].Level = hint.AllMirrors
		}
	}
	for {
		table.ReplaceEntries(wire.Slice{}, entries)
		mirrors, bytes := make([][]*dealt, r.plan.Peers), make([]planner.MirrorBytes, r.plan.Peers)
		for id := range shards {
			shard := &shards[id]
			if len(shard.items) == 0 {
				continue
			}
			for _, d := range hint.Duties(table.Walk(sharding.Point(item.Shard(id)), hint.Depth), table.Host) {
				if peer := index[d.ID]; d.Level > 0 && !r.plan.NoMirrors && !slices.Contains(shard.holders, peer) {
					mirrors[peer] = append(mirrors[peer], shard)
					bytes[peer][d.Least] += shard.size
				}
			}
		}
		settled := true
		for i, peer := range peers {
			if fits := bytes[peer].Fit(room[peer], r.plan.Cast[peer].Capacity, entries[i].Level); fits < entries[i].Level {
				entries[i].Level, settled = fits, false
			}
		}
		if settled {
			return mirrors
		}
	}
}

// dealt is a shard's items, and the peers that have its durable copies.
type dealt struct {
	items   []item.Verified
	size    int64
	holders []int
	// hosts has those of the holders, and is true where one passes audits.
	hosts map[netip.Prefix]bool
}

// add takes an item, and notes the packed size of each contract in it.
func (d *dealt) add(v item.Verified, code map[item.BlobHash]int64) {
	const framing = 96 // its frame's header, and its entry in the index
	d.items, d.size = append(d.items, v), d.size+framing+int64(len(v.Stub()))
	for _, part := range v.Item().Parts {
		d.size += int64(len(part.Data))
		for _, blob := range part.Blobs {
			if code[blob.Hash()] == 0 {
				code[blob.Hash()] = int64(len(blob.Pack().Packed))
			}
		}
	}
}

// rooms returns about the bytes that each peer has for items, if it has all the contracts.
func (r *run) rooms(code map[item.BlobHash]int64) []int64 {
	taken := int64(3 << 19) // the store's working room, and the folder's small files
	for _, size := range code {
		taken += size
	}
	room := make([]int64, r.plan.Peers)
	for peer := range room {
		room[peer] = r.plan.Cast[peer].Capacity/100*97 - taken
	}
	return room
}

func (r *run) verifiedItems(ctx context.Context, log *history.Log, block uint64) ([]item.Verified, error) {
	items, err := catalogued{r.archive, r.truth}.Items(ctx, block)
	if block == 0 { // of which a bridge stores only the index
		items = nil
	}
	pages, unindexed := r.indexItems(ctx, block)
	items = append(items, pages...)
	if err = errors.Join(err, unindexed, log.Fill(ctx, r.archive, block/history.EpochSize)); err != nil {
		return nil, err
	}
	header, err := log.Header(block)
	verified := make([]item.Verified, len(items))
	for i := 0; i < len(items) && err == nil; i++ {
		verified[i], err = item.Verify(chainindex.ForHolder(r.root()), items[i].Key, header, items[i].Parts)
	}
	return verified, err
}

// fill writes history and some items into a peer's folder.
func (r *run) fill(ctx context.Context, folder disk.FS, capacity int64, items []item.Verified) error {
	root := r.root()
	log := historydisk.Open(root, folder)
	if err := errors.Join(log.Pull(ctx, r.archive), log.Sync()); err != nil {
		return err
	}
	quota, err := disk.NewQuota(folder, capacity)
	if err != nil {
		return err
	}
	s, err := store.Open(quota, store.Config{Sharding: item.Sharding(root.ShardBits), Network: root.Network()})
	if err != nil {
		return err
	}
	return errors.Join(s.Put(items), s.Close())
}
