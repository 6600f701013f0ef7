package placement

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/larchain/tracewell/internal/proof/item"
)

// A Need is a shard that belongs on a peer if there is room for it.
type Need struct {
	Shard item.Shard
	Duty  Duty
	// Taken says that the peer has answered for the shard until now.
	Taken bool
	// Homeless says that too few others have it or have room for it, and Movable that enough do.
	Homeless, Movable bool
	// Copies counts the audited copies elsewhere.
	Copies   int
	Distance uint64
	// Size is the bytes that the whole shard takes.
	Size int64
}

// These shares of the capacity, in percent, stay free beside a peer's places and beside its spare copies.
// Taking a shard needs takePercent more, so a peer near the line does not take and yield the same one by turns.
const (
	placeFreePercent = 4
	SpareFreePercent = 24
	takePercent      = 2
)

// headroom returns the bytes that must stay free with a shard on the disk. A spare copy leaves at least those that are reserved.
func (n Need) headroom(capacity, reserved int64) int64 {
	free := capacity / 100 * placeFreePercent
	if n.Duty != Chosen {
		free = max(capacity/100*SpareFreePercent, reserved)
	}
	if !n.Taken {
		free += capacity / 100 * takePercent
	}
	return free
}

// Room returns how much of a peer's free room its shards may grow into. Past that it yields some, and refuses their items.
func Room(free, capacity int64) int64 {
	return max(free-Need{Duty: Chosen, Taken: true}.headroom(capacity, 0), 0)
}

// Fit returns the needs that a peer answers for, given the room that all its
// shards may share, and the size of the largest further shard that it would
// take if chosen. A peer that runs short yields its farthest shards whole: a
// part of every shard would be a copy of none. Spare copies go first, and leave the room that is reserved.
func Fit(needs []Need, room, capacity, reserved int64) (kept []Need, spare int64) {
	spare = room - Need{Duty: Chosen}.headroom(capacity, 0)
	for _, n := range slices.SortedFunc(slices.Values(needs), byPriority) {
		left := room - n.headroom(capacity, reserved)
		// Holders ask only a peer that offers the room. One that took more would do so whenever it next happened to look.
		if !n.Taken && !n.Homeless {
			left = Offer(left)
		}
		if n.Size > left {
			continue
		}
		kept, room = append(kept, n), room-n.Size
		if n.Duty == Chosen {
			spare -= n.Size
		}
	}
	return kept, Offer(spare)
}

// Offer rounds free room down to three significant bits, so that what a peer says of it does not change with every byte stored.
func Offer(room int64) int64 {
	room = max(room, 0)
	rough := max(bits.Len64(uint64(room))-3, 0)
	return room >> rough << rough
}

// claim ranks a need among those of its duty. Greater is stronger. All who have room
// may hold a shard already, so one that could go to them makes way for it.
func (n Need) claim() int {
	switch {
	case n.Taken && !n.Movable:
		return 3
	case n.Homeless:
		return 2
	case n.Taken:
		return 1
	}
	return 0
}

func byPriority(a, b Need) int {
	switch {
	case a.Duty != b.Duty:
		return cmp.Compare(b.Duty, a.Duty)
	case a.claim() != b.claim():
		return cmp.Compare(b.claim(), a.claim())
	case !a.Taken && a.Copies != b.Copies:
		return cmp.Compare(a.Copies, b.Copies)
	}
	return cmp.Compare(a.Distance, b.Distance)
}
