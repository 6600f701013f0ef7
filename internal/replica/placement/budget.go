package placement

import (
	"cmp"
	"slices"

	"github.com/larchain/tracewell/internal/proof/item"
)

// A Need is a shard that belongs on a peer if there is room for it.
type Need struct {
	Shard item.Shard
	Duty  Duty
	// Taken says that the peer has answered for the shard until now.
	Taken bool
	// Copies counts the audited copies elsewhere.
	Copies   int
	Distance uint64
	// Size is the bytes that the whole shard takes.
	Size int64
}

// headroom returns the bytes that must stay free with a shard on the disk.
// Taking one needs more than keeping it, so a peer near the line does not
// take and yield the same shard by turns.
func (n Need) headroom(capacity int64) int64 {
	percent := int64(4)
	if !n.Taken {
		percent += 2
	}
	if n.Duty != Chosen {
		percent += 20
	}
	return capacity / 100 * percent
}

// Fit returns the needs that a peer answers for, given the room that all its
// shards may share, and the size of the largest further shard that it would
// take if chosen. A peer that runs short yields its farthest shards whole: a
// part of every shard would be a copy of none.
func Fit(needs []Need, room, capacity int64) (kept []Need, spare int64) {
	spare = room - Need{Duty: Chosen}.headroom(capacity)
	for _, n := range slices.SortedFunc(slices.Values(needs), byPriority) {
		if n.Size > room-n.headroom(capacity) {
			continue
		}
		kept, room = append(kept, n), room-n.Size
		if n.Duty == Chosen {
			spare -= n.Size
		}
	}
	return kept, max(spare, 0)
}

func byPriority(a, b Need) int {
	switch {
	case a.Duty != b.Duty:
		return cmp.Compare(b.Duty, a.Duty)
	case a.Taken && !b.Taken:
		return -1
	case b.Taken && !a.Taken:
		return 1
	case !a.Taken && a.Copies != b.Copies:
		return cmp.Compare(a.Copies, b.Copies)
	}
	return cmp.Compare(a.Distance, b.Distance)
}
