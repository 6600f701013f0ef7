//go:build open

package gateway_test

import (
	"testing"
	"testing/synctest"

	"github.com/larchain/tracewell/internal/larchain/archive/heavy"
)

// An archive node's replays take from the same budget as its answers. About one run in six fails.
func TestPausedReadersOfAnArchiveNodeHoldNobodyUp(t *testing.T) {
	for range 30 {
		synctest.Test(t, func(t *testing.T) {
			a, tx := heavyArchive(t, heavy.LongInputs)
			askPastPausedReaders(t, oneCoreGateway(a, 64<<20), tx)
		})
	}
}
