package repair

import (
	"slices"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/membership"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/repair/custody"
)

// hints implements [planner.Hints].
type hints struct {
	*routing.Table
	member *membership.Member
}

func (h hints) Own() hint.Hint { return h.member.Hint() }

// Mirrors returns, in order, the shards that this peer keeps only for speed.
func (sv *Service) Mirrors() (shards []item.Shard) {
	sv.mu.Lock()
	defer sv.mu.Unlock()
	for _, s := range sv.notice.Shards {
		if s.State == custody.Mirror {
			shards = slices.AppendSeq(shards, sv.notice.Grain.Shards(s.Shard))
		}
	}
	return shards
}

// Findable is the part of a peer's store that may need pointers: all but the mirrors
// to which hints lead clients, and of which an owner is known to have every item.
type Findable struct{ *Service }

// Shards returns its shards, in order.
func (f Findable) Shards() []item.Shard {
	f.mu.Lock()
	notice := f.notice
	f.mu.Unlock()
	return slices.DeleteFunc(f.store.Shards(), func(s item.Shard) bool { return notice.StandingAt(0, s).Followed })
}

// Version changes whenever they may have.
func (f Findable) Version() uint64 {
	version := f.store.Version()
	f.mu.Lock()
	defer f.mu.Unlock()
	return version + f.plans
}
