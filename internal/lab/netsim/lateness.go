package netsim

import (
	"math/bits"
	"time"
)

// Lateness counts packets by how long after their tick they moved. Element i
// counts those that were less than 2^i ms late; the last takes all the rest.
type Lateness [12]uint64

func (l *Lateness) observe(late time.Duration, packets int) {
	l[min(bits.Len64(uint64(late.Milliseconds())), len(l)-1)] += uint64(packets)
}

// Add counts the packets of other as well.
func (l *Lateness) Add(other Lateness) {
	for i, n := range other {
		l[i] += n
	}
}

// Within returns a bound on the lateness of the given share of packets.
func (l *Lateness) Within(share float64) time.Duration {
	var total, seen uint64
	for _, n := range l {
		total += n
	}
	for i, n := range l {
		if seen += n; float64(seen) >= share*float64(total) {
			return time.Millisecond << i
		}
	}
	return time.Millisecond << len(l)
}

// TakeLateness returns the most by which this process has been behind the
// model with any packet of the socket's, since it was last called.
func (c *Conn) TakeLateness() time.Duration { return time.Duration(c.latest.Swap(0)) }

func (c *Conn) noteLateness(late time.Duration) {
	for most := c.latest.Load(); int64(late) > most && !c.latest.CompareAndSwap(most, int64(late)); {
		most = c.latest.Load()
	}
}
