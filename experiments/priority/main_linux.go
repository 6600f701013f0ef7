// Command priority times a short request to one of 20 Go processes that share a core and
// verify blocks in bursts, under several ways of putting that work behind the request.
//
//	go build ./priority && taskset -c 3 ./priority -way plain
//
// The processes are stand-ins for peers: they hash and allocate for fixed amounts of work.
package main

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/larchain/tracewell/internal/overlay/host"
)

var (
	way   = flag.String("way", "plain", "any of these, with commas: plain, one (block at a time), two (processors), slice, idle, yield, nap")
	load  = flag.Float64("load", 0.75, "the share of the core that blocks take")
	span  = flag.Duration("for", 15*time.Second, "how long to measure")
	child = flag.Duration("child", 0, "be one of the processes, with this time for a step")
)

const processes, blocksInBurst, blockTime, requestTime = 20, 8, 6 * time.Millisecond, 500 * time.Microsecond

func has(name string) bool { return slices.Contains(strings.Split(*way, ","), name) }

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

var garbage []byte

func step() {
	garbage = make([]byte, 2<<10)
	for range 16 {
		sha256.Sum256(garbage)
	}
}

func work(d time.Duration) {
	for range d / *child {
		step()
	}
}

func main() {
	if flag.Parse(); *child > 0 {
		serve()
	}
	began := time.Now()
	for range 10_000 {
		step()
	}
	stepTime := time.Since(began) / 10_000
	var waits []time.Duration
	var mu sync.Mutex
	var callers sync.WaitGroup
	var children []*exec.Cmd
	for range processes {
		socket := must(net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
		cmd := exec.Command("nice", append(os.Args, "-child", stepTime.String())...)
		cmd.ExtraFiles, cmd.Stderr = []*os.File{must(socket.File())}, os.Stderr
		cmd.SysProcAttr = &unix.SysProcAttr{Pdeathsig: unix.SIGKILL}
		children = append(children, must(cmd, cmd.Start()))
		callers.Go(func() {
			conn := must(net.Dial("udp4", socket.LocalAddr().String()))
			for time.Sleep(time.Second); time.Since(began) < *span; time.Sleep(rand.N(600 * time.Millisecond)) {
				sent := time.Now()
				must(conn.Write([]byte{0}))
				must(conn.Read([]byte{0}))
				mu.Lock()
				waits = append(waits, time.Since(sent).Round(100*time.Microsecond))
				mu.Unlock()
			}
		})
	}
	callers.Wait()
	var used time.Duration
	for _, cmd := range children {
		_, _ = cmd.Process.Kill(), cmd.Wait()
		used += cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	}
	slices.Sort(waits)
	n := len(waits)
	fmt.Printf("%s: p50 %v, p90 %v, p99 %v; %.0f%% of the core\n", *way, waits[n/2], waits[n*9/10], waits[n*99/100], 100*used.Seconds()/time.Since(began).Seconds())
}

func serve() {
	if host.SlackenTimers(); has("two") {
		runtime.GOMAXPROCS(2)
	}
	blocks, verifiers := make(chan struct{}, 1000), 3
	if has("one") {
		verifiers = 1
	}
	for range verifiers {
		go verify(blocks)
	}
	go func() {
		for {
			time.Sleep(time.Duration(rand.ExpFloat64() * float64(processes*blocksInBurst*blockTime) / *load))
			for range blocksInBurst {
				blocks <- struct{}{}
			}
		}
	}()
	conn := must(net.FilePacketConn(os.NewFile(3, "socket")))
	for {
		_, from, err := conn.ReadFrom([]byte{0})
		go func() {
			work(requestTime)
			must(conn.WriteTo([]byte{0}, must(from, err)))
		}()
	}
}

func verify(blocks <-chan struct{}) {
	switch {
	case has("slice"):
		runtime.LockOSThread()
		must(0, unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: 10, Runtime: uint64(10 * time.Millisecond)}, 0))
	case has("idle"):
		runtime.LockOSThread()
		must(0, unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_IDLE, Nice: 10}, 0))
	}
	for range blocks {
		for range blockTime / time.Millisecond {
			if work(time.Millisecond); has("yield") {
				_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
			} else if has("nap") {
				time.Sleep(10 * time.Microsecond)
			}
		}
	}
}
