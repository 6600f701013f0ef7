package census_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/census"
)

// A queue of a few packets makes a thin line turn clients away.
func TestAThinLineThatTurnsClientsAwayIsSlowAndNoCopy(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var thin bool
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: item.Quorum, ShardBits: 1, Blocks: 8, Configure: func(_ *peertest.Node, cfg *peer.Config) {
			if thin {
				cfg.UploadLimit, cfg.Wrap = 100_000/8, sheddingWhile(func() bool { return true })
			}
		}})
		n.Kill(n.Nodes[4])
		thin = true
		n.Start(n.Nodes[4])
		time.Sleep(time.Minute)
		if c, text := take(t, newTaker(t, n)); c.Failing != 0 || c.Slow != 1 || len(c.Scarce) != 2 {
			t.Error(text)
		}
	})
}

func sheddingWhile(refusedRead func() bool) func(transport.Handler) transport.Handler {
	return func(honest transport.Handler) transport.Handler {
		return transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
			if q, err := wire.DecodeRead(req.Body); err == nil && !q.Upkeep && refusedRead() {
				return transport.Response{Body: wire.Answer{Status: wire.StatusBusy}.Encode()}
			}
			return honest.Serve(ctx, req)
		})
	}
}

func TestAPeerThatTurnsEveryClientAwayIsNoCopy(t *testing.T) {
	for name, c := range map[string]struct {
		shedding, copies int
		lasts            time.Duration
		problems         []string
	}{
		"some do":              {4, 4, time.Hour, []string{"scarce"}},
		"some do for a moment": {4, 8, 2 * time.Second, nil},
		"most do":              {6, 2, time.Hour, []string{"scarce"}},
		"all but one do":       {7, 1, time.Hour, []string{"scarce"}},
		"most do for a moment": {6, 8, 2 * time.Second, nil},
		"all are overloaded":   {8, 8, time.Hour, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				var until atomic.Int64
				n := peertest.New(t, peertest.Options{Seed: 1, Peers: item.Copies, ShardBits: 1, Blocks: 8, Configure: func(node *peertest.Node, cfg *peer.Config) {
					cfg.Wrap = sheddingWhile(func() bool { return node.Index < c.shedding && time.Now().UnixNano() < until.Load() })
				}})
				time.Sleep(time.Minute)
				until.Store(time.Now().Add(c.lasts).UnixNano())
				taker := newTaker(t, n)
				if got, text := take(t, taker); len(got.Copies) != c.copies+1 || got.Copies[c.copies] != 2 || got.Failing != item.Copies-c.copies {
					t.Error(text)
				}
				if c.shedding == item.Copies {
					if got, err := taker.Check(t.Context(), census.Limits{NoIndex: true, Grace: limits.Grace}); !errors.Is(err, census.ErrUnclear) {
						t.Errorf("the check gives %+v, %v", got, err)
					}
				} else if got := kinds(t, taker, census.Limits{Grace: limits.Grace}); !slices.Equal(got, c.problems) {
					t.Errorf("the problems are %v", got)
				}
			})
		})
	}
}
