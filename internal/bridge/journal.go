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

// An entry is one thing to record. Exactly one field is set.
type entry struct {
	receipt                *admit.Receipt
	stored, settled, final uint64
	indexed                *uint64
	// noIndex says that the source has no index to wait for.
	noIndex bool
}

// A journal makes receipts and progress durable, in that order, and only then
// reports them. So no crash leaves a block counted without its receipts.
type journal struct {
	cfg      *Config
	vitals   *vitals
	receipts receiptLog
	entries  chan entry
	durable  atomic.Pointer[Progress]
	// complete is closed once the bridge's whole range is settled.
	complete chan struct{}
	noIndex  atomic.Bool
}

func openJournal(cfg *Config, v *vitals) (*journal, error) {
	text, err := disk.ReadFile(cfg.FS, progressFile)
	var p Progress
	if err == nil {
		p, err = parseProgress(text)
	}
	switch network := cfg.Root.Network(); {
	case errors.Is(err, errDamaged):
		cfg.Logger.Warn("offering every block again", "why", err)
		fallthrough
	case errors.Is(err, fs.ErrNotExist):
		p = Progress{Version: progressVersion, Network: network}
	case err != nil:
		return nil, err
	case p.Network != network:
		return nil, fmt.Errorf("the folder is for %q, and the root file for %q; give this network a folder of its own", p.Network, network)
	}
	j := &journal{cfg: cfg, vitals: v, receipts: receiptLog{fsys: cfg.FS, form: cfg.form()}, entries: make(chan entry, maxEntries), complete: make(chan struct{})}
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
	for complete := sync.OnceFunc(func() { close(j.complete) }); ctx.Err() == nil; {
		if j.finished() {
			complete()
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
		if err := j.flush(waiting); err != nil {
			return fmt.Errorf("saving receipts and progress: %w", err)
		}
		waiting, due = nil, nil
	}
	return nil
}

func (j *journal) finished() bool {
	p := j.durable.Load()
	indexed := j.cfg.Index == nil || j.noIndex.Load() || p.Indexed.Covers(blockset.Of(j.cfg.indexRange(j.cfg.To)))
	return j.cfg.To != 0 && indexed && p.Settled.Covers(blockset.Of(blockset.Through(j.cfg.From, j.cfg.To)))
}

func (j *journal) flush(entries []entry) error {
	var (
		p        = j.durable.Load().clone()
		receipts []admit.Receipt
		stored   []uint64
	)
	for _, e := range entries {
		switch {
		case e.receipt != nil:
			receipts = append(receipts, *e.receipt)
		case e.stored != 0 && !p.Stored.Has(e.stored):
			p.Stored.Add(blockset.One(e.stored))
			stored = append(stored, e.stored)
		case e.settled != 0:
			p.Settled.Add(blockset.One(e.settled))
		case e.indexed != nil:
			p.Indexed.Add(blockset.One(*e.indexed))
		case e.noIndex:
			j.noIndex.Store(true)
		}
		p.Final = max(p.Final, e.final)
	}
	if err := j.receipts.write(receipts); err != nil {
		return err
	}
	j.vitals.update(func(v *vitals) { v.receipts += uint64(len(receipts)) })
	for _, r := range receipts {
		j.cfg.OnReceipt(r)
	}
	if p.equal(*j.durable.Load()) {
		return nil
	}
	text, err := p.encode()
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
		if len(stored) > 0 {
			v.storedAt = now
		}
	})
	for _, block := range stored {
		j.cfg.OnStored(block)
	}
	return nil
}
