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

// set takes the fetch's start and its size, which is zero while that is unknown.
func (d *due) set(start time.Time, size int) {
	if size > longFetch {
		d.at.Store(new(start.Add(time.Duration(min(size, transport.MaxReply)) * time.Second / hint.UsualSpeed)))
	} else if size > 0 {
		d.at.Store(nil)
	}
}

// get is a [transport.Ask.Due].
func (d *due) get() time.Time {
	if at := d.at.Load(); at != nil {
		return *at
	}
	return time.Time{}
}
