package peer

import (
	"sync/atomic"

	"github.com/larchain/tracewell/internal/overlay/host"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/repair"
)

// A bulkWatch is the store that bridges write to. It tells the process while a backfill's writes keep coming.
type bulkWatch struct {
	*repair.Service
	written atomic.Bool // since the last call of review
}

func (w *bulkWatch) Put(items []item.Verified) error {
	err := w.Service.Put(items)
	if err == nil && len(items) > 0 && w.Backfilling() {
		w.written.Store(true)
		host.SetBulk(true)
	}
	return err
}

// review ends a spell of bulk work, unless there has been a write since the last review.
func (w *bulkWatch) review() {
	if !w.written.Swap(false) {
		host.SetBulk(false)
	}
}
