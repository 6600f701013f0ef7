package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/larchain/tracewell/experiments/simkit"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

// A cost is what a process has used.
type cost struct {
	cpu      time.Duration
	switches int64
}

func ownCost() cost {
	var usage syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return cost{time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), usage.Nvcsw + usage.Nivcsw}
}

func (c cost) since(before cost, units int) string {
	return fmt.Sprintf("%d | %.1f", (c.cpu-before.cpu).Microseconds()/int64(units), float64(c.switches-before.switches)/float64(units))
}

// idleUplink paces replies at 50 Mbit/s, so that a peer wakes as often as it would on a real line.
const idleUplink = 50_000_000 / 7

// flatOut, in place of work, has a peer send as fast as it can.
const flatOut = -1

// serveIdle is a peer's process. It prints its address, and then its cost for each line of input.
func serveIdle(work time.Duration) {
	conn := must(transport.Listen("127.0.0.1:0"))
	cfg := holder(os.Getpid())
	if work > 0 {
		cfg.Handler = working(cfg.Handler, work)
	} else if work != flatOut {
		cfg.UploadLimit = idleUplink
	}
	defer transport.New(conn, cfg).Close()
	fmt.Println(conn.LocalAddr())
	check(syscall.SetNonblock(0, true)) // or a thread would sit in a system call, as none does in a peer
	for in := bufio.NewScanner(os.NewFile(0, "stdin")); in.Scan(); {
		used := ownCost()
		fmt.Println(int64(used.cpu), used.switches)
	}
}

type idlePeer struct {
	transport.Contact
	process *exec.Cmd
	in      io.WriteCloser
	out     *bufio.Reader
}

func startIdle(work time.Duration) idlePeer {
	p := idlePeer{process: exec.Command(must(os.Executable()), "idle-peer", work.String())}
	p.process.Env = append(os.Environ(), "GOMAXPROCS=1")
	p.in, p.out = must(p.process.StdinPipe()), bufio.NewReader(must(p.process.StdoutPipe()))
	check(p.process.Start())
	var addr string
	must(fmt.Fscanln(p.out, &addr))
	p.Addr = netip.MustParseAddrPort(addr)
	return p
}

func costOf(peers []idlePeer) (sum cost) {
	for _, p := range peers {
		var c cost
		fmt.Fprintln(p.in)
		must(fmt.Fscanln(p.out, &c.cpu, &c.switches))
		sum = cost{sum.cpu + c.cpu, sum.switches + c.switches}
	}
	return sum
}

// idle measures calls between processes that have nothing else to do, so that
// each pays for waking up. Each peer is called every 32 ms.
func idle(only string) {
	const gap = 4 * time.Millisecond
	runtime.GOMAXPROCS(1)
	peers := make([]idlePeer, 8)
	for i := range peers {
		peers[i] = startIdle(0)
	}
	fmt.Println("| each | caller, µs | its context switches | peer, µs | its context switches | ms |")
	for _, scene := range []struct {
		name        string
		calls, size int
		strangers   bool
		direct      bool // there is no probe
	}{
		{"stranger", 800, offerSize, true, false},
		{"acquaintance", 800, offerSize, false, false},
		{"trace", 400, meanTrace, true, false},
		{"paid", 400, meanTrace, true, true},
		{"paid-third", 400, meanTrace / 3, true, true},
		{"token", 400, meanTrace, false, true},
		{"batch", 80, batchSize, false, false},
	} {
		if only != "" && only != scene.name {
			continue
		}
		callers := make([]*transport.Endpoint, 1)
		if scene.strangers {
			callers = make([]*transport.Endpoint, scene.calls/len(peers))
		}
		for i := range callers {
			callers[i] = transport.New(must(transport.Listen("127.0.0.1:0")), transport.Config{})
		}
		var calls sync.WaitGroup
		took := make([]time.Duration, scene.calls)
		theirs, ours := costOf(peers), ownCost()
		for i := range scene.calls {
			calls.Go(func() {
				took[i] = call(callers[i/len(peers)%len(callers)], peers[i%len(peers)].Contact, scene.size, scene.direct)
			})
			if time.Sleep(gap); i%len(peers) == len(peers)-1 {
				calls.Wait()
			}
		}
		fmt.Printf("| %s | %s | %s | %.1f |\n", scene.name, ownCost().since(ours, scene.calls), costOf(peers).since(theirs, scene.calls),
			simkit.Percentile(took, 0.5).Seconds()*1000)
		for _, caller := range callers {
			check(caller.Close())
		}
	}
	for _, p := range peers {
		p.stop()
	}
}

func (p idlePeer) stop() {
	check(p.in.Close())
	check(p.process.Wait())
}

// call probes a holder unless it is direct, and then reads from it if size is more than an offer.
func call(caller *transport.Endpoint, peer transport.Contact, size int, direct bool) time.Duration {
	began := time.Now()
	if !direct {
		must(caller.Do(context.Background(), peer, transport.Ask{Body: request(size, true), Expect: offerSize}))
	}
	if size > offerSize {
		stream := caller.Open(context.Background(), peer, transport.Ask{Body: request(size, false), Expect: size})
		defer stream.Close()
		must(io.Copy(io.Discard, stream))
	}
	return time.Since(began)
}
