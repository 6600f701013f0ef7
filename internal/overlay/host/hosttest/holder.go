// Package hosttest measures the memory of a holder in a process of its own, on Linux.
package hosttest

import (
	"bufio"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/overlay/host"
)

// recordVariable names a file. If it is set, the test program is a holder of that record.
const recordVariable = "HOLDER_RECORD"

// Main runs the tests, unless [Peak] has started the program. Then it calls
// hold, which starts serving the bytes of a file, and returns its address.
func Main(m *testing.M, hold func(file string) (addr string, err error)) {
	file := os.Getenv(recordVariable)
	if file == "" {
		m.Run()
		return
	}
	host.TuneRuntime()
	addr, err := hold(file)
	if err == nil {
		fmt.Println(addr)
		_, err = io.Copy(io.Discard, os.Stdin)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// Peak starts a holder of a record of some size, calls load, and returns the
// most bytes that the holder has had resident.
func Peak(b *testing.B, size int, load func(holder netip.AddrPort)) (bytes int64) {
	file := filepath.Join(b.TempDir(), "record")
	holder := exec.CommandContext(b.Context(), os.Args[0])
	holder.Env, holder.Stderr = append(os.Environ(), recordVariable+"="+file), os.Stderr
	in, _ := holder.StdinPipe()
	out, _ := holder.StdoutPipe()
	if err := os.WriteFile(file, make([]byte, size), 0o600); err != nil {
		b.Fatal(err)
	}
	if err := holder.Start(); err != nil {
		b.Fatal(err)
	}
	line, _, _ := bufio.NewReader(out).ReadLine()
	load(netip.MustParseAddrPort(string(line)))
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", holder.Process.Pid))
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	if _, scanErr := fmt.Sscan(rest, &bytes); err != nil || scanErr != nil {
		b.Fatal(err, scanErr)
	}
	in.Close()
	if err := holder.Wait(); err != nil {
		b.Fatal(err)
	}
	return bytes << 10
}
