// Package report computes a run's figures and verdict from its history alone.
// docs/lab.md explains the main figures.
package report

import (
	"fmt"
	"math"
	"strconv"
)

// A Figure is a measurement. One that is infinite, or has no samples, is null in JSON.
type Figure float64

// MarshalJSON keeps five decimals.
func (f Figure) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(f), 0) || math.IsNaN(float64(f)) {
		return []byte("null"), nil
	}
	return strconv.AppendFloat(nil, math.Round(float64(f)*1e5)/1e5, 'f', -1, 64), nil
}

// A Report is what report.json holds.
type Report struct {
	Simulated bool   `json:"simulated"`
	Seed      uint64 `json:"seed"`
	// Broken lists the promises that did not hold, and Missed the lesser targets.
	Broken []string `json:"promises_broken"`
	Missed []string `json:"targets_missed"`

	Answers
	Latency
	Index
	Safety
	Freshness
	Resources
	Costs
	Pace
}

// Answers counts requests by outcome.
type Answers struct {
	Requests  int `json:"requests"`
	Checked   int `json:"checked"`
	Wrong     int `json:"wrong"`
	Unchecked int `json:"unchecked"`
	// RefusedStored counts the refusals of stored transactions.
	RefusedStored int `json:"refused_stored"`
	// NotFound counts the requests for what the archive has, stored or not, that were told that it is absent.
	// NotFoundStored is the part of RefusedStored that was not_found, be it only of earlier blocks.
	NotFound       int `json:"not_found"`
	NotFoundStored int `json:"not_found_stored"`
	// RefusedWhole is the part of RefusedStored that met no partition, and
	// RefusedWholeShare its share of such requests.
	RefusedWhole      int    `json:"refused_stored_outside_partitions"`
	RefusedWholeShare Figure `json:"refused_share_outside_partitions"`
	// UnexcusedShare is RefusedWholeShare, less what an overloaded scenario refused as unavailable.
	UnexcusedShare Figure         `json:"-"`
	Refusals       map[string]int `json:"refusals_by_reason"`
	Within10s      Figure         `json:"answered_within_10s"`
	SweepTraces    int            `json:"sweep_traces"`
	SweepRefused   int            `json:"sweep_refused"`
}

// Safety says what became of the data and of the liars.
type Safety struct {
	StoredBlocks int `json:"stored_blocks"`
	// Uncounted blocks were not swept, or may be on machines that were not. With any, the figures on copies are unknown.
	Uncounted int `json:"uncounted_blocks"`
	// LostBlocks have no sound honest copy. Like MinCopies and MeanCopies, it counts no mirror.
	LostBlocks   Figure `json:"lost_blocks"`
	LostLocators Figure `json:"blocks_with_lost_locators"`
	MinCopies    Figure `json:"min_copies"`
	MeanCopies   Figure `json:"mean_copies"`
	// ServedUnderFive counts the stored blocks that are not lost, and have an item that under 5 hosts are known to serve.
	ServedUnderFive int `json:"served_under_five"`
	// MeanMirrors takes each peer's word on which of its shards are mirrors.
	MeanMirrors Figure `json:"mirror_copies_mean"`
	// StoredUnderFive counted as stored while an item of theirs had receipts from under 5 hosts.
	StoredUnderFive int `json:"stored_under_five"`
	// ForeignItems are the items and checkpoints on honest peers that are not the chain's.
	ForeignItems int `json:"foreign_items"`
	// InvalidReceived counts the responses of which a client consumed a wrong byte or a clean cut,
	// and InvalidDetected those whose sender it dropped in the same fetch.
	InvalidReceived int `json:"invalid_received"`
	InvalidDetected int `json:"invalid_detected"`
	Bans            int `json:"bans"`
	// AskedAfterBan counts the requests to a peer that the client had dropped, or called to a fork check.
	AskedAfterBan   int      `json:"asked_after_ban"`
	HonestBanned    int      `json:"honest_banned"`
	Crashes         int      `json:"peer_crashes"`
	MissingMachines int      `json:"missing_machines,omitempty"`
	Repairs         []Repair `json:"repairs,omitempty"`
}

// A Repair says how long after its holders were killed an item had enough again.
type Repair struct {
	Item     string `json:"item"`
	ToFiveS  Figure `json:"to_5_copies_s"`
	ToEightS Figure `json:"to_8_copies_s"`
}

// Freshness is the time from 128 deep to traceable by hash for a new client.
type Freshness struct {
	FreshBlocks int `json:"fresh_blocks"`
	// FreshMaxS and FreshP50S leave out time in a partition or with no bridge.
	FreshMaxS       Figure `json:"freshness_max_s"`
	FreshP50S       Figure `json:"freshness_p50_s"`
	FreshOutageMaxS Figure `json:"freshness_with_outages_max_s"`
}

// Resources says what peers and clients used.
type Resources struct {
	// OverCapacity counts the peers whose files were seen to pass their offer.
	OverCapacity int    `json:"over_capacity"`
	PeerRSSMaxMB Figure `json:"peer_rss_max_mb"`
	PeerRSSP50MB Figure `json:"peer_rss_p50_mb"`
	// PeerCPUPercent is the mean during the traffic, and includes shaping the peer's packets.
	PeerCPUPercent Figure `json:"peer_cpu_percent"`
	// UpkeepKbit is the mean sent to anyone but clients during the traffic, with IP and UDP headers.
	UpkeepKbit    Figure `json:"upkeep_kbit_per_peer"`
	ServedKbit    Figure `json:"served_kbit_per_peer"`
	PeerDiskMaxMB Figure `json:"peer_disk_max_mb"`
	StoredMB      Figure `json:"stored_mb"`
	OfferedMB     Figure `json:"offered_mb"`
	ClientCPUMS   Figure `json:"lab_cpu_ms_per_request"`
	// ClientStateMaxKB is the largest table of peers and bans that a client would save.
	ClientStateMaxKB Figure `json:"client_state_max_kb"`
}

// Costs is the mean cost of a warm trace. What peers send each other for
// clients is shared evenly among all requests.
type Costs struct {
	// AskedMean counts the addresses to which the client sent, and the reads that filled caches.
	AskedMean Figure `json:"asked_mean"`
	// The bytes are counted at the sockets, with IP and UDP headers. A request is charged all of
	// its client's traffic since the one before, until a second after its answer.
	PeersSentKBMean  Figure `json:"peers_sent_kb_mean"`
	ClientSentKBMean Figure `json:"client_sent_kb_mean"`
}

// Pace says how long the phases took, and whether the lab itself kept up.
type Pace struct {
	LoadS    Figure `json:"load_s"`
	TrafficS Figure `json:"traffic_s"`
	SettleS  Figure `json:"settle_s"`
	// KeptUp is false if the lab's own delays distort the latencies.
	KeptUp          bool   `json:"kept_up"`
	SendLagP99MS    Figure `json:"send_lag_p99_ms"`
	SendLagMaxMS    Figure `json:"send_lag_max_ms"`
	PacketLateP99MS Figure `json:"packet_late_p99_ms"`
}

// The limits that a run is held to.
const (
	minReceipts       = 5
	promisedFreshness = 30 * 60 // seconds
	targetFreshness   = 120
	promisedRefused   = 0.001
	// tolerableLagMS bounds the 99th percentile of the lab's own lateness.
	tolerableLagMS = 20
)

// judge fills in the verdict.
func (r *Report) judge(finished, roomless bool) {
	r.Broken, r.Missed = []string{}, []string{}
	note := func(list *[]string, failed bool, format string, args ...any) {
		if failed {
			*list = append(*list, fmt.Sprintf(format, args...))
		}
	}
	note(&r.Broken, !finished, "the run did not reach its sweep")
	for _, c := range []struct {
		count int
		what  string
	}{
		{r.Wrong, "answers differed from the archive's"},
		{r.Unchecked, "answers were not compared with the archive's"},
		{r.MissingMachines, "machines gave no record of a finished run"},
		{r.NotFound, "transactions that the archive has were refused as not_found"},
		{r.Uncounted, "stored blocks were not counted by a sweep"},
		{r.SweepRefused, "traces of blocks that have copies were refused at the sweep"},
		{r.StoredUnderFive, "blocks counted as stored without receipts from 5 hosts"},
		{r.ForeignItems, "items on honest peers are not the chain's"},
		{r.InvalidReceived - r.InvalidDetected, "invalid responses went undetected"},
		{r.FalsePieces - r.PiecesDropped, "false pieces of a proof went undetected"},
		{r.AskedAfterBan, "requests went to a peer that the client had dropped"},
		{r.HonestBanned, "honest peers were dropped as liars"},
		{r.OverCapacity, "peers stored more than they offered"},
		{r.Crashes, "peers ended, or failed to start, by themselves"},
	} {
		note(&r.Broken, c.count > 0, "%d %s", c.count, c.what)
	}
	note(&r.Broken, r.LostBlocks > 0, "%.0f stored blocks have no sound honest copy", r.LostBlocks)
	note(&r.Broken, r.LostLocators > 0, "%.0f stored blocks have a locator with no sound honest copy", r.LostLocators)
	note(&r.Broken, r.UnexcusedShare > promisedRefused, "%.2f%% of requests for stored transactions were refused outside partitions", 100*r.UnexcusedShare)
	note(&r.Broken, r.FreshMaxS > promisedFreshness, "a block was not traceable within 30 minutes")
	note(&r.Missed, r.FreshMaxS > targetFreshness, "a block took %.0f s to become traceable", r.FreshMaxS)
	if !roomless {
		note(&r.Broken, r.ServedUnderFive > 0, "%d stored blocks have an item that under 5 hosts are known to serve", r.ServedUnderFive)
		note(&r.Missed, r.MinCopies < minReceipts, "an item has only %.0f honest copies", r.MinCopies)
	}
	if r.Pages != nil && !roomless {
		note(&r.Broken, max(r.Pages.Served, r.Pages.Fewest) < minReceipts, "only %d hosts serve a page or a tile", r.Pages.Served)
		note(&r.Missed, r.Pages.Fewest < minReceipts, "a page or a tile has only %d honest copies", r.Pages.Fewest)
	}
	r.KeptUp = !(r.SendLagP99MS > tolerableLagMS || r.PacketLateP99MS > tolerableLagMS)
}
