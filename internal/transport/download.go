package transport

import (
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// A downloadCap keeps replies under a speed. A piece is paid for when it is
// pulled. What comes unpulled, such as a short reply, a spare or a repeat, is
// paid for on arrival, and so holds back later pulls.
type downloadCap struct {
	mu      sync.Mutex
	limiter *rate.Limiter
	prepaid int // bytes pulled that have not come
}

// newDownloadCap returns nil for no cap.
func newDownloadCap(bytesPerSecond int) *downloadCap {
	if bytesPerSecond <= 0 {
		return nil
	}
	return &downloadCap{limiter: newLimiter(bytesPerSecond)}
}

// allow returns how many pieces, from least to most, may be pulled now.
func (c *downloadCap) allow(now time.Time, least, most int) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := max(least, min(most, int(c.limiter.TokensAt(now))/MaxDatagram))
	c.limiter.ReserveN(now, n*MaxDatagram)
	c.prepaid = min(c.prepaid+n*MaxDatagram, maxWindow*MaxDatagram)
	return n
}

// arrived counts a packet of a reply. The debt is bounded, so that packets
// which nobody asked for cannot stop the pulls for long.
func (c *downloadCap) arrived(now time.Time, size int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	covered := min(size, c.prepaid)
	if c.prepaid -= covered; c.limiter.TokensAt(now) > -2*float64(c.limiter.Burst()) {
		c.limiter.ReserveN(now, size-covered)
	}
}
