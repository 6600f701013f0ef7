package routing

import (
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// Answer answers a request for the nearest peers or for a slice. self is the entry of the table's owner, or zero if it is in no table.
func (t *Table) Answer(req transport.Request, self hint.Entry) transport.Response {
	var entries []hint.Entry
	if q, err := wire.DecodeNearest(req.Body); err == nil {
		entries = t.EntriesAround(q.Point, q.Count)
	} else if s, err := wire.DecodeSlice(req.Body); err == nil {
		if !req.Proved && entrySize*t.Len()>>min(s.Bits, 32) > req.Room {
			return transport.Response{NeedProof: true}
		}
		entries = t.EntriesIn(s)
		if self.ID != 0 && s.Contains(self.ID) {
			entries = append(entries, self)
		}
	} else {
		return transport.Response{}
	}
	return transport.Response{Body: wire.AppendEntries(nil, entries), Class: transport.Urgent}
}
