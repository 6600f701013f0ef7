package budget

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestThoseWhomASlowDoorCannotReachAreRefusedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(1, 64<<20)
		for range leastInside {
			b.inside[new(Task)] = true
		}
		b.inDoor[new(Task)] = true // and never finds that the runtime keeps up
		b.lag, b.laggedAt = time.Second, time.Now().Add(time.Hour)
		for range 3000 {
			go func() {
				_, task := b.Start(t.Context(), "host", time.Now().Add(8*time.Second))
				defer task.End()
				_ = task.Enter()
			}()
			time.Sleep(3 * time.Millisecond)
		}
		if waiting := b.Load().Waiting; waiting < leastInside || waiting > 200 {
			t.Errorf("%d are waiting", waiting)
		}
	})
}
