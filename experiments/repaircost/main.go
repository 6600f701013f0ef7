// Command repaircost measures the processor time that peers spend on each MB that repair copies, on real
// processes. A network settles, and then a tenth of its hosts are replaced while the chain grows.
//
//	go run ./repaircost -seed 1 tracewell
//
// It reads the peers' clocks and the sizes of their folders, so any release will do. It needs Linux.
package main

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"
)

var (
	peers  = flag.Int("peers", 40, "peers, each on a host of its own")
	blocks = flag.Int("blocks", 600, "blocks that are loaded")
	seed   = flag.Uint64("seed", 1, "seeds the chain and the network")
	bits   = flag.Int("bits", 8, "shard bits. With 8 a peer has as many shards as at full scale; a young network with 16 has a file for nearly every item")
	settle = flag.Duration("settle", 70*time.Second, "the time from the load to the deaths")
	span   = flag.Duration("span", 80*time.Second, "how long peers are measured after those")
)

const scenario = `{
  "seed": %d, "blocks": %d, "peers": %d, "peers_per_host": 1, "network": "wan", "load_settle_s": 5, "settle_s": 1, "shard_bits": %d, "block_interval_ms": 12000,
  "events": [{"at_s": %[5]v, "do": "kill", "share": 0.1}, {"at_s": %[5]v, "do": "join", "share": 0.1}]
}`

func main() {
	if flag.Parse(); flag.NArg() != 1 {
		log.Fatal("name one tracewell program")
	}
	if err := run(context.Background(), flag.Arg(0)); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, program string) error {
	dir, err := os.MkdirTemp("", "repaircost")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	file := filepath.Join(dir, "scenario.json")
	if err := os.WriteFile(file, fmt.Appendf(nil, scenario, *seed, *blocks, *peers, *bits, settle.Seconds()), 0o600); err != nil {
		return err
	}
	if out, err := exec.CommandContext(ctx, program, "lab", "generate", "--scenario", file, "--out", dir,
		"--clients", "1", "--rate", "0.2", "--duration", (*settle + 2**span).String()).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	lab := exec.CommandContext(ctx, program, "lab", "run", dir, "--out", filepath.Join(dir, "out"))
	stderr, err := lab.StderrPipe()
	if err = errors.Join(err, lab.Start()); err != nil {
		return err
	}
	var last string
	for lines := bufio.NewScanner(stderr); lines.Scan(); {
		if last = lines.Text(); strings.Contains(last, "starting the traffic") {
			measure(lab.Process.Pid, dir)
			defer lab.Wait() //nolint:errcheck // it is interrupted
			return lab.Process.Signal(syscall.SIGINT)
		}
	}
	return errors.Join(errors.New(last), lab.Wait())
}

func measure(lab int, dir string) {
	time.Sleep(*settle - time.Second)
	cpuBefore, sizesBefore := childrenCPU(lab), sizes(dir)
	time.Sleep(*span)
	cpu, mb := growth(cpuBefore, childrenCPU(lab)), growth(sizesBefore, sizes(dir))/1e6
	fmt.Printf("%.1f s for %.0f MB: %.1f ms a MB\n", cpu, mb, 1000*cpu/mb)
}

func growth(before, after map[string]float64) (sum float64) {
	for name, value := range after {
		sum += max(value-before[name], 0)
	}
	return sum
}

// sizes returns the bytes in each folder under one.
func sizes(dir string) map[string]float64 {
	bytes := map[string]float64{}
	_ = filepath.WalkDir(dir, func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && entry.Name() != "journal" { // which has some items a second time
			if info, err := entry.Info(); err == nil {
				bytes[filepath.Dir(name)] += float64(info.Size())
			}
		}
		return nil // files come and go
	})
	return bytes
}

// childrenCPU returns the seconds that each child of a process has used.
func childrenCPU(parent int) map[string]float64 {
	const ticks = 100
	used := map[string]float64{}
	stats, _ := filepath.Glob("/proc/[0-9]*/stat")
	for _, name := range stats {
		stat, _ := os.ReadFile(name) // another's process may have ended
		if fields := strings.Fields(string(stat[strings.LastIndexByte(string(stat), ')')+1:])); len(fields) > 12 && fields[1] == strconv.Itoa(parent) {
			user, _ := strconv.ParseFloat(fields[11], 64)
			system, _ := strconv.ParseFloat(fields[12], 64)
			used[name] = (user + system) / ticks
		}
	}
	return used
}
