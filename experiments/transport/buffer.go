package main

import (
	"crypto/sha256"
	"fmt"
	"runtime"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
)

// buffer has a caller with one processor read from 16 peers at once, and hash a megabyte after each read.
func buffer() {
	const usual, readers, reads = 212_992, 16, 40
	runtime.GOMAXPROCS(1)
	peers := make([]idlePeer, readers)
	for i := range peers {
		peers[i] = startIdle(0)
		defer peers[i].stop()
	}
	fmt.Println("| buffer asked for | ms | received, over the replies |")
	for _, size := range []int{usual, 4 << 20} {
		conn := must(transport.Listen("127.0.0.1:0"))
		check(conn.SetReadBuffer(size))
		caller, began := transport.New(conn, transport.Config{}), time.Now()
		var calls sync.WaitGroup
		for _, peer := range peers {
			calls.Go(func() {
				for range reads {
					call(caller, peer.Contact, meanTrace, true)
					sha256.Sum256(zeros[:1<<20])
				}
			})
		}
		calls.Wait()
		fmt.Printf("| %d | %d | %.2f |\n", size, time.Since(began).Milliseconds(), float64(caller.Stats().Received)/(readers*reads*meanTrace))
		check(caller.Close())
	}
}
