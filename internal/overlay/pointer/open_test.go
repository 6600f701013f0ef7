//go:build open

package pointer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
)

func TestPointersAreSoonBackAfterTheirKeepersRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, 1000, nil)
		shard := s.opposite()
		if s.change(24*time.Hour, func() { s.shards = []item.Shard{shard} }); !s.known(shard) {
			t.Fatal("the holder was never known")
		}
		if s.change(4*time.Minute, func() { clear(s.keepers) }); !s.known(shard) {
			t.Error("four minutes after the restart, no keeper knows the only holder")
		}
	})
}
