// Command rest measures what a settled peer costs on real processes: with nothing to do, for a
// light client's first trace, and for its later ones. The network is `wan`, and a fifth of the peers lie.
//
//	go build ./rest && unshare -rn sh -c 'ip link set lo up && ./rest -seed 9401 tracewell'
//
// It reads the peers' clocks and the kernel's count of bytes, and not the lab's meter, which starts with the traffic. So any
// release will do. The bytes are those of the whole network namespace. Lines are limited while the network settles. It needs Linux.
package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

var (
	peers   = flag.Int("peers", 200, "peers, with two blocks each")
	seed    = flag.Uint64("seed", 1, "seeds the network and the requests")
	settle  = flag.Duration("settle", 4*time.Minute, "the time from the load to the first measurement")
	rest    = flag.Duration("rest", time.Minute, "how long peers are measured with nothing to do")
	rate    = flag.Int("rate", 200, "requests a second. Each client asks once in 10 s")
	traffic = flag.Duration("traffic", 40*time.Second, "how long clients ask, their first requests included")
	keep    = flag.String("dir", "", "keep the workload and the lab's report in this folder")
)

// lull follows each kind of request, so that the work which it leaves behind counts as its own.
const lull = 3 * time.Second

const scenario = `{
  "seed": %d, "blocks": %d, "peers": %d, "peers_per_host": 4, "network": "wan", "load_settle_s": 5, "settle_s": 1,
  "dishonest": {"deny": 0.03334, "drip": 0.03334, "forget": 0.03333, "junk": 0.03333, "misroute": 0.03333, "stall": 0.03333}
}`

func main() {
	if flag.Parse(); flag.NArg() != 1 {
		log.Fatal("name one tracewell program")
	}
	if err := run(context.Background(), flag.Arg(0)); err != nil {
		log.Fatal(err)
	}
}

// A phase is a span of the traffic, with so many requests.
type phase struct {
	end      time.Duration
	requests int
}

func run(ctx context.Context, program string) (err error) {
	dir := *keep
	if dir == "" {
		if dir, err = os.MkdirTemp("", "rest"); err != nil {
			return err
		}
		defer os.RemoveAll(dir)
	}
	first, warm, err := generate(ctx, program, dir)
	if err != nil {
		return err
	}
	lab := exec.CommandContext(ctx, program, "lab", "run", dir, "--out", filepath.Join(dir, "out"))
	stderr, err := lab.StderrPipe()
	if err = errors.Join(err, lab.Start()); err != nil {
		return err
	}
	var readings []reading
	var last string
	for lines := bufio.NewScanner(stderr); lines.Scan(); {
		if last = lines.Text(); strings.Contains(last, "starting the traffic") {
			readings, err = readAt(lab.Process.Pid, *settle, *settle+*rest, first.end, warm.end)
		}
	}
	if err = errors.Join(err, lab.Wait()); err != nil {
		return fmt.Errorf("%w: %s", err, last)
	}
	idle := readings[1].since(readings[0])
	perRequest := func(i int, p phase) float64 {
		used := readings[i].since(readings[i-1])
		return 1000 * (used.cpu - idle.cpu/idle.seconds*used.seconds) / float64(p.requests)
	}
	peerSeconds := idle.seconds * float64(*peers)
	fmt.Printf("rest %.3f%% of a core, %.1f kbit/s; peers' ms for a first trace %.1f, a warm one %.2f; ",
		100*idle.cpu/peerSeconds, idle.bytes*8/1000/peerSeconds, perRequest(2, first), perRequest(3, warm))
	return printReport(dir)
}

// generate writes a workload in which nothing is asked at first, then every client's first request, and then the others.
func generate(ctx context.Context, program, dir string) (first, warm phase, err error) {
	file := filepath.Join(dir, "scenario.json")
	if err := errors.Join(os.MkdirAll(dir, 0o700), os.WriteFile(file, fmt.Appendf(nil, scenario, *seed, 2**peers, *peers), 0o600)); err != nil {
		return first, warm, err
	}
	if out, err := exec.CommandContext(ctx, program, "lab", "generate", "--scenario", file, "--out", dir,
		"--clients", fmt.Sprint(10**rate), "--rate", fmt.Sprint(*rate), "--duration", traffic.String()).CombinedOutput(); err != nil {
		return first, warm, fmt.Errorf("%w: %s", err, out)
	}
	file = filepath.Join(dir, "requests.jsonl")
	lines, err := os.ReadFile(file)
	if err != nil {
		return first, warm, err
	}
	var firsts, warms []map[string]any
	var times []float64
	seen := map[any]bool{}
	for line := range bytes.Lines(lines) {
		var request map[string]any
		if err := json.Unmarshal(line, &request); err != nil {
			return first, warm, err
		}
		at, _ := request["at_ms"].(float64)
		if times = append(times, at); seen[request["client"]] {
			warms = append(warms, request)
		} else {
			seen[request["client"]], firsts = true, append(firsts, request)
		}
	}
	var out bytes.Buffer
	start := *settle + *rest
	write := func(requests []map[string]any) (p phase) {
		for _, request := range requests {
			at := start + time.Duration(times[0])*time.Millisecond
			request["at_ms"], times, p = at.Milliseconds(), times[1:], phase{at + lull, len(requests)}
			err = errors.Join(err, json.NewEncoder(&out).Encode(request))
		}
		start += lull
		return p
	}
	first, warm = write(firsts), write(warms[:len(warms)-1])
	write(warms[len(warms)-1:]) // or the sweep would begin in the last lull
	return first, warm, errors.Join(err, os.WriteFile(file, out.Bytes(), 0o600))
}

func printReport(dir string) error {
	var r struct {
		P50      float64 `json:"p50_ms"`
		P99      float64 `json:"p99_ms"`
		FirstP50 float64 `json:"first_p50_ms"`
		FirstP99 float64 `json:"first_p99_ms"`
		MB       float64 `json:"peer_rss_max_mb"`
		Wrong    int     `json:"wrong"`
		Refused  int     `json:"refused_stored"`
	}
	file, err := os.ReadFile(filepath.Join(dir, "out", "report.json"))
	if err = errors.Join(err, json.Unmarshal(file, &r)); err == nil {
		fmt.Printf("warm %.0f/%.0f, first %.0f/%.0f; peak %.0f MB; wrong %d, refused %d\n", r.P50, r.P99, r.FirstP50, r.FirstP99, r.MB, r.Wrong, r.Refused)
	}
	return err
}
