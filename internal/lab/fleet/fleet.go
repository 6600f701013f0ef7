// Package fleet starts, stops and watches the peers of one run.
package fleet

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/lab/node"
	"github.com/larchain/tracewell/internal/lab/plan"
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/lab/world"
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A Fleet is a plan's peers in a world. Peers are named by their index in the
// plan's cast. One goroutine changes a fleet, while any number ask about it.
type Fleet struct {
	world    world.World
	history  *record.Writer
	members  []*member
	own      []int // the peers that it runs
	sharding item.Sharding
	// byAddr is replaced whole, since it is read while peers are moved.
	byAddr atomic.Pointer[map[netip.AddrPort]*member]

	accomplices []transport.Contact
	lying       atomic.Bool
	metering    atomic.Bool
	// What all peers have used, in all of their lives.
	upkeep          atomic.Uint64
	repaired, cpuMS atomic.Int64
}

type member struct {
	// turn is a lock on the rest. It is held while the peer starts and stops,
	// so it is a channel, on which a simulated clock does not stall.
	turn chan struct{}
	spec node.Spec
	life *life // nil while the peer is down
	gone bool  // it must not start again
}

// A life is a peer from one start to the stop after it.
type life struct {
	world.Peer
	paused    bool
	last      node.Status
	peakBytes int64
	// from and to bound the usage that is recorded.
	from, to record.Usage
}

// New returns a fleet in which no peer runs yet.
func New(p *plan.Plan, w world.World, history *record.Writer) *Fleet {
	f := &Fleet{world: w, history: history, sharding: item.Sharding(p.Sharding()), members: make([]*member, len(p.Cast))}
	for i, traits := range p.Cast {
		f.members[i] = &member{turn: make(chan struct{}, 1), spec: node.Spec{Peer: traits, Index: i, Key: p.Key(i)}}
		f.own = append(f.own, i)
	}
	f.lying.Store(p.HonestUntil == nil)
	f.listMembers()
	return f
}

// Restrict leaves some peers to other machines. Call it before any has started.
func (f *Fleet) Restrict(own func(peer int) bool) {
	f.own = slices.DeleteFunc(f.own, func(peer int) bool { return !own(peer) })
}

// All returns the index of every peer that the fleet runs. The caller must not change the list.
func (f *Fleet) All() []int { return f.own }

// each runs do on some peers side by side, with each one's turn held.
func (f *Fleet) each(peers []int, do func(*member) error) error {
	// On a full core each peer answers only in its turn, so a small machine's are all asked at once.
	const least = 32
	var group errgroup.Group
	group.SetLimit(max(2*runtime.GOMAXPROCS(0), least))
	for _, i := range peers {
		group.Go(func() error {
			m := f.members[i]
			m.turn <- struct{}{}
			defer func() { <-m.turn }()
			if err := do(m); err != nil {
				return fmt.Errorf("peer %d: %w", i, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// eachRunning is each for the peers that run, and for work that cannot fail.
func (f *Fleet) eachRunning(peers []int, do func(*member)) {
	_ = f.each(peers, func(m *member) error {
		if m.life != nil {
			do(m)
		}
		return nil
	})
}

// where returns the running peers that pass a test, in order.
func (f *Fleet) where(test func(*member) bool) []int {
	var mu sync.Mutex
	var found []int
	f.eachRunning(f.All(), func(m *member) {
		if test(m) {
			mu.Lock()
			defer mu.Unlock()
			found = append(found, m.spec.Index)
		}
	})
	slices.Sort(found)
	return found
}

// Start starts the peers that are down and not gone for good, with a root
// file. One that fails to is recorded as a crash.
func (f *Fleet) Start(peers []int, root []byte) error {
	return f.each(peers, func(m *member) error {
		if m.life != nil || m.gone {
			return nil
		}
		m.spec.Root, m.spec.Conduct = root, f.conduct(m)
		peer, err := f.world.Start(m.spec)
		if err != nil {
			f.crashed(m, err)
			return err
		}
		m.life = &life{Peer: peer}
		return nil
	})
}

// Introduce has peers that have not started yet start with each other in their
// tables, under the hints that describe gives. It returns their entries, in order. All must be reachable.
func (f *Fleet) Introduce(peers []int, describe func([]transport.Contact) []hint.Entry) []hint.Entry {
	contacts := make([]transport.Contact, len(peers))
	for i, peer := range peers {
		contacts[i] = f.members[peer].spec.Contact()
	}
	entries := describe(contacts)
	known := slices.SortedFunc(slices.Values(entries), func(a, b hint.Entry) int { return cmp.Compare(a.ID, b.ID) }) // which a table takes in quickest
	for i, peer := range peers {
		f.members[peer].spec.Known, f.members[peer].spec.Measured = known, entries[i].Hint
	}
	return entries
}

// Kill stops peers without notice.
func (f *Fleet) Kill(peers []int, powerLoss bool) {
	f.eachRunning(peers, func(m *member) {
		if f.measure(m); m.life != nil {
			f.end(m, powerLoss, false)
		}
	})
}

// Discard erases the disks of peers that are down, and never lets them start again.
func (f *Fleet) Discard(peers []int) error {
	return f.each(peers, func(m *member) error {
		m.gone = true
		return f.world.Disk(m.spec.Index).Erase()
	})
}

// OnDisks does something to each of some peers' disks.
func (f *Fleet) OnDisks(peers []int, do func(peer int, d world.Disk) error) error {
	return f.each(peers, func(m *member) error {
		if m.gone {
			return nil
		}
		return do(m.spec.Index, f.world.Disk(m.spec.Index))
	})
}

// SetPaused stops or continues running peers.
func (f *Fleet) SetPaused(peers []int, paused bool) {
	f.eachRunning(peers, func(m *member) {
		m.life.paused = paused
		m.life.SetPaused(paused)
		f.instruct(m)
	})
}

// Close stops every peer, and records it as a survivor.
func (f *Fleet) Close() {
	f.Measure()
	f.eachRunning(f.All(), func(m *member) { f.end(m, true, true) })
}

func (f *Fleet) end(m *member, powerLoss, survived bool) {
	l := m.life
	m.life = nil
	l.Kill(powerLoss)
	usage := l.to.Since(l.from)
	usage.PeakRSS = l.last.Usage.PeakRSS
	f.history.Add(record.Entry{Peer: &record.Peer{
		Index: m.spec.Index, Capacity: m.spec.Capacity, Survived: survived,
		Bytes: l.last.Bytes, PeakBytes: l.peakBytes, Usage: usage,
	}})
}

func (f *Fleet) crashed(m *member, cause error) {
	f.history.Add(record.Entry{Fault: &record.Fault{Do: record.Crash, Peers: []int{m.spec.Index}, Detail: cause.Error()}})
}

var errPaused = errors.New("the peer is paused")

// ask gives a running peer a command. One that fails to answer has crashed, and is stopped.
func (f *Fleet) ask(m *member, c node.Command) (node.Status, error) {
	if m.life.paused {
		return node.Status{}, errPaused
	}
	status, err := m.life.Do(c)
	if err != nil {
		f.crashed(m, err)
		f.end(m, false, false)
	}
	return status, err
}

// Move gives peers that have not started yet other identities and addresses.
func (f *Fleet) Move(peers []int, keys []ed25519.PrivateKey, addrs []netip.AddrPort) {
	_ = f.each(peers, func(m *member) error {
		i := slices.Index(peers, m.spec.Index)
		m.spec.Key, m.spec.Addr = keys[i], addrs[i]
		return nil
	})
	f.listMembers()
	f.eachRunning(f.All(), f.instruct)
}

// Defect makes the dishonest peers start to lie.
func (f *Fleet) Defect() {
	f.lying.Store(true)
	f.eachRunning(f.All(), f.instruct)
}

// listMembers works out who is at which address, and who the accomplices are.
func (f *Fleet) listMembers() {
	byAddr := map[netip.AddrPort]*member{}
	f.accomplices = nil
	for _, m := range f.members {
		if byAddr[m.spec.Addr] = m; m.spec.Behaviour != workload.Honest {
			f.accomplices = append(f.accomplices, m.spec.Contact())
		}
	}
	f.byAddr.Store(&byAddr)
}

// at returns the peer with an address, or nil.
func (f *Fleet) at(addr netip.AddrPort) *member { return (*f.byAddr.Load())[addr] }

func (f *Fleet) conduct(m *member) node.Conduct {
	c := node.Conduct{Lying: f.lying.Load()}
	if m.spec.Behaviour == workload.Misroute || m.spec.Behaviour == workload.Sly {
		c.Accomplices = f.accomplices
	}
	return c
}

func (f *Fleet) instruct(m *member) {
	if m.spec.Behaviour != workload.Honest {
		_, _ = f.ask(m, node.Command{Conduct: new(f.conduct(m))}) // a paused peer is told when it continues
	}
}

// IsHonest reports whether an address is that of a peer which has told no lie.
func (f *Fleet) IsHonest(addr netip.AddrPort) bool {
	m := f.at(addr)
	return m != nil && f.honest(m)
}

func (f *Fleet) honest(m *member) bool { return m.spec.Behaviour == workload.Honest || !f.lying.Load() }

// serves reports whether other peers can get what a peer holds, so that repair rightly counts its copies.
func (f *Fleet) serves(m *member) bool {
	return !m.spec.Unreachable && (f.honest(m) || m.spec.Behaviour.PassesAudits())
}

// counts reports whether the sweep counts a peer's copies.
func (f *Fleet) counts(m *member) bool { return !m.spec.Unreachable && f.honest(m) }

// Honest returns the running peers that have told no lie, and that a stranger can reach.
func (f *Fleet) Honest() []int { return f.where(f.counts) }

// IsUnreachable reports whether an address is that of a peer behind a router.
func (f *Fleet) IsUnreachable(addr netip.AddrPort) bool {
	m := f.at(addr)
	return m != nil && m.spec.Unreachable
}

// Behaviour returns that of the peer at an address, on whatever machine.
func (f *Fleet) Behaviour(addr netip.AddrPort) workload.Behaviour {
	if m := f.at(addr); m != nil {
		return m.spec.Behaviour
	}
	return workload.Honest
}

// Serving returns the running peers from which other peers can get what they hold.
func (f *Fleet) Serving() []int { return f.where(f.serves) }

// Contacts returns the peers that run.
func (f *Fleet) Contacts() []transport.Contact {
	var contacts []transport.Contact
	for _, i := range f.where(func(*member) bool { return true }) {
		contacts = append(contacts, f.members[i].spec.Contact())
	}
	return contacts
}

// Hosts counts the distinct hosts of some peers.
func (f *Fleet) Hosts(peers []int) int {
	hosts := map[int]bool{}
	for _, i := range peers {
		hosts[f.members[i].spec.Host] = true
	}
	return len(hosts)
}
