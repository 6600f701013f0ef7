//go:build linux

// Command wakings counts what calls cost twenty peers' processes that share a core, behind the lab's emulation of a network:
//
//	CGO_ENABLED=0 go build ./wakings && taskset -c 0 ./wakings -long 1
//
// Each makes 12 short calls a second, and -long calls of 200 KB.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/host"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

const peers, span = 20, 15 * time.Second

var (
	long = flag.Int("long", 0, "long calls a second, for each peer")
	net  = flag.Int("net", 91, "the second byte of the loopback addresses to use")
	self = flag.Int("self", -1, "the peer to be, in a child process")
)

func address(n int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, byte(*net), 0, byte(1 + n)}), 19000)
}

func main() {
	if flag.Parse(); *self >= 0 {
		serve()
		return
	}
	var children []*exec.Cmd
	for n := range peers {
		child := exec.Command(os.Args[0], append(os.Args[1:], fmt.Sprint("-self=", n))...)
		child.Env, child.Stderr = append(os.Environ(), "GOMAXPROCS=1"), os.Stderr
		if err := child.Start(); err != nil {
			log.Fatal(err)
		}
		children = append(children, child)
	}
	var cpu time.Duration
	var switches int
	for _, child := range children {
		if err := child.Wait(); err != nil {
			log.Fatal(err)
		}
		used := child.ProcessState.SysUsage().(*syscall.Rusage)
		cpu, switches = cpu+time.Duration(used.Utime.Nano()+used.Stime.Nano()), switches+int(used.Nvcsw+used.Nivcsw)
	}
	fmt.Printf("%.1f%% of a core, %.0f task switches a second\n", 100*cpu.Seconds()/span.Seconds(), float64(switches)/span.Seconds())
}

func serve() {
	host.TuneRuntime()
	socket, err := transport.Listen(address(*self).String())
	if err != nil {
		log.Fatal(err)
	}
	line := netsim.Access{Up: 50 * netsim.Mbit, Down: 100 * netsim.Mbit, Queue: netsim.WANQueue}
	conn := netsim.New(netsim.Uniform{Access: line, Path: netsim.Path{Delay: 50 * time.Millisecond, Loss: 0.003}}, 1).Wrap(socket, netsim.Peer)
	replies := [][]byte{make([]byte, 20), make([]byte, 200_000)}
	e := transport.New(conn, transport.Config{Handler: transport.HandlerFunc(func(_ context.Context, req transport.Request) transport.Response {
		return transport.Response{Body: replies[min(len(req.Body), 1)]}
	})})
	defer e.Close()
	for rate, end := 12+*long, time.Now().Add(span); time.Now().Before(end); {
		time.Sleep(time.Duration(rand.ExpFloat64() * float64(time.Second) / float64(rate)))
		var ask transport.Ask
		if rand.IntN(rate) < *long {
			ask.Body = []byte{1}
		}
		go e.Do(context.Background(), transport.Contact{Addr: address(rand.IntN(peers))}, ask) //nolint:errcheck // only its cost matters
	}
}
