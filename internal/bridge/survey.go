package bridge

import (
	"context"
	"math"
	"time"

	"github.com/larchain/tracewell/internal/beat"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/placement"
	"github.com/larchain/tracewell/internal/routing"
	"github.com/larchain/tracewell/internal/wire"
)

const (
	// A first survey has only one lookup's peers to check its sources against.
	// That will do for a smallNetwork, and a larger one is surveyed twice.
	smallNetwork = 64
	// sliceTries is how often a slice of an unlikely size is copied again.
	sliceTries = 4
)

// survey refreshes the table. A wave is planned all at once, so a slice that
// failed to come would get none of it, and each name that a liar invented would
// cost a timeout. Identities spread evenly, so both show in the slice's size.
func (b *Bridge) survey(ctx context.Context) {
	b.table.Survey(ctx, b.endpoint, b.cfg.Root.Bootstrap)
	var (
		slices [1 << routing.SurveyBits]wire.Slice
		sizes  [len(slices)]int
	)
	for i := range slices {
		slices[i] = wire.SliceOf(uint64(i)<<(64-routing.SurveyBits), routing.SurveyBits)
		sizes[i] = len(b.table.In(slices[i]))
	}
	usual := float64(placement.Median(sizes[:]))
	for _, s := range slices {
		for try := 0; try < sliceTries && math.Abs(float64(len(b.table.In(s)))-usual) > 4*math.Sqrt(usual+1); try++ {
			b.table.Refresh(ctx, b.endpoint, s)
		}
	}
}

// followPeers keeps the table fresh, at a pace that keeps the traffic for it
// under 10 KB/s.
func (b *Bridge) followPeers(ctx context.Context) error {
	for {
		pause := 5*time.Second + time.Duration(b.table.Len())*2*time.Millisecond
		if b.table.Len() < item.Copies {
			pause = time.Second
		}
		if err := beat.Sleep(ctx, pause); err != nil {
			return err
		}
		b.survey(ctx)
	}
}
