package proc_test

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/lab/proc"
)

// With PROC_TEST_PARENT set, the test binary is a parent with one child, which
// shares its standard output.
func TestMain(m *testing.M) {
	if os.Getenv("PROC_TEST_PARENT") == "" {
		os.Exit(m.Run())
	}
	cmd := exec.Command("sleep", "600")
	cmd.Stdout = os.Stdout
	child, err := proc.Start(cmd)
	fmt.Println(err)
	if err == nil {
		<-child.Done()
	}
}

// start returns a process that has printed a line, and the rest of its output.
func start(t *testing.T, cmd *exec.Cmd) (*proc.Process, io.Reader) {
	t.Helper()
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { r.Close() })
	defer w.Close()
	cmd.Stdout = w
	p, err := proc.Start(cmd)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Kill)
	if err := r.SetReadDeadline(time.Now().Add(time.Minute)); err != nil {
		t.Fatal(err)
	}
	out := bufio.NewReader(r)
	if line, err := out.ReadString('\n'); line != "<nil>\n" {
		t.Fatalf("first line = %q, %v", line, err)
	}
	return p, out
}

func TestStopEndsPausedAndStubbornProcesses(t *testing.T) {
	paused, _ := start(t, exec.Command("sh", "-c", "echo '<nil>'; exec sleep 600"))
	paused.Signal(syscall.SIGSTOP)
	proc.Stop(time.Minute, paused)
	if err := paused.Wait(); fmt.Sprint(err) != "signal: terminated" {
		t.Errorf("the paused process ended with %v", err)
	}
	stubborn, _ := start(t, exec.Command("sh", "-c", "trap '' TERM; echo '<nil>'; exec sleep 600"))
	proc.Stop(time.Millisecond, stubborn)
	if err := stubborn.Wait(); fmt.Sprint(err) != "signal: killed" {
		t.Errorf("the stubborn process ended with %v", err)
	}
}
