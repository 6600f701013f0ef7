package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/experiments/simkit"
	"github.com/larchain/tracewell/experiments/transport/overquic"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

// loopback opens a bare socket, on which QUIC can batch its packets.
func loopback() (*net.UDPConn, netip.AddrPort) {
	conn := must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	return conn, conn.LocalAddr().(*net.UDPAddr).AddrPort()
}

// serveCPU is the peer's process. It prints its addresses, and then its CPU time for each line of input.
func serveCPU() {
	cfg := holder(0)
	own := must(transport.Listen("127.0.0.1:0"))
	defer transport.New(own, cfg).Close()
	fmt.Println(own.LocalAddr())
	for _, tickets := range []*overquic.Tickets{nil, {}} {
		conn, addr := loopback()
		carrier := overquic.NewCarrier(conn, tickets)
		defer carrier.Close()
		check(carrier.Serve(cfg.Key, cfg.Handler))
		fmt.Println(addr)
	}
	for in := bufio.NewScanner(os.Stdin); in.Scan(); {
		fmt.Println(ownCost().cpu)
	}
}

// cpu measures what a call to a peer that has not been called before costs each side.
func cpu() {
	const calls, runs = 400, 5
	runtime.GOMAXPROCS(1)
	peer := exec.Command(must(os.Executable()), "cpu-peer")
	peer.Env = append(os.Environ(), "GOMAXPROCS=1")
	in, out := must(peer.StdinPipe()), bufio.NewScanner(must(peer.StdoutPipe()))
	check(peer.Start())
	line := func() string {
		out.Scan()
		return out.Text()
	}
	contact := func() transport.Contact { return transport.Contact{Addr: must(netip.ParseAddrPort(line()))} }
	peerCPU := func() time.Duration {
		fmt.Fprintln(in)
		return must(time.ParseDuration(line()))
	}
	ways := []struct {
		name string
		call func(size int)
	}{
		{"tracewell", coldCall(contact())},
		{"QUIC", coldDial(contact(), nil)},
		{"QUIC 0-RTT", coldDial(contact(), new(overquic.Tickets))},
	}
	fmt.Println("| way | reply, bytes | client, µs | peer, µs |")
	for _, size := range []int{offerSize, meanTrace} {
		client, server := make([][]time.Duration, len(ways)), make([][]time.Duration, len(ways))
		for range runs {
			for i, way := range ways {
				ours, theirs := ownCost().cpu, peerCPU()
				for range calls {
					way.call(size)
				}
				client[i], server[i] = append(client[i], (ownCost().cpu-ours)/calls), append(server[i], (peerCPU()-theirs)/calls)
			}
		}
		for i, way := range ways {
			fmt.Printf("| %s | %d | %d | %d |\n", way.name, size,
				simkit.Percentile(client[i], 0.5).Microseconds(), simkit.Percentile(server[i], 0.5).Microseconds())
		}
	}
	check(in.Close())
	check(peer.Wait())
}

// coldCall pays for a new endpoint each time too, as nothing else makes both sides forget.
func coldCall(peer transport.Contact) func(size int) {
	return func(size int) {
		client := transport.New(must(transport.Listen("127.0.0.1:0")), transport.Config{})
		defer client.Close()
		call(client, peer, size, false)
	}
}

func coldDial(peer transport.Contact, tickets *overquic.Tickets) func(size int) {
	socket, _ := loopback()
	carrier := overquic.NewCarrier(socket, tickets)
	return func(size int) {
		conn := must(carrier.Dial(context.Background(), peer))
		must(io.Copy(io.Discard, must(overquic.Request(context.Background(), conn, request(size, false), 0))))
		check(conn.CloseWithError(0, ""))
	}
}

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // the second empties the pools
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc + stats.StackInuse)
}

// memory measures what an open transfer takes at both ends together, without
// the reply itself, and what is left of it once it has ended.
func memory(t *testing.T) {
	const transfers = 100
	fmt.Println("| mode | open transfer, KB | a second after it, KB |")
	for _, mode := range []overquic.Mode{overquic.Tracewell, overquic.Handshake} {
		fmt.Println(simkit.Simulate(t, func() (string, error) {
			network := netsim.New(netsim.Uniform{Path: netsim.Path{Delay: roundTrip / 2}}, 1)
			clients, peers := make([]*overquic.Endpoint, transfers), make([]transport.Contact, transfers)
			for i := range clients {
				clients[i] = must(overquic.New(mode, must(network.Listen(address(2*i), netsim.Client)), transport.Config{}))
				defer clients[i].Close()
				peer := must(overquic.New(mode, must(network.Listen(address(2*i+1), netsim.Peer)), holder(i)))
				defer peer.Close()
				peers[i] = transport.Contact{ID: peer.ID(), Addr: address(2*i + 1)}
			}
			before := liveBytes()
			// Each reply is cut off after a few packets, which holds it open.
			var passed [transfers]atomic.Int64
			network.Block(func(from, _ netip.AddrPort) bool { return hostOf(from)%2 == 1 && passed[hostOf(from)/2].Add(1) > 12 })
			var fetches sync.WaitGroup
			for i, client := range clients {
				fetches.Go(func() { check(fetch(context.Background(), client, peers[i], meanTrace, io.Discard)) })
			}
			time.Sleep(time.Second / 2)
			open := (liveBytes() - before) / transfers
			if mode != overquic.Tracewell {
				open -= meanTrace // overquic sets room aside for all of the reply
			}
			network.Heal()
			fetches.Wait()
			time.Sleep(time.Second)
			return fmt.Sprintf("| %s | %d | %d |", mode, open/1000, (liveBytes()-before)/transfers/1000), nil
		}))
	}
}
