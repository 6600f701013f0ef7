package sim

import (
	"testing"
	"time"
)

func TestAStaggeredRestartOfAllCopiesNothing(t *testing.T) {
	each(t, 4, options{peers: 22, shardBits: 7, bundleSize: 20_000}, func(t *testing.T, w *world) {
		for i, n := range w.nodes {
			n.restart(time.Second + time.Duration(i)*38*time.Second/22)
		}
		before := w.pulled
		if w.run(3 * time.Minute); w.pulled > before {
			t.Errorf("%d bytes were copied", w.pulled-before)
		}
	})
}
