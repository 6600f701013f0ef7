package gauge

import (
	"testing"
	"testing/fstest"

	"github.com/larchain/tracewell/internal/lab/record"
)

func TestReadsTheKernelsFiles(t *testing.T) {
	file := func(text string) *fstest.MapFile { return &fstest.MapFile{Data: []byte(text)} }
	proc := fstest.MapFS{
		"stat":         file("cpu  100 2 30 400 5 6 7 80 0 0\ncpu0 1 1 1 1 1 1 1 1 0 0\n"),
		"pressure/cpu": file("some avg10=22.86 avg60=9.29 avg300=3.12 total=13052881\nfull avg10=0.00 avg60=0.00 avg300=0.00 total=7\n"),
		"pressure/io":  file("some avg10=0.30 avg60=0.25 avg300=0.43 total=3172047\nfull avg10=0.01 avg60=0.18 avg300=0.41 total=3055700\n"),
		"net/dev": file("Inter-| Receive | Transmit\n veth0: 1 1 0 0 0 0 0 0 1 1 0 0 0 0 0 0\n" +
			"  eth0: 5000 5 0 0 0 0 0 0 123456 99 0 0 0 0 0 0\n"),
	}
	want := record.Gauge{Busy: 1450, Idle: 4000, Disk: 50, Stolen: 800, CPUQueue: 13052, DiskQueue: 3172, SentKB: 123, SentPackets: 99}
	if got := read(proc, "eth0"); got != want {
		t.Errorf("read %+v, want %+v", got, want)
	}
	if got := read(fstest.MapFS{}, ""); got != (record.Gauge{}) {
		t.Errorf("without the files, read %+v", got)
	}
}
