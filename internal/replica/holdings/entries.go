package holdings

import (
	"context"

	"github.com/larchain/tracewell/internal/storage/store"
)

// Entries returns what the peer lists in a section, in order of block. It asks no further once it has a limit of them.
func (r Remote) Entries(ctx context.Context, s Section, limit int) ([]store.Entry, error) {
	l, err := r.list(ctx, s)
	if err != nil || l.parts == nil {
		return l.entries, err
	}
	var all []store.Entry
	for i, blocks := range split(s.Blocks) {
		if l.parts[i].Count == 0 || len(all) >= limit {
			continue
		}
		part, err := r.Entries(ctx, Section{s.Shard, s.Kind, blocks}, limit-len(all))
		if err != nil {
			return nil, err
		} else if len(part) == 0 { // or a liar could be asked about every block
			return nil, ErrShort
		}
		all = append(all, part...)
	}
	return all, nil
}
