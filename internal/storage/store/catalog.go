package store

import (
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/proof/item"
)

// A catalog has the published state of every table. Any goroutine may read it,
// and only the store's writer changes it.
//
// A shard usually has one table of each kind. It has more after a file has been
// damaged or restored from a backup, or after a crash during compaction. Those
// tables overlap, and only one of them lists each item.
type catalog struct {
	mu sync.RWMutex
	// ids is sorted, and tables[i] is the state of ids[i].
	ids    []fileID
	tables []*table
	// nonEmpty has the shards that list any item, keyed by shard/maxGroup.
	// shards counts them.
	nonEmpty map[item.Shard]shardSet
	shards   int
	// cachedTotals is nil after a change.
	cachedTotals *totals
}

func (c *catalog) find(id fileID) (int, bool) { return slices.BinarySearchFunc(c.ids, id, byFile) }

// lookup returns a table's published state, or [noTable] if it has none.
func (c *catalog) lookup(id fileID) *table {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if i, found := c.find(id); found {
		return c.tables[i]
	}
	return noTable
}

// appendTables appends, in order, the tables of a kind whose scope overlaps
// shards.
func (c *catalog) appendTables(tables []*table, kind item.Kind, shards span) []*table {
	c.mu.RLock()
	defer c.mu.RUnlock()
	i, _ := c.find(fileID{scope: scopeOf(kind, shards.first-shards.first%maxGroup)})
	for ; i < len(c.ids) && c.ids[i].kind() == kind && c.ids[i].shard() <= shards.last; i++ {
		if c.ids[i].shards().overlaps(shards) {
			tables = append(tables, c.tables[i])
		}
	}
	return tables
}

// tablesFor returns, in order, the tables of a kind whose scope overlaps
// shards.
func (c *catalog) tablesFor(kind item.Kind, shards span) []*table {
	return c.appendTables(nil, kind, shards)
}

// overlapping returns the other tables that have id's kind and cover any of its
// shards, and so may hold the same items.
func (c *catalog) overlapping(id fileID) []*table {
	return slices.DeleteFunc(c.tablesFor(id.kind(), id.shards()), func(t *table) bool { return t.id == id })
}

// tablesWhere returns, in order, the tables for which match is true.
func (c *catalog) tablesWhere(match func(*table) bool) (tables []*table) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for _, t := range c.tables {
		if match(t) {
			tables = append(tables, t)
		}
	}
	return tables
}

// findIn calls look on each table that overlaps a scope, and returns the first
// result other than [ErrNotFound].
func findIn[T any](s *Store, of scope, look func(*table) (T, error)) (none T, _ error) {
	for _, t := range s.appendTables(make([]*table, 0, 2), of.kind(), of.shards()) {
		if v, err := look(t); !errors.Is(err, ErrNotFound) {
			return v, err
		}
	}
	return none, ErrNotFound
}

// publish makes new states of tables visible to readers.
func (c *catalog) publish(tables ...*table) { c.swap(nil, tables) }

// swap withdraws the old tables and publishes the next ones in one step, so
// that no reader misses an item that has moved between them.
func (c *catalog) swap(old, next []*table) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, t := range old {
		if i, found := c.find(t.id); found {
			c.ids, c.tables = slices.Delete(c.ids, i, i+1), slices.Delete(c.tables, i, i+1)
		}
	}
	for _, t := range next {
		if i, found := c.find(t.id); found {
			c.tables[i] = t
		} else {
			c.ids, c.tables = slices.Insert(c.ids, i, t.id), slices.Insert(c.tables, i, t)
		}
	}
	for _, t := range slices.Concat(old, next) {
		c.updateNonEmpty(t.id.shard() / maxGroup)
	}
	c.cachedTotals = nil
}

// updateNonEmpty works out again which shards list any item, among the maxGroup
// shards from group*maxGroup on. The caller holds mu.
func (c *catalog) updateNonEmpty(group item.Shard) {
	var nonEmpty shardSet
	for _, kind := range itemKinds {
		whole := scopeOf(kind, group*maxGroup).at(maxGrain)
		for i, _ := c.find(fileID{scope: whole.at(0)}); i < len(c.ids) && c.ids[i].at(maxGrain) == whole; i++ {
			if c.tables[i].total.Count > 0 {
				nonEmpty.merge(c.tables[i].nonEmpty)
			}
		}
	}
	c.shards += nonEmpty.count() - c.nonEmpty[group].count()
	c.nonEmpty[group] = nonEmpty
}

// nonEmptyGroups returns, in order, the groups of 2^grain shards that list any
// item.
func (c *catalog) nonEmptyGroups(grain item.Grain) []item.Shard {
	c.mu.RLock()
	defer c.mu.RUnlock()
	groups := make([]item.Shard, 0, c.shards>>grain)
	for _, n := range slices.Sorted(maps.Keys(c.nonEmpty)) {
		for shard, set := n*maxGroup, c.nonEmpty[n]; shard < (n+1)*maxGroup; shard++ {
			if set.has(shard) {
				groups, shard = append(groups, grain.Group(shard)), shard|(1<<grain-1)
			}
		}
	}
	return slices.Compact(groups)
}

// totals sums up all tables at one moment.
type totals struct {
	byKind [len(kindNames)]Summary
	shards int
	// unindexed counts the entries that no index file has yet. backlog is the
	// sum of [table.backlog].
	unindexed, backlog int
	// longest is the greatest number of entries in any table.
	longest int
	// shared says which kinds have a shared table, and largestShared is the
	// most bytes that any shared table lists.
	shared        [len(kindNames)]bool
	largestShared int64
}

// totals returns the sums over all tables, which it caches until the next
// change.
func (c *catalog) totals() *totals {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.cachedTotals != nil {
		return c.cachedTotals
	}
	sum := &totals{shards: c.shards}
	for _, t := range c.tables {
		sum.byKind[t.id.kind()].merge(t.total)
		sum.unindexed, sum.backlog, sum.longest = sum.unindexed+len(t.unindexed), sum.backlog+t.backlog(), max(sum.longest, t.total.Count)
		if t.id.isShared() {
			sum.shared[t.id.kind()], sum.largestShared = true, max(sum.largestShared, t.total.Bytes)
		}
	}
	c.cachedTotals = sum
	return sum
}
