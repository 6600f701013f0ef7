package store

import (
	"bufio"
	"cmp"
	"slices"

	"github.com/larchain/tracewell/internal/storage/disk"
)

// rewriteTables copies the items of each group's tables into new tables of
// suitable sizes, leaving out the dropped shards, and deletes the old tables.
// Both compaction and drops from shared tables use it.
//
// The new files are complete and durable before they get their names, and the
// old ones are removed after that. So a crash leaves each item in one table or
// in two, and the next rewrite removes the duplicates.
func (s *Store) rewriteTables(groups []scope, dropped span) error {
	if len(groups) == 0 {
		return nil
	}
	return s.retryOnDamage(func() error {
		// Empty the journal first, or a replay would bring parts of the old
		// files back.
		err := s.flushJournal()
		for _, group := range groups {
			err = cmp.Or(err, s.refreshTables(group.kind(), group.shards()))
		}
		if err != nil {
			return err
		}
		var old, next []*table
		sources := make([][]*table, len(groups))
		for i, group := range groups {
			sources[i] = s.sourcesOf(group, dropped)
			old = append(old, sources[i]...)
		}
		// Delete the tables that list nothing first. The duplicates that a
		// crash left in them may take the very room that this rewrite needs.
		if empty := slices.DeleteFunc(slices.Clone(old), func(t *table) bool { return t.total.Count > 0 }); len(empty) > 0 {
			if err := s.replaceTables(empty, nil); err != nil {
				return err
			}
		}
		defer func() {
			for _, t := range next {
				_ = s.fs.Remove(t.dataFile + disk.TempSuffix) // If this fails, the next Open removes it.
			}
		}()
		w := bufio.NewWriterSize(nil, runSize)
		for i, group := range groups {
			layout, err := s.layOut(group, dropped)
			if err != nil {
				return err
			}
			for _, of := range layout {
				t := s.newTable(of)
				if err = t.copyFrom(sources[i], w); t.end > 0 {
					next = append(next, t)
				}
				if err != nil {
					return err
				}
			}
		}
		if err := s.install(next); err != nil {
			return err
		}
		return s.replaceTables(old, next)
	})
}

// removable returns the tables that lie within a group, and that
// [Store.mayRemove] allows a rewrite to replace.
func (s *Store) removable(group scope, dropped span) []*table {
	return slices.DeleteFunc(s.tablesFor(group.kind(), group.shards()), func(t *table) bool { return t.id.grain() > group.grain() || !s.mayRemove(t, dropped) })
}

// sourcesOf returns the tables that a rewrite of a group replaces. If the
// narrower tables in the group together outweigh [Store.maxWeight], they are
// left alone, which bounds the work.
func (s *Store) sourcesOf(group scope, dropped span) []*table {
	all := s.removable(group, dropped)
	own := slices.DeleteFunc(slices.Clone(all), func(t *table) bool { return t.id.scope != group && t.total.Count > 0 })
	if sumOf(all).weight()-sumOf(own).weight() > s.maxWeight() {
		return own
	}
	return all
}

// layOut weighs each shard of a group, and returns the scopes of the new tables
// into which a rewrite should divide the group's items.
func (s *Store) layOut(group scope, dropped span) ([]scope, error) {
	var weights [maxGroup]int64
	err := s.eachIn(group.kind(), group.shards(), All, func(e tableEntry) { weights[e.shard()%maxGroup] += int64(e.size) + entryWeight })
	return s.appendLayout(nil, group, &weights, dropped), err
}

// copyFrom fills t, which is empty and unpublished, with the frames that tables
// list for t's shards. It checks each frame, and writes under a temporary name.
func (t *table) copyFrom(tables []*table, w *bufio.Writer) error {
	w.Reset(disk.NewWriter(t.fs, t.dataFile+disk.TempSuffix))
	for _, from := range tables {
		entries, err := from.entries(t.id.shards())
		if err != nil {
			return err
		}
		t.unindexed = slices.Grow(t.unindexed, len(entries))
		err = from.readFrames(entries, func(_ entry, h head, frame []byte) error {
			t.add(t.entryOf(h, t.end))
			t.end += int64(len(frame))
			_, err := w.Write(frame)
			return err
		})
		if err != nil {
			return asIndexDamage(err)
		}
	}
	return w.Flush()
}

// install syncs the temporary files of new tables, and then gives them their
// real names. It enters them in the manifest in between, so that after a crash
// they are not mistaken for backups still being copied in.
func (s *Store) install(tables []*table) error {
	var names []string
	sizes := map[fileID]manifestEntry{}
	for _, t := range tables {
		names, sizes[t.id] = append(names, t.dataFile+disk.TempSuffix), manifestEntry{size: t.end}
	}
	err := s.syncAll(names)
	if err == nil {
		err = s.manifest.commit(sizes)
	}
	for i := 0; i < len(tables) && err == nil; i++ {
		err = s.fs.Rename(names[i], tables[i].dataFile)
	}
	if err == nil {
		err = s.fs.SyncDir()
	}
	if err == nil { // Writes to a folder that has been unmounted or deleted still succeed, so check that the folder is there.
		_, err = s.quota.Probe()
	}
	return err
}
