package devnet_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/lab/devnet"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/peer/monitor"
	"github.com/larchain/tracewell/internal/proof/history"
)

// A volunteer is a peer that was started by hand.
type volunteer struct {
	daemon
	t   *testing.T
	url string
}

func startVolunteer(t *testing.T, root, data string, args ...string) volunteer {
	t.Helper()
	v := volunteer{daemon: start(t, append([]string{"peer", "--root", root, "--data", data, "--http", "127.0.0.1:0"}, args...)...), t: t}
	eventually(t, "the peer has started", func() bool {
		v.url = regexp.MustCompile(`http://[\d.:]+`).FindString(v.log())
		return v.url != "" || !alive(v.Pid())
	})
	return v
}

func (v volunteer) status() monitor.Status {
	v.t.Helper()
	status, err := monitor.Fetch(v.t.Context(), v.url)
	must(v.t, err)
	return status
}

// withBootstrap returns a copy of a root file that names one address.
func withBootstrap(t *testing.T, path, addr string) string {
	t.Helper()
	root, err := history.LoadRoot(path)
	must(t, err)
	root.Bootstrap, path = []string{addr}, filepath.Join(t.TempDir(), "root.json")
	must(t, os.WriteFile(path, root.Marshal(), 0o600))
	return path
}

func TestVolunteers(t *testing.T) {
	const blocks = 10
	_, m := startDevnet(t, t.TempDir(), "--peers", "9", "--blocks", fmt.Sprint(blocks))
	kill(t, m.ArchivePID, m.BridgePID)
	// Nothing ever answers at the address that this one advertises.
	deaf, err := transport.Listen("127.0.0.3:0")
	must(t, err)
	defer deaf.Close()
	hidden := startVolunteer(t, m.Root, t.TempDir(), "--listen", "127.0.0.3:0", "--advertise", deaf.LocalAddr().String())

	t.Run("mistakes", func(t *testing.T) { testMistakes(t, m) })
	t.Run("retire", func(t *testing.T) { testRetire(t, m, blocks) })
	t.Run("bandwidth", func(t *testing.T) { testBandwidth(t, m) })
	eventually(t, "a peer says that it cannot be reached", func() bool {
		return strings.Contains(hidden.log(), "others cannot reach this peer at "+deaf.LocalAddr().String())
	})
	hidden.Kill()
	t.Run("IPv6", func(t *testing.T) { testIPv6(t, m) })
}

func testMistakes(t *testing.T, m devnet.Manifest) {
	running := m.Peers[0]
	for want, args := range map[string][]string{
		"another process is using this folder":         {"--data", running.Dir},
		"--listen " + running.Addr.String() + ": addr": {"--listen", running.Addr.String()},
		"stop the program that has the port":           {"--http", strings.TrimPrefix(running.HTTP, "http://")},
		"a capacity of 5 B is too small":               {"--capacity", "5"},
		"not a directory":                              {"--data", m.Root},
		"no-such-root.json":                            {"--root", "no-such-root.json"},
	} {
		good := []string{"peer", "--root", m.Root, "--data", t.TempDir(), "--listen", "127.0.0.1:0"}
		if _, log := run(t, 1, append(good, args...)...); !strings.Contains(log, want) {
			t.Errorf("%v: %q, want %q", args, log, want)
		}
	}
	if _, log := run(t, 1, "retire", "--data", t.TempDir()); !strings.Contains(log, "not the folder of a peer") {
		t.Errorf("retiring an empty folder: %q", log)
	}
}

// Of nine peers, the eight that stay must each have every block the moment
// that the ninth has retired.
func testRetire(t *testing.T, m devnet.Manifest, blocks int) {
	leaver := m.Peers[8]
	run(t, 0, "retire", "--data", leaver.Dir)
	for _, p := range m.Peers[:8] {
		if status, err := monitor.Fetch(t.Context(), p.HTTP); err != nil || status.Bundles < blocks {
			t.Errorf("peer %v has %d of %d blocks: %v", p.ID, status.Bundles, blocks, err)
		}
	}
	eventually(t, "the peer has stopped", func() bool { return !alive(leaver.PID) })
	if _, log := run(t, 0, leaver.Command[1:]...); !strings.Contains(log, "has retired") {
		t.Errorf("starting it again: %q", log)
	}
	var census struct{ Holders []transport.Contact }
	stdout, _ := run(t, 0, "status", "--root", m.Root, "--block", "1", "--json")
	must(t, json.Unmarshal([]byte(stdout), &census))
	if len(census.Holders) != 8 || slices.ContainsFunc(census.Holders, func(c transport.Contact) bool { return c.ID == leaver.ID }) {
		t.Errorf("holders = %v", census.Holders)
	}
}

func testBandwidth(t *testing.T, m devnet.Manifest) {
	const limit, burst = 200_000, 100_000
	began := time.Now()
	v := startVolunteer(t, m.Root, t.TempDir(), "--listen", "127.0.0.2:0", "--capacity", "40 MB",
		"--upload-limit", "1.6 Mbit/s", "--download-limit", "200kB/s", "--max-transfers", "8")
	eventually(t, "the newcomer has copied a megabyte", func() bool {
		s := v.status()
		if allowed := uint64(limit*time.Since(began).Seconds()) + burst; s.Sent > allowed || s.Received > allowed || s.Capacity != 40e6 {
			t.Fatalf("after %v: %+v", time.Since(began), s)
		}
		return s.Received > 1e6 && s.State == monitor.Serving
	})
}

// One peer's folder moves to ::1. A peer that started while that address was
// silent joins it there, and a client traces from it alone.
func testIPv6(t *testing.T, m devnet.Manifest) {
	for _, p := range m.Peers[:8] {
		kill(t, p.PID)
	}
	addr := fmt.Sprintf("[::1]:%d", m.Peers[0].Addr.Port())
	root := withBootstrap(t, m.Root, addr)
	early := startVolunteer(t, root, t.TempDir(), "--listen", "[::1]:0")
	eventually(t, "the early peer says that it is alone", func() bool { return strings.Contains(early.log(), "no other peer answers") })
	startVolunteer(t, root, m.Peers[0].Dir, "--listen", addr, "--advertise", "::1")
	eventually(t, "the early peer has joined", func() bool { return early.status().State == monitor.Serving })
	if stdout, _ := run(t, 0, "trace", "--root", root, "--state", t.TempDir(), m.SampleTx); !strings.HasPrefix(stdout, "Verified") {
		t.Errorf("the trace is %q", stdout)
	}
}
