//go:build open

package fetch_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
)

// The control has half as much again, and so has its blobs named. See journal/bug-tries-with-middling-code.md.
func TestTriesAddUpForAMiddlingAmountOfCode(t *testing.T) {
	for name, contracts := range map[string]int{"control": 130, "middling": 82} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const most = 14 // tries of 10 s, where the line needs 16 s for the smaller item
				w := heldBy(t, clientLine(netsim.Mbit, 300*time.Millisecond, 40*time.Millisecond), 8, codeItem(noiseBlobs(contracts, 24<<10)))
				c := w.client()
				for try := 1; try <= most; try++ {
					if w.get(c, 0, 0) == nil {
						t.Logf("it took %d tries", try)
						return
					}
				}
				t.Errorf("%d tries did not bring it", most)
			})
		})
	}
}
