package bridge

import "sync/atomic"

// A group is items that count only together: those of one run of blocks. It is safe for concurrent use.
type group struct {
	unstored, unsettled atomic.Int32
	// letGo says that some item has been let go before it was settled.
	letGo atomic.Bool
	// onStored and onSettled are each called once, in that order.
	onStored, onSettled func()
	// room, if not nil, is taken by the weights of its unsettled items.
	room *room
	// livenessCheck, if not nil, is what a block needs beside its items' quorums.
	livenessCheck *livenessCheck
}

// keeps returns the part of an item's weight that the group holds until its liveness check is decided.
func (g *group) keeps(w weight) weight {
	if g.livenessCheck == nil {
		return weight{}
	}
	return weight{heap: min(w.heap, quorumOverhead)}
}

// A ticket is one item's place in its group.
type ticket struct {
	group  *group
	weight weight
}

// countStored tells the groups of a lot's items that it is stored.
func (l *lot) countStored() {
	for _, t := range l.tickets {
		if t.group.unstored.Add(-1) == 0 {
			t.group.onStored()
		}
	}
}

// countSettled tells them that the bridge has finished with it, and gives up its room.
func (l *lot) countSettled() {
	l.spooled.release()
	for _, t := range l.tickets {
		if l.letGo {
			t.group.letGo.Store(true)
		}
		t.settle()
	}
}

func (t ticket) settle() {
	if t.group.room != nil {
		t.group.room.release(t.weight)
	}
	if t.group.unsettled.Add(-1) == 0 {
		t.group.onSettled()
	}
}
