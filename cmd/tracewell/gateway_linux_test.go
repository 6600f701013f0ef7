package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/client/light/lighttest"
	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/node/archive/heavy"
)

// A trial is many callers who each send a heavy request at once.
type trial struct {
	name    string
	callers int
	bodies  []string // taken in turn
	paused  bool     // they never read
}

func call(method, params string, args ...any) string {
	return fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":%q,"params":[%s]}`, method, fmt.Sprintf(params, args...))
}

const callTracer = `{"tracer":"callTracer"}`

// heavyTrials mines what the trials ask for.
func heavyTrials(b *testing.B, a *archive.Archive) []trial {
	miner := heavy.Miner{Archive: a}
	// ask mines so many blocks, and returns a request for the last transaction of each.
	ask := func(blocks int, method, params string, codes ...[]byte) (bodies []string) {
		for range blocks {
			tx, err := miner.Mine(codes...)
			if err != nil {
				b.Fatal(err)
			}
			fill := strings.NewReplacer("TX", `"`+tx.Hash().String()+`"`, "BLOCK", fmt.Sprintf(`"%#x"`, a.Tip()))
			bodies = append(bodies, call(method, "%s", fill.Replace(params)))
		}
		return bodies
	}
	loads, err := miner.Contracts(500)
	if err != nil {
		b.Fatal(err)
	}
	const trace, tree = "debug_traceTransaction", "TX," + callTracer
	logs := call("eth_getLogs", `{"fromBlock":"0x15","toBlock":"0x64"}`)
	return []trial{
		{name: "long inputs", callers: 64, bodies: ask(1, trace, tree, heavy.LongInputs)},
		{name: "explain", callers: 64, bodies: ask(1, "tracewell_explain", "TX", heavy.LongInputs)},
		{name: "hashing", callers: 256, bodies: ask(1, trace, tree, heavy.Hashing)},
		{name: "hashing in many blocks", callers: 256, bodies: ask(16, trace, tree, heavy.Hashing)},
		{name: "paused readers", callers: 256, bodies: ask(1, trace, tree, heavy.LongInputs), paused: true},
		{name: "transient storage", callers: 64, bodies: ask(1, trace, tree, heavy.Transient)},
		{name: "logs", callers: 16, bodies: ask(2, "eth_getBlockReceipts", "BLOCK", slices.Repeat([][]byte{heavy.Logs}, 10)...)},
		{name: "outputs", callers: 4, bodies: ask(1, trace, tree, slices.Repeat([][]byte{heavy.LongOutput}, 2900)...)},
		{name: "largest blocks", callers: 64, bodies: ask(32, "tracewell_getEvidence", "TX", loads)},
		{name: "preimages", callers: 64, bodies: slices.Concat(
			ask(1, trace, `TX,{"tracer":"keccak256PreimageTracer"}`, heavy.Preimages), ask(1, trace, `TX,{"tracer":"erc7562Tracer"}`, heavy.Preimages))},
		{name: "steps with memory", callers: 64, bodies: ask(1, trace, `TX,{"enableMemory":true,"limit":100000000}`, heavy.LongInputs)},
		{name: "several tracers", callers: 64, bodies: ask(8, trace, `TX,{"tracer":"muxTracer","tracerConfig":{"prestateTracer":{},"erc7562Tracer":{},"flatCallTracer":{}}}`, loads)},
		{name: "batches of ranges", callers: 1000, bodies: []string{"[" + strings.Repeat(logs+",", 15) + logs + "]"}},
		{name: "ranges of heavy blocks", callers: 64, bodies: []string{call("eth_getLogs", `{"fromBlock":"0xe5","toBlock":"0x120"}`)}},
		{name: "ranges of traces", callers: 64, bodies: []string{call("trace_filter", `{"fromBlock":"0x15","toBlock":"0x64"}`)}},
		{name: "long params", callers: 64, bodies: []string{call("eth_chainId", "%s0", strings.Repeat("0,", 2_500_000))}},
	}
}

// BenchmarkHeavyCallers runs a gateway on two cores, as a process of its own. It reports the process's peak
// memory, the slowest of the ordinary requests that were sent beside a trial's, and how that trial's ended.
// It fails if a refusal blames the peers, and past 512 MB or a second, so it needs a machine with cores to spare.
// $TRACEWELL may name another build of the program.
func BenchmarkHeavyCallers(b *testing.B) {
	conns, err := lighttest.Loopback(8)
	if err != nil {
		b.Fatal(err)
	}
	n, err := lighttest.Start(archive.Config{Seed: 1, Blocks: 100, StateScale: 0.01}, conns)
	if err != nil {
		b.Fatal(err)
	}
	defer n.Close()
	trials, root := heavyTrials(b, n.Archive), filepath.Join(b.TempDir(), "root.json")
	if err := cmp.Or(n.Archive.Mine(archive.Depth), n.Publish(), os.WriteFile(root, n.Root.Marshal(), 0o600)); err != nil {
		b.Fatal(err)
	}
	for _, t := range trials {
		b.Run(t.name, func(b *testing.B) {
			for b.Loop() {
				t.run(b, root)
			}
		})
	}
}

func (t trial) run(b *testing.B, root string) {
	url, stop := startGateway(b, root)
	ctx, hangUp := context.WithTimeout(b.Context(), time.Minute)
	defer hangUp()
	var (
		callers  sync.WaitGroup
		mu       sync.Mutex
		outcomes = map[string][]time.Duration{}
	)
	start := time.Now()
	for i := range t.callers {
		callers.Go(func() {
			outcome := post(ctx, url, t.bodies[i%len(t.bodies)], t.paused)
			mu.Lock()
			defer mu.Unlock()
			outcomes[outcome] = append(outcomes[outcome], time.Since(start).Round(10*time.Millisecond))
		})
	}
	var slowest time.Duration
	refused := 0
	for block := 1; block <= 20; block++ {
		time.Sleep(200 * time.Millisecond)
		sent := time.Now()
		if post(ctx, url, call("debug_traceBlockByNumber", `"%#x",%s`, block, callTracer), false) != "answered" {
			refused++
		}
		slowest = max(slowest, time.Since(sent))
	}
	if t.paused {
		hangUp()
	}
	callers.Wait()
	for outcome, times := range outcomes {
		b.Logf("%d %s; median %v, last %v", len(times), outcome, times[len(times)/2], times[len(times)-1])
		if strings.HasPrefix(outcome, "refused: ") && !strings.Contains(outcome, "this server") && !strings.Contains(outcome, "block range too large") {
			b.Errorf("the peers are sound, and got the blame: %s", outcome)
		}
	}
	peak := stop()
	b.ReportMetric(float64(peak)/1e6, "peak-MB")
	b.ReportMetric(float64(slowest.Milliseconds()), "ordinary-ms")
	if peak > 512e6 || refused > 0 || slowest > time.Second {
		b.Errorf("the gateway took %d MB and refused %d ordinary requests, and the slowest took %v", peak/1e6, refused, slowest)
	}
}

var errorText = regexp.MustCompile(`"error":\{"code":-\d+,"message":"([^"\d]{0,80})`)

// post returns how a request ended.
func post(ctx context.Context, url, body string, paused bool) string {
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(body))
	request.Header.Set("Accept-Encoding", "identity")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return "got no response"
	}
	defer response.Body.Close()
	var start bytes.Buffer
	_, _ = io.CopyN(&start, response.Body, 200)
	if failure := errorText.FindSubmatch(start.Bytes()); failure != nil {
		return string(failure[1])
	} else if response.StatusCode != http.StatusOK {
		return response.Status
	} else if paused {
		<-ctx.Done()
		return "paused"
	}
	if _, err := io.Copy(io.Discard, response.Body); err != nil {
		return "cut off"
	}
	return "answered"
}

// startGateway returns a gateway's URL, and a function that stops it and returns its peak memory.
func startGateway(b *testing.B, root string) (url string, stop func() int) {
	cmd := exec.CommandContext(b.Context(), cmp.Or(os.Getenv("TRACEWELL"), "tracewell"), "gateway", "--root", root, "--state", b.TempDir(), "--listen", "127.0.0.1:0")
	cmd.Env, cmd.Stderr = append(os.Environ(), "GOMAXPROCS=2"), os.Stderr
	out, err := cmd.StdoutPipe()
	if err = cmp.Or(err, cmd.Start()); err == nil {
		url, err = bufio.NewReader(out).ReadString('\n')
	}
	if err != nil {
		b.Fatal(err)
	}
	return strings.TrimSpace(url), func() (bytes int) {
		// The peak in a child's rusage would count this process's memory, from before the exec.
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", cmd.Process.Pid))
		_, peak, _ := strings.Cut(string(status), "VmHWM:")
		if _, err := fmt.Sscan(peak, &bytes); cmp.Or(err, cmd.Process.Signal(syscall.SIGTERM), cmd.Wait()) != nil {
			b.Error("the gateway did not last, or did not stop cleanly")
		}
		return bytes << 10
	}
}
