package vm

import (
	"slices"

	"github.com/holiman/uint256"
)

const transientChunk = 64

// A transient is one transaction's transient storage. Its gas pays for 280,000 keys, which
// every holder of its block must keep at once. So a key takes little more than its two words.
type transient struct {
	chunks []*[transientChunk]transientCell // in the order of first writes
	count  uint32
	// A chain begins with the number of its newest cell. Numbers count from 1.
	chains []uint32
	undo   []transientUndo
}

type transientCell struct {
	word, value uint256.Int
	owner, next uint32
}

type transientUndo struct {
	cell *transientCell
	old  uint256.Int
}

// A transientMark is a point that a failed call returns to.
type transientMark struct {
	count uint32
	undo  int
}

func (t *transient) cell(number uint32) *transientCell {
	return &t.chunks[(number-1)/transientChunk][(number-1)%transientChunk]
}

func (t *transient) chain(owner uint32, word *uint256.Int) *uint32 {
	return &t.chains[hashWord(uint64(owner), word)&uint64(len(t.chains)-1)]
}

func (t *transient) find(key slotKey) *transientCell {
	if t.count == 0 {
		return nil
	}
	owner := uint32(key.owner.id)
	for number := *t.chain(owner, &key.word); number > 0; {
		c := t.cell(number)
		if c.owner == owner && c.word == key.word {
			return c
		}
		number = c.next
	}
	return nil
}

func (t *transient) get(key slotKey) uint256.Int {
	if c := t.find(key); c != nil {
		return c.value
	}
	return uint256.Int{}
}

func (t *transient) set(key slotKey, value *uint256.Int) {
	if c := t.find(key); c != nil {
		t.undo, c.value = append(t.undo, transientUndo{c, c.value}), *value
		return
	}
	if int(t.count) == len(t.chunks)*transientChunk {
		t.chunks = append(t.chunks, new([transientChunk]transientCell))
	}
	if int(t.count) == 2*len(t.chains) {
		t.chains = make([]uint32, max(2*len(t.chains), transientChunk))
		for i := range t.count {
			t.link(i + 1)
		}
	}
	t.count++
	*t.cell(t.count) = transientCell{word: key.word, value: *value, owner: uint32(key.owner.id)}
	t.link(t.count)
}

func (t *transient) link(number uint32) {
	c := t.cell(number)
	head := t.chain(c.owner, &c.word)
	c.next, *head = *head, number
}

func (t *transient) mark() transientMark { return transientMark{t.count, len(t.undo)} }

// revert keeps the memory for later writes.
func (t *transient) revert(to transientMark) {
	for _, u := range slices.Backward(t.undo[to.undo:]) {
		u.cell.value = u.old
	}
	for t.undo = t.undo[:to.undo]; t.count > to.count; t.count-- {
		c := t.cell(t.count)
		*t.chain(c.owner, &c.word) = c.next
	}
}

func (t *transient) size() int {
	return len(t.chunks)*sizeOf[[transientChunk]transientCell]() + room(t.chains) + room(t.undo)
}
