package report

import (
	"fmt"
	"io"
	"math"
)

// Summarize writes the main figures and the verdict for a person to read.
func (r *Report) Summarize(w io.Writer) {
	row := func(name, format string, args ...any) {
		fmt.Fprintf(w, "%-11s %s\n", name, fmt.Sprintf(format, args...))
	}
	breakdown := func(name string, b Breakdown) {
		row(name, "%.0f ms: locator %.0f, holders %.0f, first byte %.0f, transfer %.0f, verify %.1f, trace %.1f; %.0f KB",
			b.TotalMS, b.LocatorMS, b.HoldersMS, b.FirstByteMS, b.TransferMS, b.VerifyMS, b.TraceMS, b.KB)
	}
	row("answers", "%d requests, %d checked, %d wrong, %d refused though stored (%d as not_found)",
		r.Requests, r.Checked, r.Wrong, r.RefusedStored, r.NotFoundStored)
	if r.Warm > 0 {
		row("warm", "p50 %.0f ms, p99 %.0f ms, p99.9 %.0f ms (%d requests)", r.P50MS, r.P99MS, r.P999MS, r.Warm)
		breakdown("  median", r.MedianSpent)
		breakdown("  worst 1%", r.SlowestSpent)
		row("  causes", "%s", r.causes())
		row("  cost", "%.1f peers asked; peers sent %.0f KB, and the client %.1f KB", r.AskedMean, r.PeersSentKBMean, r.ClientSentKBMean)
	}
	if r.Unsplit.Requests < r.Warm {
		row("  unsplit", "p50 %.0f ms, p99 %.0f ms (%d requests outside partitions)", r.Unsplit.P50MS, r.Unsplit.P99MS, r.Unsplit.Requests)
	}
	if r.Late.Requests > 0 {
		row("  on time", "p50 %.0f ms, p99 %.0f ms; the %d requests that met a late machine had %.0f and %.0f ms",
			r.OnTime.P50MS, r.OnTime.P99MS, r.Late.Requests, r.Late.P50MS, r.Late.P99MS)
	}
	for _, g := range []struct {
		name string
		Group
	}{{"  mobile", r.Mobile}, {"  aftermath", r.AfterKill}} {
		if g.Requests > 0 {
			row(g.name, "p50 %.0f ms, p99 %.0f ms (%d requests)", g.P50MS, g.P99MS, g.Requests)
		}
	}
	if r.First > 0 {
		row("first", "p50 %.0f ms, p99 %.0f ms (%d requests)", r.FirstP50MS, r.FirstP99MS, r.First)
	}
	r.summarize(row)
	if math.IsNaN(float64(r.LostBlocks)) {
		row("copies", "not counted, for %d of %d stored blocks", r.Uncounted, r.StoredBlocks)
	} else {
		row("copies", "%d blocks stored, %.0f lost; fewest %.0f, mean %.1f, and %.1f mirrors", r.StoredBlocks, r.LostBlocks, r.MinCopies, r.MeanCopies, r.MeanMirrors)
	}
	const listed = 4 // report.json has them all
	for _, repair := range r.Repairs[:min(len(r.Repairs), listed)] {
		row("repair", "%.18s: 5 copies after %.0f s, 8 after %.0f s", repair.Item, repair.ToFiveS, repair.ToEightS)
	}
	row("liars", "%d invalid responses, %d detected, %d honest peers banned", r.InvalidReceived, r.InvalidDetected, r.HonestBanned)
	if r.FreshBlocks > 0 {
		row("freshness", "median %.1f s, worst %.1f s (%d blocks)", r.FreshP50S, r.FreshMaxS, r.FreshBlocks)
	}
	row("peers", "upkeep %.1f kbit/s each; %.0f of %.0f MB used", r.UpkeepKbit, r.StoredMB, r.OfferedMB)
	if !r.Simulated {
		row("processes", "%.2f%% of a core each, at most %.0f MB resident", r.PeerCPUPercent, r.PeerRSSMaxMB)
	}
	if !r.KeptUp {
		row("late", "the machine could not keep up: at p99, requests were %.0f ms late and packets up to %.0f ms",
			r.SendLagP99MS, r.PacketLateP99MS)
	}
	for _, missed := range r.Missed {
		row("missed", "%s", missed)
	}
	for _, broken := range r.Broken {
		row("BROKEN", "%s", broken)
	}
	if len(r.Broken) == 0 {
		row("verdict", "every promise held")
	}
}
