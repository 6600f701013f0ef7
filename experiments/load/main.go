// Command load times one machine's share of the full-size backfill, on real
// processes and a real disk: building the blocks, the bridges, and the peers. It
// needs only the standard library and Linux, so it can time any build of the program:
//
//	taskset -c 0-7 go run ./load -program PATH
//
// Build that with CGO_ENABLED=0. Keep it to so few threads that any build fills
// them, since a thread does less in a second while its twin is busy.
//
// With -peers 20 -bridges 8 each peer has its full weight. A build that has no slices gives each bridge a range of blocks.
package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/bits"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

var (
	program = flag.String("program", "tracewell", "the build to time")
	parent  = flag.String("dir", "", "where to put about 4 GB of data for a while")
	network = flag.String("net", "127.77", "the first two bytes of the loopback addresses to use")
	peers   = flag.Int("peers", 60, "each on a host of its own")
	blocks  = flag.Int("blocks", 1998, "in all")
	bridges = flag.Int("bridges", 32, "that share the load")
	seed    = flag.Int("seed", 1, "of the peers' keys, on which the number of copies depends")
	extra   = flag.String("peer-flags", "", "more options for each peer, such as --no-mirrors")
)

func main() {
	flag.Parse()
	chooseShape()
	dir, err := os.MkdirTemp(*parent, "load")
	if err == nil {
		r := &run{dir: dir}
		err = r.measure()
		for _, p := range r.servers {
			_ = p.Process.Kill() // it may have ended
			_ = p.Wait()
		}
		err = errors.Join(err, os.RemoveAll(dir))
	}
	if err != nil {
		log.Fatal(err)
	}
}

// blocksOnly has the options that make a node and a bridge do no more than earlier releases did.
var blocksOnly []string

// sliced says that the build has slices.
var sliced bool

func chooseShape() {
	if strings.Contains(*program, "/") {
		*program, _ = filepath.Abs(*program) // if it is wrong, nothing starts
	}
	help, _ := exec.Command(*program, "bridge", "--help").Output()
	sliced = strings.Contains(string(help), "--slice")
	if strings.Contains(string(help), "--no-index") {
		blocksOnly = []string{"--no-index"}
	}
}

type run struct {
	dir     string
	source  string
	servers []*exec.Cmd // the archive node, and then the peers
}

func (r *run) command(args ...any) *exec.Cmd {
	cmd := exec.Command(*program)
	for _, arg := range args {
		cmd.Args = append(cmd.Args, fmt.Sprint(arg))
	}
	cmd.Dir, cmd.Env = r.dir, append(os.Environ(), "GOMAXPROCS=1") // as on the full test's machines
	return cmd
}

func (r *run) serve(cmd *exec.Cmd) error {
	err := cmd.Start()
	if err == nil {
		r.servers = append(r.servers, cmd)
	}
	return err
}

func address(base, i int) string { return fmt.Sprintf("%s.%d.%d:7847", *network, base+i/250, 1+i%250) }
func peerAddr(i int) string      { return address(0, i) }
func bridgeAddr(i int) string    { return address(100, i) }

func (r *run) start() error {
	// Each peer gets about as many shards as at full size.
	node := r.command("larchain", "node", "--blocks", *blocks, "--block-interval", 0, "--listen", "127.0.0.1:0",
		"--root-out", "root.json", "--shard-bits", bits.Len(uint(3**peers)), "--hosts", "address", "--bootstrap", peerAddr(0)+","+peerAddr(1))
	node.Args = append(node.Args, blocksOnly...)
	if sliced { // or the peers would search for new keys, and take them, during the load
		node.Args = append(node.Args, "--anchor-bits", "0")
	}
	out, err := node.StdoutPipe()
	if err = errors.Join(err, r.serve(node)); err != nil {
		return err
	}
	line, err := bufio.NewReader(out).ReadString('\n')
	if err != nil {
		return fmt.Errorf("the archive node did not start: %w", err)
	}
	if r.source, err = build(strings.TrimSpace(line)); err != nil {
		return err
	}
	for i := range *peers {
		if err := writeIdentity(filepath.Join(r.dir, fmt.Sprint("peer", i)), i); err != nil {
			return err
		}
		peer := r.command("peer", "--root", "root.json", "--data", fmt.Sprint("peer", i), "--listen", peerAddr(i), "--http", peerAddr(i))
		peer.Args = append(peer.Args, strings.Fields(*extra)...)
		if err := r.serve(peer); err != nil {
			return err
		}
	}
	for giveUp := time.Now().Add(5 * time.Minute); time.Now().Before(giveUp); time.Sleep(time.Second) {
		if r.sum("peers") == float64(*peers*(*peers-1)) {
			return nil
		}
	}
	return errors.New("the peers did not find each other")
}

// sum adds up a field of the peers' statuses.
func (r *run) sum(field string) (total float64) {
	for i := range *peers {
		if resp, err := http.Get("http://" + peerAddr(i) + "/status"); err == nil {
			var status map[string]any
			_ = json.NewDecoder(resp.Body).Decode(&status) // a peer that is starting counts for nothing
			resp.Body.Close()
			value, _ := status[field].(float64)
			total += value
		}
	}
	return total
}

// usage returns the CPU-seconds of some processes, and the bytes that they have written to files.
func usage(processes []*exec.Cmd) (cpu, written float64) {
	for _, p := range processes {
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", p.Process.Pid))
		_, after, _ := strings.Cut(string(stat), ") ")
		const user, system, ticks = 11, 12, 100
		for _, field := range strings.Fields(after)[user : system+1] {
			n, _ := strconv.ParseFloat(field, 64)
			cpu += n / ticks
		}
		io, _ := os.ReadFile(fmt.Sprintf("/proc/%d/io", p.Process.Pid))
		_, after, _ = strings.Cut(string(io), "\nwchar: ")
		var n float64
		_, _ = fmt.Sscan(after, &n) // some kernels do not count it
		written += n
	}
	return cpu, written
}

// peaks returns the median and the greatest of some processes' peak memory, in MB.
func peaks(processes []*exec.Cmd) (median, most float64) {
	all := make([]float64, len(processes))
	for i, p := range processes {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.Process.Pid))
		_, after, _ := strings.Cut(string(status), "VmHWM:")
		_, _ = fmt.Sscan(after, &all[i]) // one that has ended counts for nothing
	}
	slices.Sort(all)
	return all[len(all)/2] * 1024 / 1e6, all[len(all)-1] * 1024 / 1e6
}

// publish runs all the bridges, and returns their CPU-seconds.
func (r *run) publish() (cpu float64, err error) {
	var (
		running sync.WaitGroup
		mu      sync.Mutex
	)
	for i := range *bridges {
		args := []any{"bridge", "--root", "root.json", "--data", fmt.Sprint("bridge", i), "--source", r.source, "--listen", bridgeAddr(i)}
		if sliced {
			args = append(args, "--to", *blocks, "--slice", fmt.Sprint(i, "/", *bridges))
		} else {
			args = append(args, "--from", i**blocks / *bridges + 1, "--to", (i+1)**blocks / *bridges)
		}
		running.Go(func() {
			cmd := r.command(args...)
			cmd.Args = append(cmd.Args, blocksOnly...)
			out, failure := cmd.CombinedOutput()
			mu.Lock()
			defer mu.Unlock()
			if failure != nil {
				err = errors.Join(err, fmt.Errorf("bridge %d: %w: %s", i, failure, out))
				return
			}
			if cpu += (cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()).Seconds(); strings.Contains(string(out), "WARN") {
				log.Printf("bridge %d: %s", i, out)
			}
		})
	}
	running.Wait()
	return cpu, err
}

func (r *run) measure() error {
	if err := r.start(); err != nil {
		return err
	}
	peersBefore, writtenBefore := usage(r.servers[1:])
	began := time.Now()
	bridgeCPU, err := r.publish()
	if err != nil {
		return err
	}
	took := time.Since(began)
	builderCPU, _ := usage(r.servers[:1])
	peerCPU, written := usage(r.servers[1:])
	fmt.Printf("%.2f copies of each bundle; peers received %.2f GB, and wrote %.2f GB\n",
		r.sum("bundles")/float64(*blocks), r.sum("received_bytes")/1e9, (written-writtenBefore)/1e9)
	fmt.Printf("bridges sent peers %.2f copies of what those store\n", (r.sum("received_bytes")-r.sum("sent_bytes"))*r.sum("bundles")/float64(*blocks)/
		(r.sum("bundle_bytes")+r.sum("locator_bytes")+r.sum("blob_bytes")))
	median, most := peaks(r.servers[1:])
	fmt.Printf("peers' peak memory: median %.0f MB, most %.0f MB\n", median, most)
	peerCPU -= peersBefore
	fmt.Printf("stored in %.1f s; builder %.1f, bridges %.1f, peers %.1f, together %.1f CPU-seconds\n",
		took.Seconds(), builderCPU, bridgeCPU, peerCPU, builderCPU+bridgeCPU+peerCPU)
	return nil
}
