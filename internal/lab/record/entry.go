// Package record is a run's history: one JSON line for each thing that happened.
//
// The runner only records. Every figure and verdict is computed from the
// record afterwards, so the records of several machines can be joined first.
package record

import (
	"net/netip"
	"strconv"
	"time"

	"github.com/larchain/tracewell/internal/lab/catalog"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/workload"
)

// Version is the version of the format, which a history's first entry gives.
const Version = 3

// MS is a time in milliseconds. Moments count from the start of the run.
type MS float64

// Millis converts a duration.
func Millis(d time.Duration) MS { return MS(d) / MS(time.Millisecond) }

// MarshalJSON keeps microseconds.
func (m MS) MarshalJSON() ([]byte, error) {
	return strconv.AppendFloat(nil, float64(m), 'f', 3, 64), nil
}

// An Entry is one line of the history. One of its pointers is set.
type Entry struct {
	At MS `json:"at_ms"`

	Run      *Run      `json:"run,omitempty"`
	Phase    *Phase    `json:"phase,omitempty"`
	Request  *Request  `json:"request,omitempty"`
	Check    *Check    `json:"check,omitempty"`
	Invalid  *Invalid  `json:"invalid,omitempty"`
	Ban      *Ban      `json:"ban,omitempty"`
	Reasked  *Contact  `json:"asked_after_ban,omitempty"`
	Receipt  *Receipt  `json:"receipt,omitempty"`
	Stored   *Stored   `json:"stored,omitempty"`
	Fault    *Fault    `json:"fault,omitempty"`
	Fresh    *Fresh    `json:"fresh,omitempty"`
	Repaired *Repaired `json:"repaired,omitempty"`
	Peer     *Peer     `json:"peer,omitempty"`
	Clients  *Clients  `json:"clients,omitempty"`
	Copies   *Copies   `json:"copies,omitempty"`
	Foreign  *Foreign  `json:"foreign,omitempty"`

	// FalsePiece follows a FalseAnswer that is an invalid proof: a piece that is malformed, or is not of its block's state.
	FalsePiece *Contact `json:"false_piece,omitempty"`
	// FalseAnswer is a liar's answer to a question, which a client took and the archive would not have given.
	FalseAnswer *Contact     `json:"false_answer,omitempty"`
	IndexCopies *IndexCopies `json:"index_copies,omitempty"`

	Machine   *Machine   `json:"machine,omitempty"`
	Milestone *Milestone `json:"milestone,omitempty"`
	Placed    *Placed    `json:"placed,omitempty"`
	Pulse     *Pulse     `json:"pulse,omitempty"`
	Gauge     *Gauge     `json:"gauge,omitempty"`
	Watched   *Watched   `json:"watched,omitempty"`
	Suspect   *Suspect   `json:"suspect,omitempty"`
	Holdings  *Holdings  `json:"holdings,omitempty"`
	Missing   *Missing   `json:"missing,omitempty"`
}

// Run opens a history.
type Run struct {
	Version   int               `json:"version"`
	Simulated bool              `json:"simulated"`
	Scenario  workload.Scenario `json:"scenario"`
}

// A Phase is one of a run's steps. Its entry marks its start.
type Phase string

// The phases, in order.
const (
	Load    Phase = "load"
	Traffic Phase = "traffic"
	Settle  Phase = "settle"
	Sweep   Phase = "sweep"
)

// A Request is one request and its outcome, recorded when it ends.
type Request struct {
	ID     int  `json:"id"`
	Client int  `json:"client"`
	Probe  bool `json:"probe,omitempty"` // from the sweep's client, and no part of the workload
	// Ageing marks one from before the traffic, for client_age_s. It is checked, and otherwise left out.
	Ageing bool `json:"ageing,omitempty"`
	// Due is when it should have been sent, and Sent when it was.
	Due  MS `json:"due_ms"`
	Sent MS `json:"sent_ms"`

	Block  uint64      `json:"block"`
	Index  int         `json:"index"` // -1 for a whole block
	By     workload.By `json:"by"`
	Tracer string      `json:"tracer"`
	Stored bool        `json:"stored"`           // the block counted as stored when it was sent
	First  bool        `json:"first,omitempty"`  // the client's first
	Repeat bool        `json:"repeat,omitempty"` // the client had asked for this block before
	// After is the block whose state a balance or a call is asked of, or where a history ends. Selector is the first 4 bytes of a call's input.
	After    uint64 `json:"after_block,omitempty"`
	Selector string `json:"selector,omitempty"`
	// Entries is the length of a history that was answered.
	Entries int `json:"entries,omitempty"`
	// Through is the last block that a proof of absence covers.
	Through *uint64 `json:"through,omitempty"`

	// Digest is the start of the answer's SHA-256. Without one, Refusal has the reason.
	Digest  string `json:"digest,omitempty"`
	Refusal string `json:"refusal,omitempty"`
	Detail  string `json:"detail,omitempty"`
	Spent   Spent  `json:"spent"`
	Cost    Cost   `json:"cost"`
	// Late is the most by which the client's machine was behind in sending it, or in moving one of its packets.
	Late MS `json:"late_ms,omitempty"`
	// Why is kept for about the slowest twentieth.
	Why *Why `json:"why,omitempty"`
}

// Cost is what passed a client's socket for a request: all since the one before was
// counted, until a second after its answer or until the next request begins.
// Bytes include IP and UDP headers.
type Cost struct {
	// Peers counts the distinct addresses to which the client sent.
	Peers     int `json:"peers"`
	SentBytes int `json:"sent_bytes"`
	// ArrivedBytes includes what the client's router or its line then dropped.
	ArrivedBytes int `json:"arrived_bytes"`
}

// Spent says where a request's time went. Its times add up to the latency.
type Spent struct {
	Lag       MS `json:"lag_ms"`        // the lab was late in sending it
	Locator   MS `json:"locator_ms"`    // from hash to position, joining included
	Holders   MS `json:"holders_ms"`    // until a holder of the block was chosen
	FirstByte MS `json:"first_byte_ms"` // until data came
	Transfer  MS `json:"transfer_ms"`   // waiting for the rest
	Verify    MS `json:"verify_ms"`     // checking and replaying
	Trace     MS `json:"trace_ms"`      // running the tracer and writing JSON
	// Bytes counts the data received, and Asked the requests made of peers.
	Bytes int `json:"bytes"`
	Asked int `json:"asked"`
	// Used is the part of Bytes that went to the verifier. A run on several machines does not keep it.
	Used int `json:"used,omitempty"`
}

// A Check is the archive's answer to a request that was answered.
type Check struct {
	ID int `json:"id"`
	// Digest is empty if the archive has no such transaction or block.
	Digest string `json:"digest"`
}

// A Contact is something that passed between a client and a peer.
type Contact struct {
	Client netip.AddrPort `json:"client"`
	Peer   netip.AddrPort `json:"peer"`
	// Honest says that the peer had told no lie so far.
	Honest bool `json:"honest"`
}

// A Ban is a client dropping a peer as a liar.
type Ban struct {
	Contact
	Why string `json:"why"`
}

// Invalid is a response of which a client consumed a wrong byte, or a clean cut.
type Invalid struct {
	Contact
	Item string `json:"item"`
	// Detected says that the client dropped the peer before that fetch ended.
	Detected bool `json:"detected"`
}

// A Receipt is a peer's signed word, as the bridge accepted it.
type Receipt struct {
	Peer  netip.AddrPort `json:"peer"`
	Items int            `json:"items"`
}

// Stored says that the bridge counted a block as stored. From one of several machines, it says only that five hosts have signed for the bundle.
type Stored struct {
	Block uint64 `json:"block"`
	// Hosts is the fewest distinct hosts that had signed for any of its items.
	Hosts int `json:"hosts"`
	// Print is that of the bundle, as the bridge read it from the archive.
	Print catalog.Print `json:"print,omitempty"`
}

// A Fault is something that the lab did to the network.
type Fault struct {
	Do     workload.Action `json:"do"`
	Peers  []int           `json:"peers,omitempty"`
	Detail string          `json:"detail,omitempty"`
}

// Crash is the fault of a peer that ended, or failed to start, by itself.
const Crash workload.Action = "crash"

// Fresh is recorded when a new client first traces a new block by hash, or
// when the lab gives up on that.
type Fresh struct {
	Block     uint64 `json:"block"`
	Final     MS     `json:"final_ms"` // when it passed 128 deep
	Traceable bool   `json:"traceable"`
}

// Repaired is recorded when an item whose holders were killed gains a copy.
type Repaired struct {
	Item   string `json:"item"`
	Killed MS     `json:"killed_ms"`
	Copies int    `json:"copies"`
}

// Usage is what one peer has used over some time.
type Usage struct {
	Uptime MS `json:"uptime_ms"`
	// UpkeepBytes were sent to other peers and bridges, and ServedBytes to
	// clients. Both include IP and UDP headers.
	UpkeepBytes uint64 `json:"upkeep_bytes"`
	ServedBytes uint64 `json:"served_bytes"`
	// RelayedBytes were sent to other peers for clients, in Relays replies to caches.
	RelayedBytes uint64 `json:"relayed_bytes"`
	Relays       uint64 `json:"relays"`
	Process
}

// Since returns what was used after an earlier measurement.
func (u Usage) Since(earlier Usage) Usage {
	return Usage{
		u.Uptime - earlier.Uptime, u.UpkeepBytes - earlier.UpkeepBytes, u.ServedBytes - earlier.ServedBytes,
		u.RelayedBytes - earlier.RelayedBytes, u.Relays - earlier.Relays, u.Process.Since(earlier.Process),
	}
}

// Process is what a real process has used. It is zero in a simulation.
type Process struct {
	CPU      MS              `json:"cpu_ms"`
	RSS      int64           `json:"rss_bytes,omitempty"`
	PeakRSS  int64           `json:"peak_rss_bytes"`
	Lateness netsim.Lateness `json:"packets_late"`
}

// Since returns what was used after an earlier measurement. The memory stays.
func (p Process) Since(earlier Process) Process {
	p.CPU -= earlier.CPU
	for i, n := range earlier.Lateness {
		p.Lateness[i] -= n
	}
	return p
}

// Peer is recorded each time that a peer stops, which all do after the sweep.
type Peer struct {
	Index    int   `json:"index"`
	Capacity int64 `json:"capacity"`
	// Survived says that it still ran at the sweep.
	Survived bool `json:"survived"`
	// Bytes is what its folder held last, and PeakBytes the most that it was seen to hold.
	Bytes     int64 `json:"bytes"`
	PeakBytes int64 `json:"peak_bytes"`
	// Usage covers the traffic alone, but PeakRSS the load too.
	Usage
}

// Clients is recorded after the traffic.
type Clients struct {
	// MaxStateBytes is the most that any client would save.
	MaxStateBytes int `json:"max_state_bytes"`
	// Process is the lab's own, which holds the clients, archive and bridge.
	Process
}

// Copies is what the sweep found of one stored block, on live honest peers.
type Copies struct {
	Block uint64 `json:"block"`
	// Bundle counts distinct hosts with a sound, durable copy. Locator does so for the
	// block's rarest locator.
	Bundle  int `json:"bundle"`
	Locator int `json:"locator"`
	// Mirrors counts those with a sound mirror of the bundle.
	Mirrors int `json:"mirrors,omitempty"`
	// Served counts the hosts of the block's rarest item as Locator does, with those of the liars that hand out what they hold.
	Served int `json:"served"`
}

// IndexCopies is what the sweep found of the pages and tiles, counted as for [Copies].
type IndexCopies struct {
	Items  int `json:"items"`
	Fewest int `json:"min_copies"`
	Served int `json:"min_served"`
}

// Foreign is an item on an honest peer's disk that the chain does not have.
type Foreign struct {
	Peer int    `json:"peer"`
	Item string `json:"item"`
}
