package main

import (
	"errors"
	"fmt"
	"time"
)

func (r *run) heldMB() float64 { return (r.sum("bundle_bytes") + r.sum("locator_bytes")) / 1e6 }

// timeRepair kills the last peers, and counts the others' processor time in the seconds in which they store anything.
func (r *run) timeRepair() error {
	const patience, lull = 3 * time.Minute, 12 * time.Second
	living := r.servers[1 : len(r.servers)-*kill]
	for _, p := range r.servers[len(r.servers)-*kill:] {
		if err := p.Process.Kill(); err != nil {
			return err
		}
	}
	time.Sleep(time.Second)
	var repaired, spent float64
	for giveUp := time.Now().Add(patience); time.Now().Before(giveUp); {
		cpuBefore, _ := usage(living)
		before := r.heldMB()
		time.Sleep(2 * time.Second)
		more := r.heldMB() - before
		if cpu, _ := usage(living); more > 0 {
			repaired, spent = repaired+more, spent+cpu-cpuBefore
			if time.Until(giveUp) < patience-40*time.Second { // What comes sooner is the end of the load.
				giveUp = time.Now().Add(lull)
			}
		}
	}
	if repaired == 0 {
		return errors.New("nothing was repaired")
	}
	median, most := peaks(living)
	fmt.Printf("peers took %.1f CPU-ms for each of %.0f MB repaired; peak memory: median %.0f MB, most %.0f MB\n", 1000*spent/repaired, repaired, median, most)
	return nil
}
