package census

import (
	"context"
	"net/netip"
	"sync/atomic"

	"github.com/larchain/tracewell/internal/overlay/logsync"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
)

// Freshness says whether a peer's history has been as long as a bridge's since the process started. No disk can show its own
// rollback, so until then the peer may be running on an old copy of its folder. It is safe for concurrent use.
type Freshness struct {
	log *history.Log
	// least is the smallest history that a bridge has shown, or zero. The smallest counts, so that nobody can undo a confirmation.
	least   atomic.Uint64
	bridges chan netip.AddrPort
}

// NewFreshness returns the freshness of a peer that has just started. Call Run.
func NewFreshness(log *history.Log) *Freshness {
	return &Freshness{log: log, bridges: make(chan netip.AddrPort, 1)}
}

// OfferedBy notes that a bridge is at an address, which must have been proved. It does not block.
func (f *Freshness) OfferedBy(bridge netip.AddrPort) {
	select {
	case f.bridges <- bridge:
	default:
	}
}

// Run asks bridges that make offers for their checkpoint, until one has given it or ctx ends.
func (f *Freshness) Run(ctx context.Context, c routing.Caller) {
	for !f.confirmed() {
		select {
		case <-ctx.Done():
			return
		case bridge := <-f.bridges:
			call, cancel := context.WithTimeout(ctx, helloTimeout)
			anchor, err := logsync.Newest(call, c, transport.Contact{Addr: bridge}, f.log.Anchor())
			if cancel(); err == nil {
				f.heard(anchor.Size())
				return
			}
		}
	}
}

// heard notes the size of a bridge's history. Zero says nothing.
func (f *Freshness) heard(size uint64) {
	for least := f.least.Load(); size > 0 && (least == 0 || size < least); least = f.least.Load() {
		f.least.CompareAndSwap(least, size)
	}
}

func (f *Freshness) confirmed() bool {
	least := f.least.Load()
	return least > 0 && f.log.Size() >= least
}
