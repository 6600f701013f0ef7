package vm

import (
	"slices"

	"github.com/holiman/uint256"
)

// A journal holds the values that the present transaction has overwritten.
type journal struct {
	accounts []accountUndo
	slots    []slotUndo
}

type accountUndo struct {
	entry *account
	old   accountValue
}

type slotUndo struct {
	entry *slot
	old   slotValue
}

// A snapshot is a point within a transaction that a failed call returns to.
type snapshot struct {
	accounts, slots, logs int
	transient             transientMark
}

// A boundary is a point between transactions.
type boundary struct{ reads, weight int }

// edit returns a for the caller to change.
func (s *state) edit(a *account) *account {
	s.journal.accounts = append(s.journal.accounts, accountUndo{a, a.accountValue})
	return a
}

// setSlot gives a slot a value, and makes it warm.
func (s *state) setSlot(e *slot, value *uint256.Int) {
	s.journal.slots = append(s.journal.slots, slotUndo{entry: e})
	old := &s.journal.slots[len(s.journal.slots)-1].old
	move(&old.value, &e.value)
	move(&e.value, value)
	old.warm, e.warm = e.warm, s.serial
}

// transfer moves value, which from must have.
func (s *state) transfer(from, to *account, value *uint256.Int) {
	if !value.IsZero() {
		s.edit(from).Balance.Sub(&from.Balance, value)
		s.edit(to).Balance.Add(&to.Balance, value)
	}
}

func (s *state) snapshot() snapshot {
	return snapshot{len(s.journal.accounts), len(s.journal.slots), len(s.logs), s.transient.mark()}
}

// revert undoes writes, warmth and logs. What was touched stays touched.
func (s *state) revert(to snapshot) {
	s.transient.revert(to.transient)
	j := &s.journal
	for _, u := range slices.Backward(j.accounts[to.accounts:]) {
		u.entry.accountValue = u.old
	}
	for _, u := range slices.Backward(j.slots[to.slots:]) {
		u.entry.slotValue = u.old
	}
	j.accounts, j.slots, s.logs = j.accounts[:to.accounts], j.slots[:to.slots], slices.Delete(s.logs, to.logs, len(s.logs))
}

// begin starts a transaction, and makes the last one final.
func (s *state) begin() boundary {
	s.serial++
	s.touchedAccounts, s.touchedSlots = s.touchedAccounts[:0], s.touchedSlots[:0]
	s.journal.accounts, s.journal.slots = s.journal.accounts[:0], s.journal.slots[:0]
	s.logs, s.err = slices.Delete(s.logs, 0, len(s.logs)), nil
	s.topics.reset()
	s.logData.reset()
	s.transient.revert(transientMark{})
	return boundary{len(s.reads), s.weight}
}

// abandon undoes the present transaction, and forgets what it read.
func (s *state) abandon(to boundary) {
	s.revert(snapshot{})
	for _, r := range s.reads[to.reads:] {
		if r.slot != nil {
			s.slots.remove(r.slot.owner.id, &r.slot.word)
			continue
		}
		word := addressWord(&r.account.address)
		s.accounts.remove(0, &word)
		if r.account.loadedCode {
			delete(s.codes, r.account.CodeHash)
		}
	}
	s.reads, s.weight = s.reads[:to.reads], to.weight
}
