package plan

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"

	"github.com/larchain/tracewell/internal/lab/workload"
)

// A Spread deals a plan's hosts, clients and blocks out to machines. Each
// machine has a bridge and a probe too. Its sockets are numbered: two each for the bridge and its backup,
// the probe, its clients, and then the peers of each of its hosts in turn.
type Spread struct {
	// Hosts lists each machine's hosts, and Homes each host's machine.
	Hosts [][]int
	Homes []int
	// ClientsEach and PeersPerHost are the most that a machine and a host have.
	ClientsEach, PeersPerHost int
	Blocks                    uint64
	// Probes has what the machines ask for at the sweep, with the machine as
	// the Client. Their IDs follow those of the workload's requests.
	Probes []workload.Request
}

const (
	bridgeSocket = iota
	backupSocket
	checkerSocket
	backupCheckerSocket
	probeSocket
	firstClientSocket
)

// Spread deals the plan out. A host that replaces another takes its machine,
// so that churn leaves every machine with the same load.
func (p *Plan) Spread(machines int) (*Spread, error) {
	if err := p.divisible(machines); err != nil {
		return nil, err
	}
	s := &Spread{Hosts: make([][]int, machines), PeersPerHost: max(p.PeersPerHost, p.SybilsPerHost), Blocks: p.Blocks}
	for _, r := range p.Requests {
		s.ClientsEach = max(s.ClientsEach, r.Client/machines+1)
	}
	for host := range p.Cast[len(p.Cast)-1].Host + 1 {
		s.Homes = append(s.Homes, host%machines)
	}
	var vacated int
	for _, step := range p.Steps {
		if step.Do == Leave {
			vacated = s.Homes[p.Cast[step.Peers[0]].Host]
		} else if step.Do == workload.Join && step.Event == nil {
			s.Homes[p.Cast[step.Peers[0]].Host] = vacated
		}
	}
	for host, machine := range s.Homes {
		s.Hosts[machine] = append(s.Hosts[machine], host)
	}
	s.Probes = p.probes(s)
	return s, nil
}

// probes draws two blocks of each machine's range, and asks for each by the
// hash of its first transaction, and whole.
func (p *Plan) probes(s *Spread) (probes []workload.Request) {
	const blocksEach = 2
	for machine := range s.Hosts {
		from, to := s.Range(machine)
		order := p.Random("sweep", machine).Perm(int(to - from + 1))
		for _, i := range order[:min(blocksEach, len(order))] {
			for _, tx := range []*float64{new(0.0), nil} {
				probes = append(probes, workload.Request{
					Client: machine, Block: int64(from) + int64(i), Tx: tx, By: workload.ByHash, Tracer: workload.CallTracer,
				})
			}
		}
	}
	return probes
}

// divisible refuses what takes a view of the whole network, or one archive.
func (p *Plan) divisible(machines int) error {
	if machines < 1 || uint64(machines) > p.Blocks {
		return fmt.Errorf("%d machines cannot share %d blocks", machines, p.Blocks)
	}
	if p.BlockInterval() > 0 {
		return errors.New("the chain cannot grow in a run on several machines: leave out block_interval_ms")
	}
	if p.ClientAge > 0 {
		return errors.New("client_age_s needs a run on one machine")
	}
	for _, e := range p.Events {
		switch e.Do {
		case workload.Kill, workload.PowerLoss, workload.Wipe, workload.Rollback, workload.Corrupt, workload.Pause, workload.Partition, workload.Join:
		default:
			return fmt.Errorf("the event %s needs a run on one machine", e.Do)
		}
	}
	return nil
}

// Range returns the first and last block that a machine's bridge publishes.
func (s *Spread) Range(machine int) (from, to uint64) {
	n := uint64(len(s.Hosts))
	return s.Blocks*uint64(machine)/n + 1, s.Blocks * uint64(machine+1) / n
}

// HomeOfClient returns the machine of one of the workload's clients.
func (s *Spread) HomeOfClient(client int) int { return client % len(s.Hosts) }

// Sockets returns the most that any machine needs.
func (s *Spread) Sockets() (most int) {
	for _, hosts := range s.Hosts {
		most = max(most, firstClientSocket+s.ClientsEach+len(hosts)*s.PeersPerHost)
	}
	return most
}

// Locate returns the machine and socket behind one of the plan's addresses.
func (s *Spread) Locate(addr netip.AddrPort) (machine, socket int, ok bool) {
	ip := addr.Addr().As16()
	n, machines := int(binary.BigEndian.Uint32(ip[12:])), len(s.Hosts)
	switch {
	case n >= checkerBase:
		machine, socket = n-checkerBase, checkerSocket+int(addr.Port())-1
	case n >= bridgeBase:
		machine, socket = n-bridgeBase, bridgeSocket+int(addr.Port())-1
	case n >= probeBase:
		machine, socket = n-probeBase, probeSocket
	case n >= clientBase:
		machine, socket = (n-clientBase)%machines, firstClientSocket+(n-clientBase)/machines
	case n >= hostBase && n-hostBase < len(s.Homes):
		machine = s.Homes[n-hostBase]
		socket = firstClientSocket + s.ClientsEach + slices.Index(s.Hosts[machine], n-hostBase)*s.PeersPerHost + int(addr.Port()) - 1
	default:
		machine = math.MaxInt
	}
	back, ok := s.Address(machine, socket)
	return machine, socket, ok && back == netip.AddrPortFrom(addr.Addr().Unmap(), addr.Port())
}

// Address is the inverse of Locate.
func (s *Spread) Address(machine, socket int) (netip.AddrPort, bool) {
	peer := socket - firstClientSocket - s.ClientsEach
	switch {
	case machine >= len(s.Hosts) || socket < 0 || peer >= len(s.Hosts[machine])*s.PeersPerHost:
		return netip.AddrPort{}, false
	case socket == bridgeSocket:
		return RangeBridgeAddr(machine), true
	case socket == checkerSocket:
		return CheckerAddr(machine), true
	case socket == backupSocket:
		return BackupAddr(RangeBridgeAddr(machine)), true
	case socket == backupCheckerSocket:
		return BackupAddr(CheckerAddr(machine)), true
	case socket == probeSocket:
		return ProbeAddr(machine), true
	case peer < 0:
		return ClientAddr((socket-firstClientSocket)*len(s.Hosts) + machine), true
	}
	return peerAddr(s.Hosts[machine][peer/s.PeersPerHost], peer%s.PeersPerHost), true
}

// Keep drops the requests that a machine does not send, and returns the IDs of the others.
// The last stays in any case, since the workload's end follows from it.
func (p *Plan) Keep(s *Spread, machine int) (ids []int) {
	own := &workload.Workload{Scenario: p.Scenario}
	for i, r := range p.Requests {
		if s.HomeOfClient(r.Client) == machine || i == len(p.Requests)-1 {
			own.Requests, ids = append(own.Requests, r), append(ids, i+1)
		}
	}
	p.Workload = own
	return ids
}
