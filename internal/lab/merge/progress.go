package merge

import (
	"errors"
	"fmt"
	"time"

	"github.com/larchain/tracewell/internal/lab/record"
)

const (
	// A load's rate is taken over the last rateSpan, and compared with longestLoad, which is what the full test allows.
	rateSpan    = time.Minute
	longestLoad = 20 * time.Minute
)

// A level is how far a load had come at some time, in thousandths.
type level struct {
	at      record.MS
	bundles int
}

// Progress says in one line how the machine stands, given its [Failure]. The
// last twenty characters tell what matters most, for when many lines are cut short.
func (r *Record) Progress(now time.Time, failure error) string {
	var (
		state = record.Joining
		since record.MS
		pulse record.Pulse
		load  []level
	)
	for _, e := range r.Entries {
		switch {
		case e.Milestone != nil && (state != record.Running || *e.Milestone == record.Settling || *e.Milestone == record.Swept):
			if state, since = *e.Milestone, e.At; state == record.Publishing {
				load = []level{{at: e.At}}
			}
		case e.Pulse != nil:
			pulse, load = *e.Pulse, append(load, level{e.At, e.Pulse.Bundles})
		}
	}
	at, peers := record.Millis(now.Sub(time.UnixMilli(r.Machine.Zero))), int64(max(pulse.Serving, 1))
	line := fmt.Sprintf("%s %.0f s: lab %d MB, peers %d MB; %d cut off; %d items a peer, %d repaired a second; ",
		state, (at-since)/1000, pulse.OwnMB, pulse.PeersMB, pulse.CutOff, pulse.Items/peers, 1000*pulse.Repaired/max(pulse.Span, 1)/peers)
	switch {
	case errors.Is(failure, ErrKilled):
		return line + fmt.Sprintf("KILLED at %d MB", pulse.OwnMB)
	case failure != nil:
		return line + "STOPPED"
	}
	switch state {
	case record.Joining, record.Started, record.Joined, record.Ready:
		return line + fmt.Sprintf("%s, knows %d", state, pulse.Known/peers)
	case record.Publishing:
		return line + fmt.Sprintf("%d bundles stored, %d%%, %s", len(r.Stored[storedBlock]), pulse.Bundles/10, r.outlook(load, at))
	case record.Published:
		return line + "published"
	case record.Mirroring, record.Mirrored:
		return line + fmt.Sprintf("%d mirrors, %d due", pulse.Mirrors, pulse.MirrorsDue)
	}
	return line + fmt.Sprintf("%d answered, %d refused", len(r.Digests)/digestBytes, r.Refused)
}

// outlook says whether a load is fast enough. It goes by the present time, so a machine whose pulses have ceased has stalled too.
func (r *Record) outlook(load []level, now record.MS) string {
	from, last := load[0], load[len(load)-1]
	for _, l := range load {
		if now-l.at >= record.Millis(rateSpan) {
			from = l
		}
	}
	spans := float64(record.Millis(longestLoad) / (now - from.at))
	switch {
	case r.placed() != never:
		return "last copies"
	case last.bundles > from.bundles && spans*float64(last.bundles-from.bundles) >= float64(1000-last.bundles):
		return "moving"
	case now-from.at < record.Millis(rateSpan):
		return "starting"
	}
	return "STALLED"
}
