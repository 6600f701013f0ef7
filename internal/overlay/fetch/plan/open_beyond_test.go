//go:build open

package plan_test

import "testing"

func TestOwnersThatSeemOverloadedHideNoCopyBeyondThem(t *testing.T) {
	for does, liars := range map[behaviour]int{refuses: 1, reneges: 3, stalls: 3, drips: 3} {
		t.Run(does.String(), func(t *testing.T) {
			findsAmong(t, func(w *world) {
				lastCopyBeyond(w)
				for _, n := range w.members[:liars] {
					n.does, n.rtt = does, n.rtt+late
				}
			})
		})
	}
}
