// Package gauge records what a whole machine spends its time on, as Linux counts it.
package gauge

import (
	"crypto/ed25519"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/larchain/tracewell/internal/lab/record"
)

const (
	// every keeps a machine's record under 60 KB.
	every = 30 * time.Second
	// tickMS is the unit of /proc/stat.
	tickMS = 10
)

// Watch adds a [record.Gauge] to a history every half minute, and one more when it is stopped.
// It counts the traffic of the device that has addr. A figure that the system does not give is zero.
func Watch(history *record.Writer, addr netip.Addr) (stop func()) {
	var watching sync.WaitGroup
	ended := make(chan struct{})
	watching.Go(func() { watch(history, addr, ended) })
	return func() {
		close(ended)
		watching.Wait()
	}
}

func watch(history *record.Writer, addr netip.Addr, ended <-chan struct{}) {
	proc, device := os.DirFS("/proc"), deviceOf(addr)
	began := time.Now()
	totals := func() record.Gauge {
		g := read(proc, device)
		g.Span, g.Own = time.Since(began).Milliseconds(), ownCPU().Milliseconds()
		return g
	}
	for last, over := totals(), false; !over; {
		select {
		case <-time.After(every):
		case <-ended:
			over = true
		}
		now := totals()
		used := now
		for i, count := range used.Counts() {
			*count -= *last.Counts()[i]
		}
		used.Speed, last = speed(), now
		history.Add(record.Entry{Gauge: &used})
	}
}

// read returns the kernel's totals since it started.
func read(proc fs.FS, device string) (g record.Gauge) {
	cpu := numbers(proc, "stat", "cpu ") // user, nice, system, idle, iowait, irq, softirq, steal
	g.Busy = tickMS * (cpu[0] + cpu[1] + cpu[2] + cpu[5] + cpu[6])
	g.Idle, g.Disk, g.Stolen = tickMS*cpu[3], tickMS*cpu[4], tickMS*cpu[7]
	stalled := func(file string) int64 { return numbers(proc, "pressure/"+file, "total=")[0] / 1000 }
	g.CPUQueue, g.DiskQueue, g.MemoryQueue = stalled("cpu"), stalled("io"), stalled("memory")
	line := numbers(proc, "net/dev", " "+device+":") // eight figures of what came in, then as many of what left
	g.SentKB, g.SentPackets = line[8]/1000, line[9]
	return g
}

// numbers returns those that follow the first label in a file.
func numbers(proc fs.FS, file, label string) (values [10]int64) {
	text, _ := fs.ReadFile(proc, file)
	_, rest, _ := strings.Cut(strings.ReplaceAll(string(text), "\n", " "), label)
	for i, field := range strings.Fields(rest) {
		value, err := strconv.ParseInt(field, 10, 64)
		if err != nil || i == len(values) {
			break
		}
		values[i] = value
	}
	return values
}

func deviceOf(addr netip.Addr) string {
	devices, _ := net.Interfaces()
	for _, device := range devices {
		addrs, _ := device.Addrs()
		for _, a := range addrs {
			if prefix, err := netip.ParsePrefix(a.String()); err == nil && prefix.Addr() == addr {
				return device.Name
			}
		}
	}
	return ""
}

func ownCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for wrong arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// speed returns the signatures that a core makes in a second. It goes by the median of a few, which leaves out those that were interrupted.
func speed() int64 {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	times := make([]time.Duration, 21)
	for i := range times {
		began := time.Now()
		ed25519.Sign(key, nil)
		times[i] = time.Since(began)
	}
	slices.Sort(times)
	return int64(time.Second / max(times[len(times)/2], 1))
}
