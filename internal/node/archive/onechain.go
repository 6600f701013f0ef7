package archive

import (
	"context"
	"sync"

	"github.com/larchain/tracewell/internal/api/query"
)

var errReorg = query.Refuse(query.Unavailable, "a reorg has replaced a block of the answer; ask again")

// A reading is the blocks that one question has read. A block names all before it, and none that is replaced comes back.
// So all are of one chain if the highest is still in place whenever another is read.
type reading struct {
	mu      sync.Mutex
	highest *record
	broken  bool
}

type readingKey struct{}

// OnOneChain calls answer until all that it has read is of one chain. So a hash that it has turned into a position
// is still at that position when it is read, and a range has no blocks from both sides of a reorg.
func (c *chain) OnOneChain(ctx context.Context, answer func(context.Context) (any, error)) (any, error) {
	for {
		v := new(reading)
		result, err := answer(context.WithValue(ctx, readingKey{}, v))
		v.mu.Lock()
		broken := v.broken
		v.mu.Unlock()
		if !broken {
			return result, err
		} else if ctx.Err() != nil {
			return nil, errReorg
		}
	}
}

// see is find for a question, which may have a reading. The caller holds the lock.
func (c *chain) see(ctx context.Context, block uint64) (*record, error) {
	v, ok := ctx.Value(readingKey{}).(*reading)
	if !ok {
		return c.find(block)
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.highest != nil && !c.has(v.highest) {
		v.broken = true
		return nil, errReorg
	}
	r, err := c.find(block)
	if err == nil && (v.highest == nil || block > v.highest.header.Number) {
		v.highest = r
	}
	return r, err
}

// has reports whether a block is still in the chain. The caller holds the lock.
func (c *chain) has(r *record) bool {
	now, _ := c.find(r.header.Number)
	return now == r
}
