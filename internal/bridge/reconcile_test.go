package bridge

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

func TestABridgeWaitsForLastCopiesOnlyWhileTheyComeQuickly(t *testing.T) {
	const lasting = 10 * time.Minute
	for _, c := range []struct {
		pace          int64
		storing, want time.Duration
		awaitsOwn     bool
	}{
		{0, time.Hour, settleTime, false},
		{thinLine / 2, time.Hour, settleTime, false},
		{2 * thinLine, time.Hour, lasting, false},
		{2 * thinLine, lasting / 2, lasting / 2, false},
		{2 * thinLine, time.Second, settleTime, false},
		{2 * thinLine, time.Second, lasting, true},
		{thinLine / 2, time.Hour, settleTime, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			b, storedAt := &Bridge{journal: &journal{stored: make(chan struct{})}, placer: &placer{}}, time.Now().Add(c.storing)
			b.placer.awaitsOwn.Store(c.awaitsOwn)
			go func() {
				time.Sleep(c.storing)
				close(b.journal.stored)
				for range lasting / time.Second {
					b.placer.copied.Add(c.pace)
					time.Sleep(time.Second)
				}
			}()
			if err := b.awaitEnd(t.Context()); err != nil || time.Since(storedAt) < c.want || time.Since(storedAt) > c.want+settleTime/2 {
				t.Errorf("%+v: it has ended after %v, with %v", c, time.Since(storedAt), err)
			}
			time.Sleep(lasting)
		})
	}
}

func TestTheTimeForLastCopiesBeginsOnceTheyCeaseToYield(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, resumed := &Bridge{journal: &journal{stored: make(chan struct{})}, placer: &placer{}}, time.Now().Add(3*settleTime)
		close(b.journal.stored)
		go func() {
			for ; time.Now().Before(resumed); time.Sleep(time.Second) {
				b.placer.heldAt.Store(time.Now().UnixMilli())
			}
		}()
		if err := b.awaitEnd(t.Context()); err != nil || time.Since(resumed) < settleTime-time.Second || time.Since(resumed) > 3*settleTime/2 {
			t.Errorf("it has ended %v after they did, with %v", time.Since(resumed), err)
		}
		time.Sleep(time.Until(resumed) + time.Second)
	})
}

func TestSigningAgainIsNoFurtherCopy(t *testing.T) {
	for _, patient := range []bool{false, true} {
		pl, lots := oneShard(1)
		l, liar, silent := lots[0], pl.listing[0], pl.listing[1]
		l.patient = patient
		signed := 0
		for range 100 {
			offers := pl.take(wideBudget(laneData)).offers
			for _, o := range offers {
				if o.peer != silent { // so the lot is never settled
					pl.conclude(outcome{offer: o, held: []bool{true}, verdict: passed, shown: bundleProof}, pl.now)
					signed++
				}
			}
			if len(offers) == 0 {
				liar.lapses++
				pl.plan(l)
			}
		}
		want := int64(l.size * (item.Copies - 1))
		if patient {
			want = 0
		}
		if signed < 2*item.Copies || pl.copied != want {
			t.Errorf("patient=%v: %d receipts count as %d bytes, want %d", patient, signed, pl.copied, want)
		}
	}
}

// endsSoon is a context that ends just after it has first been found alive.
type endsSoon struct {
	context.Context
	cancel context.CancelFunc
}

func (c endsSoon) Err() error {
	defer c.cancel()
	return c.Context.Err()
}

// The other peers have shown all while the bridge was finding out why one had not answered.
func TestACallThatIsNoLongerNeededWarnsOfNothing(t *testing.T) {
	b := &Bridge{table: routing.NewTable(0, history.ByAddress), vitals: &vitals{}, logLimiter: logLimiter{logger: slog.New(slog.DiscardHandler)}}
	b.placer = newPlacer(b)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	if b.askAgain(endsSoon{ctx, cancel}, func() bool { return false }); b.vitals.stuck != (shortage{}) {
		t.Errorf("it says %+v", b.vitals.stuck)
	}
}
