package placement

import (
	"math"
	"time"

	"github.com/larchain/tracewell/internal/item"
)

// sizeHalfLife is how slowly a network is believed to shrink.
const sizeHalfLife = 2 * time.Hour

// A Size estimates the number of peers. It rises at once and falls slowly,
// because a smaller network has a wider [Radius]: the small side of a
// partition would otherwise copy all that it can reach.
type Size struct {
	peak int
	at   time.Time
}

// Observe notes how many peers are known now, and returns the estimate.
func (s *Size) Observe(peers int, now time.Time) int {
	remembered := int(math.Round(float64(s.peak) * math.Exp2(-float64(now.Sub(s.at))/float64(sizeHalfLife))))
	if peers >= remembered {
		s.peak, s.at = peers, now
	}
	return max(peers, remembered)
}

// CopiesWhileCutOff returns how many copies a peer aims for when most of the
// network has been silent for so long. It is probably on the small side of a
// partition, where full repair would multiply what everyone holds. But the
// others may be dead, so it makes lone copies safe at once. Once two minutes
// have ruled out a short outage, it adds a copy each minute.
func CopiesWhileCutOff(silent time.Duration, copies int) int {
	return min(copies, max(2, 1+int(silent/time.Minute)))
}

// LongestPatience bounds [Patience].
const LongestPatience = 45 * time.Second

// Patience returns how long to wait for a holder that may come back, before a
// shard of some size is copied in its place. It grows with the copies that are
// left, and with the work that a false alarm would waste. A last copy waits for nothing.
func Patience(left int, size int64) time.Duration {
	const (
		least, most  = 15 * time.Second, LongestPatience
		bytesASecond = 128 << 10
	)
	full := least + min(time.Duration(size/bytesASecond), (most-least)/time.Second)*time.Second
	return full * time.Duration(min(max(left, 1), item.Copies-1)-1) / (item.Copies - 2)
}
