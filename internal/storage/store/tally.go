package store

import "github.com/larchain/tracewell/internal/proof/item"

// A tally sums up the published tables, so that no write need go through them all.
type tally struct {
	byKind [1 + len(itemKinds)]Summary
	// shards counts those that list any item.
	shards int
	// recent counts the entries that no index has, and backlog weighs them.
	recent, backlog int
	// longest is no less than the count of any table.
	longest int
	// troubled holds the tables that have omissions, and due those whose index is to be written.
	troubled, due map[tableID]*table
}

// publish shows readers a table's new state.
func (s *Store) publish(t *table) { s.replaceTable(t.id, t) }

// withdraw forgets a table whose files are gone.
func (s *Store) withdraw(id tableID) { s.replaceTable(id, noTable) }

func (s *Store) replaceTable(id tableID, t *table) {
	s.mu.Lock()
	defer s.mu.Unlock()
	old := s.tableLocked(id)
	s.shards -= s.listsShardOf(id)
	keepIf(s.tables, id, t, t != noTable)
	if s.present[id/64] |= 1 << (id % 64); t == noTable {
		s.present[id/64] &^= 1 << (id % 64)
	}
	keepIf(s.troubled, id, t, len(t.omitted) > 0)
	keepIf(s.due, id, t, t.indexDue())
	s.shards += s.listsShardOf(id)
	s.recent += len(t.recent) - len(old.recent)
	s.backlog += t.backlog() - old.backlog()
	s.byKind[id.kind()].merge(Summary{t.total.Count - old.total.Count, t.total.Bytes - old.total.Bytes, t.total.Digest - old.total.Digest})
	if s.longest = max(s.longest, t.total.Count); t == noTable && old.total.Count == s.longest {
		s.longest = 0
		for _, t := range s.tables {
			s.longest = max(s.longest, t.total.Count)
		}
	}
}

func keepIf(tables map[tableID]*table, id tableID, t *table, keep bool) {
	if keep {
		tables[id] = t
	} else {
		delete(tables, id)
	}
}

// listsShardOf returns 1 if a table is of a shard that lists any item, and otherwise 0. The caller holds mu.
func (s *Store) listsShardOf(id tableID) int {
	if id.kind() == blobKind {
		return 0
	}
	return min(s.tableLocked(tableOf(item.Bundle, id.shard())).total.Count+s.tableLocked(tableOf(item.Locator, id.shard())).total.Count, 1)
}
