package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sys/unix"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/client/light/lighttest"
)

func TestEveryServiceIsACommand(t *testing.T) {
	parser := kong.Must(&struct{}{}, append(valueReaders(), commands...)...)
	paths := map[string]bool{}
	for _, leaf := range parser.Model.Leaves(false) {
		paths[leaf.Path()] = true
	}
	for _, service := range services {
		if !paths[service] {
			t.Errorf("%q is no command", service)
		}
	}
}

// It outlives a hang-up too, which would end it with a signal before the later SIGTERM could.
func TestServiceOutlivesTheReaderOfItsOutput(t *testing.T) {
	gone, output, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	gone.Close()
	defer output.Close()
	conns, err := lighttest.Loopback(4)
	if err != nil {
		t.Fatal(err)
	}
	n, err := lighttest.Start(lighttest.SmallChain, conns)
	if err != nil {
		t.Fatal(err)
	}
	defer n.Close()
	root := filepath.Join(t.TempDir(), "root.json")
	if err := os.WriteFile(root, n.Root.Marshal(), 0o600); err != nil {
		t.Fatal(err)
	}
	// The gateway prints its address before it serves, and nobody reads that. So it gets one that is this process's alone.
	pid := os.Getpid()
	address := fmt.Sprintf("127.%d.%d.%d:18545", 128+pid>>16, pid>>8&255, pid&255)
	gateway := exec.CommandContext(t.Context(), "tracewell", "gateway", "--root", root, "--state", t.TempDir(), "--listen", address)
	gateway.Stdout, gateway.Stderr = output, output
	if err := gateway.Start(); err != nil {
		t.Fatal(err)
	}
	ended := make(chan error, 1)
	go func() { ended <- gateway.Wait() }()
	for {
		select {
		case err := <-ended:
			t.Fatalf("it has ended: %v", err)
		case <-time.After(10 * time.Millisecond):
		}
		if response, err := http.Get("http://" + address); err == nil {
			response.Body.Close()
			break
		}
	}
	if err := errors.Join(gateway.Process.Signal(syscall.SIGHUP), gateway.Process.Signal(syscall.SIGTERM), <-ended); err != nil {
		t.Error(err)
	}
}

// fullPipe returns a pipe that takes no more, and whose reader stays.
func fullPipe(t *testing.T) *os.File {
	r, w, err := os.Pipe()
	noError(t, err)
	t.Cleanup(func() { noError(t, errors.Join(r.Close(), w.Close())) })
	size, err := unix.FcntlInt(w.Fd(), unix.F_GETPIPE_SZ, 0)
	noError(t, err)
	_, err = w.Write(make([]byte, size))
	noError(t, err)
	return w
}

// The node has its root file only once the attester has worked, and both have had something to say by then.
func TestServicesWorkAndStopWhileNobodyReadsTheirOutput(t *testing.T) {
	dir, pid := t.TempDir(), os.Getpid()
	address := fmt.Sprintf("127.%d.%d.%d:18546", 128+pid>>16, pid>>8&255, pid&255)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	shell(t, dir, "tracewell attester init --data attester >attesters")
	var running []*exec.Cmd
	for _, line := range []string{
		"larchain node --blocks 2 --block-scale 0.01 --state-scale 0.01 --attesters attesters --root-out root.json --listen " + address,
		"attester run --data attester --state-scale 0.01 --source " + address,
	} {
		service := exec.CommandContext(ctx, "tracewell", strings.Fields(line)...)
		service.Dir, service.Stdout, service.Stderr = dir, fullPipe(t), fullPipe(t)
		noError(t, service.Start())
		running = append(running, service)
	}
	for _, err := os.Stat(filepath.Join(dir, "root.json")); err != nil; _, err = os.Stat(filepath.Join(dir, "root.json")) {
		noError(t, beat.Sleep(ctx, 10*time.Millisecond))
	}
	for _, service := range running {
		noError(t, service.Process.Signal(syscall.SIGTERM))
	}
	for _, service := range running {
		if err := service.Wait(); err != nil {
			t.Errorf("%v: %v", service.Args, err)
		}
	}
}

func TestASignalEndsACommandThatWaitsForAPipe(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	fifo := filepath.Join(t.TempDir(), "key")
	noError(t, unix.Mkfifo(fifo, 0o600))
	command := exec.CommandContext(ctx, "tracewell", "attester", "init", "--data", t.TempDir(), "--key", fifo)
	noError(t, command.Start())
	silent, err := os.OpenFile(fifo, os.O_WRONLY, 0) // it returns once the command reads
	noError(t, err)
	defer silent.Close()
	noError(t, command.Process.Signal(syscall.SIGINT))
	if err := command.Wait(); command.ProcessState.ExitCode() != exitFailed {
		t.Errorf("it ends with %v", err)
	}
}
