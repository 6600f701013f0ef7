package world

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/record"
)

// measureProcess returns what this process has used. A figure that the system
// does not give is zero.
func measureProcess(network *netsim.Network) record.Process {
	p := record.Process{Lateness: network.Lateness()}
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) == nil {
		p.CPU = record.Millis(time.Duration(usage.Utime.Nano() + usage.Stime.Nano()))
	}
	// Rusage's peak will not do: it starts from the size of the parent.
	status, _ := os.ReadFile("/proc/self/status")
	if _, line, ok := strings.Cut(string(status), "VmHWM:"); ok {
		var kib int64
		if _, err := fmt.Sscan(line, &kib); err == nil {
			p.PeakRSS = kib << 10
		}
	}
	return p
}
