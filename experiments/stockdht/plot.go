package main

import (
	"bytes"
	"fmt"
	"math"

	"github.com/larchain/tracewell/experiments/simkit"
)

// The size of a panel and of its plotting area, in pixels, and the ranges of the axes.
const (
	panelWidth, panelHeight = 440, 340
	left, top               = 56, 40
	width, height           = 360, 250

	longestMS = 3500
	// nines is the top of the vertical axis, the 99.9th percentile.
	nines = 3
)

func xOf(ms int) float64 { return left + width*min(float64(ms)/longestMS, 1) }

// yOf stretches the tail: each further nine gets as much room as the first.
func yOf(share float64) float64 { return top + height*(1+math.Log10(1-share)/nines) }

// draw plots all sides' distributions, in a panel for each size.
func draw(sizes []comparison) []byte {
	var b bytes.Buffer
	fmt.Fprintf(&b, `<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" viewBox="0 0 %[1]d %[2]d" font-family="sans-serif" font-size="12">
<title>The wait for a trace by hash, on Tracewell and on the stock DHT</title>
<rect width="100%%" height="100%%" fill="white"/>
`, panelWidth*len(sizes), panelHeight)
	for i, p := range sizes {
		fmt.Fprintf(&b, "<g transform=\"translate(%d)\">\n", i*panelWidth)
		text(&b, left, top-16, `font-size="14" font-weight="bold"`, fmt.Sprintf("%d peers, 20%% faulty, wan", p.ours.Peers))
		axes(&b)
		curve(&b, p.ours.Warm, "Tracewell", "#0b62a4", 0)
		for i, other := range p.others {
			look := map[string][2]string{stockSide: {"DHT, iterative", "#b5480f"}, fullSide: {"DHT, full table", "#3d7a2a"}}[other.Side]
			curve(&b, other.Warm, look[0], look[1], float64(i+1))
		}
		b.WriteString("</g>\n")
	}
	b.WriteString("</svg>\n")
	return b.Bytes()
}

func text(b *bytes.Buffer, x, y float64, attributes, words string) {
	fmt.Fprintf(b, "<text x=\"%.1f\" y=\"%.1f\" %s>%s</text>\n", x, y, attributes, words)
}

func axes(b *bytes.Buffer) {
	for ms := 0; ms <= longestMS; ms += 500 {
		fmt.Fprintf(b, "<path d=\"M%.1f %dv%d\" stroke=\"#e4e4e4\"/>\n", xOf(ms), top, height)
		text(b, xOf(ms), top+height+16, `text-anchor="middle"`, fmt.Sprint(ms))
	}
	for _, percent := range []float64{0, 50, 90, 99, 99.9} {
		fmt.Fprintf(b, "<path d=\"M%d %.1fh%d\" stroke=\"#e4e4e4\"/>\n", left, yOf(percent/100), width)
		text(b, left-6, yOf(percent/100)+4, `text-anchor="end"`, fmt.Sprintf("%v%%", percent))
	}
	text(b, left+width/2, top+height+36, `text-anchor="middle"`, "share of warm requests answered within this many ms")
}

// curve stops where fewer than three samples lie beyond it.
func curve(b *bytes.Buffer, sorted []int, name, colour string, place float64) {
	const steps, minBeyond = 120, 3
	fmt.Fprintf(b, `<polyline fill="none" stroke="%s" stroke-width="2" points="`, colour)
	for step := range steps + 1 {
		share := 1 - math.Pow(10, -nines*float64(step)/steps)
		ms := simkit.Percentile(sorted, share)
		if (1-share)*float64(len(sorted)) < minBeyond || ms > longestMS {
			break
		}
		fmt.Fprintf(b, "%.1f,%.1f ", xOf(ms), yOf(share))
	}
	b.WriteString("\"/>\n")
	p50, p99 := simkit.Percentile(sorted, 0.5), simkit.Percentile(sorted, 0.99)
	fmt.Fprintf(b, "<g fill=\"%s\"><circle cx=\"%.1f\" cy=\"%.1f\" r=\"3.5\"/><circle cx=\"%.1f\" cy=\"%.1f\" r=\"3.5\"/>\n",
		colour, xOf(p50), yOf(0.5), xOf(p99), yOf(0.99))
	text(b, left+width-4, top+height-40+16*place, `text-anchor="end"`, fmt.Sprintf("%s: p50 %d, p99 %d", name, p50, p99))
	b.WriteString("</g>\n")
}
