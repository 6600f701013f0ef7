package bridge

import (
	"math/bits"
	"slices"

	"github.com/larchain/tracewell/internal/proof/item"
)

// A team is the two partners that place one parcel, by their indices in the list.
// The primary offers the parcel to peers, and the deputy vouches for the peers that sign.
type team struct{ primary, deputy int }

// teamOf returns the team for an item at a point, among n partners, if its builder has made so many parcels for that stretch before.
//
// Each stretch of the key space belongs to a pair, whose members take turns as its parcels' primary. So both deal with the
// same shards and peers, and each can bear the other out at no cost. They are half the list apart, since neighbours
// in it are often one operator's. Of an odd number the last three work together, and trust themselves first.
//
// A member splits its own items by shard, so that it has dealings with the peers however few it has.
func teamOf(sharding item.Sharding, point uint64, n, builder, before int) team {
	keyRange, _ := bits.Mul64(point, uint64(n))
	members, half := teamAt(int(keyRange), n), (n+1)/2
	turn := builder%half*2 + builder/half + before // from the builder's range
	if slices.Contains(members, builder) {
		turn = int(point >> (64 - sharding))
	}
	member := func(i int) int { return members[(turn+i)%len(members)] }
	if len(members) == 3 && member(2) == builder {
		return team{member(0), builder}
	}
	return team{member(0), member(1)}
}

// standInTeams is how many teams share the parcels that are moved from one. Each member has room for a fifth more than its
// own share. With more of them, their batches would be slivers.
const standInTeams = 4

// standInFor returns the team for a parcel that is moved, at each turn another. They come from the stretches that follow the point's.
func standInFor(point uint64, n, builder, turn int) team {
	keyRange, _ := bits.Mul64(point, uint64(n))
	teams, steps := n/2, turn/standInTeams*standInTeams+(builder+turn)%standInTeams
	members := teamAt((min(int(keyRange)/2, teams-1)+1+steps%max(teams-1, 1))%teams*2, n)
	first := builder / standInTeams
	return team{members[first%len(members)], members[(first+1)%len(members)]}
}

// teamAt returns the partners that share the stretch in which a range lies.
// The key space is cut into n equal ranges, one for each partner.
func teamAt(keyRange, n int) []int {
	first, partner := min(keyRange/2, n/2-1)*2, func(keyRange int) int { return keyRange/2 + keyRange%2*((n+1)/2) }
	if first+3 == n {
		return []int{partner(first), partner(first + 1), partner(first + 2)}
	}
	return []int{partner(first), partner(first + 1)}
}

// deputyOf returns the partner that bears a primary out to those outside their team.
func deputyOf(n, primary int) int {
	for keyRange := 0; ; keyRange += 2 {
		members := teamAt(keyRange, n)
		if i := slices.Index(members, primary); i >= 0 {
			return members[(i+1)%len(members)]
		}
	}
}
