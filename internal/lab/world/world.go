// Package world is where a run takes place: among real processes, or in a
// simulation. Both run the same peers, and use a plan's addresses.
package world

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/node"
	"github.com/larchain/tracewell/internal/lab/plan"
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// A World has a network, disks, and peers that use them. It is safe for concurrent use.
type World interface {
	Simulated() bool
	// Listen opens a socket for something that runs in the lab's own process.
	Listen(addr netip.AddrPort, role netsim.Role) (*netsim.Conn, error)
	// SetConditions changes the network for everyone, now and later.
	SetConditions(Conditions)
	// Start starts a peer on its disk, which is empty the first time.
	Start(node.Spec) (Peer, error)
	Disk(peer int) Disk
	// Process returns what the lab's own process has used.
	Process() record.Process
}

// A Peer is one life of a peer. It is safe for concurrent use.
type Peer interface {
	// Do fails if the peer has ended. It must not be called on a paused one.
	Do(node.Command) (node.Status, error)
	SetPaused(bool)
	// Kill ends the peer without notice. With powerLoss, writes that it has
	// not synced are lost.
	Kill(powerLoss bool)
}

// A Disk is one peer's folder.
type Disk interface {
	// Inspect returns the folder for reading, while its peer may be running.
	Inspect() (disk.FS, error)
	// Corrupt changes n random bytes, while the peer may be running.
	Corrupt(random *rand.Rand, n int) error
	// Snapshot remembers the folder's contents.
	Snapshot() error
	// Restore brings them back; a folder with no snapshot becomes empty. Like
	// Erase, it needs the peer to be stopped.
	Restore() error
	Erase() error
}

// Conditions is the state of the network.
type Conditions struct {
	plan.Links
	// Unlimited keeps the paths' delays and losses, and lifts the lines' limits.
	Unlimited bool
	// FirstPacket is the longest that a path takes to be set up.
	FirstPacket time.Duration
	// Partitions lists, for each one that is on, the addresses inside.
	Partitions [][]netip.Addr
}

type unlimited struct{ netsim.Model }

func (unlimited) AccessOf(netip.AddrPort, netsim.Role) netsim.Access { return netsim.Access{} }

func (w Conditions) apply(n *netsim.Network) {
	model := w.Model()
	if w.Unlimited {
		model = unlimited{model}
	}
	if w.FirstPacket > 0 {
		model = netsim.Cold(model, w.FirstPacket)
	}
	n.SetModel(model)
	if len(w.Partitions) == 0 {
		n.Heal()
		return
	}
	// Two addresses reach each other if they are inside the same partitions.
	sides := map[netip.Addr]string{}
	for i, inside := range w.Partitions {
		for _, addr := range inside {
			sides[addr] += string(rune(i))
		}
	}
	n.Block(func(from, to netip.AddrPort) bool { return sides[from.Addr()] != sides[to.Addr()] })
}
