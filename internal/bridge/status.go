package bridge

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/metrics"
	"github.com/larchain/tracewell/internal/replica/census"
	"github.com/larchain/tracewell/internal/storage/disk"
)

const (
	// staleAfter is the time within which a final block must be traceable.
	staleAfter = 30 * time.Minute
	// sourceGrace lets an archive node restart without an alert.
	sourceGrace = 30 * time.Second
	// folderCheck is how long a stalled folder may go unlogged.
	folderCheck = 10 * time.Second
)

// A State says whether a bridge is storing blocks, and if not, why.
type State string

// Only the first two are healthy.
const (
	// UpToDate has stored every final block of its range.
	UpToDate State = "up_to_date"
	// Storing has blocks left to store.
	Storing State = "storing"
	// DiskFailing has a folder that does not answer.
	DiskFailing State = "disk_failing"
	// NoSource cannot read from its archive node.
	NoSource State = "no_source"
	// NoRoom has found too few hosts with room.
	NoRoom State = "no_room"
	// NoPeers has found too few hosts that answer.
	NoPeers State = "no_peers"
	// Slow has peers, but has stored none of the blocks or the items that wait for a minute, or has waited as long to read a block or to store a new one.
	Slow State = "slow"
	// Stale has seen no new block, has stored or indexed none of those that wait, or has left a new one waiting, for half an hour.
	Stale State = "stale"
)

var states = []State{UpToDate, Storing, DiskFailing, NoSource, NoRoom, NoPeers, Slow, Stale}

// Status is how a bridge stands.
type Status struct {
	Version string `json:"version"`
	State   State  `json:"state"`
	// Advice says what is wrong, if anything is.
	Advice string `json:"advice,omitempty"`

	Final      uint64 `json:"final_block" gauge:"The newest block that the attesters have signed."`
	FinalAge   int64  `json:"final_age_seconds" gauge:"How long ago that block came, or the bridge started."`
	Stored     uint64 `json:"stored_blocks" gauge:"Blocks of its range with receipts from five hosts."`
	Placed     uint64 `json:"placed_blocks" gauge:"Blocks of its range whose items in its slice have those."`
	Bundles    uint64 `json:"stored_bundles" gauge:"Bundles of its slice that have those."`
	Waiting    uint64 `json:"waiting_blocks" gauge:"Final blocks of its range that are not placed."`
	WaitingAge int64  `json:"waiting_age_seconds" gauge:"How long the oldest of those has waited, of the ones that became final while it ran."`
	Indexed    uint64 `json:"indexed_blocks" gauge:"Blocks whose pages of the index it has placed, with block 0."`
	StoredAge  int64  `json:"stored_age_seconds" gauge:"How long ago a block was stored, or the bridge started."`
	Peers      int    `json:"peers" gauge:"Peers that it knows of."`
	Receipts   uint64 `json:"receipts" counter:"Receipts that it has saved."`
	Lost       uint64 `json:"lost_blocks" counter:"Blocks that it has published again, since no copy was left."`
	Following  int    `json:"expects_blocks" gauge:"1 unless the last block of its range is final."`

	// These are of the whole network, by the last two censuses. Only a bridge that follows the chain takes them.
	MissingBlocks   uint64 `json:"missing_blocks" gauge:"Blocks of the network of which its censuses find no copy."`
	MissingIndex    uint64 `json:"missing_index_items" gauge:"Such pages and tiles."`
	MissingEpochs   uint64 `json:"missing_epochs" gauge:"Such epochs of header hashes."`
	MissingLocators int    `json:"missing_locator_shards" gauge:"Shards that its censuses find to have lost locators."`
	Scarce          int    `json:"scarce_shards" gauge:"Shards that its censuses find on fewer than 5 hosts."`
}

// Health implements [metrics.Status].
func (s Status) Health() (string, bool) {
	return fmt.Sprintf("%s: %s", s.State, cmp.Or(s.Advice, "all is well")), s.Advice == ""
}

// WriteMetrics implements [metrics.Status].
func (s Status) WriteMetrics(w io.Writer) {
	metrics.Info(w, "bridge_", s.Version)
	metrics.States(w, "bridge_state", "1 for the state that the bridge is in.", states, s.State)
	metrics.Fields(w, "bridge_", s)
}

// Vitals are what a bridge's parts tell its [Status].
type vitals struct {
	folder *disk.Timed

	mu sync.Mutex
	// finalAt is when the newest block came, and storedAt when one was stored.
	// waitingSince is when a block last came while none was waiting.
	finalAt, storedAt, waitingSince time.Time
	// indexedAt is when a block was last indexed, or came while none was waiting for that.
	indexedAt      time.Time
	receipts, lost uint64
	arrivals       arrivals
	// failing holds the last error of each call to the source that is being repeated.
	failing map[*sourceFailure]struct{}
	// reading holds the start of each read of a block that is under way.
	reading map[*time.Time]struct{}
	stuck   shortage
	network census.Losses
	// unproved counts the shards that were offered again before the end, and were still short.
	unproved int
}

type sourceFailure struct {
	since time.Time
	poll  bool // see [retry]
	err   error
}

func (v *vitals) update(change func(*vitals)) {
	v.mu.Lock()
	defer v.mu.Unlock()
	change(v)
}

// beginRead notes a read of a block, until it is ended.
func (v *vitals) beginRead() (end func()) {
	began := time.Now()
	v.update(func(v *vitals) { v.reading[&began] = struct{}{} })
	return func() { v.update(func(v *vitals) { delete(v.reading, &began) }) }
}

// longestRead runs with v.mu held.
func (v *vitals) longestRead() (longest time.Duration) {
	for began := range v.reading {
		longest = max(longest, time.Since(*began))
	}
	return longest
}

// Status returns how the bridge stands. It is safe at any time.
func (b *Bridge) Status() Status {
	p, v := b.journal.durable.Load(), b.vitals
	v.mu.Lock()
	defer v.mu.Unlock()
	s := Status{
		Version: b.cfg.Version, State: Storing, Final: p.Final, Peers: b.table.Len(), Receipts: v.receipts, Lost: v.lost,
		FinalAge: int64(time.Since(v.finalAt).Seconds()), StoredAge: int64(time.Since(v.storedAt).Seconds()),
	}
	behind := v.arrivals.longestWait()
	s.Indexed, s.WaitingAge = p.Indexed.Len(), int64(behind.Seconds())
	if s.Placed, s.Waiting = p.count(&b.cfg); b.cfg.Slice.whole() {
		s.Stored = s.Placed
	}
	s.Bundles = p.Bundles()
	s.MissingBlocks, s.MissingIndex, s.MissingEpochs = v.network.Blocks.Len(), v.network.Index.Len(), v.network.Epochs.Len()
	s.MissingLocators, s.Scarce = len(v.network.Locators), len(v.network.Scarce)
	if b.cfg.To == 0 || p.Final < b.cfg.To {
		s.Following = 1
	}
	if err := v.folder.Stalled(); err != nil { // the figures are those that were saved, and no longer move
		s.State, s.Advice = DiskFailing, fmt.Sprintf("%v, so no receipt or progress is saved; check the disk", err)
		return s
	}
	polls := 0
	for f := range v.failing {
		if f.poll && time.Since(f.since) >= sourceGrace {
			polls++
		}
		if time.Since(f.since) >= sourceGrace && (!f.poll || polls == len(b.sources)) {
			s.State, s.Advice = NoSource, fmt.Sprintf("the archive node fails: %.300q", f.err.Error())
			return s
		}
	}
	var waited time.Duration // since a block was stored, while any waits
	if s.Waiting > 0 {
		waited = min(time.Since(v.storedAt), time.Since(v.waitingSince))
	}
	switch {
	case v.stuck.state != "":
		s.State, s.Advice = v.stuck.state, v.stuck.advice
	case v.unproved > 0:
		s.State, s.Advice = NoPeers, fmt.Sprintf("%d shards were offered again, and still too few hosts prove that they have them", v.unproved)
	case waited >= staleAfter:
		s.State, s.Advice = Stale, fmt.Sprintf("%d blocks wait, and none was stored in %v", s.Waiting, staleAfter)
	case behind >= staleAfter:
		s.State, s.Advice = Stale, fmt.Sprintf("%d blocks wait, and one has been final for %v", s.Waiting, behind.Round(time.Second))
	case s.Following == 1 && time.Since(v.finalAt) >= staleAfter:
		s.State, s.Advice = Stale, fmt.Sprintf("the archive node has had no new final block in %v; check it and the attesters", staleAfter)
	case b.awaitsIndex(p) && time.Since(v.indexedAt) >= staleAfter:
		s.State, s.Advice = Stale, fmt.Sprintf("%d blocks wait for the index, and none was indexed in %v; check that the node and the attesters keep one", p.unindexed(&b.cfg), staleAfter)
	case s.Waiting > 0 && v.longestRead() >= slowAfter:
		s.State, s.Advice = Slow, fmt.Sprintf("a block has not come from the archive node in %v; the node or the line to it is slow", v.longestRead().Round(time.Second))
	case waited >= slowAfter: // whatever the cause, and though some of their items may be stored
		s.State, s.Advice = Slow, fmt.Sprintf("%d blocks wait, and none was stored in %v; the peers are slow, or refuse some items", s.Waiting, waited.Round(time.Second))
	case behind >= slowAfter:
		s.State, s.Advice = Slow, fmt.Sprintf("%d blocks wait, and one has been final for %v; this bridge's uplink or the peers are too slow for the chain", s.Waiting, behind.Round(time.Second))
	case s.Waiting == 0 && p.Final > 0:
		s.State = UpToDate
	}
	return s
}

// awaitsIndex reports whether some blocks lack an index that the source has, or has had.
func (b *Bridge) awaitsIndex(p *Progress) bool {
	return b.cfg.hasIndex() && (b.sawIndex.Load() || len(p.Indexed) > 0) && p.unindexed(&b.cfg) > 0
}

// watchFolder logs each time that the folder stalls, until ctx ends.
func (b *Bridge) watchFolder(ctx context.Context) {
	for stalled := false; beat.Sleep(ctx, beat.Align(folderCheck)) == nil; {
		err := b.vitals.folder.Stalled()
		if err != nil && !stalled {
			b.cfg.Logger.Warn("cannot save receipts and progress", "err", err)
		}
		stalled = err != nil
	}
}
