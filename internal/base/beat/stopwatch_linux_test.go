package beat

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"
)

// A simulated clock cannot pass its timers by, so the test runs itself as a process, which stops in earnest.
func TestAStopwatchCountsNoPause(t *testing.T) {
	const child, tick, pause = "STOPWATCH_TEST_CHILD", 20 * time.Millisecond, time.Second
	if os.Getenv(child) != "" {
		w, start := Start(tick), time.Now()
		defer w.Stop()
		if err := syscall.Kill(os.Getpid(), syscall.SIGSTOP); err != nil {
			t.Fatal(err)
		}
		for w.Elapsed() == 0 || time.Since(start) < pause {
			time.Sleep(tick)
		}
		if counted, passed := w.Elapsed(), time.Since(start); counted > passed-pause/2 {
			t.Errorf("it counted %v of %v", counted, passed)
		}
		return
	}
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	cmd.Env, cmd.Stderr = append(os.Environ(), child+"=1"), os.Stderr
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	var status syscall.WaitStatus
	if _, err := syscall.Wait4(cmd.Process.Pid, &status, syscall.WUNTRACED, nil); err != nil || !status.Stopped() {
		t.Fatalf("the child did not stop: %v, %v", status, err)
	}
	time.Sleep(pause)
	if err := cmd.Process.Signal(syscall.SIGCONT); err != nil {
		t.Fatal(err)
	}
	if err := cmd.Wait(); err != nil {
		t.Errorf("the child counted its pause: %v", err)
	}
}
