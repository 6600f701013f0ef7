package main

import (
	"bytes"
	"fmt"
	"html"
	"math"
)

// The size of a panel and of its plotting area, in pixels.
const (
	panelWidth, panelHeight = 400, 260
	left, top               = 60, 36
	width, height           = 320, 176
)

// An axis maps values to shares of a panel's side.
type axis struct {
	ticks []float64
	log   bool
}

func (a axis) share(v float64) float64 {
	low, high := a.ticks[0], a.ticks[len(a.ticks)-1]
	if v = min(max(v, low), high); a.log {
		return math.Log(v/low) / math.Log(high/low)
	}
	return (v - low) / (high - low)
}

// draw gives each curve a column, with its goodput above its p99.
func draw(curves []curve) []byte {
	var b bytes.Buffer
	fmt.Fprintf(&b, `<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="12">
<title>Goodput and p99 against offered load</title><rect width="100%%" height="100%%" fill="white"/>
`, panelWidth*len(curves), 2*panelHeight)
	for i, c := range curves {
		panel(&b, i, 0, fmt.Sprintf("%s: goodput, %% of the peak of %.0f a second", c.name, c.peak()), c,
			axis{ticks: []float64{0, 25, 50, 75, 100}}, func(p point) float64 { return 100 * p.goodput / c.peak() })
		panel(&b, i, 1, c.name+": p99 of the answered, ms", c,
			axis{[]float64{10, 100, 1000, 10_000}, true}, func(p point) float64 { return p.p99 })
	}
	b.WriteString("</svg>\n")
	return b.Bytes()
}

func panel(b *bytes.Buffer, column, row int, title string, c curve, up axis, value func(point) float64) {
	across := axis{[]float64{0.05, 0.1, 0.3, 1, 3, 10, 30}, true}
	x := func(v float64) float64 { return left + width*across.share(v) }
	y := func(v float64) float64 { return top + height*(1-up.share(v)) }
	text := func(x, y float64, anchor string, words any) {
		fmt.Fprintf(b, "<text x=\"%.1f\" y=\"%.1f\" text-anchor=\"%s\">", x, y, anchor)
		b.WriteString(html.EscapeString(fmt.Sprint(words)) + "</text>\n")
	}
	fmt.Fprintf(b, "<g transform=\"translate(%d %d)\">\n", column*panelWidth, row*panelHeight)
	text(left, top-14, "start", title)
	text(left+width/2, top+height+34, "middle", "offered load, over the peak goodput")
	for _, v := range across.ticks {
		fmt.Fprintf(b, "<path d=\"M%.1f %dv%d\" stroke=\"#e4e4e4\"/>\n", x(v), top, height)
		text(x(v), top+height+16, "middle", v)
	}
	for _, v := range up.ticks {
		fmt.Fprintf(b, "<path d=\"M%d %.1fh%d\" stroke=\"#e4e4e4\"/>\n", left, y(v), width)
		text(left-6, y(v)+4, "end", v)
	}
	var line string
	for _, p := range c.points {
		if v := value(p); !math.IsNaN(v) {
			line += fmt.Sprintf("%.1f,%.1f ", x(p.offered/c.peak()), y(v))
			fmt.Fprintf(b, "<circle cx=\"%.1f\" cy=\"%.1f\" r=\"3\" fill=\"#0b62a4\"/>\n", x(p.offered/c.peak()), y(v))
		}
	}
	fmt.Fprintf(b, "<polyline fill=\"none\" stroke=\"#0b62a4\" stroke-width=\"2\" points=%q/>\n</g>\n", line)
}
