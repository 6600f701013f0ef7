package record

import (
	"github.com/larchain/tracewell/internal/lab/catalog"
	"github.com/larchain/tracewell/internal/proof/item"
)

// The entries in this file come from one of several machines that share a run.
// It has no archive of the whole chain, so it notes what it sees, to be judged
// when the records are merged.

// Machine is recorded each time that a machine starts.
type Machine struct {
	Index int `json:"index"`
	Of    int `json:"of"`
	// Zero is when this history's clock read zero, in milliseconds since 1970.
	Zero int64 `json:"zero"`
}

// A Stage is a part of a run that all machines begin at one time, which they are told.
type Stage string

// The stages, in order.
const (
	LoadStage    Stage = "load"
	MirrorsStage Stage = "mirrors"
	TrafficStage Stage = "traffic"
)

// A Milestone is a point in a machine's part of a run.
type Milestone string

// The milestones, in order.
const (
	Joining    Milestone = "joining"    // it has begun
	Started    Milestone = "started"    // its peers have started
	Joined     Milestone = "joined"     // they know nearly all the others
	Ready      Milestone = "ready"      // it has built its range of blocks too, and serves them
	Publishing Milestone = "publishing" // its bridge has started
	Published  Milestone = "published"  // its bridge has ended
	Mirroring  Milestone = "mirroring"  // the scenario's delays apply, so its peers can measure their places
	Mirrored   Milestone = "mirrored"   // they have filled nearly all of their mirrors
	Running    Milestone = "running"    // its traffic has begun
	Settling   Milestone = "settling"   // its traffic has ended
	Swept      Milestone = "swept"      // it has read all of its disks
)

// Milestones lists them in order.
func Milestones() []Milestone {
	return []Milestone{Joining, Started, Joined, Ready, Publishing, Published, Mirroring, Mirrored, Running, Settling, Swept}
}

// Placed says that a machine's bridge has counted all of its slice as stored.
type Placed struct {
	// Locators counts, by shard, those that five hosts had signed for by then.
	Locators map[item.Shard]int `json:"locators"`
	// Backup says that the bridge was another machine's, since this one read too slowly.
	Backup bool `json:"backup,omitempty"`
}

// A Pulse is how a machine stands. The counts sum up its serving peers.
type Pulse struct {
	Serving int   `json:"serving"`
	Items   int64 `json:"items"`
	Known   int64 `json:"known"`
	// Mirrors counts those that they keep, and MirrorsDue those that they have yet to fill.
	Mirrors    int64 `json:"mirrors,omitempty"`
	MirrorsDue int64 `json:"mirrors_due,omitempty"`
	// CutOff counts those that take most of the network for silent.
	CutOff int64 `json:"cut_off,omitempty"`
	// Bundles is the thousandths of its slice's bundles that five hosts have signed for.
	Bundles int `json:"bundles,omitempty"`

	// Span is the milliseconds since the last pulse. A busy machine's pulses come late.
	Span int64 `json:"span_ms"`
	// In that span, all of its peers have sent UpkeepKB to others than clients and copied Repaired
	// items from other peers. PeersCPU and OwnCPU are the time that they and the lab's process have used.
	UpkeepKB int64 `json:"upkeep_kb"`
	Repaired int64 `json:"repaired,omitempty"`
	PeersCPU int64 `json:"peers_cpu_ms"`
	OwnCPU   int64 `json:"own_cpu_ms"`

	// OwnMB is the resident memory of the lab's process, which holds the bridge, and PeersMB that of all its peers.
	// OwnPeakMB and PeerPeakMB are the most that the former, and any one peer, have ever had.
	OwnMB      int64 `json:"own_mb"`
	PeersMB    int64 `json:"peers_mb"`
	OwnPeakMB  int64 `json:"own_peak_mb"`
	PeerPeakMB int64 `json:"peer_peak_mb"`
}

// A Gauge is what the whole machine has used since the last one, whoever used it. Its times are milliseconds.
type Gauge struct {
	Span int64 `json:"span"`
	// These four add up to the span, once for each core. Disk is idle time in which a task waited
	// for the disk, and Stolen is time that a virtual machine's host gave to others.
	Busy   int64 `json:"busy"`
	Idle   int64 `json:"idle"`
	Disk   int64 `json:"disk"`
	Stolen int64 `json:"stolen"`
	// Own is the lab's process's part of Busy.
	Own int64 `json:"own"`
	// These are the parts of the span in which some task was held up for a core, the disk, or memory.
	CPUQueue    int64 `json:"cpu_queue"`
	DiskQueue   int64 `json:"disk_queue"`
	MemoryQueue int64 `json:"memory_queue"`
	// These count what was sent to other machines.
	SentKB      int64 `json:"sent_kb"`
	SentPackets int64 `json:"sent_packets"`
	// Speed is the Ed25519 signatures that a core makes in a second, while it is not interrupted.
	Speed int64 `json:"speed"`
}

// Counts returns the fields that grow with the span.
func (g *Gauge) Counts() []*int64 {
	return []*int64{&g.Span, &g.Busy, &g.Idle, &g.Disk, &g.Stolen, &g.Own, &g.CPUQueue, &g.DiskQueue, &g.MemoryQueue, &g.SentKB, &g.SentPackets}
}

// Watched is recorded when there is a change in which of a sample of blocks a host serves.
type Watched struct {
	Host   int      `json:"host"`
	Blocks []uint64 `json:"blocks"`
}

// A Suspect is consecutive parts that a client consumed from a peer that sends junk.
type Suspect struct {
	Contact
	// Block is that of the request, and Hash the locator's, unless the item is a bundle.
	Block uint64 `json:"block"`
	Hash  []byte `json:"hash,omitempty"`
	From  int    `json:"from"`
	To    int    `json:"to"` // after the last
	// Digest is the sum of those of the parts, which cover the history proof that came with part 0.
	Digest uint64 `json:"digest"`
	// Broken says that the last part did not decode, or was cut off cleanly.
	Broken   bool `json:"broken,omitempty"`
	Detected bool `json:"detected"`
}

// Key returns the key of the item.
func (s *Suspect) Key() item.Key {
	if s.Hash == nil {
		return item.BundleKey(s.Block)
	}
	var hash [32]byte
	copy(hash[:], s.Hash)
	return item.LocatorKey(hash)
}

// Holdings is the items on one serving peer's disk at the sweep. Every header and
// locator was verified, and a sample of the bundles replayed. Its lists have an element for each shard.
type Holdings struct {
	Peer     int          `json:"peer"`
	Host     int          `json:"host"`
	Shards   []item.Shard `json:"shards"`
	Locators []int        `json:"locators"`
	// Bundles has bit n%8 of byte n/8 set for the shard's nth block, in hex.
	Bundles []string `json:"bundles"`
	// Prints has the print of those bundles together.
	Prints []catalog.Print `json:"prints"`
	// Mirrors lists the shards that the peer kept only for speed.
	Mirrors []item.Shard `json:"mirrors,omitempty"`
	// Liar says that the peer lies about something else than what it holds.
	Liar bool `json:"liar,omitempty"`
}

// Missing is a machine that gave a merge no record of its sweep, although it was not destroyed.
type Missing struct {
	Machine int `json:"machine"`
}
