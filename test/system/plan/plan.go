// Package plan draws a run from a seed: who lies, and which fault strikes whom and when.
// Every host draws the same plan, and carries out its own part.
package plan

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"
)

// Source is the host of the archive and the bridge. Each other host has one peer.
const Source = 0

// RepairLimit is the time that peers have to restore every copy.
const RepairLimit = 5 * time.Minute

// A Mode sets the size of a run.
type Mode struct {
	Peers     int     // on one machine; otherwise the addresses decide
	Dishonest float64 // share of the peers
	Forgers   bool    // they all forge, and none is one of the program's own liars
	Offer     int64   // each peer's capacity, if the whole network is to be short of room
	Blocks    uint64  // final at the start
	Backfill  bool    // the faults begin when the first of those is stored, not the last
	Rounds    int
	Strikes   int           // peers struck in a round
	Round     time.Duration // each fault begins and ends within one round
	Gap       time.Duration // between one host's requests
}

// Modes are the sizes on offer.
var Modes = map[string]Mode{
	"short": {Peers: 14, Dishonest: 0.2, Blocks: 60, Rounds: 4, Strikes: 2, Round: 14 * time.Second, Gap: 700 * time.Millisecond},
	"full":  {Peers: 20, Dishonest: 0.3, Blocks: 400, Rounds: 8, Strikes: 3, Round: 25 * time.Second, Gap: 200 * time.Millisecond},
	"half":  {Peers: 22, Dishonest: 0.5, Blocks: 200, Rounds: 6, Strikes: 2, Round: 25 * time.Second, Gap: 200 * time.Millisecond},
	"backfill": {
		Peers: 20, Dishonest: 0.2, Blocks: 2000, Backfill: true,
		Rounds: 4, Strikes: 3, Round: 25 * time.Second, Gap: 400 * time.Millisecond,
	},
	// About 620 blocks are stored by the end. The offers come to under twice what 8 copies of those need.
	"tight": {
		Peers: 20, Dishonest: 0.2, Offer: 90_000_000, Blocks: 450,
		Rounds: 6, Strikes: 3, Round: 25 * time.Second, Gap: 200 * time.Millisecond,
	},
}

// A Behaviour is Honest, Forge, or a name that "devnet --dishonest" takes.
type Behaviour string

// The behaviours that the checks tell apart.
const (
	Honest   Behaviour = "honest"
	Forge    Behaviour = "forge" // an ordinary peer, whose items the checker changes on its disk
	Junk     Behaviour = "junk"
	Misroute Behaviour = "misroute"
)

// The capacities that peers offer.
const (
	Roomy = 1_000_000_000
	Tight = 40_000_000
)

// A Peer is what one host runs.
type Peer struct {
	Behaviour Behaviour `json:"behaviour"`
	Capacity  int64     `json:"capacity"`
	Culled    bool      `json:"culled,omitempty"` // it does not return from the blackout
}

// Survives reports whether the peer serves true data after the blackout.
func (p Peer) Survives() bool {
	return !p.Culled && (p.Behaviour == Honest || p.Behaviour == Misroute)
}

// A Kind of fault.
type Kind string

// Faults of a peer.
const (
	Kill      Kind = "kill"
	PowerLoss Kind = "power loss"
	Pause     Kind = "pause"
	Wipe      Kind = "wipe"    // returns with its key alone
	Replace   Kind = "replace" // returns with nothing, so under a new key at the same address
	Rollback  Kind = "rollback"
	Damage    Kind = "damage" // bytes change while it runs, and then it is restarted
	FullDisk  Kind = "full disk"
)

// Faults of the source and of the network.
const (
	Partition     Kind = "partition" // its hosts reach only each other
	BridgeOutage  Kind = "bridge outage"
	ArchiveOutage Kind = "archive outage"
	Reorg         Kind = "reorg"
	Overload      Kind = "overload"
	Blackout      Kind = "blackout" // all lose power amid writes, and the bridge never returns
)

// A Fault strikes some hosts for a time.
type Fault struct {
	Kind  Kind          `json:"kind"`
	Hosts []int         `json:"hosts"`
	At    time.Duration `json:"at"`
	For   time.Duration `json:"for"`
}

// A Plan is all that a seed decides.
type Plan struct {
	Seed   uint64       `json:"seed"`
	Mode   Mode         `json:"mode"`
	Peers  map[int]Peer `json:"peers"` // by host
	Faults []Fault      `json:"faults"`
}

// New draws a plan. No round takes away more peers than a block's five receipts can spare.
func New(seed uint64, mode Mode) Plan {
	r := rand.New(rand.NewPCG(seed, 0))
	p := Plan{Seed: seed, Mode: mode, Peers: cast(r, mode)}
	peerFaults := deal(r, Kill, PowerLoss, Pause, Wipe, Replace, Rollback, Damage, FullDisk)
	otherFaults := deal(r, Partition, BridgeOutage, ArchiveOutage, Partition)
	for round := range mode.Rounds {
		add := func(kind Kind, hosts ...int) {
			p.Faults = append(p.Faults, Fault{
				Kind: kind, Hosts: hosts,
				At:  mode.Round*time.Duration(round) + time.Duration(r.Int64N(int64(mode.Round/5))),
				For: mode.Round/3 + time.Duration(r.Int64N(int64(mode.Round*2/5))),
			})
		}
		for _, i := range r.Perm(mode.Peers)[:mode.Strikes] {
			add(peerFaults(), i+1)
		}
		kind := otherFaults()
		if kind == Partition {
			add(kind, r.Perm(mode.Peers + 1)[:2+r.IntN(mode.Peers/2)]...)
		} else {
			add(kind, Source)
		}
		if kind != ArchiveOutage {
			add(Reorg, Source)
		}
	}
	return p
}

// cast gives out the parts. The first liar sends junk, since only junk can be banned.
func cast(r *rand.Rand, mode Mode) map[int]Peer {
	const tight, culled = 1, 2
	liars := int(mode.Dishonest*float64(mode.Peers) + 0.5)
	lie := deal[Behaviour](r, "forget", "stall", "drip", "deny", Misroute)
	peers := map[int]Peer{}
	for rank, i := range r.Perm(mode.Peers) {
		peer := Peer{Behaviour: Honest, Capacity: cmp.Or(mode.Offer, Roomy)}
		switch {
		case rank < liars && mode.Forgers:
			peer.Behaviour = Forge
		case rank < liars && rank%6 == 0:
			peer.Behaviour = Junk
		case rank < liars:
			peer.Behaviour = lie()
		case rank < liars+tight:
			peer.Capacity = Tight
		case rank < liars+tight+culled:
			peer.Culled = true
		}
		peers[i+1] = peer
	}
	return peers
}

// deal returns a function that gives every card once before it gives any again.
func deal[T any](r *rand.Rand, cards ...T) func() T {
	var order []int
	return func() T {
		if len(order) == 0 {
			order = r.Perm(len(cards))
		}
		card := cards[order[0]]
		order = order[1:]
		return card
	}
}

// Storm is how long faults and load last.
func (p Plan) Storm() time.Duration { return time.Duration(p.Mode.Rounds) * p.Mode.Round }

// Copies is how many copies repair must restore: 8, or one on each survivor with room.
func (p Plan) Copies() int {
	n := 0
	for _, peer := range p.Peers {
		if peer.Survives() && peer.Capacity > Tight {
			n++
		}
	}
	return min(n, 8)
}

// Involves reports whether a host has a part in the fault. Both sides of a partition do.
func (f Fault) Involves(host int) bool {
	return f.Kind == Partition || slices.Contains(f.Hosts, host)
}
