// Command transport compares internal/overlay/transport with rivals on quic-go.
// journal/transport.md has the results.
package main

import (
	"log"
	"os"
	"testing"
	"time"

	"github.com/larchain/tracewell/experiments/simkit"
	"github.com/larchain/tracewell/experiments/transport/overquic"
)

const usage = `usage:
  transport neighbours MODE [SCENE]  what a mode costs other traffic on its line
  transport cpu                      CPU for a cold call, on loopback
  transport idle [SCENE]             CPU and context switches for a call between idle processes
  transport overload                 goodput of a peer whose processor is the limit
  transport buffer                   many reads at once through Linux's usual socket buffer
  transport saturated                CPU for a read, for a peer that is never idle
  transport memory                   memory for an open transfer
  transport summary NAME RUN         one line about a run of ./simulate
MODE is tracewell, handshake, raced, 0-rtt or head.`

func main() {
	log.SetFlags(0)
	var args [3]string
	copy(args[:], os.Args[1:])
	switch args[0] {
	case "neighbours":
		simkit.Main(func(t *testing.T) { neighbours(t, overquic.Mode(args[1]), args[2]) })
	case "cpu":
		cpu()
	case "cpu-peer":
		serveCPU()
	case "idle":
		idle(args[1])
	case "idle-peer":
		serveIdle(must(time.ParseDuration(args[1])))
	case "buffer":
		buffer()
	case "saturated":
		saturated()
	case "overload":
		overload()
	case "memory":
		simkit.Main(memory)
	case "summary":
		summary(args[1], args[2])
	default:
		log.Fatal(usage)
	}
}

// check ends the measurement, which has no use for a failed step.
func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}
