package main

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/larchain/tracewell/internal/lab"
	"github.com/larchain/tracewell/internal/lab/report"
)

// summary prints a run's latency, and what peers sent to clients.
func summary(name, run string) {
	history := must(os.Open(filepath.Join(run, lab.HistoryFile)))
	defer history.Close()
	r := must(report.Compute(history))
	fmt.Printf("%s: %d warm requests, p50 %.0f ms, p99 %.0f ms; first p99 %.0f ms; %d refused; a peer sent clients %.0f kbit/s; %d promises broken\n",
		name, r.Warm, r.P50MS, r.P99MS, r.FirstP99MS, r.RefusedStored, r.ServedKbit, len(r.Broken))
}
