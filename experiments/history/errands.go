//go:build ignore

// The script "wan" in this folder adds this file to a copy of internal/lab/runner, where it makes every read of state a search.

package runner

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/larchain/tracewell/internal/api/evidence"
	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

var matchCounts sync.Map

// searchIndexQuery returns one of seven kinds, and names it in req.Selector.
func (r *run) searchIndexQuery(req *record.Request, newest uint64) indexQuery {
	random := r.plan.Random("search", req.ID)
	draw := func() *larchain.Transaction {
		for {
			block := 1 + random.Uint64N(newest)
			if hashes, _ := r.archive.TxHashes(block); len(hashes) > 0 {
				return r.archive.Transaction(block, random.IntN(len(hashes)))
			}
		}
	}
	switch req.Selector = []string{"absent", "quiet", "slot10", "history", "history100", "logs100", "account"}[random.IntN(7)]; req.Selector {
	case "account":
		return balanceIndexQuery(query.Question{Block: larchain.Quantity(random.Uint64N(newest + 1)), Address: draw().From})
	case "absent":
		return func(ctx context.Context, b query.Backend) (result, error) {
			_, err := query.Locate(ctx, b, vm.Keccak(fmt.Append(nil, req.ID)))
			if errors.Is(err, query.ErrUnknown) || errors.As(err, new(*query.Absence)) {
				return text("absent"), nil
			}
			return text("present"), err
		}
	case "quiet": // the evidence that an address did nothing
		return func(ctx context.Context, b query.Backend) (result, error) {
			hash := vm.Keccak(fmt.Append(nil, req.ID))
			_, err := evidence.ProveSearch(ctx, b, query.HistoryOf(larchain.Address(hash[:20]), 0, newest), 100_000, nil)
			if errors.Is(err, query.ErrNoEvidence) {
				err = nil
			}
			return text("nothing"), err
		}
	case "slot10":
		return r.slotIndexQuery(req.ID%12, newest)
	}
	if req.Selector != "history" { // finding such an address is slow
		random = r.plan.Random(req.Selector, req.ID%24)
	}
	for tries := 0; ; tries++ {
		tx := draw()
		from, least, most := tx.From, 60-tries/100, 100
		if req.Selector == "history" {
			least = 1
		} else if tx.To != nil { // few senders have so many
			from = *tx.To
		}
		s := query.HistoryOf(from, 0, newest)
		if req.Selector == "logs100" {
			s.Accounts, s.Emitters, least, most = nil, s.Accounts, least+20, 130
		}
		count, known := matchCounts.Load(fmt.Sprint(from, most))
		if !known {
			_, count, _ = list(context.Background(), r.archive, query.Search{Filter: s.Filter, Limit: most + 1})
			matchCounts.Store(fmt.Sprint(from, most), count)
		}
		if n := count.(int); n >= least && n <= most {
			return func(ctx context.Context, b query.Backend) (result, error) {
				all, _, err := list(ctx, b, s)
				return all, err
			}
		}
	}
}

func list(ctx context.Context, b query.Backend, s query.Search) (all text, count int, _ error) {
	for found, err := range b.Search(ctx, s) {
		if err != nil {
			return "", 0, err
		}
		for _, m := range found.Matches {
			all, count = all+text(fmt.Sprint(m.Hash, m.Logs, m.Before, m.After)), count+max(1, len(m.Logs))
		}
	}
	return all, count, nil
}

var slotSearches sync.Map

// slotIndexQuery asks for the last 10 changes of a slot that has so many. It is one that a random transaction changed.
func (r *run) slotIndexQuery(which int, newest uint64) indexQuery {
	s, known := slotSearches.Load(which)
	for random := r.plan.Random("slot", which); !known; {
		b, _ := r.archive.Replay(context.Background(), 1+random.Uint64N(newest), query.AllTransactions)
		if len(b.Executions) == 0 {
			continue
		}
		slots := b.Executions[random.IntN(len(b.Executions))].Slots
		if len(slots) == 0 {
			continue
		}
		slot := slots[random.IntN(len(slots))]
		search := query.HistoryOf(slot.Address, 0, newest)
		search.Slot, search.NewestFirst, search.Limit = &slot.Slot, true, 10
		if slot.Before != slot.After {
			if _, count, _ := list(context.Background(), r.archive, search); count >= 10 {
				s, _ = slotSearches.LoadOrStore(which, search)
				known = true
			}
		}
	}
	return func(ctx context.Context, b query.Backend) (result, error) {
		all, _, err := list(ctx, b, s.(query.Search))
		return all, err
	}
}
