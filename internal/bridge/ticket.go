package bridge

import (
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
)

// A group is items that count only together, such as a block's. It is safe for concurrent use.
type group struct {
	unstored, unsettled atomic.Int32
	// letGo says that some item has been let go before it was settled.
	letGo atomic.Bool
	// onStored and onSettled are each called once, in that order.
	onStored, onSettled func()
	// memory is taken by the weights of its unsettled items.
	memory *semaphore.Weighted
	// origin is nil unless the items are a partner's. The placer then notes in placed where each is, before it calls stored.
	origin *origin
	placed []placedItem
}

type placedItem struct {
	key item.Key
	lot *lot
}

// receipts returns which batches store each of a partner's items. Only the placer may call it, as from onStored.
func (g *group) receipts() map[*admit.Cutter][]item.Key {
	batches := map[*admit.Cutter][]item.Key{}
	for _, it := range g.placed {
		for batch := range it.lot.receipts {
			batches[batch] = append(batches[batch], it.key)
		}
	}
	g.placed = nil
	return batches
}

func newGroup(items int, memory *semaphore.Weighted, onStored, onSettled func()) *group {
	g := &group{onStored: onStored, onSettled: onSettled, memory: memory}
	g.unstored.Store(int32(items))
	g.unsettled.Store(int32(items))
	return g
}

// A ticket is one item's place in its group. Whoever has the item calls stored, and later settled.
type ticket struct {
	group  *group
	weight int64
}

func (t ticket) stored() {
	if t.group.unstored.Add(-1) == 0 {
		t.group.onStored()
	}
}

func (t ticket) settled() {
	t.group.memory.Release(t.weight)
	if t.group.unsettled.Add(-1) == 0 {
		t.group.onSettled()
	}
}
