package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/experiments/simkit"
	"github.com/larchain/tracewell/experiments/transport/overquic"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

const (
	settling  = 10 * time.Second
	measuring = 60 * time.Second
	roundTrip = 60 * time.Millisecond
	pingEvery = 20 * time.Millisecond
	deadline  = 10 * time.Second
	// batchSize is a long reply, such as repair pulls.
	batchSize = 2 << 20
)

// A scene is a home line that Tracewell shares with a ping stream, and perhaps a long QUIC flow.
type scene struct {
	name string
	rate netsim.Rate
	// upload puts a peer in the home. Otherwise a client lives there.
	upload bool
	// load is the share of the line that traces would fill. Without it, flows
	// loops fetch batches back to back.
	load  float64
	flows int
	alone bool // there is no long flow
}

var scenes = []scene{
	{name: "up 20, nothing", rate: 20 * netsim.Mbit, upload: true},
	{name: "up 20, traces 25%", rate: 20 * netsim.Mbit, upload: true, load: 0.25},
	{name: "up 20, traces 75%", rate: 20 * netsim.Mbit, upload: true, load: 0.75},
	{name: "up 20, traces 25%, alone", rate: 20 * netsim.Mbit, upload: true, load: 0.25, alone: true},
	{name: "up 20, 1 batch", rate: 20 * netsim.Mbit, upload: true, flows: 1},
	{name: "up 20, 4 batches", rate: 20 * netsim.Mbit, upload: true, flows: 4},
	{name: "up 20, 1 batch, alone", rate: 20 * netsim.Mbit, upload: true, flows: 1, alone: true},
	{name: "up 2, traces 25%", rate: 2 * netsim.Mbit, upload: true, load: 0.25},
	{name: "up 2, 1 batch", rate: 2 * netsim.Mbit, upload: true, flows: 1},
	{name: "up 2, 4 batches", rate: 2 * netsim.Mbit, upload: true, flows: 4},
	{name: "down 50, traces 2%", rate: 50 * netsim.Mbit, load: 0.02},
	{name: "down 50, 1 batch", rate: 50 * netsim.Mbit, flows: 1},
	{name: "down 50, 4 batches", rate: 50 * netsim.Mbit, flows: 4},
	{name: "down 5, traces 20%", rate: 5 * netsim.Mbit, load: 0.2},
	{name: "down 5, 1 batch", rate: 5 * netsim.Mbit, flows: 1},
}

// The hosts of a scene. Tracewell's far ends follow.
const (
	home = iota
	bulkHost
	pingHost
	firstFar
	farPeers = 32
)

// AccessOf implements [netsim.Model].
func (s scene) AccessOf(addr netip.AddrPort, _ netsim.Role) netsim.Access {
	line := netsim.Access{Up: 100 * netsim.Mbit, Down: 100 * netsim.Mbit, Queue: 100 * time.Millisecond}
	if addr == address(home) && s.upload {
		line.Up = s.rate
	} else if addr == address(home) {
		line.Down = s.rate
	}
	return line
}

// Between implements [netsim.Model]. Only queues lose packets, so the long flow can fill the line.
func (scene) Between(_, _ netip.AddrPort) netsim.Path { return netsim.Path{Delay: roundTrip / 2} }

func neighbours(t *testing.T, mode overquic.Mode, only string) {
	fmt.Printf("| %s | own Mbit/s | fetch p50 / p99 ms | failed | long flow Mbit/s | ping's wait p50 / p99 ms | pings lost | packets dropped |\n", mode)
	for _, s := range scenes {
		if strings.Contains(s.name, only) {
			fmt.Println(simkit.Simulate(t, (&stage{scene: s, mode: mode}).play))
		}
	}
}

// A stage is one scene under way.
type stage struct {
	scene
	mode    overquic.Mode
	network *netsim.Network
	start   time.Time
	tasks   sync.WaitGroup

	own, bulk, pings, failed atomic.Int64

	mu             sync.Mutex
	sockets        []*netsim.Conn
	fetches, waits []time.Duration
}

// counts reports whether a moment lies in the measured time.
func (s *stage) counts(at time.Time) bool {
	age := at.Sub(s.start)
	return age >= settling && age < settling+measuring
}

func (s *stage) record(list *[]time.Duration, began time.Time, less time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.counts(began) {
		*list = append(*list, time.Since(began)-less)
	}
}

func (s *stage) listen(host int) *netsim.Conn {
	conn := must(s.network.Listen(address(host), netsim.Peer))
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sockets = append(s.sockets, conn)
	return conn
}

func (s *stage) play() (string, error) {
	s.network, s.start = netsim.New(s.scene, 1), time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), settling+measuring+deadline)
	defer cancel()
	shared := simkit.Split(s.listen(home), firstFar, func(_ []byte, from netip.AddrPort) int {
		if host := hostOf(from); host < firstFar {
			return host
		}
		return home
	})
	s.ping(ctx, shared[pingHost], s.listen(pingHost))
	if !s.alone {
		s.longFlow(ctx, shared[bulkHost], s.listen(bulkHost))
	}
	s.drive(ctx, s.cast(ctx, shared[home]))
	<-ctx.Done()
	s.tasks.Wait()
	time.Sleep(time.Second) // for the packets on their way

	var dropped, sent uint64
	for _, conn := range s.sockets {
		dropped += conn.Stats().Overflowed
	}
	if sent = s.sockets[home].Stats().SentPackets; !s.upload {
		sent = s.sockets[home].Stats().ReceivedPackets + dropped
	}
	mbit := func(bytes *atomic.Int64) float64 { return float64(8*bytes.Load()) / 1e6 / measuring.Seconds() }
	return fmt.Sprintf("| %s | %.1f | %s | %d | %.1f | %s | %.1f%% | %.1f%% |", s.name, mbit(&s.own), spread(s.fetches), s.failed.Load(),
		mbit(&s.bulk), spread(s.waits), 100-100*float64(len(s.waits))/float64(s.pings.Load()), 100*float64(dropped)/float64(sent)), nil
}

func spread(samples []time.Duration) string {
	if len(samples) == 0 {
		return "-"
	}
	return fmt.Sprintf("%d / %d", simkit.Percentile(samples, 0.5).Milliseconds(), simkit.Percentile(samples, 0.99).Milliseconds())
}

func (s *stage) closeAtEnd(ctx context.Context, closer func()) {
	s.tasks.Go(func() {
		<-ctx.Done()
		closer()
	})
}

func (s *stage) endpoint(ctx context.Context, conn transport.Conn, cfg transport.Config) *overquic.Endpoint {
	e := must(overquic.New(s.mode, conn, cfg))
	s.closeAtEnd(ctx, func() { _ = e.Close() })
	return e
}

// cast starts Tracewell's endpoints, and returns who makes the nth series of fetches, and from whom.
func (s *stage) cast(ctx context.Context, homeConn transport.Conn) func(n int) (*overquic.Endpoint, transport.Contact) {
	if s.upload {
		peer := transport.Contact{ID: s.endpoint(ctx, homeConn, holder(home)).ID(), Addr: address(home)}
		return func(n int) (*overquic.Endpoint, transport.Contact) {
			return s.endpoint(ctx, s.listen(firstFar+n), transport.Config{}), peer
		}
	}
	client, peers := s.endpoint(ctx, homeConn, transport.Config{}), make([]transport.Contact, farPeers)
	for i := range peers {
		peers[i] = transport.Contact{ID: s.endpoint(ctx, s.listen(firstFar+i), holder(firstFar+i)).ID(), Addr: address(firstFar + i)}
	}
	return func(n int) (*overquic.Endpoint, transport.Contact) { return client, peers[n%farPeers] }
}

func (s *stage) drive(ctx context.Context, pair func(int) (*overquic.Endpoint, transport.Contact)) {
	for n := range s.flows {
		client, peer := pair(n)
		s.tasks.Go(func() {
			for ctx.Err() == nil {
				s.fetch(ctx, client, peer, batchSize)
			}
		})
	}
	random := rand.New(rand.NewPCG(1, 1))
	for n := 0; s.load > 0 && time.Since(s.start) < settling+measuring; n++ {
		client, peer := pair(n)
		size := traceSize(random)
		time.Sleep(time.Duration(random.ExpFloat64() * 8 * meanTrace / (s.load * float64(s.rate)) * float64(time.Second)))
		s.tasks.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, deadline)
			defer cancel()
			s.fetch(ctx, client, peer, size)
		})
	}
}

func (s *stage) fetch(ctx context.Context, client *overquic.Endpoint, peer transport.Contact, size int) {
	began := time.Now()
	err := fetch(ctx, client, peer, size, meter{s, &s.own})
	if err == nil {
		s.record(&s.fetches, began, 0)
	} else if s.counts(began) && time.Since(s.start) < settling+measuring+deadline {
		s.failed.Add(1)
	}
}

// A meter counts the bytes that arrive in the measured time.
type meter struct {
	*stage
	bytes *atomic.Int64
}

func (m meter) Write(p []byte) (int, error) {
	if m.counts(time.Now()) {
		m.bytes.Add(int64(len(p)))
	}
	return len(p), nil
}

// longFlow keeps one QUIC connection, with NewReno, as full as it will go.
func (s *stage) longFlow(ctx context.Context, homeConn, farConn transport.Conn) {
	from, to, source := farConn, homeConn, bulkHost
	if s.upload {
		from, to, source = homeConn, farConn, home
	}
	sender := overquic.NewCarrier(simkit.PacketConn{Conn: from}, nil)
	receiver := overquic.NewCarrier(simkit.PacketConn{Conn: to}, nil)
	s.closeAtEnd(ctx, sender.Close)
	s.closeAtEnd(ctx, receiver.Close)
	cfg := holder(source)
	check(sender.Serve(cfg.Key, cfg.Handler))
	conn := must(receiver.Dial(ctx, transport.Contact{Addr: address(source)}))
	for range 2 { // one stream fills the gap between the other's replies
		s.tasks.Go(func() {
			for size := transport.MaxReply / 2; ; size = transport.MaxReply {
				reply, err := overquic.Request(ctx, conn, request(size, false), 0)
				if err == nil {
					_, err = io.Copy(meter{s, &s.bulk}, reply)
				}
				if err != nil {
					return
				}
			}
		})
	}
}

// ping sends small packets through the bottleneck, and records how long they wait in its queue.
func (s *stage) ping(ctx context.Context, homeConn, farConn transport.Conn) {
	from, to, target := farConn, homeConn, home
	if s.upload {
		from, to, target = homeConn, farConn, pingHost
	}
	s.closeAtEnd(ctx, func() { _ = farConn.Close() })
	s.tasks.Go(func() {
		for ctx.Err() == nil {
			if s.counts(time.Now()) {
				s.pings.Add(1)
			}
			_, _ = from.WriteToUDPAddrPort(binary.BigEndian.AppendUint64(nil, uint64(time.Since(s.start))), address(target))
			time.Sleep(pingEvery)
		}
	})
	s.tasks.Go(func() {
		for buf := make([]byte, 8); ; {
			if _, _, err := to.ReadFromUDPAddrPort(buf); err != nil {
				return
			}
			s.record(&s.waits, s.start.Add(time.Duration(binary.BigEndian.Uint64(buf))), roundTrip/2)
		}
	})
}
