package transport

import (
	"slices"
	"time"
)

const (
	// speedSample is the fewest pieces whose arrival tells a speed.
	speedSample = 24
	// sampleTime is long beside the batches in which a kernel hands packets over, and short beside a usual reply.
	sampleTime = 10 * time.Millisecond
)

// A speedometer finds the speed of a line from the arrival of full pieces. A pause
// or a slow sender only lowers a sample, so the best of the last few is the line's.
type speedometer struct {
	best, latest int // in bytes a second; zero until there is a sample
	sample       Progress
	speeds       [16]int
	samples      int
}

// add takes a piece into a sample that spans some time at least.
func (m *speedometer) add(now time.Time, span time.Duration) {
	if m.sample.add(dataPayload, now); m.sample.Received <= speedSample*dataPayload || now.Sub(m.sample.First) < span {
		return
	}
	m.latest, m.sample = m.sample.Speed(), Progress{}
	m.speeds[m.samples%len(m.speeds)] = m.latest
	m.samples++
	m.best = slices.Max(m.speeds[:])
}

// pause drops a sample that would span an idle time.
func (m *speedometer) pause() { m.sample = Progress{} }
