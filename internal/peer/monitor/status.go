package monitor

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer"
)

// Status is what /status returns. A field with a gauge or counter tag, which
// is its help text, is also a metric.
type Status struct {
	Version string         `json:"version"`
	ID      transport.ID   `json:"id"`
	Addr    netip.AddrPort `json:"addr"`
	State   State          `json:"state"`
	// Advice says what is wrong and what to try, if anything is.
	Advice string `json:"advice"`
	Uptime int64  `json:"uptime_seconds" gauge:"Time since the peer started."`

	// Reachable is 1 or 0, so that it can be a metric.
	Reachable   int    `json:"reachable" gauge:"1 if strangers can reach this peer."`
	Peers       int    `json:"peers" gauge:"Other peers in the routing table."`
	Neighbours  int    `json:"neighbours" gauge:"Neighbours that answered their last ping."`
	NewestBlock uint64 `json:"newest_block" gauge:"Newest block of the accepted checkpoint."`

	Capacity     int64  `json:"capacity_bytes" gauge:"Disk that the peer offers."`
	Used         int64  `json:"used_bytes" gauge:"Size of the peer's folder."`
	Free         int64  `json:"free_bytes" gauge:"Room for more items."`
	Bundles      int    `json:"bundles" gauge:"Blocks stored."`
	BundleBytes  int64  `json:"bundle_bytes" gauge:"Size of the blocks stored, without code."`
	Locators     int    `json:"locators" gauge:"Locators stored."`
	LocatorBytes int64  `json:"locator_bytes" gauge:"Size of the locators stored."`
	Blobs        int    `json:"blobs" gauge:"Contracts stored."`
	BlobBytes    int64  `json:"blob_bytes" gauge:"Size of the contracts stored, compressed."`
	Damaged      uint64 `json:"damaged" counter:"Items, contracts and indexes found damaged on disk."`
	Unread       int    `json:"unread" gauge:"Items, contracts and parts of files that the disk would not give, and that are not back."`
	SetAside     int    `json:"set_aside" gauge:"Blocks on disk that wait for a damaged or unread contract."`
	Unprovable   uint64 `json:"unprovable_blocks" gauge:"Blocks on disk whose proofs need hashes that the peer has lost."`
	// awaited names a file that is away, or that leaves the store's holdings unknown.
	awaited string
	Over    int64 `json:"over_capacity_bytes" gauge:"Size of the folder beyond the capacity."`

	Sent          uint64 `json:"sent_bytes" counter:"UDP payload sent."`
	SentToClients uint64 `json:"sent_to_clients_bytes" counter:"UDP payload sent in answer to clients, and to audits, which look the same."`
	Received      uint64 `json:"received_bytes" counter:"UDP payload received."`

	Shards        int    `json:"shards" gauge:"Shards that belong on this peer."`
	Surplus       int    `json:"surplus_shards" gauge:"Shards still held that belong on nearer peers."`
	Mirrors       int    `json:"mirror_shards" gauge:"Shards kept in idle room, so that near clients wait less."`
	MirrorBytes   int64  `json:"mirror_bytes" gauge:"Their size, without contract code."`
	Behind        int    `json:"behind_shards" gauge:"Shards of which this peer lacks items."`
	FewestCopies  int    `json:"fewest_copies" gauge:"Fewest audited copies of any shard that belongs here."`
	Unchecked     int    `json:"unchecked_shards" gauge:"Shards whose copies are still being counted, as after a restart."`
	Scarce        int    `json:"scarce_shards" gauge:"Shards held here that have been counted, and are on fewer than 5 hosts."`
	LostBlocks    int    `json:"lost_blocks" gauge:"Blocks of these shards of which no holder has a copy."`
	LostIndex     int    `json:"lost_index_items" gauge:"Pages and tiles of these shards of which no holder has a copy."`
	LostEpochs    int    `json:"lost_epochs" gauge:"Epochs of these shards whose header hashes no holder has."`
	LostLocators  int    `json:"rebuilding_locators" gauge:"1 from when the peer finds a locator lost until it has rebuilt all that may be."`
	Failing       int    `json:"failing_partners" gauge:"Other holders whose last audit failed."`
	AuditsPassed  uint64 `json:"audits_passed" counter:"Audits that other holders passed."`
	AuditsFailed  uint64 `json:"audits_failed" counter:"Audits that other holders failed."`
	ItemsPulled   uint64 `json:"items_pulled" counter:"Items copied from other peers."`
	Pulled        uint64 `json:"pulled_bytes" counter:"Size of the items copied from other peers."`
	ShardsDropped uint64 `json:"shards_dropped" counter:"Shards given up to make room."`
	// Copies counts this peer's shards by their number of audited copies.
	Copies []int `json:"copies"`

	// Traffic has a sample for every SampleSeconds, oldest first.
	Traffic       []Sample `json:"traffic"`
	SampleSeconds int      `json:"sample_seconds"`
}

// A Sample is a mean speed, in bytes a second.
type Sample struct {
	Sent     uint64 `json:"sent"`
	Received uint64 `json:"received"`
}

func describe(s peer.Stats) Status {
	return Status{
		ID: s.Contact.ID, Addr: cmp.Or(s.Outside, s.Contact.Addr), Uptime: int64(time.Since(s.Started).Seconds()),
		Reachable: map[wire.Reach]int{wire.Reachable: 1}[s.Reach],
		Peers:     s.Peers, Neighbours: s.Neighbours, NewestBlock: max(s.LogSize, 1) - 1,

		Capacity: s.Store.Capacity, Used: s.Store.Used, Free: s.Store.Free, Damaged: s.Store.Damaged, Unprovable: s.Unprovable,
		Unread: s.Store.Unread, SetAside: s.Store.SetAside, Over: s.Store.Over, awaited: cmp.Or(s.Store.Awaited, s.Store.Unaccounted),
		Bundles: s.Store.Bundles.Count, BundleBytes: s.Store.Bundles.Bytes,
		Locators: s.Store.Locators.Count, LocatorBytes: s.Store.Locators.Bytes,
		Blobs: s.Store.Blobs.Count, BlobBytes: s.Store.Blobs.Bytes,

		Sent: s.Transport.Sent, SentToClients: s.Transport.SentToClients, Received: s.Transport.Received,

		Shards: s.Repair.Shards, Surplus: s.Repair.Surplus, Behind: s.Repair.Lacking, FewestCopies: s.Repair.FewestCopies,
		Mirrors: s.Repair.Mirrors, MirrorBytes: s.Repair.MirrorBytes,
		Failing: s.Repair.Failing, AuditsPassed: s.Repair.AuditsPassed, AuditsFailed: s.Repair.AuditsFailed,
		ItemsPulled: s.Repair.ItemsPulled, Pulled: s.Repair.BytesPulled, ShardsDropped: s.Repair.ShardsDropped,
		Unchecked: unchecked(s), Scarce: s.Repair.Scarce, Copies: s.Repair.Copies[:], SampleSeconds: int(sampleEvery.Seconds()),
		LostBlocks: s.Repair.Lost.Blocks, LostIndex: s.Repair.Lost.IndexItems, LostEpochs: s.Repair.Lost.Epochs,
		LostLocators: map[bool]int{true: 1}[s.Repair.OwesLocators],
	}
}

// unchecked counts the shards of which the peer cannot yet say how many copies there are.
func unchecked(s peer.Stats) int {
	if r := s.Repair; r.Shards+r.Surplus+r.Mirrors == 0 { // it has made no plan yet
		return min(s.Store.Bundles.Count+s.Store.Locators.Count, 1)
	}
	return s.Repair.Unchecked
}

// Fetch returns the status of the peer whose monitor is at url.
func Fetch(ctx context.Context, url string) (Status, error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/status", nil)
	if err != nil {
		return Status{}, err
	}
	request.Close = true // A caller may ask thousands of peers.
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return Status{}, err
	}
	defer response.Body.Close()
	var status Status
	if err := json.NewDecoder(io.LimitReader(response.Body, 1<<20)).Decode(&status); err != nil {
		return Status{}, fmt.Errorf("%s answered %s: %w", url, response.Status, err)
	}
	return status, nil
}
