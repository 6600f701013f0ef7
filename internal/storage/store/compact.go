package store

import (
	"cmp"
	"slices"

	"github.com/larchain/tracewell/internal/proof/item"
)

// This file decides when to compact tables. A peer of a large network has a few
// hundred shards at most, each with tables of its own. A peer of a small
// network has tens of thousands, with a few items in each. There, neighbouring
// shards share a table, so that the number of files, the memory and the startup
// time grow with the bytes held and not with the shards.
// journal/shared-tables.md has the figures.

const (
	// Once a kind has over maxSmallTables small tables, they are merged.
	maxSmallTables = 512
	// A shared table is split when its weight passes 1/capacityShare of the
	// capacity, or maxRewrite. That bounds the room kept free to rewrite it,
	// and how long writes wait meanwhile.
	capacityShare = 64
	maxRewrite    = 128 << 20
	// entryWeight and tableWeight are what one entry and one table add to the
	// cost of a rewrite, in bytes that could be copied in the same time.
	entryWeight, tableWeight = 2 << 10, 32 << 10
)

// weight estimates the cost of rewriting the items, in bytes.
func (s Summary) weight() int64 { return s.Bytes + int64(s.Count)*entryWeight }

// sumOf adds up the items that some tables list.
func sumOf(tables []*table) (sum Summary) {
	for _, t := range tables {
		sum.merge(t.total)
	}
	return sum
}

// maxWeight returns the weight above which a shared table is split. A newly
// written table has at most half that weight, and a table under a sixteenth of
// it counts as small.
func (s *Store) maxWeight() int64 {
	if s.config.maxWeight > 0 {
		return s.config.maxWeight
	}
	return min(s.quota.Usable()/capacityShare, maxRewrite)
}

// tooManySmallTables reports whether a kind would pass the limit on small
// tables if it gained more of them.
func (s *Store) tooManySmallTables(kind item.Kind, more int) bool {
	small := s.maxWeight() / 16
	return more+len(s.tablesWhere(func(t *table) bool { return t.id.kind() == kind && t.total.weight() < small })) > s.config.smallTables
}

// assignTargets chooses the scope of the table that each frame of a batch goes
// in. If the batch would give a kind too many small tables, it compacts them
// first, and the batch's new shards share tables.
func (s *Store) assignTargets(frames []stagedFrame) {
	fresh := map[item.Kind][]scope{}
	for _, f := range frames {
		if !f.scope.isCode() && s.isUnused(f.scope) {
			fresh[f.scope.kind()] = append(fresh[f.scope.kind()], f.scope)
		}
	}
	var share [len(kindNames)]bool
	for _, kind := range itemKinds {
		slices.Sort(fresh[kind])
		sum, more := s.totals(), len(slices.Compact(fresh[kind]))
		if share[kind] = sum.shared[kind] && sum.shards > s.config.smallTables; !share[kind] && more > 0 && s.tooManySmallTables(kind, more) {
			share[kind], s.merging[kind] = true, true
			_, _ = s.compact() // The next Tidy tries again.
		}
	}
	for i, f := range frames {
		frames[i].target = s.targetScope(f.scope, share[f.scope.kind()])
	}
}

// isUnused reports whether no table overlaps a scope.
func (s *Store) isUnused(of scope) bool {
	return len(s.appendTables(make([]*table, 0, 2), of.kind(), of.shards())) == 0
}

// targetScope returns the scope for a new frame, whose kind and shard are own.
// That is the narrowest existing scope that covers the shard. If there is none,
// it is own or, if share is set, the widest scope that overlaps no table.
func (s *Store) targetScope(own scope, share bool) scope {
	if tables := s.appendTables(make([]*table, 0, 2), own.kind(), own.shards()); len(tables) > 0 {
		return slices.MinFunc(tables, func(a, b *table) int { return cmp.Compare(a.id.grain(), b.id.grain()) }).id.scope
	}
	for grain := maxGrain; share && grain > 0; grain -= grainStep {
		if s.isUnused(own.at(grain)) {
			return own.at(grain)
		}
	}
	return own
}

// quarters returns the four scopes into which a shared scope splits.
func (id scope) quarters() (ids [1 << grainStep]scope) {
	grain := id.grain() - grainStep
	for i := range ids {
		ids[i] = scopeOf(id.kind(), id.shard()+item.Shard(i)<<grain).at(grain)
	}
	return ids
}

// Compact merges small tables and splits large shared ones. Each call rewrites
// about maxRewrite bytes at most, since writes wait meanwhile. It reports
// whether there was anything to do.
func (s *Store) Compact() (moved bool, err error) {
	err = s.withWriteLock(func() error {
		moved, err = s.compact()
		return err
	})
	return moved && err == nil, err
}

// compact is [Store.Compact] for a caller that holds the write lock. It does
// nothing during a fault, or while the store cannot tell what it has held, and
// skips groups that it has no room to copy.
func (s *Store) compact() (moved bool, _ error) {
	if err := s.Fault(); err != nil || s.unaccountedFiles() != nil {
		return false, err
	}
	var groups []scope
	work, room := int64(maxRewrite), s.quota.Usable()-s.quota.Used()+s.journal.length.Load()-s.config.Reserve/2
	for _, kind := range slices.Backward(itemKinds[:]) { // Bundles go last, since they take the most copying for each file saved.
		merge := s.merging[kind] || s.tooManySmallTables(kind, 0)
		s.merging[kind] = false
		for _, group := range s.groupsToCompact(kind, merge) {
			tables := s.sourcesOf(group, noShards)
			sum := sumOf(tables)
			if s.roomToRewrite(sum.Bytes) > room {
				continue
			}
			if s.merging[kind] = merge; work <= 0 {
				break
			}
			groups = append(groups, group)
			work, room = work-sum.weight()-int64(len(tables))*tableWeight, room-s.quota.Cost(sum.Bytes)
		}
	}
	return len(groups) > 0, s.rewriteTables(groups, noShards)
}

// roomToRewrite returns the free room needed to copy so many bytes into new
// tables. A drop from one shared table can split it into as many as 12 files.
func (s *Store) roomToRewrite(bytes int64) int64 { return bytes + min(bytes, 12)*s.quota.Cost(1) }

// groupsToCompact returns the groups whose tables of a kind should be
// rewritten: where a shared table is too heavy, or overlaps other tables, and,
// if merge is set, where all the tables would fit in one.
func (s *Store) groupsToCompact(kind item.Kind, merge bool) (groups []scope) {
	var visit func(group scope)
	visit = func(group scope) {
		tables := s.removable(group, noShards)
		exists := slices.ContainsFunc(tables, func(t *table) bool { return t.id.scope == group })
		switch {
		case len(tables) == 0 || !group.isShared():
		case exists && (len(tables) > 1 || sumOf(tables).weight() > s.maxWeight()),
			!exists && merge && sumOf(s.tablesFor(kind, group.shards())).weight() <= s.maxWeight()/2:
			groups = append(groups, group)
		case !exists:
			for _, quarter := range group.quarters() {
				visit(quarter)
			}
		}
	}
	var last scope
	for _, t := range s.tablesFor(kind, allShards) {
		if (merge || t.id.isShared()) && t.id.at(maxGrain) != last {
			last = t.id.at(maxGrain)
			visit(last)
		}
	}
	return groups
}

// appendLayout appends the fewest scopes that can hold a group's items, leaving
// out the dropped shards. It splits a scope into quarters until each is light
// enough and covers no dropped shard. weights has each shard's weight, at
// shard%maxGroup.
func (s *Store) appendLayout(ids []scope, group scope, weights *[maxGroup]int64, dropped span) []scope {
	var weight int64
	for _, w := range weights[group.shard()%maxGroup:][:1<<group.grain()] {
		weight += w
	}
	switch {
	case weight == 0 || dropped.covers(group.shards()):
	case !group.isShared() || weight <= s.maxWeight()/2 && !dropped.overlaps(group.shards()):
		ids = append(ids, group)
	default:
		for _, quarter := range group.quarters() {
			ids = s.appendLayout(ids, quarter, weights, dropped)
		}
	}
	return ids
}
