package repair

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/storage/store"
)

// A provable is a store as its peer can hand it over. The items of lost blocks, whose hashes
// its history lacks, cannot be sent to anybody. So they are among the suspected losses, and not listed.
type provable struct {
	store.Groups
	lost blockset.Set
}

// provable returns the store at a grain. Only a retiring peer leaves anything out, since only it can give that up.
func (sv *Service) provable(grain item.Grain) provable {
	lost := sv.log.Unprovable()
	sv.mu.Lock()
	defer sv.mu.Unlock()
	if !sv.retiring {
		lost = nil
	}
	if !sv.unprovable.Covers(lost) {
		sv.unprovableSince = time.Now()
	}
	sv.unprovable = lost
	return provable{sv.store.At(grain), lost}
}

// mayYetProve reports whether the history has so lately failed to prove a block that the cause may be a passing read error.
func (sv *Service) mayYetProve() bool {
	sv.mu.Lock()
	defer sv.mu.Unlock()
	return time.Since(sv.unprovableSince) < store.PassingError
}

// omitted returns the items that it leaves out, in a range of blocks.
func (p provable) omitted(shard item.Shard, kind item.Kind, blocks store.Range) (omitted []store.Entry, _ error) {
	for rest := p.lost.Within(blocks); len(rest) > 0; rest = rest.Within(blocks) {
		blocks.From = min(rest[0].From+history.EpochSize, blocks.To)
		entries, err := p.Groups.List(shard, kind, store.Range{From: rest[0].From, To: blocks.From}, math.MaxInt32)
		if err != nil {
			return nil, err
		}
		omitted = append(omitted, slices.DeleteFunc(entries, func(e store.Entry) bool { return !p.lost.Has(e.Block) })...)
	}
	return omitted, nil
}

func (p provable) Summary(shard item.Shard, kind item.Kind, blocks store.Range) (store.Summary, error) {
	sum, err := p.Groups.Summary(shard, kind, blocks)
	omitted, unlisted := p.omitted(shard, kind, blocks)
	for _, e := range omitted {
		sum.Count, sum.Bytes, sum.Digest = sum.Count-1, max(sum.Bytes-int64(e.Size), 0), sum.Digest-store.Digest(e.Key)
	}
	return sum, cmp.Or(err, unlisted)
}

func (p provable) Summaries(shard item.Shard, kind item.Kind, parts []store.Range) (sums []store.Summary, err error) {
	if len(p.lost) == 0 {
		return p.Groups.Summaries(shard, kind, parts)
	}
	sums = make([]store.Summary, len(parts))
	for i := 0; i < len(parts) && err == nil; i++ {
		sums[i], err = p.Summary(shard, kind, parts[i])
	}
	return sums, err
}

// List may give fewer entries than the limit, but gives none only if there are none.
func (p provable) List(shard item.Shard, kind item.Kind, blocks store.Range, limit int) ([]store.Entry, error) {
	for {
		entries, err := p.Groups.List(shard, kind, blocks, limit)
		if err != nil || len(entries) == 0 {
			return nil, err
		}
		blocks.From = entries[len(entries)-1].Block + 1
		if entries = slices.DeleteFunc(entries, func(e store.Entry) bool { return p.lost.Has(e.Block) }); len(entries) > 0 {
			return entries, nil
		}
	}
}

// Random gives the first item in place of one that is left out.
func (p provable) Random(shard item.Shard, kind item.Kind, blocks store.Range, seed uint64) (store.Entry, error) {
	if e, err := p.Groups.Random(shard, kind, blocks, seed); err != nil || !p.lost.Has(e.Block) {
		return e, err
	}
	first, err := p.List(shard, kind, blocks, 1)
	if len(first) == 0 {
		return store.Entry{}, cmp.Or(err, store.ErrNotFound)
	}
	return first[0], nil
}

func (p provable) SuspectedLosses() []store.SuspectedLoss {
	suspectedLosses := p.Groups.SuspectedLosses()
	if len(p.lost) == 0 {
		return suspectedLosses
	}
	for _, shard := range p.Shards() {
		for _, kind := range holdings.Kinds {
			omitted, err := p.omitted(shard, kind, store.All)
			if err == nil && len(omitted) == 0 {
				continue
			}
			i, found := slices.BinarySearchFunc(suspectedLosses, shard, func(d store.SuspectedLoss, s item.Shard) int { return cmp.Compare(d.Shard, s) })
			if !found {
				suspectedLosses = slices.Insert(suspectedLosses, i, store.SuspectedLoss{Shard: shard})
			}
			d := &suspectedLosses[i]
			d.Unknown, d.Files = d.Unknown || err != nil, append(d.Files, "history.*")
			for _, e := range omitted {
				d.Items = append(d.Items, store.Missing{Kind: kind, Block: e.Block, Digest: store.Digest(e.Key)})
			}
		}
	}
	return suspectedLosses
}
