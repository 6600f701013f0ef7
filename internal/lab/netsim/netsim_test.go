package netsim_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

const ms = time.Millisecond

func host(i int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(i >> 16), byte(i >> 8), byte(i)}), 1)
}

func listen(t testing.TB, n *netsim.Network, i int) *netsim.Conn {
	t.Helper()
	c, err := n.Listen(host(i), netsim.Peer)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// burst sends numbered packets at once, and returns the numbers that arrive
// and the time until the last did.
func burst(t *testing.T, n *netsim.Network, count, size int) (got []int, last time.Duration) {
	t.Helper()
	a, b := listen(t, n, 1), listen(t, n, 2)
	start := time.Now()
	var reader sync.WaitGroup
	reader.Go(func() {
		buf := make([]byte, 2000)
		for {
			if _, _, err := b.ReadFromUDPAddrPort(buf); err != nil {
				return
			}
			got, last = append(got, int(binary.BigEndian.Uint32(buf))), time.Since(start)
		}
	})
	buf := make([]byte, size)
	for i := range count {
		binary.BigEndian.PutUint32(buf, uint32(i))
		if _, err := a.WriteToUDPAddrPort(buf, host(2)); err != nil {
			t.Fatal(err)
		}
	}
	time.Sleep(time.Minute)
	if err := errors.Join(a.Close(), b.Close()); err != nil {
		t.Fatal(err)
	}
	reader.Wait()
	if sent, received := a.Stats().SentBytes, b.Stats().ReceivedBytes; sent != uint64(count*size) || received != uint64(len(got)*size) {
		t.Errorf("counted %d bytes sent and %d received, of %d and %d packets", sent, received, count, len(got))
	}
	return got, last
}

func TestLinks(t *testing.T) {
	const count, size = 2000, 1250 - netsim.HeaderBytes // 1 ms each at 10 Mbit/s
	for name, c := range map[string]struct {
		model       netsim.Uniform
		least, most int
		last        time.Duration
	}{
		"lan":       {netsim.Uniform{}, count, count, ms},
		"delay":     {netsim.Uniform{Path: netsim.Path{Delay: 30 * ms}}, count, count, 30 * ms},
		"up":        {netsim.Uniform{Access: netsim.Access{Up: 10 * netsim.Mbit, Queue: 100 * ms}}, 101, 101, 101 * ms},
		"down":      {netsim.Uniform{Access: netsim.Access{Down: 10 * netsim.Mbit, Queue: 100 * ms}}, 101, 101, 101 * ms},
		"loss":      {netsim.Uniform{Path: netsim.Path{Loss: 0.25}}, 1400, 1600, ms},
		"duplicate": {netsim.Uniform{Path: netsim.Path{Duplicate: 0.25}}, 2400, 2600, ms},
		"mtu":       {netsim.Uniform{Path: netsim.Path{MTU: size - 1}}, 0, 0, 0},
		"jitter":    {netsim.Uniform{Path: netsim.Path{Jitter: 20 * ms}}, count, count, 20 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				got, last := burst(t, netsim.New(c.model, 1), count, size)
				if len(got) < c.least || len(got) > c.most || last != c.last {
					t.Errorf("%d packets by %v, want %d to %d by %v", len(got), last, c.least, c.most, c.last)
				}
				if ordered := slices.IsSorted(got); ordered != (c.model.Jitter == 0) {
					t.Errorf("in order: %v", ordered)
				}
			})
		})
	}
}

func TestPartitionHeals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := netsim.New(netsim.LAN(), 1)
		n.Partition(func(a netip.AddrPort) bool { return a == host(1) })
		if got, _ := burst(t, n, 5, 4); len(got) != 0 {
			t.Errorf("%d packets crossed a partition", len(got))
		}
		n.Heal()
		if got, _ := burst(t, n, 5, 4); len(got) != 5 {
			t.Errorf("%d of 5 packets arrived after healing", len(got))
		}
	})
}

func TestAnAddressHasOneSocket(t *testing.T) {
	n := netsim.New(netsim.LAN(), 1)
	listen(t, n, 1)
	if _, err := n.Listen(host(1), netsim.Peer); !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("second Listen: %v", err)
	}
}

func TestWANDrawsRegionsByShare(t *testing.T) {
	const hosts = 20_000
	wan := netsim.WAN{Seed: 7}
	drawn := map[string]float64{}
	for i := range hosts {
		site := wan.SiteOf(host(i))
		drawn[site.Region.String()] += 1.0 / hosts
		if site.Extra < 2*ms || site.Extra > 15*ms {
			t.Fatalf("host %d adds %v", i, site.Extra)
		}
		if there, back := wan.Between(host(0), host(i)), wan.Between(host(i), host(0)); there != back {
			t.Fatalf("path to host %d is %v, and back %v", i, there, back)
		}
	}
	for name, want := range map[string]float64{"eu": 0.4, "na": 0.35, "asia": 0.2, "south": 0.05} {
		if math.Abs(drawn[name]-want) > 0.01 {
			t.Errorf("%s has %.3f of hosts, want %.2f", name, drawn[name], want)
		}
	}
}

func TestRealTrainsArriveDelayedAndInOrder(t *testing.T) {
	const delay, size, count = 20 * ms, 1000, 70
	train := make([]byte, size*count-7)
	for i := range train {
		train[i] = byte(i / size)
	}
	for _, role := range []netsim.Role{netsim.Peer, netsim.Client} {
		var conns [2]*netsim.Conn
		for i := range conns {
			socket, err := transport.Listen("127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			line := netsim.Access{Up: 50 * netsim.Mbit, Queue: time.Second}
			conns[i] = netsim.New(netsim.Uniform{Access: line, Path: netsim.Path{Delay: delay}}, 1).Wrap(socket, role)
			defer conns[i].Close()
		}
		start := time.Now()
		if !conns[0].WriteTrain(train, size, conns[1].LocalAddr().(*net.UDPAddr).AddrPort()) {
			t.Fatal("the train was refused")
		}
		buf, sent := make([]byte, 2*size), 0
		for want := range slices.Chunk(train, size) {
			n, from, err := conns[1].ReadFromUDPAddrPort(buf)
			if err != nil || !bytes.Equal(buf[:n], want) || from.String() != conns[0].LocalAddr().String() {
				t.Fatalf("in place of datagram %d came %d bytes of %d from %v: %v", want[0], n, buf[0], from, err)
			}
			sent += n
			if took, least := time.Since(start), delay+time.Duration(sent)*8*time.Second/50e6; took < least {
				t.Errorf("datagram %d arrived after %v, before the model's %v", want[0], took, least)
			}
		}
	}
}

// BenchmarkPacket is the cost of one full packet on the wan model, among 10,000 sockets in memory.
func BenchmarkPacket(b *testing.B) {
	const sockets = 10_000
	n := netsim.New(netsim.WAN{Seed: 1}, 1)
	conns := make([]*netsim.Conn, sockets)
	var readers sync.WaitGroup
	for i := range conns {
		conns[i] = listen(b, n, i)
		readers.Go(func() {
			for buf, err := make([]byte, 1400), error(nil); err == nil; {
				_, _, err = conns[i].ReadFromUDPAddrPort(buf)
			}
		})
	}
	packet := make([]byte, 1200)
	for i := 0; b.Loop(); i++ {
		if _, err := conns[i%sockets].WriteToUDPAddrPort(packet, host(i*7%sockets)); err != nil {
			b.Fatal(err)
		}
	}
	for _, c := range conns {
		c.Close()
	}
	readers.Wait()
}

// countedSocket counts the calls that send.
type countedSocket struct {
	*transport.Socket
	trains, datagrams int
}

func (s *countedSocket) WriteTrain([]byte, int, netip.AddrPort) bool { s.trains++; return true }

func (s *countedSocket) WriteToUDPAddrPort(b []byte, _ netip.AddrPort) (int, error) {
	s.datagrams++
	return len(b), nil
}

func TestTheLongestTrainTakesOneCall(t *testing.T) {
	socket, err := transport.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	counted := &countedSocket{Socket: socket}
	c := netsim.New(netsim.LAN(), 1).Wrap(counted, netsim.Peer)
	defer c.Close()
	c.WriteTrain(make([]byte, transport.MaxTrain*transport.MaxDatagram), transport.MaxDatagram, host(1))
	if counted.trains != 1 || counted.datagrams != 0 {
		t.Errorf("it went as %d trains and %d datagrams", counted.trains, counted.datagrams)
	}
}
