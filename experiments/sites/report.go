package main

import (
	"encoding/json"
	"fmt"
	"log"
	"maps"
	"math"
	"os"
	"slices"
)

// report prints the waits of the answers in some files. A refusal counts as an infinite wait.
func report(paths []string) {
	var all, refused, wrong int
	waits := map[string][]float64{}
	for _, path := range paths {
		file := must(os.Open(path))
		for lines := json.NewDecoder(file); lines.More(); all++ {
			var a answer
			if check(lines.Decode(&a)); a.Wrong {
				wrong++
			} else if a.Refusal != "" {
				refused, a.MS = refused+1, math.Inf(1)
			}
			switch {
			case a.Ageing:
			case a.Nth == 0:
				waits["first"] = append(waits["first"], a.MS)
			case !a.Repeat:
				waits["warm"], waits["warm, "+a.Site] = append(waits["warm"], a.MS), append(waits["warm, "+a.Site], a.MS)
			}
		}
		check(file.Close())
	}
	fmt.Printf("%d requests, %d refused, %d wrong\n", all, refused, wrong)
	for _, group := range slices.Sorted(maps.Keys(waits)) {
		ms := slices.Sorted(slices.Values(waits[group]))
		at := func(share float64) float64 { return ms[int(math.Ceil(share*float64(len(ms))))-1] }
		fmt.Printf("%-12s %6d requests: p50 %4.0f ms, p90 %4.0f, p99 %4.0f\n", group, len(ms), at(0.5), at(0.9), at(0.99))
	}
	if wrong > 0 {
		log.Fatal("some answers differ from the archive's")
	}
}
