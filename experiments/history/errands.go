//go:build ignore

// To run this, copy it to internal/lab/runner without the line above, have errandOf return r.searchErrand(req, newest)
// for workload.ByState, and simulate a workload from "tracewell lab generate --variant state".

package runner

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/chainindex"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

var matchCounts sync.Map

// searchErrand returns one of five kinds, and names it in req.Selector.
func (r *run) searchErrand(req *record.Request, newest uint64) errand {
	random := r.plan.Random("search", req.ID)
	draw := func() *larchain.Transaction {
		for {
			block := 1 + random.Uint64N(newest)
			if hashes, _ := r.archive.TxHashes(block); len(hashes) > 0 {
				return r.archive.Transaction(block, random.IntN(len(hashes)))
			}
		}
	}
	switch req.Selector = []string{"absent", "balanceOf", "history", "history100", "logs100"}[random.IntN(5)]; req.Selector {
	case "absent":
		return func(ctx context.Context, b query.Backend) (result, error) {
			_, err := query.Locate(ctx, b, vm.Keccak(fmt.Append(nil, req.ID)))
			if errors.Is(err, query.ErrUnknown) || errors.As(err, new(*query.Absence)) {
				return text("absent"), nil
			}
			return text("present"), err
		}
	case "balanceOf":
		for {
			if tx := draw(); fmt.Sprintf("%.4x", tx.Input) == "a9059cbb" {
				owner := chainindex.SubjectOf(tx.From)
				return callErrand(query.Question{Block: larchain.Quantity(req.After), Call: &query.Call{To: tx.To, Input: slices.Concat([]byte{0x70, 0xa0, 0x82, 0x31}, owner[:])}})
			}
		}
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
		list := func(ctx context.Context, b query.Backend, s query.Search) (all text, count int, _ error) {
			for found, err := range b.Search(ctx, s) {
				if err != nil {
					return "", 0, err
				}
				for _, m := range found.Matches {
					all, count = all+text(fmt.Sprint(m.Hash, m.Logs)), count+max(1, len(m.Logs))
				}
			}
			return all, count, nil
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
