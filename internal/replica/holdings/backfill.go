package holdings

import "time"

// A backfill is over after a pause twice as long as it has lasted, within these bounds. Busy machines have paused for a minute.
const (
	ShortestPause = 15 * time.Second
	longestPause  = 90 * time.Second
)

// A Backfill is the latest run of writes in which bridges have stored old items on a peer.
// Anyone may be a bridge, and one may die, so no message can say when it ends.
type Backfill struct{ began, wroteAt time.Time }

// Wrote notes a write.
func (b *Backfill) Wrote(now time.Time) {
	if now.Sub(b.wroteAt) > longestPause {
		b.began = now
	}
	b.wroteAt = now
}

// Ends returns when the backfill is taken to be over, unless more is written.
func (b *Backfill) Ends() time.Time {
	return b.wroteAt.Add(min(max(2*b.wroteAt.Sub(b.began), ShortestPause), longestPause))
}
