package main

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/alecthomas/kong"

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
	if err := errors.Join(gateway.Process.Signal(syscall.SIGTERM), <-ended); err != nil {
		t.Error(err)
	}
}
