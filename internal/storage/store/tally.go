package store

// A tally sums up the published tables, so that no write need go through them all.
type tally struct {
	byKind [len(kindNames)]Summary
	// shards counts those that list any item.
	shards int
	// recent counts the entries that no index has, and backlog weighs them.
	recent, backlog int
	// longest is no less than the count of any table.
	longest int
	// troubled holds the tables that have omissions or lack bundles, and due those whose index is to be written.
	troubled, due map[tableID]*table
}

// publish shows readers a table's new state.
func (s *Store) publish(t *table) { s.replaceTable(t.id, t) }

// withdraw forgets a table whose files are gone.
func (s *Store) withdraw(id tableID) { s.replaceTable(id, noTable) }

func (s *Store) replaceTable(id tableID, t *table) {
	s.mu.Lock()
	defer s.mu.Unlock()
	old := s.tables.tableMeta(id)
	s.shards -= s.listsShardOf(id)
	s.tables.set(id, t)
	keepIf(s.troubled, id, t, len(t.omitted)+len(t.missing) > 0)
	keepIf(s.due, id, t, t.indexDue())
	s.shards += s.listsShardOf(id)
	s.recent += len(t.recent) - old.recent
	s.backlog += t.tableMeta().backlog() - old.backlog()
	s.byKind[id.kind()].merge(Summary{t.total.Count - old.total.Count, t.total.Bytes - old.total.Bytes, t.total.Digest - old.total.Digest})
	s.longest = max(s.longest, t.total.Count)
}

// remeasure lowers longest, after tables have gone. The caller is the writer.
func (s *Store) remeasure() {
	longest := 0
	for g := range s.tableMetas(0, lastTable) {
		longest = max(longest, g.total.Count)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.longest = longest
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
	for _, kind := range itemKinds {
		if !id.isCode() && s.tables.tableMeta(tableOf(kind, id.shard())).total.Count > 0 {
			return 1
		}
	}
	return 0
}
