package bridge

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/replica/admit"
	"github.com/larchain/tracewell/internal/storage/disk"
)

const (
	// flushAfter is the longest that an entry waits to be written, which bounds the fsyncs to a few a second.
	flushAfter = 200 * time.Millisecond
	// maxEntries bounds those that wait.
	maxEntries = 4096
)

// An entry is one thing to record. At most one field is set: with none, only the open blocks are worked out again.
type entry struct {
	receipt                       *admit.Receipt
	placed                        []Run
	settled, indexStored, indexed blockset.Range
	final                         uint64
	// noIndex says that the source has no index to wait for.
	noIndex bool
	// ended says that the peers have shown that they hold the range.
	ended bool
	// counted says that the ledger has gained blocks that were placed before.
	counted bool
}

// A journal makes receipts and progress durable, in that order, and only then
// reports them. So no crash leaves a block counted without its receipts.
type journal struct {
	cfg      *Config
	vitals   *vitals
	ledger   *ledger // may be nil
	receipts receiptLog
	entries  chan entry
	durable  atomic.Pointer[Progress]
	// stored and settled are closed once the bridge's whole range is, with its index.
	stored, settled chan struct{}
	// indexStored says that the range's pages and tiles are. Only run touches the others.
	indexStored atomic.Bool
	pagesStored blockset.Set
	noIndex     bool
	// mayGetIndex is [Bridge.mayGetIndex].
	mayGetIndex func() bool
}

func openJournal(cfg *Config, v *vitals, mayGetIndex func() bool) (*journal, error) {
	text, err := disk.ReadFile(cfg.FS, progressFile)
	var p Progress
	if err == nil {
		p, err = ParseProgress(text)
	}
	switch network := cfg.Root.Network(); {
	case errors.Is(err, errDamaged):
		cfg.Logger.Warn("offering every block again", "why", err)
		fallthrough
	case errors.Is(err, fs.ErrNotExist):
		p = Progress{Network: network, Slice: cfg.Slice}
	case err != nil:
		return nil, err
	case p.Network != network:
		return nil, fmt.Errorf("the folder is for %q, and the root file for %q; give this network a folder of its own", p.Network, network)
	case p.Slice != cfg.Slice:
		return nil, fmt.Errorf("the folder is for slice %v; give slice %v a folder of its own", p.Slice, cfg.Slice)
	}
	j := &journal{cfg: cfg, vitals: v, mayGetIndex: mayGetIndex, receipts: receiptLog{fsys: cfg.FS}, entries: make(chan entry, maxEntries)}
	j.stored, j.settled = make(chan struct{}), make(chan struct{})
	j.durable.Store(&p)
	return j, nil
}

// record drops every entry once ctx has ended, so that no block is counted after one of its receipts was dropped.
func (j *journal) record(ctx context.Context, e entry) {
	if ctx.Err() != nil {
		return
	}
	select {
	case j.entries <- e:
	case <-ctx.Done():
	}
}

// run writes entries until ctx ends.
func (j *journal) run(ctx context.Context) error {
	var (
		waiting []entry
		due     <-chan time.Time
	)
	stored, settled := sync.OnceFunc(func() { close(j.stored) }), sync.OnceFunc(func() { close(j.settled) })
	for changed := true; ctx.Err() == nil; changed = len(waiting) == 0 {
		if p := j.durable.Load(); changed && j.cfg.To != 0 {
			blocks, pages := blockset.Of(blockset.Through(j.cfg.From, j.cfg.To)), blockset.Of(j.cfg.indexRange(j.cfg.To))
			j.indexStored.Store(p.Indexed.Union(j.pagesStored).Covers(pages))
			unindexed := !j.cfg.hasIndex() || j.noIndex
			if p.Placed.Covers(blocks) && (unindexed || j.indexStored.Load()) {
				stored()
			}
			if p.Settled.Covers(blocks) && (unindexed || p.Indexed.Covers(pages)) {
				settled()
			}
		}
		select {
		case e := <-j.entries:
			if waiting = append(waiting, e); len(waiting) == 1 {
				due = time.After(flushAfter)
			}
			if len(waiting) < maxEntries {
				continue
			}
		case <-due:
		case <-ctx.Done():
		}
		if err := j.flush(waiting...); err != nil {
			return err
		}
		waiting, due = nil, nil
	}
	return nil
}

// flush is for run, or for its caller once that has returned.
func (j *journal) flush(entries ...entry) error {
	if err := j.write(entries); err != nil {
		return fmt.Errorf("saving receipts and progress: %w", err)
	}
	return nil
}

func (j *journal) write(entries []entry) error {
	var (
		p              = j.durable.Load().clone()
		receipts       []admit.Receipt
		placed         []Run
		ended, counted bool
	)
	for _, e := range entries {
		if e.receipt != nil {
			receipts = append(receipts, *e.receipt)
		}
		for _, run := range e.placed {
			if p.place(run) {
				placed = append(placed, run)
			}
		}
		p.Settled.Add(e.settled)
		p.Indexed.Add(e.indexed)
		j.pagesStored.Add(e.indexStored)
		j.noIndex = j.noIndex || e.noIndex
		p.Final, ended, counted = max(p.Final, e.final), ended || e.ended, counted || e.counted
	}
	p.open(j.cfg, ended, j.mayGetIndex())
	if err := j.receipts.write(receipts); err != nil {
		return err
	}
	j.vitals.update(func(v *vitals) { v.receipts += uint64(len(receipts)) })
	for _, r := range receipts {
		j.cfg.OnReceipt(r)
	}
	if p.equal(*j.durable.Load()) && !counted {
		return nil
	}
	p.joinRuns()
	p.ledgers = j.ledger.save(p.ledgers)
	text, err := p.Encode()
	if err == nil {
		err = disk.Replace(j.cfg.FS, progressFile, text)
	}
	if err != nil {
		return err
	}
	j.vitals.update(func(v *vitals) {
		before, now := j.durable.Swap(&p), time.Now()
		if _, waiting := before.count(j.cfg); waiting == 0 {
			v.waitingSince = now
		}
		if before.unindexed(j.cfg) == 0 || p.Indexed.Len() > before.Indexed.Len() {
			v.indexedAt = now
		}
		if p.Final > before.Final {
			v.finalAt = now
		}
		v.arrivals.update(j.cfg, &p, now)
		if len(placed) > 0 {
			v.storedAt = now
		}
	})
	for _, run := range placed {
		j.cfg.OnPlaced(run)
		for block := run.Blocks.From; block < run.Blocks.To && p.Slice.whole(); block++ {
			j.cfg.OnStored(block)
		}
	}
	return nil
}
