package merge

import (
	"context"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/history"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/lab/catalog"
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/lab/runner"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/larchain/archive"
	"github.com/larchain/tracewell/internal/query"
)

const (
	// A stretch of the chain takes about 0.7 GB while it is open.
	stretchBlocks = 32 * history.EpochSize
	// coresPerStretch is about as many as the running of one keeps busy.
	coresPerStretch = 6
)

// judge runs the whole chain again, a stretch at a time, and compares what the
// machines saw with it.
func (m *merger) judge(ctx context.Context) error {
	last := m.Workload.Blocks
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(1 + runtime.GOMAXPROCS(0)/coresPerStretch)
	for from := uint64(0); from <= last; from += stretchBlocks {
		group.Go(func() error { return m.judgeStretch(ctx, from, min(from+stretchBlocks-1, last)) })
	}
	return group.Wait()
}

func (m *merger) judgeStretch(ctx context.Context, from, to uint64) error {
	chain, err := m.Index.Open(ctx, from, to)
	if err != nil {
		return err
	}
	headers := catalog.NewHeaders(m.Index.Root(m.Workload.Sharding(), history.ByAddress, nil), chain)
	if _, err := headers.Log(ctx); err != nil {
		return err
	}
	blocks := []uint64{}
	for block := from; block <= to; block++ {
		blocks = append(blocks, block)
	}
	if to == m.Workload.Blocks { // requests past the chain's end
		for block := range m.requests {
			if block > to {
				blocks = append(blocks, block)
			}
		}
	}
	var group errgroup.Group
	group.SetLimit(coresPerStretch)
	for _, block := range blocks {
		group.Go(func() error {
			hashes, _ := chain.TxHashes(block) // a block past the end has none
			stored := block <= to && m.storedAt[block] != never
			if stored {
				own, err := chain.HeaderHashes(ctx, block, 1)
				if err != nil {
					return err
				}
				m.copies.expect(block, slices.Concat(hashes, own))
			}
			for _, e := range m.suspects[block] {
				if s := e.Suspect; wrong(ctx, s, chain, headers) {
					m.out.Copy(record.Entry{At: e.At, Invalid: &record.Invalid{Contact: s.Contact, Item: s.Key().String(), Detected: s.Detected}})
				}
			}
			var answers []runner.Answer
			for _, e := range m.requests[block] {
				q := e.Request
				q.Stored = stored && m.storedAt[block] <= q.Due
				if q.Digest != "" {
					answers = append(answers, runner.Answer{ID: q.ID, Target: m.aim(q, hashes), Tracer: q.Tracer})
				}
				m.out.Copy(e)
			}
			return runner.Check(ctx, chain, answers, m.out)
		})
	}
	err = group.Wait()
	m.log.Info("compared with the chain", "from", from, "to", to)
	return err
}

// aim returns what an answered request asked for, and completes it.
func (m *merger) aim(q *record.Request, hashes [][32]byte) query.Target {
	switch {
	case q.By == workload.ByUnknown:
		return query.ByHash([32]byte{}) // which has no answer either
	case q.Probe:
		return query.ByPosition(q.Block, q.Index)
	}
	return runner.Aim(m.Workload.Requests[q.ID-1], hashes, q)
}

// wrong reports whether what a client consumed differs from the chain's own bytes.
func wrong(ctx context.Context, s *record.Suspect, chain *archive.Range, headers *catalog.Headers) bool {
	items, _ := chain.Items(ctx, s.Block) // of a block that the chain lacks, every part is wrong
	i := slices.IndexFunc(items, func(it item.Item) bool { return it.Key == s.Key() })
	if s.Broken || i < 0 || s.From < 0 || s.To > len(items[i].Parts) {
		return true
	}
	var digest uint64
	for index := s.From; index < s.To; index++ {
		var proof []byte
		if index == 0 {
			log, _ := headers.Log(ctx) // it has been read before
			proof, _ = headers.Proof(ctx, s.Block, log.Size())
		}
		digest = catalog.Fold(digest, proof, items[i].Parts[index])
	}
	return digest != s.Digest
}
