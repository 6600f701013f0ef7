package holdings

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/store"
)

// A holder has one shard.
type holder struct {
	Arrivals
	held Contents
}

const testHorizon = 1 << 20

func second(n int) time.Time { return time.Unix(1e9+int64(n), 0) }

func (h *holder) write(now time.Time, block uint64) {
	a := Arrival{Kind: item.Bundle, Block: block, Digest: store.Digest(item.BundleKey(block))}
	h.held = h.held.Plus(Contents{{Count: 1, Digest: a.Digest}})
	h.Written(now, []Arrival{a}, testHorizon, testHorizon)
}

// poll returns how many more items another holder seems to have at any later time, and whether it seems to have the same.
func (h *holder) poll(now time.Time, other *holder, lie func(*Summary)) func() (int, bool) {
	q, s := SummaryRequest{Below: testHorizon, Fresh: h.Fresh(now, testHorizon)}, &Summary{Claims: []Claim{{Contents: other.held}}}
	other.Mark(now, q, s)
	lie(s)
	baseline := h.Baselines(now, q, s)[0]
	return func() (int, bool) {
		has := baseline.Plus(h.Backfill()[0])
		return has.Count() - h.held.Count(), has.Same(h.held)
	}
}

func TestOnlyItemsThatHaveSatOnOneHolderMakeADifference(t *testing.T) {
	const seconds, skew, missedAt = 200, int(FreshFor / time.Second), 100
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		var holders [2]holder
		var due [2][seconds + skew][]uint64
		for at := range seconds {
			for i := range uint64(3) { // three bridges, far apart
				block := i*10_000 + uint64(at)
				for h := range holders {
					when := at + random.IntN(skew)
					due[h][when] = append(due[h][when], block)
				}
			}
		}
		due[1][missedAt] = append(due[1][missedAt], 5000)
		for at := range seconds {
			compare := holders[0].poll(second(at), &holders[1], func(*Summary) {})
			for h := range holders {
				for _, block := range due[h][at] {
					holders[h].write(second(at), block)
				}
			}
			if more, same := compare(); same != (at < missedAt+skew) || !same && more != 1 {
				t.Fatalf("seed %d, second %d: %d more, same %v", seed, at, more, same)
			}
		}
	}
}

func TestCallingEveryBlockFreshHidesNoOldItem(t *testing.T) {
	var ours, liar holder
	ours.write(second(0), 7)
	compare := ours.poll(second(0).Add(rememberFor), &liar, func(s *Summary) { s.Fresh = blockset.Set{store.All} })
	if more, _ := compare(); more != -1 {
		t.Errorf("the liar seems to have %d more", more)
	}
}

func TestArrivalsAreBounded(t *testing.T) {
	var h holder
	for i := range uint64(2 * maxArrivals) {
		h.write(second(0), 3*i)
	}
	fresh := h.Fresh(second(0), testHorizon)
	if h.count != maxArrivals || len(fresh) != maxFresh || !fresh.Has(3*(2*maxArrivals-1)) {
		t.Errorf("%d arrivals in %d ranges", h.count, len(fresh))
	}
}
