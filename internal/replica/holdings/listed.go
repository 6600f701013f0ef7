package holdings

import (
	"context"
	"errors"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/proof/expected"
	"github.com/larchain/tracewell/internal/proof/item"
)

var errNeedlessSplit = errors.New("peer splits a section that is short enough to list")

// Listed returns the positions of the items that the peer lists in a section, whose kind must have a list.
// It asks only about the parts that are neither empty nor whole.
func (r Remote) Listed(ctx context.Context, s Section) (has blockset.Set, err error) {
	l, err := r.list(ctx, s)
	if err != nil {
		return nil, err
	}
	list := expected.List{Kind: s.Kind, Sharding: r.Sharding.At(r.Grain), Shard: s.Shard}
	if l.parts == nil {
		keys := make(map[item.Key]bool, len(l.entries))
		var blocks blockset.Set
		for _, e := range l.entries {
			keys[e.Key] = true
			blocks.Add(blockset.One(e.Block))
		}
		return list.Find(blocks, keys), nil
	}
	if list.Of(s.Blocks).Len() <= uint64(listedWhole(s.Kind)) {
		return nil, errNeedlessSplit
	}
	for i, blocks := range split(s.Blocks) {
		switch all, count := list.Of(blocks), uint64(l.parts[i].Count); {
		case count >= all.Len():
			has.Add(all)
		case count > 0:
			part, err := r.Listed(ctx, Section{s.Shard, s.Kind, blocks})
			if err != nil {
				return nil, err
			}
			has = has.Union(part)
		}
	}
	return has, nil
}
