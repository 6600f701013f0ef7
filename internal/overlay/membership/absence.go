package membership

import (
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

// spans reports whether some peers were still there after an absence began, and a quorum of them may have gone
// before it ended. They can then have stored items that the absent peer has had nobody to copy from.
func spans(a wire.Absence, gone []wire.Stay) bool {
	within, outlasted := 0, false
	for _, s := range gone {
		if s.Gone.After(a.From) && s.Heard.Before(a.Until) {
			within, outlasted = within+1, outlasted || s.Heard.After(a.From)
		}
	}
	return outlasted && within >= item.Quorum
}

// graver returns which of a peer's absences to keep: the one that spans an outage if only one does, or else the later.
func (d departures) graver(a, b wire.Absence) wire.Absence {
	if a.From.After(b.From) {
		a, b = b, a
	}
	matters := func(away wire.Absence) bool {
		return slices.ContainsFunc(d.outages(), func(run []wire.Stay) bool { return spans(away, run) })
	}
	if !a.From.IsZero() && matters(a) && !matters(b) {
		return a
	}
	return b
}

// onReturn returns the absence to keep for a peer that answers again after its stay has ended.
func (d departures) onReturn(s wire.Stay) wire.Absence {
	if !s.Gone.After(s.Heard) { // nobody missed it: it was this peer that stopped
		return s.Away
	}
	return d.graver(s.Away, wire.Absence{From: s.Gone, Until: time.Now()})
}
