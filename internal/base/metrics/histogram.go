package metrics

import (
	"fmt"
	"io"
	"slices"
	"time"
)

// bounds are the buckets' upper ends, in seconds.
var bounds = [...]float64{0.005, 0.025, 0.05, 0.1, 0.15, 0.2, 0.3, 0.5, 0.75, 1, 2, 4, 8}

// A Histogram counts durations. Its zero value is empty.
type Histogram struct {
	counts [len(bounds) + 1]uint64
	sum    time.Duration
}

// Add counts one.
func (h *Histogram) Add(d time.Duration) {
	i, _ := slices.BinarySearch(bounds[:], d.Seconds())
	h.counts[i]++
	h.sum += d
}

func (h Histogram) count() (n uint64) {
	for _, count := range h.counts {
		n += count
	}
	return n
}

// Write writes the series of a [Family] of histograms that has some labels, such as `method="eth_call"`.
func (h Histogram) Write(w io.Writer, name, labels string) {
	var within uint64
	for i, bound := range bounds {
		within += h.counts[i]
		fmt.Fprintf(w, "tracewell_%s_bucket{%s,le=\"%v\"} %d\n", name, labels, bound, within)
	}
	fmt.Fprintf(w, "tracewell_%s_bucket{%s,le=\"+Inf\"} %d\n", name, labels, h.count())
	fmt.Fprintf(w, "tracewell_%s_sum{%s} %v\ntracewell_%[1]s_count{%[2]s} %[4]d\n", name, labels, h.sum.Seconds(), h.count())
}
