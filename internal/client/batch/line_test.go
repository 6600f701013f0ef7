package batch

import (
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/client/light/lighttest"
	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/larchain/tracer"
	"github.com/larchain/tracewell/internal/node/archive"
)

// TestAuditorFillsTheLine traces a range with a new client, in simulated time.
// Every line carries 50 Mbit/s, and every round trip takes 100 ms.
func TestAuditorFillsTheLine(t *testing.T) {
	longtest.Skip(t)
	const line = 50 * netsim.Mbit
	synctest.Test(t, func(t *testing.T) {
		sim := netsim.New(netsim.Uniform{
			Access: netsim.Access{Up: line, Down: line, Queue: 100 * time.Millisecond},
			Path:   netsim.Path{Delay: 50 * time.Millisecond, Loss: 0.003},
		}, 1)
		n, err := lighttest.Start(archive.Config{Seed: 1, Blocks: 450}, lighttest.Simulated(sim, 24))
		must(t, err)
		defer n.Close()
		client, conn := n.NewClient(sim)
		defer client.Close()
		with, err := tracer.New("callTracer", nil)
		must(t, err)
		list, _, err := ParseRange("1..450")
		must(t, err)

		// A run of hours is judged by its middle: here, eight seconds after the first three.
		const from, span = 3 * time.Second, 8 * time.Second
		var full float64
		var meter sync.WaitGroup
		meter.Go(func() {
			time.Sleep(from)
			was := conn.Stats()
			time.Sleep(span)
			now := conn.Stats()
			bytes := now.ReceivedBytes - was.ReceivedBytes + netsim.HeaderBytes*(now.ReceivedPackets-was.ReceivedPackets)
			full = float64(8*bytes) / span.Seconds() / float64(line)
		})
		job := Job{Backend: client, Tracer: with, Parallel: 64, Timeout: 10 * time.Second, Report: func(target query.Target, r error) {
			if r != nil {
				t.Errorf("%v: %v", target, r)
			}
		}}
		start := time.Now()
		err = job.Run(t.Context(), list, io.Discard)
		speed := float64(list.Len) / time.Since(start).Seconds()
		meter.Wait()
		if t.Logf("%.1f blocks/s, with the line %.0f%% full", speed, 100*full); err != nil || speed < 20 || full < 0.9 {
			t.Errorf("want 20 blocks/s, and the line 90%% full; error: %v", err)
		}
	})
}

func TestABatchLosesNothingWhenItsLineSlows(t *testing.T) {
	longtest.Skip(t)
	lines := func(rate netsim.Rate) netsim.Uniform {
		return netsim.Uniform{Access: netsim.Access{Up: 50 * netsim.Mbit, Down: rate, Queue: 200 * time.Millisecond}, Path: netsim.Path{Delay: 5 * time.Millisecond}}
	}
	synctest.Test(t, func(t *testing.T) {
		sim := netsim.New(lines(100*netsim.Mbit), 1)
		n, err := lighttest.Start(archive.Config{Seed: 1, Blocks: 190}, lighttest.Simulated(sim, 8))
		must(t, err)
		defer n.Close()
		client, _ := n.NewClient(sim)
		defer client.Close()
		with, err := tracer.New("noopTracer", nil)
		must(t, err)
		list, _, err := ParseRange("1..190")
		must(t, err)
		job := Job{Backend: client, Tracer: with, Parallel: 64, Timeout: 10 * time.Second, Report: func(target query.Target, r error) {
			if r != nil {
				t.Errorf("%v: %v", target, r)
			} else if target == query.ByBlock(50) {
				sim.SetModel(lines(3 * netsim.Mbit))
			}
		}}
		must(t, job.Run(t.Context(), list, io.Discard))
	})
}
