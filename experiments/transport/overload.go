package main

import (
	"context"
	"crypto/sha256"
	"fmt"
	"sync"
	"time"

	"github.com/larchain/tracewell/experiments/simkit"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

// working has each request take a processor for so long, as on a small machine.
func working(h transport.Handler, work time.Duration) transport.HandlerFunc {
	return func(ctx context.Context, req transport.Request) transport.Response {
		for began := ownCost().cpu; ownCost().cpu-began < work; {
			sha256.Sum256(zeros[:64<<10])
		}
		return h.Serve(ctx, req)
	}
}

// overload offers a peer with one processor more and more reads, each of which gives up after a second.
func overload() {
	const work, size, span, hosts = 5 * time.Millisecond, 50_000, 5 * time.Second, 200
	peer := startIdle(work)
	defer peer.stop()
	callers := make([]*transport.Endpoint, hosts)
	for i := range callers {
		callers[i] = transport.New(must(transport.Listen(address(i).Addr().String()+":0")), transport.Config{})
		defer callers[i].Close()
		call(callers[i], peer.Contact, offerSize, false)
	}
	fmt.Println("| offered a second | served | p50, ms | p99 | peer's µs for each served |")
	for _, rate := range []int{90, 180, 540, 1800, 90} {
		var mu sync.Mutex
		var waits []time.Duration
		var calls sync.WaitGroup
		began, before := time.Now(), costOf([]idlePeer{peer})
		for i := range rate * int(span/time.Second) {
			time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / time.Duration(rate))))
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(context.Background(), time.Second)
				defer cancel()
				asked := time.Now()
				if _, err := callers[i%hosts].Do(ctx, peer.Contact, transport.Ask{Body: request(size, false), Expect: size, Class: transport.Client}); err == nil {
					mu.Lock()
					defer mu.Unlock()
					waits = append(waits, time.Since(asked))
				}
			})
		}
		calls.Wait()
		if len(waits) == 0 {
			fmt.Printf("| %d | 0 | | | |\n", rate)
			continue
		}
		fmt.Printf("| %d | %.0f | %d | %d | %d |\n", rate, float64(len(waits))/time.Since(began).Seconds(), simkit.Percentile(waits, 0.5).Milliseconds(),
			simkit.Percentile(waits, 0.99).Milliseconds(), (costOf([]idlePeer{peer}).cpu-before.cpu).Microseconds()/int64(len(waits)))
	}
}

// saturated keeps a peer busy with callers whose keys it knows, so that a read pays for no waking.
func saturated() {
	const callers, reads = 24, 400
	peer := startIdle(flatOut)
	defer peer.stop()
	fmt.Println("| reply, bytes | peer, µs | its context switches |")
	for _, size := range []int{meanTrace, meanTrace, meanTrace / 3, offerSize + 1} { // the first finds the link's speed
		var calls sync.WaitGroup
		before := costOf([]idlePeer{peer})
		for i := range callers {
			calls.Go(func() {
				caller := transport.New(must(transport.Listen(address(i).Addr().String()+":0")), transport.Config{})
				defer caller.Close()
				for range reads {
					call(caller, peer.Contact, size, true)
				}
			})
		}
		calls.Wait()
		fmt.Printf("| %d | %s |\n", size, costOf([]idlePeer{peer}).since(before, callers*reads))
	}
}
