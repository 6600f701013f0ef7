//go:build open

package sim

import (
	"testing"

	"github.com/larchain/tracewell/internal/proof/item"
)

func TestHeavyShardsNeedLineTimeOnlyForLastCopies(t *testing.T) {
	each(t, 0, heavyShards, func(t *testing.T, w *world) {
		survivor, _ := w.strand(w.target())
		survivor.speed = 10e6 / 8
		w.excuseAll(w.lineTime())
		w.await(t, item.Quorum, rescueTime+w.lineTime())
	}, lateSeeds...)
}

func TestTricklersAddNoTimeToARescue(t *testing.T) { rescueAmongTricklers(t, 0) }
