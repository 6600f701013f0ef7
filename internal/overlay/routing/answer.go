package routing

import (
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// Answer answers a request for the nearest peers, for a slice or for its changes. self is the entry of the table's owner, or zero if it is in no table.
func (t *Table) Answer(req transport.Request, self hint.Entry) transport.Response {
	var entries []hint.Entry
	if q, err := wire.DecodeNearest(req.Body); err == nil {
		entries = t.EntriesAround(q.Point, q.Count)
	} else if s, err := wire.DecodeSlice(req.Body); err == nil {
		if !req.Proved && entrySize*t.Len()>>min(s.Bits, 32) > req.Room {
			return transport.Response{NeedProof: true}
		}
		entries = t.entriesWith(self, s)
	} else if c, err := wire.DecodeChanges(req.Body); err == nil {
		if !req.Proved && t.Len()>>min(c.Bits, 32) > req.Room { // a forged request would be much work for nobody
			return transport.Response{NeedProof: true}
		}
		return transport.Response{Body: c.Reply(t.entriesWith(self, c.Slice)), Class: transport.Urgent}
	} else {
		return transport.Response{}
	}
	return transport.Response{Body: wire.AppendEntries(nil, entries), Class: transport.Urgent}
}

func (t *Table) entriesWith(self hint.Entry, s wire.Slice) []hint.Entry {
	entries := t.EntriesIn(s)
	if self.ID != 0 && s.Contains(self.ID) {
		entries = append(entries, self)
	}
	return entries
}
