// Command gatewaycpu measures the uncached traces a second that one core of a gateway gives, and the
// processor time that each costs the peers. It compares every answer with the archive node's.
//
//	go run ./gatewaycpu old new                     # two builds in turns, each on a devnet of its own
//	go run ./gatewaycpu old@/tmp/net new@/tmp/net   # on one that runs already, and whose chain has stopped
//	go run ./gatewaycpu -loads 1,2,5,10 old new     # and then goodput at so many times capacity
//
// The traffic is uneven: bursts of 1 to 16 callers ask by hash for a random transaction of each block,
// in an order that no cache helps. It uses only the command line and JSON-RPC, so any release will do. It needs Linux.
package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

var (
	blocks = flag.Int("blocks", 1000, "blocks of the devnet")
	peers  = flag.Int("peers", 24, "peers of the devnet; past 512, a light client forgets keys that a gateway keeps")
	seed   = flag.Uint64("seed", 1, "seeds the chain and the requests")
	settle = flag.Duration("settle", 90*time.Second, "the time that new devnets get for their hints to spread")
	passes = flag.Int("passes", 4, "times that each block is traced, after one pass to warm up")
)

// burst is how many traces a gateway gets before the next has its turn.
const burst, maxCallers = 50, 16

var client = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: maxCallers, DisableCompression: true}}

func main() {
	if flag.Parse(); flag.NArg() == 0 {
		log.Fatal("name a tracewell program")
	}
	if err := run(context.Background(), flag.Args()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, programs []string) error {
	dir, err := os.MkdirTemp("", "gatewaycpu")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	var net manifest // all have the same chain
	var settled time.Time
	nets := make([]manifest, len(programs))
	for i, arg := range programs {
		program, folder, runs := strings.Cut(arg, "@")
		if !runs {
			folder = filepath.Join(dir, fmt.Sprint("net", i))
			devnet := exec.CommandContext(ctx, program, "devnet", "--dir", folder, "--blocks", fmt.Sprint(*blocks), "--seed", fmt.Sprint(*seed), "--peers", fmt.Sprint(*peers), "--block-interval", "0")
			if err := devnet.Start(); err != nil {
				return err
			}
			defer stop(devnet)
		}
		if net, err = awaitManifest(folder); err != nil {
			return err
		}
		if nets[i] = net; !runs {
			settled = time.Now().Add(*settle)
		}
	}
	time.Sleep(time.Until(settled))
	gateways := make([]*gateway, len(programs))
	for i, arg := range programs {
		program, _, _ := strings.Cut(arg, "@")
		if gateways[i], err = startGateway(ctx, program, nets[i].Root, filepath.Join(dir, fmt.Sprint("state", i))); err != nil {
			return err
		}
		defer stop(gateways[i].Cmd)
		gateways[i].peers = nets[i].Peers
	}
	random := rand.New(rand.NewPCG(*seed, 0))
	order := random.Perm(*blocks)
	for pass := range 1 + *passes {
		traces, err := draw(ctx, net.Archive, order, random)
		if err != nil {
			return err
		}
		for traces := range slices.Chunk(traces, burst) {
			callers := 1 + random.IntN(maxCallers)
			for _, g := range gateways {
				if err := g.ask(ctx, traces, callers, pass > 0); err != nil {
					return fmt.Errorf("%s: %w", g.Path, err)
				}
			}
		}
	}
	for _, g := range gateways {
		fmt.Printf("%s: %d right answers, %d µs of CPU each, %.0f traces/core-s; peers %d µs each\n",
			g.Path, g.traces, g.cpu.Microseconds()/int64(g.traces), float64(g.traces)/g.cpu.Seconds(), g.peersCPU.Microseconds()/int64(g.traces))
	}
	if *loads != "" {
		return measureLoads(ctx, gateways, net.Archive, order, random)
	}
	return nil
}

func stop(cmd *exec.Cmd) {
	if err := errors.Join(cmd.Process.Signal(syscall.SIGTERM), cmd.Wait()); err != nil {
		log.Printf("stopping %v: %v", cmd, err)
	}
}

type manifest struct {
	Root    string    `json:"root"`
	Archive string    `json:"archive_rpc"`
	Peers   []process `json:"peers"`
}

type process struct {
	PID int `json:"pid"`
}

// cpuOf returns the processor time that some processes have used.
func cpuOf(processes ...process) (sum time.Duration, err error) {
	for _, p := range processes {
		var used unix.Timespec
		if err := unix.ClockGettime(int32(^p.PID<<3|2), &used); err != nil { // as clock_getcpuclockid names it
			return 0, err
		}
		sum += time.Duration(used.Nano())
	}
	return sum, nil
}

func awaitManifest(dir string) (m manifest, err error) {
	for end := time.Now().Add(10 * time.Minute); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		var file []byte
		if file, err = os.ReadFile(filepath.Join(dir, "devnet.json")); err == nil {
			return m, json.Unmarshal(file, &m)
		}
	}
	return m, err
}

// A trace is a request, and the archive's answer.
type trace struct {
	request string
	want    []byte
}

// draw returns a trace for each block that has a transaction.
func draw(ctx context.Context, archive string, order []int, random *rand.Rand) (traces []trace, err error) {
	const call = `{"jsonrpc":"2.0","id":1,"method":%q,"params":[%q,%s]}`
	for _, i := range order {
		var block struct {
			Result struct{ Transactions []string }
		}
		answer, err := post(ctx, archive, fmt.Sprintf(call, "eth_getBlockByNumber", fmt.Sprintf("%#x", 1+i), "false"))
		if err = errors.Join(err, json.Unmarshal(answer, &block)); err != nil {
			return nil, err
		}
		if hashes := block.Result.Transactions; len(hashes) > 0 {
			t := trace{request: fmt.Sprintf(call, "debug_traceTransaction", hashes[random.IntN(len(hashes))], `{"tracer":"callTracer"}`)}
			if t.want, err = post(ctx, archive, t.request); err != nil || !bytes.Contains(t.want, []byte(`"result"`)) {
				return nil, errors.Join(err, fmt.Errorf("the archive answers %.200s", t.want))
			}
			traces = append(traces, t)
		}
	}
	return traces, nil
}

func post(ctx context.Context, url, body string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

// A gateway is a process on one core, and what it has done so far.
type gateway struct {
	*exec.Cmd
	url         string
	traces      int
	cpu, warmup time.Duration
	peers       []process
	peersCPU    time.Duration // during its turns
}

func startGateway(ctx context.Context, program, root, state string) (*gateway, error) {
	cmd := exec.CommandContext(ctx, program, "gateway", "--root", root, "--state", state, "--listen", "127.0.0.1:0")
	cmd.Env, cmd.Stderr = append(os.Environ(), "GOMAXPROCS=1"), os.Stderr
	out, err := cmd.StdoutPipe()
	if err = errors.Join(err, cmd.Start()); err != nil {
		return nil, err
	}
	url, err := bufio.NewReader(out).ReadString('\n')
	return &gateway{Cmd: cmd, url: strings.TrimSpace(url)}, err
}

// ask checks the gateway's answers to some traces.
func (g *gateway) ask(ctx context.Context, traces []trace, callers int, counted bool) error {
	peersBefore, err := cpuOf(g.peers...)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(callers)
	for _, t := range traces {
		group.Go(func() error {
			got, err := post(ctx, g.url, t.request)
			if err == nil && !bytes.Equal(got, t.want) {
				err = fmt.Errorf("%s is answered with %.200s", t.request, got)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	// All of the process's time counts, also what it spends between its turns.
	own, err := cpuOf(process{g.Process.Pid})
	peers, peersErr := cpuOf(g.peers...)
	if err := errors.Join(err, peersErr); err != nil {
		return err
	}
	if g.cpu = own - g.warmup; counted {
		g.traces, g.peersCPU = g.traces+len(traces), g.peersCPU+peers-peersBefore
	} else {
		g.warmup += g.cpu
	}
	return nil
}
