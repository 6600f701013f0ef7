package report

import (
	"net/netip"

	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/lab/workload"
)

// Index covers the requests that go through the index. Its fields are nil if the workload has none.
type Index struct {
	State   *IndexQueries `json:"state,omitempty"`
	Call    *IndexQueries `json:"call,omitempty"`
	History *IndexQueries `json:"history,omitempty"`
	// ShortHistory has those of the histories that were refused, or have at most shortHistory transactions.
	ShortHistory *IndexQueries `json:"short_history,omitempty"`
	// Calls has the calls by the function that they name.
	Calls map[string]*IndexQueries `json:"calls_by_selector,omitempty"`
	Pages *record.IndexCopies      `json:"index,omitempty"`
	// FalseAnswers counts the hints, rows, pieces and guesses that clients took from liars, and FalseDropped
	// those whose sender that client dropped, then or later. A denial or a wrong guess proves nothing.
	FalseAnswers int `json:"false_answers,omitempty"`
	FalseDropped int `json:"false_answers_dropped,omitempty"`
	// FalsePieces counts those false answers that are invalid proofs, and PiecesDropped those whose sender was dropped.
	FalsePieces   int `json:"false_pieces,omitempty"`
	PiecesDropped int `json:"false_pieces_dropped,omitempty"`
}

const shortHistory = 100

// IndexQueries is the requests of one kind. The times and sizes leave out the warm-up, and each client's first request.
type IndexQueries struct {
	Group
	// KBMean is the replies to the request's own calls. SocketKBMean is all that reached the client meanwhile:
	// packets' headers, the audit that follows, and any other request that was under way.
	KBMean       Figure `json:"kb_mean"`
	SocketKBMean Figure `json:"socket_kb_mean"`
	CallsMean    Figure `json:"calls_mean"`
}

// A pair is a client and a peer.
type pair [2]netip.AddrPort

func (h *history) index(stored outcomes) Index {
	by := func(by workload.By) outcomes { return stored.where(func(o outcome) bool { return o.By == by }) }
	x := Index{State: h.indexQueries(by(workload.ByState)), Call: h.indexQueries(by(workload.ByCall)), Calls: map[string]*IndexQueries{}, Pages: h.pages}
	x.History = h.indexQueries(by(workload.ByHistory))
	x.ShortHistory = h.indexQueries(by(workload.ByHistory).where(func(o outcome) bool { return o.Entries <= shortHistory }))
	calls := map[string]outcomes{}
	for _, o := range by(workload.ByCall) {
		calls["0x"+o.Selector] = append(calls["0x"+o.Selector], o)
	}
	for selector, same := range calls {
		x.Calls[selector] = h.indexQueries(same)
	}
	for _, p := range h.falseAnswers {
		x.FalseAnswers, x.FalseDropped = x.FalseAnswers+1, x.FalseDropped+count(h.bans[p])
	}
	for _, p := range h.falsePieces {
		x.FalsePieces, x.PiecesDropped = x.FalsePieces+1, x.PiecesDropped+count(h.bans[p])
	}
	return x
}

func (h *history) indexQueries(all outcomes) *IndexQueries {
	if len(all) == 0 {
		return nil
	}
	warm := all.where(func(o outcome) bool { return !o.First && o.Due >= h.warmFrom() })
	e := &IndexQueries{Group: Group{len(all), len(all.where(outcome.refused)), warm.percentile(0.5), warm.percentile(0.99)}}
	for _, o := range warm {
		e.KBMean += Figure(o.Spent.Bytes) / 1000
		e.SocketKBMean += Figure(o.Cost.ArrivedBytes) / 1000
		e.CallsMean += Figure(o.Spent.Asked)
	}
	n := Figure(len(warm))
	e.KBMean, e.SocketKBMean, e.CallsMean = e.KBMean/n, e.SocketKBMean/n, e.CallsMean/n
	return e
}

func (x Index) summarize(row func(name, format string, args ...any)) {
	for _, e := range []struct {
		name string
		*IndexQueries
	}{{"state", x.State}, {"calls", x.Call}, {"histories", x.History}, {"short ones", x.ShortHistory}} {
		if e.IndexQueries != nil {
			row(e.name, "p50 %.0f ms, p99 %.0f ms; %.1f KB in %.1f calls (%d requests, %d refused)", e.P50MS, e.P99MS, e.KBMean, e.CallsMean, e.Requests, e.Refused)
		}
	}
	if x.Pages != nil {
		row("index", "%d pages and tiles, fewest copies %d; %d false answers, %d from peers that were dropped", x.Pages.Items, x.Pages.Fewest, x.FalseAnswers, x.FalseDropped)
	}
}
