package main

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// A reading has the time and the peers' processor time, in seconds, and the bytes that have been sent, with IP's headers.
type reading struct{ seconds, cpu, bytes float64 }

func (r reading) since(earlier reading) reading {
	return reading{r.seconds - earlier.seconds, r.cpu - earlier.cpu, r.bytes - earlier.bytes}
}

// readAt takes readings of a process's children, at some times from now.
func readAt(parent int, times ...time.Duration) (readings []reading, err error) {
	start := time.Now()
	for _, at := range times {
		time.Sleep(at - time.Since(start))
		cpu, cpuErr := childrenCPU(parent)
		bytes, bytesErr := sentBytes()
		readings, err = append(readings, reading{time.Since(start).Seconds(), cpu.Seconds(), bytes}), errors.Join(err, cpuErr, bytesErr)
	}
	return readings, err
}

func childrenCPU(parent int) (sum time.Duration, err error) {
	stats, err := filepath.Glob("/proc/[0-9]*/stat")
	for _, name := range stats {
		stat, _ := os.ReadFile(name) // another's process may have ended
		afterName := strings.Fields(string(stat[strings.LastIndexByte(string(stat), ')')+1:]))
		if len(afterName) < 2 || afterName[1] != strconv.Itoa(parent) {
			continue
		}
		pid, _ := strconv.Atoi(filepath.Base(filepath.Dir(name)))
		var used unix.Timespec
		err = errors.Join(err, unix.ClockGettime(int32(^pid<<3|2), &used)) // as clock_getcpuclockid names it
		sum += time.Duration(used.Nano())
	}
	return sum, err
}

func sentBytes() (float64, error) {
	file, err := os.ReadFile("/proc/net/netstat")
	if err != nil {
		return 0, err
	}
	lines := strings.Split(string(file), "\n")
	for i, names := range lines {
		if column := slices.Index(strings.Fields(names), "OutOctets"); column >= 0 {
			return strconv.ParseFloat(strings.Fields(lines[i+1])[column], 64)
		}
	}
	return 0, errors.New("the kernel does not count OutOctets")
}
