package bridge

import (
	"math/bits"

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
	first, size := min(int(seat)/2, n/2-1)*2, 2
	if first+3 == n {
		size = 3
	}
	turn := int(point>>(64-sharding)) % size
	member := func(i int) int {
		seat := first + (turn+i)%size
		return seat/2 + seat%2*((n+1)/2)
	}
	if size == 3 && member(2) == self {
		return team{member(0), self}
	}
	return team{member(0), member(1)}
}
