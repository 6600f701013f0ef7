package world

import (
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/node"
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// Sim is a [World] whose network and disks are in memory. Made inside a
// testing/synctest bubble, it has a simulated clock too, on which computing
// and disk access take no time.
type Sim struct {
	network *netsim.Network
	log     *slog.Logger
	disks   sync.Map // peer's index to *memDisk
}

// NewSim returns a world whose packets move on whole ticks, and whose peers all write to one log.
func NewSim(seed uint64, tick time.Duration, log *slog.Logger) *Sim {
	return &Sim{network: netsim.NewCoarse(netsim.LAN(), seed, tick), log: log}
}

// Simulated implements [World].
func (*Sim) Simulated() bool { return true }

// Process implements [World].
func (*Sim) Process() record.Process { return record.Process{} }

// Listen implements [World].
func (s *Sim) Listen(addr netip.AddrPort, role netsim.Role) (*netsim.Conn, error) {
	return s.network.Listen(addr, role)
}

// SetConditions implements [World].
func (s *Sim) SetConditions(w Conditions) { w.apply(s.network) }

// Narrow has all packets share one line of a rate, which queues a second of traffic.
func (s *Sim) Narrow(rate netsim.Rate) { s.network.Narrow(rate, time.Second) }

// Disk implements [World].
func (s *Sim) Disk(peer int) Disk { return s.disk(peer) }

// Folder returns a peer's folder, for writing while the peer is down.
func (s *Sim) Folder(peer int) disk.FS { return s.disk(peer).current() }

func (s *Sim) disk(peer int) *memDisk {
	d, _ := s.disks.LoadOrStore(peer, &memDisk{now: disktest.NewMem(), snapshot: disktest.NewMem()})
	return d.(*memDisk)
}

// Start implements [World].
func (s *Sim) Start(spec node.Spec) (Peer, error) {
	conn, err := s.Listen(spec.Addr, netsim.Peer)
	if err != nil {
		return nil, err
	}
	d := s.disk(spec.Index)
	n, err := node.Start(spec, conn, d.current(), s.log.With("in", spec.Addr))
	if err != nil {
		return nil, err
	}
	return simPeer{n, conn, d}, nil
}

type simPeer struct {
	*node.Node
	conn *netsim.Conn
	disk *memDisk
}

// SetPaused stops the peer's socket. Its timers run on, as goroutines cannot be stopped.
func (p simPeer) SetPaused(paused bool) { p.conn.SetPaused(paused) }

// Kill takes the socket and the disk away first, so nothing that the peer does
// as it closes has any effect.
func (p simPeer) Kill(powerLoss bool) {
	p.conn.SetPaused(true)
	p.disk.change(func(d *memDisk) {
		if powerLoss {
			d.now = d.now.PowerLoss(nil)
		} else {
			d.now = d.now.Clone()
		}
	})
	_ = p.Close() // it fails if the disk has lost power
}

type memDisk struct {
	mu            sync.Mutex
	now, snapshot *disktest.Mem
}

func (d *memDisk) current() *disktest.Mem {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.now
}

func (d *memDisk) change(do func(*memDisk)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	do(d)
}

func (d *memDisk) Inspect() (disk.FS, error) { return d.current().Clone(), nil }

func (d *memDisk) Corrupt(random *rand.Rand, n int) error {
	d.current().Corrupt(random, n)
	return nil
}

func (d *memDisk) Snapshot() error {
	d.change(func(d *memDisk) { d.snapshot = d.now.Clone() })
	return nil
}

func (d *memDisk) Restore() error {
	d.change(func(d *memDisk) { d.now = d.snapshot.Clone() })
	return nil
}

func (d *memDisk) Erase() error {
	d.change(func(d *memDisk) { d.now = disktest.NewMem() })
	return nil
}
