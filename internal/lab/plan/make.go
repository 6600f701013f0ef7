package plan

import (
	"cmp"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/lab/workload"
)

const (
	// The root file names a sixteenth of the hosts, within these bounds.
	minBootstrap, maxBootstrap = 16, 32
	never                      = time.Duration(math.MaxInt64)
)

type host struct {
	peers []int
	// upAt is when the host is next running and not paused.
	upAt time.Duration
	// bornHours is when it joined, which for the first hosts is before the clock starts.
	bornHours float64
}

// A planner walks through a scenario in order of time.
type planner struct {
	*Plan
	random *rand.Rand
	hosts  []host
	// routers has its own draws, so that unreachable changes nothing else in a plan.
	routers       *rand.Rand
	lastDeparture time.Duration
}

// Make makes the choices for a valid workload.
func Make(w *workload.Workload) *Plan {
	p := &planner{Plan: &Plan{Workload: w, keys: &keyring{}, Renewal: time.Duration(float64(time.Hour) / max(1, 2*w.ChurnPerHour))}}
	p.random, p.routers = p.Random("plan", 0), p.Random("routers", 0)
	first := p.honest(p.addPeers(w.Dishonest.Assign(w.Peers-w.Sybils(), p.random), w.PeersPerHost, w.CapacityMB, 0))
	p.addPeers(slices.Repeat([]workload.Behaviour{workload.Sybil}, w.Sybils()), max(w.SybilsPerHost, 1), w.CapacityMB, 0)
	for _, i := range p.routers.Perm(len(first))[:workload.Count(w.Unreachable, len(first))] {
		p.Cast[first[i]].Unreachable = true
	}
	p.ageHosts()
	if w.HonestUntil != nil && w.HonestUntil.Duration() <= w.End() {
		p.add(Step{At: w.HonestUntil.Duration(), Do: Defect})
	}

	type moment struct {
		at time.Duration
		do func(at time.Duration)
	}
	var moments []moment
	for at := time.Duration(0); at <= w.End(); at += p.Renewal {
		moments = append(moments, moment{at, p.renewBootstrap})
	}
	for i := range w.Events {
		e := &w.Events[i]
		moments = append(moments, moment{e.At.Duration(), func(at time.Duration) { p.event(at, e) }})
	}
	for _, at := range p.departures() {
		moments = append(moments, moment{at, p.churn})
	}
	slices.SortStableFunc(moments, func(a, b moment) int { return cmp.Compare(a.at, b.at) })
	for _, m := range moments {
		m.do(m.at)
	}

	p.closeRegions()
	slices.SortStableFunc(p.Steps, func(a, b Step) int { return cmp.Compare(a.At, b.At) })
	return p.Plan
}

func (p *planner) add(s Step) { p.Steps = append(p.Steps, s) }

// addPeers puts new peers on new hosts, and returns their indexes.
func (p *planner) addPeers(behaviours []workload.Behaviour, perHost int, capacityMB []float64, at time.Duration) []int {
	var added []int
	for group := range slices.Chunk(behaviours, perHost) {
		h := host{upAt: at, bornHours: at.Hours()}
		for slot, b := range group {
			least, most := capacityMB[0], capacityMB[1]
			capacity := int64((least + p.random.Float64()*(most-least)) * 1e6)
			h.peers = append(h.peers, len(p.Cast))
			p.Cast = append(p.Cast, Peer{Host: len(p.hosts), Addr: peerAddr(len(p.hosts), slot), Capacity: capacity, Behaviour: b, NoMirrors: p.NoMirrors, MirrorFault: p.MirrorFault})
		}
		p.hosts, added = append(p.hosts, h), append(added, h.peers...)
	}
	return added
}

func (p *planner) honest(peers []int) []int {
	return slices.DeleteFunc(slices.Clone(peers), func(i int) bool { return p.Cast[i].Behaviour != workload.Honest })
}

func (p *planner) join(at time.Duration, count int, e *workload.Event) {
	behaviours := make([]workload.Behaviour, count)
	for i := range behaviours {
		behaviours[i] = p.Dishonest.Draw(p.random)
	}
	capacityMB := p.CapacityMB
	if e != nil && e.CapacityMB != nil {
		capacityMB = e.CapacityMB
	}
	peers := p.addPeers(behaviours, p.PeersPerHost, capacityMB, at)
	for _, i := range p.honest(peers) {
		p.Cast[i].Unreachable = p.routers.Float64() < p.Unreachable
	}
	p.add(Step{At: at, Do: workload.Join, Event: e, Peers: peers})
}

// up returns the hosts that are running at a time, in random order.
func (p *planner) up(at time.Duration) []int {
	var up []int
	for i, h := range p.hosts {
		if h.upAt <= at {
			up = append(up, i)
		}
	}
	p.random.Shuffle(len(up), func(i, j int) { up[i], up[j] = up[j], up[i] })
	return up
}

func (p *planner) renewBootstrap(at time.Duration) {
	var list []netip.AddrPort
	up := slices.DeleteFunc(p.up(at), func(h int) bool { return p.Cast[p.hosts[h].peers[0]].Unreachable })
	for _, h := range up[:min(len(up), max(len(up)/16, minBootstrap), maxBootstrap)] {
		list = append(list, peerAddr(h, 0))
	}
	if len(list) == 0 && len(p.Bootstrap) > 0 {
		list = p.Bootstrap[len(p.Bootstrap)-1]
	}
	p.Bootstrap = append(p.Bootstrap, list)
}

// takeDown adds a step that stops hosts, and the step that undoes it at back.
func (p *planner) takeDown(s Step, hosts []int, undo workload.Action, back time.Duration) {
	for _, h := range hosts {
		p.hosts[h].upAt = back
	}
	s.Peers, s.ForGood = p.peersOn(hosts), back == never
	p.add(s)
	if back != never {
		p.add(Step{At: back, Do: undo, Event: s.Event, Peers: s.Peers})
	}
}

func (p *planner) peersOn(hosts []int) []int {
	var peers []int
	for _, h := range hosts {
		peers = append(peers, p.hosts[h].peers...)
	}
	return peers
}

// pick returns the running hosts that an event's share or region selects.
func (p *planner) pick(at time.Duration, e *workload.Event) []int {
	up := p.up(at)
	if e.Region != "" {
		return slices.DeleteFunc(up, func(h int) bool { return !p.inRegion(peerAddr(h, 0), e.Region) })
	}
	return up[:workload.Count(e.Share, len(up))]
}

func (p *planner) inRegion(addr netip.AddrPort, region string) bool {
	return LinksOf(&p.Scenario).Region(addr).String() == region
}

func (p *planner) event(at time.Duration, e *workload.Event) {
	s, back := Step{At: at, Do: e.Do, Event: e}, never
	if e.For > 0 {
		back = (e.At + e.For).Duration()
	}
	switch e.Do {
	case workload.Kill, workload.PowerLoss:
		p.takeDown(s, p.pick(at, e), Restart, back)
		return
	case workload.Pause:
		p.takeDown(s, p.pick(at, e), Resume, back)
		return
	case workload.Join:
		p.join(at, workload.Count(e.Share, p.Peers), e)
		return
	case workload.Wipe, workload.Rollback, workload.Corrupt:
		s.Peers = p.peersOn(p.pick(at, e))
	case workload.Surround:
		s.Peers = p.addPeers(slices.Repeat([]workload.Behaviour{e.As}, e.Count), 1, p.CapacityMB, at)
	case workload.Partition:
		s.Inside = p.side(at, e)
		p.add(Step{At: back, Do: Heal, Event: e})
	case workload.StopBridges:
		if back != never {
			p.add(Step{At: back, Do: StartBridges, Event: e})
		}
	}
	p.add(s)
}

// side draws an event's share of the hosts and of the clients.
func (p *planner) side(at time.Duration, e *workload.Event) []netip.Addr {
	var inside []netip.Addr
	for _, h := range p.pick(at, e) {
		inside = append(inside, peerAddr(h, 0).Addr())
	}
	clients := p.clients()
	for _, i := range p.random.Perm(len(clients))[:workload.Count(e.Share, len(clients))] {
		inside = append(inside, clients[i].Addr())
	}
	return inside
}

func (p *planner) clients() []netip.AddrPort {
	clients := make([]netip.AddrPort, len(p.Requests))
	for i, r := range p.Requests {
		clients[i] = ClientAddr(r.Client)
	}
	slices.SortFunc(clients, netip.AddrPort.Compare)
	return slices.Compact(clients)
}

// closeRegions puts a whole region inside each partition that names one: its
// clients, and its hosts that are down or yet to join.
func (p *planner) closeRegions() {
	for i := range p.Steps {
		s := &p.Steps[i]
		if s.Do != workload.Partition || s.Event.Region == "" {
			continue
		}
		everyone := p.clients()
		for h := range p.hosts {
			everyone = append(everyone, peerAddr(h, 0))
		}
		s.Inside = nil
		for _, addr := range everyone {
			if p.inRegion(addr, s.Event.Region) {
				s.Inside = append(s.Inside, addr.Addr())
			}
		}
	}
}
