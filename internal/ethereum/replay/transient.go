package replay

import (
	"hash/maphash"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"
)

const (
	// transientBytes is what one TSTORE can add.
	transientBytes = 100
	pageSlots      = 1024
)

// withTransient is a state with transient storage of its own. geth's takes three times the memory, for
// a map and a journal that each have every key, and a slot costs only 100 gas. See journal/bugs/transient-slots-filled-peers.md.
type withTransient struct {
	vm.StateDB
	// pages has the slots in the order of their first writes, so undoing those drops the last. They are numbered from 1.
	pages [][]transientSlot
	count int32
	// heads has the newest slot of each hash.
	heads    []int32
	rewrites []rewrite
	// marks has a snapshot's place, unless that is the same as the one before.
	marks []mark
}

type transientSlot struct {
	key   slotKey
	value common.Hash
	older int32 // of the same hash
}

type rewrite struct {
	slot int32
	was  common.Hash
}

type mark struct {
	snapshot int
	place
}

type place struct{ slots, rewrites int32 }

var transientSeed = maphash.MakeSeed()

func (s *withTransient) slot(n int32) *transientSlot {
	return &s.pages[(n-1)/pageSlots][(n-1)%pageSlots]
}

func (s *withTransient) head(key slotKey) *int32 {
	return &s.heads[maphash.Comparable(transientSeed, key)%uint64(len(s.heads))]
}

func (s *withTransient) link(n int32) {
	head := s.head(s.slot(n).key)
	s.slot(n).older, *head = *head, n
}

func (s *withTransient) find(key slotKey) (n int32, value common.Hash) {
	if s.count == 0 {
		return 0, value
	}
	for n = *s.head(key); n > 0; n = s.slot(n).older {
		if s.slot(n).key == key {
			return n, s.slot(n).value
		}
	}
	return 0, value
}

func (s *withTransient) GetTransientState(address common.Address, slot common.Hash) common.Hash {
	_, value := s.find(slotKey{address, slot})
	return value
}

func (s *withTransient) SetTransientState(address common.Address, slot, value common.Hash) {
	key := slotKey{address, slot}
	switch n, was := s.find(key); {
	case was == value:
	case n > 0:
		s.rewrites, s.slot(n).value = append(s.rewrites, rewrite{n, was}), value
	default:
		s.add(transientSlot{key: key, value: value})
	}
}

func (s *withTransient) add(slot transientSlot) {
	if int(s.count) == len(s.heads) {
		s.heads = make([]int32, max(2*s.count, 16))
		for n := range s.count {
			s.link(n + 1)
		}
	}
	page := int(s.count / pageSlots)
	if page == len(s.pages) {
		s.pages = append(s.pages, make([]transientSlot, 0, min(s.count, pageSlots))) // most transactions need little of the first
	}
	s.pages[page] = append(s.pages[page][:s.count%pageSlots], slot)
	s.count++
	s.link(s.count)
}

// placeOf forgets the snapshots after one, and returns the place of that one.
func (s *withTransient) placeOf(snapshot int) place {
	for ; len(s.marks) > 0; s.marks = s.marks[:len(s.marks)-1] {
		if last := s.marks[len(s.marks)-1]; last.snapshot <= snapshot {
			return last.place
		}
	}
	return place{}
}

func (s *withTransient) Snapshot() int {
	snapshot, here := s.StateDB.Snapshot(), place{s.count, int32(len(s.rewrites))}
	if s.placeOf(snapshot-1) != here {
		s.marks = append(s.marks, mark{snapshot, here})
	}
	return snapshot
}

func (s *withTransient) RevertToSnapshot(snapshot int) {
	s.StateDB.RevertToSnapshot(snapshot)
	to := s.placeOf(snapshot)
	for ; int32(len(s.rewrites)) > to.rewrites; s.rewrites = s.rewrites[:len(s.rewrites)-1] {
		last := s.rewrites[len(s.rewrites)-1]
		s.slot(last.slot).value = last.was
	}
	for ; s.count > to.slots; s.count-- {
		*s.head(s.slot(s.count).key) = s.slot(s.count).older
	}
}

// Prepare begins a transaction.
func (s *withTransient) Prepare(rules params.Rules, sender, coinbase common.Address, to *common.Address, precompiles []common.Address, list types.AccessList) {
	s.StateDB.Prepare(rules, sender, coinbase, to, precompiles, list)
	*s = withTransient{StateDB: s.StateDB}
}
