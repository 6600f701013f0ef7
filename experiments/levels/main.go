// Command levels shows, in a model with no clock, how well hints describe a network whose disks are nearly full.
//
//	go run ./levels
//
// Each of 300 peers takes its nearest shards until it is full, and then as high a level of mirrors as fits.
// It also has the design that lost, in which a full peer's hint says how far out it still owns shards.
package main

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/repair/planner"
)

const (
	peers, perHost, shardBits, seeds = 300, 4, 11, 4
	shards, shardSize                = 1 << shardBits, 1000
	asia, south                      = 2, 3
)

// A pair is a shard and a peer.
type pair struct {
	shard, peer, rank int
	distance          uint64
}

// A limit is a way to tell how far out a full peer owns shards: a measure, and the 8 values of it that a hint could name.
type limit struct {
	measure func(pair) float64
	values  []float64
}

var (
	byRank     = limit{func(p pair) float64 { return float64(p.rank) }, []float64{28, 18, 13, 10, 8, 6, 4, 2}}
	byDistance = limit{func(p pair) float64 { return float64(p.distance) / math.MaxUint64 * peers }, []float64{14, 11.5, 10, 9, 8, 7, 6, 4}}
)

var designs = []struct {
	name    string
	mirrors bool
	limit   limit
}{
	{"no mirrors", false, limit{}},
	{"levels", true, limit{}},
	{"levels, and full peers name a rank", true, byRank},
	{"levels, and full peers name a distance", true, byDistance},
}

func main() {
	fmt.Println("room  listed peers that lack the shard; shards with no listed copy in asia, and in south")
	for _, room := range []float64{1.2, 1.35, 1.6} {
		for _, d := range designs {
			var lacking, inAsia, inSouth float64
			for seed := range uint64(seeds) {
				n := newNetwork(seed, room)
				if n.limitOwners(d.limit); d.mirrors {
					n.settleLevels()
				}
				l, unserved := n.judge()
				lacking, inAsia, inSouth = lacking+100*l/seeds, inAsia+100*unserved[asia]/seeds, inSouth+100*unserved[south]/seeds
			}
			fmt.Printf("%.2f  %4.1f%%  %4.1f%%  %2.0f%%  %s\n", room, lacking, inAsia, inSouth, d.name)
		}
	}
}

// A peer's ID in its entry is its index.
type peer struct {
	hint.Entry
	site           int
	capacity, free int64
	// offered has the shards that came its way, and whether it had room. unlisted has those that its hint disowns.
	offered  map[pair]bool
	unlisted map[pair]bool
}

type network struct {
	peers [peers]peer
	walks [shards][]pair
}

// newNetwork returns peers that offer so many times what the durable copies need, with those copies in place.
func newNetwork(seed uint64, room float64) *network {
	n, random := &network{}, rand.New(rand.NewPCG(seed, 1))
	var ids [peers]uint64
	for i := range n.peers {
		p := &n.peers[i]
		for i/perHost*perHost*100/peers >= [...]int{40, 75, 95, 100}[p.site] {
			p.site++
		}
		p.Hint = hint.From([...][hint.Size]byte{{0, 0, 0, 20, 19}, {24, 0, 0, 20, 19}, {50, 30, 0, 20, 19}, {40, 0, 40, 20, 19}}[p.site])
		p.ID, p.Addr, p.Settled = transport.ID(i), netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, byte(i / perHost)}), 1), true
		ids[i], p.capacity = random.Uint64(), int64(room*item.Copies*shards*shardSize/peers*(0.75+random.Float64()/2))
		p.free, p.offered, p.unlisted = p.capacity, map[pair]bool{}, map[pair]bool{}
	}
	nearer := func(a, b pair) int { return cmp.Compare(a.distance, b.distance) }
	for s := range n.walks {
		for i, id := range ids {
			n.walks[s] = append(n.walks[s], pair{shard: s, peer: i, distance: item.Sharding(shardBits).Point(item.Shard(s)) ^ id})
		}
		slices.SortFunc(n.walks[s], nearer)
		for rank := range n.walks[s] {
			n.walks[s][rank].rank = rank
		}
	}
	var hosts [shards][]int
	for _, at := range slices.SortedFunc(slices.Values(slices.Concat(n.walks[:]...)), nearer) {
		p, taken := &n.peers[at.peer], &hosts[at.shard]
		if len(*taken) == item.Copies || slices.Contains(*taken, at.peer/perHost) {
			continue
		}
		if p.offered[at] = p.free-shardSize > p.capacity/20; p.offered[at] {
			p.free, *taken = p.free-shardSize, append(*taken, at.peer/perHost)
		}
	}
	return n
}

// limitOwners has each peer name the limit that is wrong about the fewest shards.
func (n *network) limitOwners(l limit) {
	if l.measure == nil {
		return
	}
	for i := range n.peers {
		p := &n.peers[i]
		wrong := func(value float64) (count int) {
			for at, has := range p.offered {
				if has != (l.measure(at) < value) {
					count++
				}
			}
			return count
		}
		best := slices.MinFunc(append([]float64{math.Inf(1)}, l.values...), func(a, b float64) int { return wrong(a) - wrong(b) })
		for s := range n.walks {
			if at := n.pairOf(s, p.ID); l.measure(at) >= best {
				p.unlisted[at] = true
			}
		}
	}
}

func (n *network) pairOf(shard int, id transport.ID) pair {
	return n.walks[shard][slices.IndexFunc(n.walks[shard], func(at pair) bool { return at.peer == int(id) })]
}

func (n *network) duties(shard int) []hint.Duty {
	walk := make([]hint.Entry, hint.Depth)
	for rank, at := range n.walks[shard][:hint.Depth] {
		walk[rank] = n.peers[at.peer].Entry
		walk[rank].Settled = !n.peers[at.peer].unlisted[at]
	}
	return hint.Duties(walk, func(c transport.Contact) netip.Prefix { return netip.PrefixFrom(c.Addr.Addr(), 32) })
}

// settleLevels lowers each peer's level from the highest until its mirrors fit.
func (n *network) settleLevels() {
	for i := range n.peers {
		n.peers[i].Level = hint.AllMirrors
	}
	for lowered := true; lowered; {
		var bytes [peers]planner.MirrorBytes
		for s := range shards {
			for _, d := range n.duties(s) {
				if !n.peers[d.ID].offered[n.pairOf(s, d.ID)] {
					bytes[d.ID][d.Least] += shardSize
				}
			}
		}
		lowered = false
		for i := range n.peers {
			p := &n.peers[i]
			if fits := bytes[i].Fit(p.free, p.capacity, p.Level); fits < p.Level {
				p.Level, lowered = fits, true
			}
		}
	}
}

// judge returns the share of listed peers that lack their shard, and for each site the share of shards with no listed copy there.
func (n *network) judge() (lacking float64, unserved [4]float64) {
	listed := 0.0
	for s := range shards {
		var served [4]bool
		for _, d := range n.duties(s) {
			if listed++; d.Level > 0 || n.peers[d.ID].offered[n.pairOf(s, d.ID)] {
				served[n.peers[d.ID].site] = true
			} else {
				lacking++
			}
		}
		for site, is := range served {
			if !is {
				unserved[site] += 1.0 / shards
			}
		}
	}
	return lacking / listed, unserved
}
