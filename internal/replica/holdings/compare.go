package holdings

import (
	"context"
	"errors"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/store"
)

// maxListings bounds the questions of one comparison, which a peer that
// invents its tallies could otherwise draw out for ever. An honest shard of
// 100,000 locators takes under 4,400, even if no part of it matches.
const maxListings = 5000

var errEndless = errors.New("peer's listings never end")

// A Gap is a range of blocks in which another peer has items that this one lacks.
type Gap struct {
	Blocks store.Range
	// Count and Bytes are of all that the other peer lists there.
	Count int
	Bytes int64
	Piece
}

// A Piece is what one reply holds of a block whose locators or pages need several. The zero Piece is whole blocks.
type Piece struct {
	// Skip is its [Pull.Skip], and Keys are those that should come.
	Skip int
	Keys []item.Key
}

// A Comparison sets a store beside what another peer lists. One goroutine uses it.
type Comparison struct {
	Store  Stock
	Remote Remote
	// Slack is how many bytes that the store has may lie in a gap, if that saves a listing. That leaves out their code.
	Slack int64
	// Listings counts the questions asked so far. Listed, if not nil, is called at each answer.
	Listings int
	Listed   func()
}

// Gaps returns, in order, where the peer has items of a section that the store
// lacks. No gap is over [PullSize], unless it holds one block. After an error
// it returns those found so far.
func (c *Comparison) Gaps(ctx context.Context, s Section, theirs Tally) ([]Gap, error) {
	ours, err := c.Store.Summary(s.Shard, s.Kind, s.Blocks)
	if err != nil {
		return nil, err
	}
	return c.gaps(ctx, s, Tally(ours), theirs)
}

func (c *Comparison) gaps(ctx context.Context, s Section, ours, theirs Tally) (gaps []Gap, err error) {
	switch {
	case theirs.Count == 0, theirs.Same(ours):
		return nil, nil
	case theirs.Count > ours.Count && ours.Bytes <= c.Slack && theirs.Bytes <= PullSize:
		return []Gap{{Blocks: s.Blocks, Count: theirs.Count, Bytes: theirs.Bytes}}, nil
	case c.Listings == maxListings:
		return nil, errEndless
	}
	c.Listings++
	l, err := c.Remote.list(ctx, s)
	if err != nil {
		return nil, err
	}
	if c.Listed != nil {
		c.Listed()
	}
	if l.count() < theirs.Count {
		return nil, ErrShort
	}
	if l.parts == nil {
		return c.lackingBlocks(l.entries), nil
	}
	parts := split(s.Blocks)
	own, err := c.Store.Summaries(s.Shard, s.Kind, parts)
	if err != nil {
		return nil, err
	}
	for i, blocks := range parts {
		more, err := c.gaps(ctx, Section{s.Shard, s.Kind, blocks}, Tally(own[i]), l.parts[i])
		if gaps = append(gaps, more...); err != nil {
			return gaps, err
		}
	}
	return gaps, nil
}

// lackingBlocks returns a gap for each block with an entry that the store
// lacks. A gap touches the one before unless the store has a block between.
func (c *Comparison) lackingBlocks(entries []store.Entry) []Gap {
	var gaps []Gap
	for inRun := false; len(entries) > 0; {
		block, ofBlock := entries[0].Block, entries
		gap, lacking := Gap{Blocks: store.Range{From: block, To: block + 1}}, false
		for ; len(entries) > 0 && entries[0].Block == block; entries = entries[1:] {
			gap.Count, gap.Bytes = gap.Count+1, gap.Bytes+int64(entries[0].Size)
			lacking = lacking || !c.Store.Has(entries[0].Key)
		}
		if gap.Count > 1 && gap.Bytes > replySize {
			gaps, lacking = append(gaps, c.lackingPieces(gap.Blocks, ofBlock[:gap.Count])...), false
		} else if lacking {
			if inRun {
				gap.Blocks.From = gaps[len(gaps)-1].Blocks.To
			}
			gaps = append(gaps, gap)
		}
		inRun = lacking
	}
	return gaps
}

// lackingPieces cuts one block's locators into replies, each from an entry that the store lacks.
func (c *Comparison) lackingPieces(block store.Range, entries []store.Entry) (gaps []Gap) {
	for i := 0; i < len(entries); {
		if c.Store.Has(entries[i].Key) {
			i++
			continue
		}
		gap := Gap{Blocks: block, Piece: Piece{Skip: i}}
		for ; i < len(entries) && (gap.Count == 0 || gap.Bytes+int64(entries[i].Size) <= replySize); i++ {
			gap.Count, gap.Bytes, gap.Keys = gap.Count+1, gap.Bytes+int64(entries[i].Size), append(gap.Keys, entries[i].Key)
		}
		gaps = append(gaps, gap)
	}
	return gaps
}
