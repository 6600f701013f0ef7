package bridge

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/audit"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

// A draw seldom meets the one item that five liars lack. But repair gives honest peers all that the liars serve,
// so that item is just what those peers lack too. A whole copy must therefore deliver an item from each near peer's gap.

// maxDissenters bounds the partial copies that one shard's whole ones are compared with. Any peer can claim one, so the nearest count.
const maxDissenters = item.Copies / 2

// noteDissent enters a peer's claims to only a part of some shards.
func (t *reconciliation) noteDissent(p auditee, claims map[item.Shard]counts) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for shard, has := range claims {
		s := cmp.Or(t.open[shard], t.proved[shard])
		if s == nil || eachKind(func(k int) bool { return !s.isPartial(has, k) }) {
			continue
		}
		point := t.sharding.Point(shard)
		s.dissenters = append(s.dissenters, stockCopy{peer: p.Contact, has: has})
		slices.SortFunc(s.dissenters, func(a, b stockCopy) int { return cmp.Compare(uint64(a.peer.ID)^point, uint64(b.peer.ID)^point) })
		s.dissenters = s.dissenters[:min(len(s.dissenters), maxDissenters)]
	}
}

func (s *stock) isPartial(has counts, k int) bool { return 0 < has[k] && has[k] < s.want[k] }

// crossExamine has whole copies deliver what partial ones lack. It strikes off the peers that fail, opens afresh
// each shard that has counted on one, and reports whether there are any.
func (t *reconciliation) crossExamine(ctx context.Context) (reopened bool) {
	all := slices.Concat(slices.Collect(maps.Values(t.proved)), slices.Collect(maps.Values(t.open)))
	var exams errgroup.Group
	exams.SetLimit(maxAudits)
	for _, s := range all {
		if len(s.dissenters) > 0 {
			exams.Go(func() error { t.examine(ctx, s); return nil })
		}
	}
	_ = exams.Wait() // none fails
	for _, s := range all {
		if slices.ContainsFunc(s.copies, func(c stockCopy) bool { return t.struck[c.peer.ID] }) {
			t.open[s.shard], reopened = s, true
		}
	}
	if clear(t.proved); reopened {
		for _, s := range t.open {
			s.copies, s.dissenters = nil, nil
		}
	}
	return reopened
}

// examine compares each of a shard's partial copies with a random whole one.
func (t *reconciliation) examine(ctx context.Context, s *stock) {
	has := func(set map[transport.ID]bool, c stockCopy) bool {
		t.mu.Lock()
		defer t.mu.Unlock()
		return set[c.peer.ID]
	}
	for _, partial := range s.dissenters {
		for k, kind := range holdings.Kinds {
			whole := slices.DeleteFunc(slices.Clone(s.copies), func(c stockCopy) bool { return !s.isWhole(c, k) || has(t.struck, c) })
			if !s.isPartial(partial.has, k) || len(whole) == 0 || has(t.mute, partial) {
				continue
			}
			c, mute := whole[rand.IntN(len(whole))], false
			delivered := t.try(ctx, func() error {
				section := holdings.Section{Shard: s.shard, Kind: kind, Blocks: t.blocks}
				e, err := t.remote(c.peer).Gap(ctx, section, c.has[k], t.remote(partial.peer))
				if mute = errors.Is(err, holdings.ErrUnheard); mute || errors.Is(err, holdings.ErrNoGap) {
					return nil
				} else if err != nil {
					return err
				}
				allowance := func(received, _ int64) time.Duration { return audit.Allowance(received + audit.Credit) }
				_, err = t.fetcher.From(ctx, c.peer, fetch.Want{Key: e.Key, Parts: audit.HeadAndOnePart, Upkeep: true, Allowance: allowance})
				return err
			})
			t.mu.Lock()
			t.struck[c.peer.ID], t.mute[partial.peer.ID] = t.struck[c.peer.ID] || !delivered, t.mute[partial.peer.ID] || mute
			t.mu.Unlock()
		}
	}
}
