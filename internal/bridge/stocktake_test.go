package bridge

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestABridgeWaitsForLastCopiesOnlyWhileTheyComeQuickly(t *testing.T) {
	const lasting = 10 * time.Minute
	for pace, want := range map[int64]time.Duration{0: settleTime, thinLine / 2: settleTime, 2 * thinLine: lasting} {
		synctest.Test(t, func(t *testing.T) {
			b, began := &Bridge{journal: &journal{stored: make(chan struct{})}, placer: &placer{}}, time.Now()
			close(b.journal.stored)
			go func() {
				for range lasting / time.Second {
					b.placer.signedBytes.Add(pace)
					time.Sleep(time.Second)
				}
			}()
			if err := b.awaitEnd(t.Context()); err != nil || time.Since(began) < want || time.Since(began) > want+settleTime/2 {
				t.Errorf("at %d bytes a second it has ended after %v, with %v", pace, time.Since(began), err)
			}
			time.Sleep(lasting)
		})
	}
}
