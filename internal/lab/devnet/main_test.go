package devnet_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/lab/devnet"
	"github.com/larchain/tracewell/internal/lab/proc"
)

// program is the built tracewell. These tests use it as its users do.
var program string

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "tracewell-test-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	program = filepath.Join(dir, "tracewell")
	build := exec.Command("go", "build", "-o", program, "github.com/larchain/tracewell/cmd/tracewell")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if out, err := build.CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%v: %s", err, out))
	}
	m.Run()
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// run runs the program to its end, which must come with the given exit code.
func run(t *testing.T, code int, args ...string) (stdout, stderr string) {
	t.Helper()
	var out, log bytes.Buffer
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Stdout, cmd.Stderr = &out, &log
	if err := cmd.Run(); cmd.ProcessState.ExitCode() != code {
		t.Fatalf("tracewell %s: %v, want exit code %d\n%s", strings.Join(args, " "), err, code, &log)
	}
	return out.String(), log.String()
}

// A daemon is the program running in the background until the test ends.
type daemon struct {
	*proc.Process
	logFile string
}

func start(t *testing.T, args ...string) daemon {
	t.Helper()
	d := daemon{logFile: filepath.Join(t.TempDir(), "log")}
	var err error
	d.Process, err = proc.StartLogged(exec.Command(program, args...), d.logFile)
	must(t, err)
	t.Cleanup(func() {
		if proc.Stop(time.Minute, d.Process); t.Failed() {
			t.Logf("tracewell %s:\n%s", strings.Join(args, " "), d.log())
		}
	})
	return d
}

func (d daemon) log() string {
	log, _ := os.ReadFile(d.logFile)
	return string(log)
}

// eventually has a limit only so that a hang ends with a message.
func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(8 * time.Minute); !holds(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("still waiting until %s", what)
		}
	}
}

func readManifest(dir string) (m devnet.Manifest, err error) {
	text, err := os.ReadFile(filepath.Join(dir, devnet.ManifestFile))
	if err != nil {
		return m, err
	}
	return m, json.Unmarshal(text, &m)
}

// startDevnet returns when a devnet in dir is ready.
func startDevnet(t *testing.T, dir string, args ...string) (daemon, devnet.Manifest) {
	t.Helper()
	d := start(t, append([]string{"devnet", "--dir", dir, "--block-interval", "0"}, args...)...)
	eventually(t, "the devnet is ready", func() bool {
		if !alive(d.Pid()) {
			t.Fatal("the devnet ended")
		}
		return strings.Contains(d.log(), "runs until")
	})
	m, err := readManifest(dir)
	must(t, err)
	return d, m
}

// alive is false for a process that has ended, even if nobody has reaped it.
func alive(pid int) bool {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	return !errors.Is(syscall.Kill(pid, 0), syscall.ESRCH) && !bytes.Contains(stat, []byte(") Z "))
}

func kill(t *testing.T, pids ...int) {
	t.Helper()
	for _, pid := range pids {
		must(t, syscall.Kill(pid, syscall.SIGKILL))
		eventually(t, "a killed process is gone", func() bool { return !alive(pid) })
	}
}

func pids(m devnet.Manifest) []int {
	all := append([]int{m.ArchivePID, m.BridgePID, m.GatewayPID}, m.AttesterPIDs...)
	for _, p := range m.Peers {
		all = append(all, p.PID)
	}
	return all
}
