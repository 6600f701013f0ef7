package admit

import (
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// pullBytes bounds the reply to a pull, unless that is a single item.
const pullBytes = 512 << 10

// itemOverhead is the most that an item takes in a reply, beside its parts.
const itemOverhead = 64 + history.StubSize

// Size returns at least the bytes that a record takes in the reply to a pull.
func Size(rec *item.Record) int {
	_, parts := wire.Read{}.Sizes(rec.Parts)
	return itemOverhead + parts + 2*len(rec.Parts)
}
