package bridge

import (
	"time"

	"github.com/larchain/tracewell/internal/replica/admit"
)

// A backfill sends a lot to further hosts when its own are late or busy. If most are, that would only make
// them later. So stand-ins are paid for by receipts, as gRPC's retries are by calls that succeed.
const (
	// standInShare is how many bytes must be signed for, to earn one for a stand-in.
	standInShare = 8
	// maxStandIns is the bytes that may be saved up, and that a bridge starts with: a first wave's worth.
	maxStandIns = minWave
	// standInTrickle, in bytes a second, is earned by waiting. So hosts that stay busy only delay a lot.
	standInTrickle = admit.BatchBytes / 30
)

// standIns is the bytes that a backfill has spent on stand-ins, and not yet earned. The zero value has the most saved up.
type standIns struct {
	spent int
	at    time.Time // of the last trickle
}

func (s *standIns) earn(bytes int) { s.spent = max(s.spent-bytes, 0) }

func (s *standIns) trickle(now time.Time) {
	s.earn(int(min(now.Sub(s.at), time.Minute).Seconds() * standInTrickle))
	s.at = now
}

// spend reports whether there is anything left, and if so takes some bytes, which may be more.
func (s *standIns) spend(bytes int) bool {
	left := s.spent < maxStandIns
	if left {
		s.spent += bytes
	}
	return left
}
