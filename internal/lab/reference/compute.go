package reference

import (
	"context"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/lab/catalog"
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/lab/runner"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

const (
	// A stretch of the chain takes about 0.7 GB while it is open.
	stretchBlocks = 32 * history.EpochSize
	// coresPerStretch is about as many as the running of one keeps busy.
	coresPerStretch = 4
)

type computation struct {
	*Reference
	workload *workload.Workload
	index    *archive.Index
	lines    []workload.Request
	requests map[uint64][]int // indexes of lines, by block

	mu   sync.Mutex // guards Parts and done
	done uint64
}

// Compute runs the whole chain, a stretch at a time and on every core. It tells
// progress how many blocks are done.
func Compute(ctx context.Context, w *workload.Workload, x *archive.Index, machines int, progress func(done uint64)) (*Reference, error) {
	if err := Fits(w, x); err != nil {
		return nil, err
	}
	lines, err := Lines(w, machines)
	if err != nil {
		return nil, err
	}
	c := &computation{workload: w, index: x, lines: lines, requests: map[uint64][]int{}, Reference: &Reference{
		Machines: machines, Answers: make([]Answer, len(lines)), Parts: map[item.Key][]uint64{}, Shards: make([][]item.Shard, w.Blocks+1),
	}}
	if c.Workload, err = digest(w); err != nil {
		return nil, err
	}
	for i, line := range lines {
		if c.Answers[i].By = line.By; line.By != workload.ByUnknown {
			block := line.Resolve(w.Blocks)
			c.requests[block] = append(c.requests[block], i)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(1 + runtime.GOMAXPROCS(0)/coresPerStretch)
	// The last stretch is asked for most, and so goes first.
	for n := w.Blocks/stretchBlocks + 1; n > 0; n-- {
		from, to := (n-1)*stretchBlocks, min(n*stretchBlocks-1, w.Blocks)
		group.Go(func() error {
			err := c.stretch(ctx, from, to)
			c.mu.Lock()
			defer c.mu.Unlock()
			c.done += to - max(from, 1) + 1
			progress(c.done)
			return err
		})
	}
	return c.Reference, group.Wait()
}

func (c *computation) stretch(ctx context.Context, from, to uint64) error {
	chain, err := c.index.Open(ctx, from, to)
	if err != nil {
		return err
	}
	headers := catalog.NewHeaders(c.index.Root(c.workload.Sharding(), history.ByAddress, nil), chain)
	if _, err := headers.Log(ctx); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(coresPerStretch)
	for block := from; block <= to; block++ {
		group.Go(func() error { return c.block(ctx, chain, headers, block) })
	}
	return group.Wait()
}

func (c *computation) block(ctx context.Context, chain *archive.Range, headers *catalog.Headers, block uint64) error {
	txs, err := chain.TxHashes(block)
	if err != nil {
		return err
	}
	own, err := chain.HeaderHashes(ctx, block, 1)
	if err != nil {
		return err
	}
	sharding := item.Sharding(c.workload.Sharding())
	c.Shards[block] = make([]item.Shard, len(txs)+1)
	for i, hash := range slices.Concat(txs, own) {
		c.Shards[block][i] = sharding.Of(item.LocatorKey(hash))
	}
	if len(c.requests[block]) == 0 {
		return nil
	}
	var questions []runner.Answer
	fetched := map[item.Key]bool{item.BundleKey(block): true}
	for _, i := range c.requests[block] {
		line := c.lines[i]
		q := record.Request{Block: block, By: line.By}
		questions = append(questions, runner.Answer{ID: i, Target: runner.Aim(line, txs, &q), Tracer: line.Tracer})
		if c.Answers[i] = (Answer{By: q.By, Index: q.Index}); q.By == workload.ByHash {
			fetched[item.LocatorKey(txs[q.Index])] = true
		}
	}
	if err := runner.Check(ctx, chain, questions, func(found record.Check) { c.Answers[found.ID].Digest = found.Digest }); err != nil {
		return err
	}
	return c.sumParts(ctx, chain, headers, block, fetched)
}

func (c *computation) sumParts(ctx context.Context, chain *archive.Range, headers *catalog.Headers, block uint64, fetched map[item.Key]bool) error {
	items, err := chain.Items(ctx, block)
	if err != nil {
		return err
	}
	proof, err := headers.Proof(ctx, block, c.workload.Blocks+1)
	if err != nil {
		return err
	}
	for _, it := range items {
		if !fetched[it.Key] {
			continue
		}
		sums := []uint64{catalog.Sum(0, proof, it.Parts[0])}
		for i, part := range it.Parts[1:] {
			sums = append(sums, catalog.Sum(1+i, nil, part))
		}
		c.mu.Lock()
		c.Parts[it.Key] = sums
		c.mu.Unlock()
	}
	return nil
}
