package placement

import (
	"math"
	"time"
)

// sizeHalfLife is how slowly a network is believed to shrink. It outlasts most partitions.
const sizeHalfLife = 2 * time.Hour

// A Size estimates the number of peers. It rises at once and falls slowly,
// because a smaller network has a wider [routing.Radius]: the small side of a
// partition would otherwise copy all that it can reach.
type Size struct {
	peak int
	at   time.Duration
}

// Observe notes how many peers are known at a time on any clock, and returns the estimate.
func (s *Size) Observe(peers int, now time.Duration) int {
	remembered := int(math.Round(float64(s.peak) * math.Exp2(-float64(now-s.at)/float64(sizeHalfLife))))
	if peers >= remembered {
		s.peak, s.at = peers, now
	}
	return max(peers, remembered)
}
