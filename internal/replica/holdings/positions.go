package holdings

import (
	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/base/codec"
)

// Positions says exactly which items a copy has, as positions in the
// [expected.List] of each of [Kinds]. A kind's set is nil if the copy has none,
// or if only their count is known.
type Positions [len(Kinds)]blockset.Set

func (p *Positions) runs() (n int) {
	for _, set := range p {
		n += len(set)
	}
	return n
}

func (p *Positions) append(b []byte, of Contents) []byte {
	for _, set := range p[:kindsSent(of.hasIndex())] {
		b = appendBlocks(b, set)
	}
	return b
}

func readPositions(r *codec.Reader, of Contents) (p Positions) {
	for k := range kindsSent(of.hasIndex()) {
		if p[k] = readBlocks(r, min(of[k].Count, r.Len()/2)); p[k] != nil && (!p[k].Valid() || p[k].Len() != uint64(of[k].Count)) {
			r.Fail("positions that are not the claim's")
		}
	}
	if p.runs() == 0 {
		r.Fail("no positions")
	}
	return p
}
