package runqueue

import (
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
)

func TestTheKernelsFilesAreReadWhole(t *testing.T) {
	var k kernelFiles
	k.text("proc/self/limits") // so that it is open already
	k.names("proc/self/task")
	want, err := os.ReadFile("/proc/self/limits")
	if got := k.text("proc/self/limits"); err != nil || got != string(want) || len(got) <= 1024 {
		t.Errorf("%q, want %q (%v)", got, want, err)
	}
	if got := k.text("proc/self/none"); got != "" {
		t.Errorf("a missing file has %q", got)
	}
	threads := k.names("proc/self/task")
	if !slices.Contains(threads, strconv.Itoa(os.Getpid())) || slices.ContainsFunc(threads, func(s string) bool { return strings.HasPrefix(s, ".") }) {
		t.Errorf("the threads are %q", threads)
	}
}

func BenchmarkReadThreads(b *testing.B) {
	b.ReportAllocs()
	for g := NewGauge(); b.Loop(); {
		g.readThreads()
	}
}
