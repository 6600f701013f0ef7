package bridge

import (
	"math/bits"
	"slices"

	"github.com/larchain/tracewell/internal/proof/item"
)

// A team is the two partners that place one shard, by their places in the list.
type team struct{ owner, deputy int }

// teamOf returns the team of the shard at a point, among n partners, as one of them sees it.
//
// Each stretch of the key space belongs to a pair, whose members own its shards in turn. So both deal with the
// same peers, and each can bear the other out at no cost. They are half the list apart, since neighbours
// in it are often one operator's. Of an odd number the last three work together, and trust themselves first.
func teamOf(sharding item.Sharding, point uint64, n, self int) team {
	seat, _ := bits.Mul64(point, uint64(n))
	members := teamAt(int(seat), n)
	member := func(i int) int { return members[(int(point>>(64-sharding))+i)%len(members)] }
	if len(members) == 3 && member(2) == self {
		return team{member(0), self}
	}
	return team{member(0), member(1)}
}

// teamAt returns the partners that share the stretch of one of n seats.
func teamAt(seat, n int) []int {
	first, partner := min(seat/2, n/2-1)*2, func(seat int) int { return seat/2 + seat%2*((n+1)/2) }
	if first+3 == n {
		return []int{partner(first), partner(first + 1), partner(first + 2)}
	}
	return []int{partner(first), partner(first + 1)}
}

// deputyOf returns the partner that bears an owner out to those outside their team.
func deputyOf(n, owner int) int {
	for seat := 0; ; seat += 2 {
		members := teamAt(seat, n)
		if i := slices.Index(members, owner); i >= 0 {
			return members[(i+1)%len(members)]
		}
	}
}
