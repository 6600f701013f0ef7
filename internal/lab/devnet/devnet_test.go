package devnet_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell"
	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/lab/devnet"
	"github.com/larchain/tracewell/internal/lab/proc"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/peer/monitor"
	"github.com/larchain/tracewell/internal/peer/retirement"
)

func TestPeersAloneGiveEveryTraceOfTheArchive(t *testing.T) {
	const blocks = 300
	_, m := startDevnet(t, t.TempDir(), "--peers", "32", "--blocks", fmt.Sprint(blocks))
	kill(t, m.ArchivePID, m.BridgePID, m.GatewayPID)
	reference, err := archive.Open(t.Context(), archive.Config{Seed: 1, Blocks: blocks})
	must(t, err)
	defer reference.Close()
	client, err := tracewell.Open(tracewell.Config{Root: m.Root, State: t.TempDir()})
	must(t, err)
	defer client.Close()

	var checks errgroup.Group
	checks.SetLimit(4)
	for block := uint64(1); block <= blocks; block++ {
		checks.Go(func() error { return checkBlock(t, client, reference, block) })
	}
	must(t, checks.Wait())

	for _, p := range m.Peers {
		status, err := monitor.Fetch(t.Context(), p.HTTP)
		if err != nil || status.Bundles > blocks*2/3 {
			t.Errorf("peer %v holds %d of %d blocks: %v", p.ID, status.Bundles, blocks, err)
		}
	}
	if _, err := client.Trace(t.Context(), tracewell.Hash{1, 2, 3}); !errors.Is(err, tracewell.ErrNotFound) {
		t.Errorf("an unknown hash gave %v", err)
	}
}

// checkBlock traces all of a block's transactions at once under every tracer.
// Under one tracer, it then traces one by position, and every eighth by hash.
func checkBlock(t *testing.T, client *tracewell.Client, reference *archive.Archive, block uint64) error {
	tracers := []string{"callTracer", "prestateTracer", "structLogger"}
	same := func(trace *tracewell.Trace, tracer string, want []byte, wantErr error) error {
		got := bytes.NewBuffer(make([]byte, 0, len(want)+1))
		if err := errors.Join(wantErr, trace.WriteJSON(t.Context(), got, tracewell.Tracer{Name: tracer})); err != nil {
			return err
		}
		if !bytes.Equal(bytes.TrimSpace(got.Bytes()), want) {
			return fmt.Errorf("a trace of block %d under %s differs from the archive's", block, tracer)
		}
		return nil
	}
	whole, err := client.TraceBlock(t.Context(), block)
	if err != nil {
		return err
	}
	for _, tracer := range tracers {
		want, err := reference.TraceBlockJSON(block, tracer)
		if err := same(whole, tracer, want, err); err != nil {
			return err
		}
	}
	hashes, err := reference.TxHashes(block)
	if err != nil {
		return err
	}
	for i, hash := range hashes {
		var trace *tracewell.Trace
		switch {
		case i == int(block)%len(hashes):
			trace, err = client.TraceAt(t.Context(), block, i)
		case i%8 == int(block)%8:
			trace, err = client.Trace(t.Context(), hash)
		default:
			continue
		}
		if err != nil {
			return fmt.Errorf("%d:%d: %w", block, i, err)
		}
		tracer := tracers[i%len(tracers)]
		want, err := reference.TraceJSON(block, i, tracer)
		if err := same(trace, tracer, want, err); err != nil {
			return err
		}
	}
	return nil
}

func TestCarriesOnAndLeavesNothingBehind(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "a folder")
	flags := []string{"--peers", "10", "--blocks", "12", "--dishonest", "junk=0.1,stall=0.1"}
	stdout, _ := run(t, 0, slices.Concat([]string{"devnet", "--once", "--dir", dir, "--block-interval", "0"}, flags)...)
	first, err := readManifest(dir)
	must(t, err)
	if !strings.HasPrefix(stdout, "Verified") || !strings.Contains(stdout, first.SampleTx) || slices.ContainsFunc(pids(first), alive) {
		t.Fatalf("--once left a process, or printed %q", stdout)
	}
	if _, log := run(t, 1, "devnet", "--dir", dir, "--seed", "2"); !strings.Contains(log, "pass --seed 1") {
		t.Errorf("another seed: %s", log)
	}

	d, second := startDevnet(t, dir, append(flags, "--block-interval", "200ms")...)
	behaviours := map[workload.Behaviour]int{}
	for i, p := range second.Peers {
		if behaviours[p.Behaviour]++; p.ID != first.Peers[i].ID || p.Behaviour != first.Peers[i].Behaviour {
			t.Errorf("%+v came back as %+v", first.Peers[i], p)
		}
	}
	if behaviours[workload.Honest] != 8 || behaviours[workload.Junk] != 1 || behaviours[workload.Stall] != 1 {
		t.Errorf("behaviours = %v", behaviours)
	}
	if _, log := run(t, 1, "devnet", "--dir", dir); !strings.Contains(log, "another process is using this folder") {
		t.Errorf("a second devnet: %s", log)
	}

	victim := second.Peers[3]
	kill(t, victim.PID)
	start(t, victim.Command[1:]...)
	eventually(t, "the command in the manifest has brought the peer back to a growing chain", func() bool {
		status, err := monitor.Fetch(t.Context(), victim.HTTP)
		return err == nil && status.ID == victim.ID && status.NewestBlock > 20
	})
	d.Kill()
	eventually(t, "the processes of a killed devnet are gone", func() bool { return !slices.ContainsFunc(pids(second), alive) })
}

func TestARestartWithFewerPeersIsReadyOnlyWithItsBlocks(t *testing.T) {
	const blocks = 20
	dir, flags := t.TempDir(), []string{"--blocks", fmt.Sprint(blocks), "--block-interval", "0"}
	run(t, 0, slices.Concat([]string{"devnet", "--once", "--dir", dir, "--peers", "20"}, flags)...)
	must(t, os.Remove(filepath.Join(dir, devnet.ManifestFile)))
	_, m := startDevnet(t, dir, append(flags, "--peers", "5")...)
	for _, p := range m.Peers {
		if status, err := monitor.Fetch(t.Context(), p.HTTP); err != nil || status.Bundles != blocks {
			t.Errorf("peer %v holds %d of %d blocks: %v", p.ID, status.Bundles, blocks, err)
		}
	}
}

func TestADevnetStartsAgainWithoutAPeerThatHasRetired(t *testing.T) {
	dir, flags := t.TempDir(), []string{"--blocks", "3", "--peers", "6", "--block-interval", "0"}
	run(t, 0, slices.Concat([]string{"devnet", "--once", "--dir", dir}, flags)...)
	retired := filepath.Join(dir, "peers", "peer-003")
	must(t, os.WriteFile(filepath.Join(retired, retirement.File), []byte("done\n"), 0o600))
	_, m := startDevnet(t, dir, flags...)
	if len(m.Peers) != 5 || slices.ContainsFunc(m.Peers, func(p devnet.Peer) bool { return p.Dir == retired }) {
		t.Errorf("the peers are %+v", m.Peers)
	}
}

func tell(t *testing.T, m devnet.Manifest, method string, blocks int) {
	t.Helper()
	body := fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":%q,"params":[%d]}`, method, blocks)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, m.ArchiveRPC, strings.NewReader(body))
	must(t, err)
	response, err := http.DefaultClient.Do(request)
	must(t, err)
	must(t, response.Body.Close())
}

func TestADevnetOnTooOldABackupSaysSo(t *testing.T) {
	dir, backup, flags := t.TempDir(), filepath.Join(t.TempDir(), "backup"), []string{"--peers", "5", "--blocks", "3"}
	node := filepath.Join(dir, "archive")
	once(t, dir)
	must(t, os.CopyFS(backup, os.DirFS(node)))
	d, m := startDevnet(t, dir, flags...)
	tell(t, m, "larchain_reorg", archive.Depth-1)
	tell(t, m, "larchain_mine", 5)
	eventually(t, "the reorg is final", func() bool {
		p, _ := bridge.ReadProgress(filepath.Join(dir, "bridge"))
		return p.Final >= 8
	})
	proc.Stop(time.Minute, d.Process)
	must(t, errors.Join(os.RemoveAll(node), os.Rename(backup, node)))
	d = start(t, append([]string{"devnet", "--dir", dir}, flags...)...)
	eventually(t, "the devnet ends", func() bool { return !alive(d.Pid()) })
	if d.Wait() == nil || !strings.Contains(d.log(), "refusing") {
		t.Errorf("it gives %v: %s", d.Wait(), d.log())
	}
}

func TestADevnetThatHasOutgrownItsPeersStartsAgain(t *testing.T) {
	dir, flags := t.TempDir(), []string{"--peers", "5", "--blocks", "3", "--capacity", "60MB"}
	d, m := startDevnet(t, dir, flags...)
	tell(t, m, "larchain_mine", 600)
	proc.Stop(time.Minute, d.Process)
	if _, m = startDevnet(t, dir, flags...); !alive(m.BridgePID) {
		t.Error("no bridge follows the chain")
	}
}

func TestARestartWithHonestPeersForgetsTheirBans(t *testing.T) {
	dir := t.TempDir()
	traces := func(flags ...string) bool {
		d, m := startDevnet(t, dir, append(flags, "--peers", "5", "--blocks", "3")...)
		defer proc.Stop(time.Minute, d.Process)
		call := fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":"debug_traceTransaction","params":[%q]}`, m.SampleTx)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, m.RPC, strings.NewReader(call))
		must(t, err)
		response, err := http.DefaultClient.Do(request)
		must(t, err)
		defer response.Body.Close()
		var reply struct{ Result json.RawMessage }
		must(t, json.NewDecoder(response.Body).Decode(&reply))
		return reply.Result != nil
	}
	traces("--dishonest", "junk=1")
	if !traces() {
		t.Error("the gateway refuses the sample transaction")
	}
}

func TestAHangupRemovesTheTemporaryFolder(t *testing.T) {
	temp := t.TempDir()
	t.Setenv("TMPDIR", temp)
	d := start(t, "devnet", "--peers", "5", "--blocks", "3")
	eventually(t, "the devnet has a folder", func() bool { return strings.Contains(d.log(), temp) })
	hangup := syscall.SIGHUP
	if signal.Ignored(hangup) { // The tests run under nohup, and so does the devnet.
		hangup = syscall.SIGTERM
	}
	d.Signal(hangup)
	<-d.Done()
	if left, err := os.ReadDir(temp); err != nil || len(left) > 0 {
		t.Errorf("left behind: %v, %v", left, err)
	}
}

func TestWrongUsage(t *testing.T) {
	for args, want := range map[string]string{
		"devnet --peers 4":                                    "--peers must be from 5",
		"devnet --dishonest jnuk=0.1":                         "junk",
		"devnet --dishonest junk=0.7,stall=0.7":               "over 1",
		"peer --root r --data d --capacity lots":              "not a size",
		"peer --root r --data d --upload-limit 10mb":          "10Mbit/s or 2MB/s",
		"peer --root r --data d --advertise 192.0.2.300:7847": "write the name or IP address",
	} {
		if _, log := run(t, 2, strings.Fields(args)...); !strings.Contains(log, want) {
			t.Errorf("%s: %q, want %q", args, log, want)
		}
	}
}
