package runner

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/lab/record"
)

const (
	// freshGap is the least time between two blocks whose freshness is measured.
	freshGap  = 500 * time.Millisecond
	freshPoll = 100 * time.Millisecond
	// tipTimeout is how long after the chain has stopped its last blocks may take.
	tipTimeout = 3 * time.Minute
)

// watchFreshness times new blocks, from passing 128 deep until a new client
// has traced them by hash. It returns once the chain has stopped and all are
// timed, or the watching ends. A block is first tried when it counts as
// stored, so the figure is an upper bound.
func (r *run) watchFreshness(stopped <-chan struct{}) {
	var probes sync.WaitGroup
	defer probes.Wait()
	stride := uint64(max(1, freshGap/r.plan.BlockInterval()))
	next := r.plan.Blocks + 1
	var waiting []uint64 // final, and not stored yet
	for growing := true; growing || len(waiting) > 0; {
		select {
		case <-stopped:
			growing = false
		default:
		}
		for final := r.archive.Final(); next <= final; next += stride {
			waiting = append(waiting, next)
		}
		givingUp := beat.Sleep(r.watching, freshPoll) != nil
		rest := waiting[:0]
		for _, block := range waiting {
			if givingUp || r.publisher.isStored(block) {
				probes.Go(func() { r.timeBlock(block) })
			} else {
				rest = append(rest, block)
			}
		}
		if waiting = rest; givingUp {
			return
		}
	}
}

func (r *run) timeBlock(block uint64) {
	final, _ := r.archive.FinalAt(block)
	fresh := record.Fresh{Block: block, Final: r.history.Time(final)}
	for wait := time.Duration(0); !fresh.Traceable && beat.Sleep(r.watching, wait) == nil; wait = poll {
		var err error
		if fresh.Traceable, err = r.clients.traceAsNewcomer(r.watching, block); err != nil && r.watching.Err() == nil {
			r.log.Error("timing a new block", "block", block, "error", err)
		}
	}
	r.history.Add(record.Entry{Fresh: &fresh})
}

// traceAsNewcomer reports whether a new client can trace a block by hash.
func (cs *clients) traceAsNewcomer(ctx context.Context, block uint64) (bool, error) {
	target, req, err := cs.firstTransaction(block)
	if err != nil {
		return false, err
	}
	c, err := cs.newProbe()
	if err != nil {
		return false, err
	}
	if err = c.trace(ctx, goal{target: target}, req); req.Digest != "" {
		cs.note(goal{target: target}, req, time.Now())
	}
	return req.Digest != "", errors.Join(err, c.Close())
}

// awaitTip gives a running bridge time to store the chain's last blocks.
func (r *run) awaitTip(ctx context.Context) error {
	if r.publisher.kill == nil {
		return nil
	}
	select {
	case <-r.timed:
	case <-time.After(tipTimeout):
	case <-ctx.Done():
	}
	return ctx.Err()
}
