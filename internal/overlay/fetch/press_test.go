package fetch

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
)

func TestARescueWaitsOnlyBehindAPullThatIsBrisk(t *testing.T) {
	const blobs = 200
	blob := item.NewBlob(make([]byte, item.MaxBlobSize))
	for each, want := range map[time.Duration]time.Duration{100 * time.Millisecond: blobs * 100 * time.Millisecond, time.Second: fastInterval} {
		synctest.Test(t, func(t *testing.T) {
			large, began := NewLarge(), time.Now()
			first, second := Turn{Of: large}, Turn{Of: large}
			if err := first.Press(t.Context()); err != nil || time.Since(began) > 0 {
				t.Fatalf("the first rescue began after %v: %v", time.Since(began), err)
			}
			go func() {
				defer first.End()
				p := &pull{}
				for range blobs {
					time.Sleep(each)
					large.overlap.add(p, blob)
				}
			}()
			if err := second.Press(t.Context()); err != nil || time.Since(began) != want {
				t.Errorf("with a blob every %v, the second began after %v: %v", each, time.Since(began), err)
			}
			second.End()
			time.Sleep(time.Hour)
			if third := (Turn{Of: large}); !third.Try() {
				t.Error("a turn has been kept")
			}
		})
	}
}
