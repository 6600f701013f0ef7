package bridge_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A hugeSource has blocks that each take 14 MiB to read.
type hugeSource struct {
	bridge.Source
	reading, overlaps atomic.Int32
}

func (s *hugeSource) Items(ctx context.Context, block uint64) ([]item.Item, error) {
	s.overlaps.Add(s.reading.Add(1) - 1)
	defer s.reading.Add(-1)
	time.Sleep(time.Second)
	return s.Source.Items(ctx, block)
}

func (s *hugeSource) ItemsWithin(ctx context.Context, block uint64, bytes int) ([]item.Item, error) {
	if bytes < 14<<20 {
		return nil, item.ErrTooLarge
	}
	return s.Items(ctx, block)
}

func TestTheLargestBlocksAreReadOneAtATime(t *testing.T) {
	const blocks = 6
	simulate(t, layout{peers: 8, blocks: blocks, blockScale: 0.02}, func(t *testing.T, n *network) {
		source := &hugeSource{Source: n.archive}
		r := n.bridge(setup{To: blocks, Source: source})
		time.Sleep(time.Minute)
		if stored := r.Progress().Stored; stored.Len() != blocks || source.overlaps.Load() > 0 {
			t.Errorf("it has stored %v, and %d reads overlapped", stored, source.overlaps.Load())
		}
	})
}
