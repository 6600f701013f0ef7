// Scale draws docs/images/scale.svg from figures.csv.
//
//	cd experiments/scale && go run . <figures.csv >../../docs/images/scale.svg
package main

import (
	"encoding/csv"
	"fmt"
	"log"
	"math"
	"os"
	"strconv"
)

// Each row has a label, "measured" or "simulated", a number of peers, and then
// a figure for each panel, which may be empty.
const (
	labelColumn = iota
	kindColumn
	peersColumn
	firstFigure
)

const (
	panelWidth, panelHeight = 300, 220
	left, top               = 48, 34
	width, height           = 232, 146
	across                  = 3
	fewestPeers, maxPeers   = 50, 40_000
)

func main() {
	rows, err := csv.NewReader(os.Stdin).ReadAll()
	if err != nil {
		log.Fatal(err)
	}
	titles := rows[0][firstFigure:]
	fmt.Printf(`<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="12">`+"\n",
		across*panelWidth, (len(titles)/across+1)*panelHeight)
	fmt.Println(`<title>Figures by number of peers</title><rect width="100%" height="100%" fill="white"/>`)
	for i := range len(titles) + 1 {
		fmt.Printf(`<g transform="translate(%d %d)">`+"\n", i%across*panelWidth, i/across*panelHeight)
		if i < len(titles) {
			panel(titles[i], rows[1:], firstFigure+i)
		} else {
			mark(left, top+20, "measured")
			text(left+8, top+24, "start", "measured")
			mark(left, top+44, "simulated")
			text(left+8, top+48, "start", "simulated")
			text(left-5, top+72, "start", "Letters name the runs in the table.")
		}
		fmt.Println("</g>")
	}
	fmt.Println("</svg>")
}

func panel(title string, rows [][]string, column int) {
	var most float64
	for _, row := range rows {
		most = max(most, number(row[column]))
	}
	step := math.Pow(10, math.Floor(math.Log10(most)))
	if most < 3*step {
		step /= 2
	}
	most = (math.Floor(most/step) + 1) * step
	x := func(peers float64) float64 {
		return left + width*math.Log(peers/fewestPeers)/math.Log(maxPeers/fewestPeers)
	}
	y := func(v float64) float64 { return top + height*(1-v/most) }

	fmt.Printf(`<text x="%d" y="20" font-size="13" font-weight="bold">%s</text>`+"\n", left, title)
	for v := 0.0; v <= most; v += step {
		fmt.Printf(`<path d="M%d %.1fh%d" stroke="#e4e4e4"/>`+"\n", left, y(v), width)
		text(left-6, y(v)+4, "end", fmt.Sprint(v))
	}
	for peers := 100.0; peers < maxPeers; peers *= 10 {
		fmt.Printf(`<path d="M%.1f %dv%d" stroke="#e4e4e4"/>`+"\n", x(peers), top, height)
		text(x(peers), top+height+16, "middle", fmt.Sprint(peers))
	}
	text(left+width/2, top+height+31, "middle", "peers")
	for _, row := range rows {
		if row[column] != "" {
			atX, atY := x(number(row[peersColumn])), y(number(row[column]))
			mark(atX, atY, row[kindColumn])
			text(atX, atY-8, "middle", row[labelColumn])
		}
	}
}

func number(cell string) float64 {
	v, err := strconv.ParseFloat(cell, 64)
	if err != nil && cell != "" {
		log.Fatal(err)
	}
	return v
}

func mark(x, y float64, kind string) {
	fill := "#1f5fa8"
	if kind == "simulated" {
		fill = "white"
	}
	fmt.Printf(`<circle cx="%.1f" cy="%.1f" r="4.5" fill="%s" stroke="#1f5fa8" stroke-width="1.5"/>`+"\n", x, y, fill)
}

func text(x, y float64, anchor, words string) {
	fmt.Printf(`<text x="%.1f" y="%.1f" text-anchor="%s">%s</text>`+"\n", x, y, anchor, words)
}
