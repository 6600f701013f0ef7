package fetch

import (
	"sync/atomic"
	"time"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

// longFetch bytes are more than most whole blocks have.
const longFetch = 2 * transport.FirstFlight

// A due orders long fetches on a full line, by when each would end if it were alone on a usual one. It is safe for concurrent use.
type due struct{ at atomic.Pointer[time.Time] }

func (r *run) setDue() {
	size := min(r.planner.Size(), transport.MaxReply)
	if size <= longFetch {
		if size > 0 {
			r.due.at.Store(nil)
		}
		return
	}
	at, left := r.start.Add(time.Duration(size)*time.Second/hint.UsualSpeed), size-r.timing.Bytes
	for _, c := range r.calls {
		left -= c.stream.Progress().Received
	}
	// In a queue that lasts, the oldest is always about to run out of time. So one goes last
	// once the rest would have to come faster than the whole would in three quarters of its time.
	if end := r.want.Deadline; !end.IsZero() && float64(left)/float64(size) > 4./3*time.Until(end).Seconds()/end.Sub(r.start).Seconds() {
		at = at.Add(time.Hour)
	}
	r.due.at.Store(&at)
}

// get is a [transport.Ask.Due].
func (d *due) get() time.Time {
	if at := d.at.Load(); at != nil {
		return *at
	}
	return time.Time{}
}
