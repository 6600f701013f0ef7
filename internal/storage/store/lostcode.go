package store

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/larchain/tracewell/internal/proof/item"
)

// One contract may be in nearly every bundle. Those that lack one are set aside, and the store names it, so that it can be fetched alone.

// strandedAtOnce is about how many bundles one call of [Store.Tidy] checks for code that is lost. Each takes a read, and writes wait.
const strandedAtOnce = 1024

// loseCode notes that any bundle may lack a blob.
func (s *Store) loseCode() { s.unstranded = tableOf(item.Bundle, 0) }

// strandNext goes on setting aside the bundles whose code is lost, until it has checked about so many.
func (s *Store) strandNext(bundles int) (err error) {
	if s.unstranded == 0 {
		return nil
	}
	for g := range s.tableMetas(s.unstranded, lastTable) {
		if !g.id.needsCode() {
			continue
		}
		if s.unstranded = g.id; bundles <= 0 {
			return err
		}
		if err, bundles = cmp.Or(err, s.strand(g.id)), bundles-g.total.Count; s.unstranded != g.id {
			return err // More code is lost, so the next call begins again.
		}
	}
	s.unstranded = 0
	return err
}

// strand sets aside every bundle of a table that lacks a blob.
func (s *Store) strand(id tableID) error {
	entries, err := mending(s, func() ([]entry, error) { return s.table(id).entries(All) })
	for i := 0; i < len(entries) && err == nil; i++ {
		_, err = mending(s, func() (listed bool, err error) {
			t := s.table(id)
			if listed, err = t.lists(entries[i]); listed {
				err = s.checkBlobs(t, entries[i])
			}
			return listed, err
		})
	}
	return err
}

// CodeLacks returns a channel that is signalled when a bundle is set aside. It is for one receiver.
func (s *Store) CodeLacks() <-chan struct{} { return s.codeLacks }

// LackingCode yields each shard whose items are set aside, with all the blobs that they wait for. The store may be changed meanwhile.
func (s *Store) LackingCode() iter.Seq2[item.Shard, []item.BlobHash] {
	return func(yield func(item.Shard, []item.BlobHash) bool) {
		for _, t := range s.troubledTables() {
			if lacking := s.lackingCode(s.table(t.id)); len(lacking) > 0 && !yield(t.id.shard(), lacking) {
				return
			}
		}
	}
}

func (s *Store) lackingCode(t *table) []item.BlobHash {
	lacking, has := map[item.BlobHash]bool{}, s.blobFinder(t.id.shard())
	for _, o := range t.omitted {
		if o.cause != setAside {
			continue
		}
		blobs, _ := t.blobsOf(o.entry) // Damage is left to the next review.
		for _, blob := range blobs {
			if listed, _ := has(blob.Hash); !listed {
				lacking[blob.Hash] = true
			}
		}
	}
	return slices.Collect(maps.Keys(lacking))
}

// PutCode stores blobs that [Store.LackingCode] has named for a shard, and lists the items that have waited for them.
// A full store takes up to a megabyte of them, which it has to spare unless its capacity was lowered.
// Those that the disk will not take are served from memory until it does.
func (s *Store) PutCode(shard item.Shard, blobs []item.Blob) error {
	return s.change(func() error {
		if len(s.suspectedLoss(shard).Items) == 0 { // The shard may have been dropped.
			return nil
		}
		if err := s.putCode(shard, blobs); err != nil && !s.keepUnwritten(shard, blobs) {
			return err
		}
		return nil
	})
}

func (s *Store) putCode(shard item.Shard, blobs []item.Blob) error {
	if err := s.recover(); err != nil {
		return err
	}
	defer s.quota.Waive()()
	b := batch{sound: map[frameName]bool{}, mends: true}
	for _, blob := range blobs {
		if err := s.stageBlob(&b, shard, blob); err != nil {
			return err
		}
	}
	return s.flush(&b)
}
