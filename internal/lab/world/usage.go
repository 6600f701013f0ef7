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
	bytes := func(name string) (kib int64) {
		if _, line, ok := strings.Cut(string(status), name); ok {
			_, _ = fmt.Sscan(line, &kib)
		}
		return kib << 10
	}
	p.RSS, p.PeakRSS = bytes("VmRSS:"), bytes("VmHWM:")
	return p
}
