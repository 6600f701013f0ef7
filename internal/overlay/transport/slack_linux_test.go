package transport

import (
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestAThreadThatWaitsForTheSocketKeepsTime(t *testing.T) {
	runtime.LockOSThread() // for good, so that the thread ends with the test
	for given, want := range map[time.Duration]time.Duration{4 * time.Millisecond: time.Millisecond, time.Microsecond: time.Microsecond} {
		socket := must(Listen("127.0.0.1:0"))
		if err := unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(given), 0, 0, 0); err != nil {
			t.Fatal(err)
		}
		if err := socket.raw.Control(func(fd uintptr) { socket.in.receive(fd) }); err != nil {
			t.Fatal(err)
		}
		if got := time.Duration(must(unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0))); got != want {
			t.Errorf("a slack of %v became %v, not %v", given, got, want)
		}
		socket.Close()
	}
}
