package idle

import (
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// tick is the unit of /proc/stat.
const tick = 10 * time.Millisecond

// Clock returns a function that gives the total idle time of the processors on
// which this process may run. It returns nil if the system does not tell.
func Clock() func() time.Duration {
	var allowed unix.CPUSet
	read := func() time.Duration {
		stat, _ := os.ReadFile("/proc/stat") // without it, no time is idle
		return total(string(stat), allowed.IsSet)
	}
	if unix.SchedGetaffinity(0, &allowed) != nil || read() == 0 {
		return nil
	}
	return read
}

// total sums the idle and iowait columns of the processors that count.
func total(stat string, counts func(cpu int) bool) (idle time.Duration) {
	for line := range strings.Lines(stat) {
		name, rest, _ := strings.Cut(line, " ")
		number, isCPU := strings.CutPrefix(name, "cpu")
		if !isCPU {
			break
		}
		cpu, err := strconv.Atoi(number)
		if err != nil || !counts(cpu) {
			continue
		}
		if columns := strings.Fields(rest); len(columns) >= 5 {
			for _, column := range columns[3:5] {
				ticks, _ := strconv.ParseInt(column, 10, 64)
				idle += time.Duration(ticks) * tick
			}
		}
	}
	return idle
}
