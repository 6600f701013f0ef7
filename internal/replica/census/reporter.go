package census

import (
	"context"
	"encoding/binary"
	"sync/atomic"
	"time"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/storage/disk"
)

const (
	// quietFile has the size of the history, the Unix time at which it was reached, a byte of 1, and the CRC-32 of those.
	// A file without that byte may be any time behind.
	quietFile = "quiet"
	// saveQuietAfter spares a growing chain a write for each block.
	saveQuietAfter = 30 * time.Second
	// saveGrowthAfter is how far the file may fall behind a chain that never pauses for so long.
	saveGrowthAfter = 5 * time.Minute
)

// A Reporter tells a peer's [Vitals] to whoever takes a census. Route
// [TypeVitals] to it, and call Run. It is safe for concurrent use.
type Reporter struct {
	log     *history.Log
	folder  disk.FS
	free    func() int64
	visited func() bool
	fresh   *Freshness
	last    atomic.Pointer[growth]
}

// A growth is when the history reached a size.
type growth struct {
	size uint64
	at   time.Time
}

func (g growth) encode() []byte {
	return codec.Seal(append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, g.size), uint64(g.at.Unix())), 1))
}

// NewReporter returns a reporter that goes on from what the folder has.
func NewReporter(log *history.Log, folder disk.FS, fresh *Freshness, free func() int64, visited func() bool) *Reporter {
	r := &Reporter{log: log, folder: folder, free: free, visited: visited, fresh: fresh}
	_ = folder.Remove("birth") // an earlier release left it
	last := growth{log.Size(), time.Now()}
	if saved, err := disk.ReadFile(folder, quietFile); err == nil {
		in := codec.Unseal(saved)
		g := growth{in.Uint64(), time.Unix(int64(in.Uint64()), 0)}
		if g.size < last.size && in.Len() > 0 {
			g = growth{last.size, g.at.Add(saveGrowthAfter)}
		}
		if in.Err() == nil && g.size >= last.size && g.at.Before(last.at) {
			last = g
		}
	}
	r.last.Store(&last)
	return r
}

// Run notes when the log grows, until ctx ends. A folder that takes no writes is reported by the store.
func (r *Reporter) Run(ctx context.Context) {
	for saved := new(growth); ; {
		grown := r.log.Grown()
		if size := r.log.Size(); size > r.last.Load().size {
			r.last.Store(&growth{size, time.Now()})
			if time.Since(saved.at) > saveGrowthAfter {
				saved = r.save()
			}
		}
		var due <-chan time.Time
		if *saved != *r.last.Load() {
			due = time.After(saveQuietAfter)
		}
		select {
		case <-grown:
		case <-due:
			saved = r.save()
		case <-ctx.Done():
			return
		}
	}
}

// save writes the last growth, and returns it. If that fails, it leaves out the size.
func (r *Reporter) save() *growth {
	g := r.last.Load()
	if disk.Replace(r.folder, quietFile, g.encode()) != nil {
		return &growth{at: g.at}
	}
	return g
}

// Serve implements [transport.Handler].
func (r *Reporter) Serve(_ context.Context, req transport.Request) transport.Response {
	r.fresh.heard(wire.OpenRequest(req.Body, TypeVitals).Uvarint())
	v := Vitals{Quiet: max(time.Since(r.last.Load().at), 0), Free: r.free(), Visited: r.visited(), Unprovable: r.log.Unprovable()}
	v.Restarted = !r.fresh.confirmed()
	return transport.Response{Body: v.Encode(), Class: transport.Urgent}
}
