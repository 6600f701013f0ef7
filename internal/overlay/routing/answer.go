package routing

import (
	"slices"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// Answer answers a request for the nearest peers, for a slice or for its changes. self is the entry of the table's owner, or zero if it is in no table.
func (t *Table) Answer(req transport.Request, self hint.Entry) transport.Response {
	work := spareScratch.Get().(*scratch)
	defer spareScratch.Put(work)
	var entries []hint.Entry
	if q, err := wire.DecodeNearest(req.Body); err == nil {
		entries = t.EntriesAround(q.Point, q.Count)
	} else if s, err := wire.DecodeSlice(req.Body); err == nil {
		if !req.Proved && entrySize*t.Len()>>min(s.Bits, 32) > req.Room {
			return transport.Response{NeedProof: true}
		}
		entries = t.entriesWith(work, self, s)
	} else if c, err := wire.DecodeChanges(req.Body); err == nil {
		if !req.Proved && t.Len()>>min(c.Bits, 32) > req.Room { // a forged request would be much work for nobody
			return transport.Response{NeedProof: true}
		}
		return transport.Response{Body: c.Reply(t.entriesWith(work, self, c.Slice)), Class: transport.Urgent}
	} else {
		return transport.Response{}
	}
	return transport.Response{Body: wire.AppendEntries(nil, entries), Class: transport.Urgent}
}

// entriesWith returns a slice's entries and the owner's. The owner's goes where it spares the caller a sort.
func (t *Table) entriesWith(work *scratch, self hint.Entry, s wire.Slice) []hint.Entry {
	if work.slice = t.appendIn(work.slice[:0], s); self.ID != 0 && s.Contains(self.ID) {
		at, _ := slices.BinarySearchFunc(work.slice, self, byID)
		work.slice = slices.Insert(work.slice, at, self)
	}
	return work.slice
}
