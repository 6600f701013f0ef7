package holdings

import (
	"math/bits"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/store"
)

// A sharding is made for the largest network and the longest chain. Before that, a peer has thousands
// of shards with an item or two, and the same owners as their neighbours. So a request may name
// a grain, and then whatever it and its reply say of a shard is about a group.

const (
	// bitsPerPeer makes 8 to 16 groups for each peer, and so 64 to 128 on each. A group's shards then differ
	// in their eighth nearest peer about one time in twenty, and a group costs some round trips to repair.
	bitsPerPeer = 3
	// minGrain leaves alone a sharding that nearly suits.
	minGrain = 2
	// blocksPerGroup bounds a group's size, to that of a shard of 18 million blocks in 16 bits.
	blocksPerGroup = 256
)

// GrainFor returns the coarsest grain that suits a network of so many peers and stored blocks.
func GrainFor(sharding item.Sharding, peers int, blocks uint64) item.Grain {
	needed := max(bits.Len(uint(max(peers, item.Copies)-1))+bitsPerPeer, bits.Len64(blocks/blocksPerGroup))
	if int(sharding)-needed < minGrain {
		return 0
	}
	return item.Grain(int(sharding) - needed)
}

// A Stock is a [store.Store], or its [store.Groups].
type Stock interface {
	Has(item.Key) bool
	View(item.Key, store.Want, func(*item.Record, []int)) error
	Summary(item.Shard, item.Kind, store.Range) (store.Summary, error)
	Summaries(item.Shard, item.Kind, []store.Range) ([]store.Summary, error)
	List(shard item.Shard, kind item.Kind, blocks store.Range, limit int) ([]store.Entry, error)
	Random(shard item.Shard, kind item.Kind, blocks store.Range, seed uint64) (store.Entry, error)
}

// groups returns the store at a request's grain, unless that is coarser than any peer would choose.
func (s *Server) groups(grain item.Grain) (store.Groups, bool) {
	return s.store.At(grain), grain <= GrainFor(s.store.Sharding(), 0, 0)
}

// The byte that ends a request has flags in its top two bits: a nudge's need, or a summary request's wish for positions.
const needShift, positionsFlag = 6, 0x80

// appendGrain ends a request.
func appendGrain(b []byte, grain item.Grain) []byte { return appendFlaggedGrain(b, grain, 0) }

func appendFlaggedGrain(b []byte, grain item.Grain, flags byte) []byte {
	if last := flags | byte(grain); last != 0 {
		return append(b, last)
	}
	return b
}

// readGrain reads the end of a request, which has named some groups.
func readGrain(r *codec.Reader, groups ...item.Shard) item.Grain {
	grain, flags := readFlaggedGrain(r, groups...)
	if flags != 0 {
		r.Fail("no such grain")
	}
	return grain
}

func readFlaggedGrain(r *codec.Reader, groups ...item.Shard) (grain item.Grain, flags byte) {
	if r.Len() == 0 {
		return 0, 0
	}
	last := r.Byte()
	if grain, flags = item.Grain(last%(1<<needShift)), last>>needShift<<needShift; last == 0 {
		r.Fail("a grain of zero is left out")
	}
	if grain > item.MaxGrain {
		r.Fail("no such grain")
	}
	for _, group := range groups {
		if group > grain.Group(item.MaxShard) {
			r.Fail("no such group")
		}
	}
	return grain, flags
}
