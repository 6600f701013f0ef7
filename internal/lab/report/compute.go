package report

import (
	"io"
	"math"
	"net/netip"
	"slices"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/plan"
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/proof/item"
)

// history is a record, sorted by kind of entry.
type history struct {
	run      record.Run
	phases   map[record.Phase]record.MS
	requests []outcome
	expected map[int]string
	stored   map[uint64]bool
	copies   map[uint64]record.Copies
	fresh    []record.Entry
	repaired []record.Entry
	peers    []record.Peer
	clients  []record.Clients
	banned   map[netip.AddrPort]bool // honest peers
	counts   Safety

	pages        *record.IndexCopies
	falseAnswers []pair
	falsePieces  []pair
	bans         map[pair]bool

	partitions, outages, aftermaths spans
}

// Compute reads a history, and returns its report.
func Compute(in io.Reader) (*Report, error) {
	h := &history{
		phases: map[record.Phase]record.MS{}, expected: map[int]string{}, stored: map[uint64]bool{},
		copies: map[uint64]record.Copies{}, banned: map[netip.AddrPort]bool{}, bans: map[pair]bool{},
	}
	for e, err := range record.Read(in) {
		if err != nil {
			return nil, err
		}
		h.add(e)
	}
	all := sortOutcomes(h.requests)
	workloads := all.where(func(o outcome) bool { return !o.Probe && !o.Ageing })
	stored := workloads.where(func(o outcome) bool { return o.Stored })
	r := &Report{
		Simulated: h.run.Simulated, Seed: h.run.Scenario.Seed,
		Answers: h.answers(all, stored), Latency: h.latency(stored), Safety: h.safety(), Index: h.index(stored),
		Costs:     h.costs(h.timed(stored).where(outcome.warm), len(workloads)),
		Freshness: h.freshness(), Resources: h.resources(len(workloads)), Pace: h.pace(workloads),
	}
	r.judge(len(h.copies) > 0, h.run.Scenario.Roomless)
	return r, nil
}

func (h *history) add(e record.Entry) {
	switch {
	case e.Run != nil:
		h.run = *e.Run
	case e.Phase != nil:
		h.phases[*e.Phase] = e.At
	case e.Request != nil:
		h.requests = append(h.requests, outcome{e.Request, e.At})
	case e.Check != nil:
		h.expected[e.Check.ID] = e.Check.Digest
	case e.Invalid != nil:
		h.counts.InvalidReceived++
		h.counts.InvalidDetected += count(e.Invalid.Detected)
	case e.FalseAnswer != nil:
		h.falseAnswers = append(h.falseAnswers, pair{e.FalseAnswer.Client, e.FalseAnswer.Peer})
	case e.FalsePiece != nil:
		h.falsePieces = append(h.falsePieces, pair{e.FalsePiece.Client, e.FalsePiece.Peer})
	case e.IndexCopies != nil:
		h.pages = e.IndexCopies
	case e.Ban != nil:
		h.bans[pair{e.Ban.Client, e.Ban.Peer}] = true
		h.counts.Bans++
		if e.Ban.Honest {
			h.banned[e.Ban.Peer] = true
		}
	case e.Reasked != nil:
		h.counts.AskedAfterBan++
	case e.Stored != nil:
		h.stored[e.Stored.Block] = true
		h.counts.StoredUnderFive += count(e.Stored.Hosts < minReceipts)
	case e.Fault != nil:
		h.fault(e.At, e.Fault.Do)
	case e.Fresh != nil:
		h.fresh = append(h.fresh, e)
	case e.Repaired != nil:
		h.repaired = append(h.repaired, e)
	case e.Peer != nil:
		h.peers = append(h.peers, *e.Peer)
	case e.Clients != nil:
		h.clients = append(h.clients, *e.Clients)
	case e.Copies != nil:
		h.copies[e.Copies.Block] = *e.Copies
	case e.Foreign != nil:
		h.counts.ForeignItems++
	case e.Missing != nil:
		h.counts.MissingMachines++
	}
}

func (h *history) fault(at record.MS, do workload.Action) {
	const aftermath = 30_000
	switch do {
	case workload.Partition:
		h.partitions.open(at)
		h.outages.open(at)
	case plan.Heal:
		h.partitions.close(at)
		h.outages.close(at)
	case workload.StopBridges:
		h.outages.open(at)
	case plan.StartBridges:
		h.outages.close(at)
	case workload.Kill, workload.PowerLoss:
		h.aftermaths.open(at)
		h.aftermaths.close(at + aftermath)
	case record.Crash:
		h.counts.Crashes++
	}
}

func count(b bool) int {
	if b {
		return 1
	}
	return 0
}

func (h *history) answers(all, stored outcomes) Answers {
	a := Answers{Refusals: map[string]int{}, RefusedStored: len(stored.where(outcome.refused))}
	for _, o := range all {
		want, checked := h.expected[o.ID]
		a.Wrong += count(checked && want != o.Digest)
		a.Unchecked += count(!checked && !o.refused())
		if o.Ageing {
			continue
		}
		if o.Probe {
			c := h.copies[o.Block]
			a.SweepTraces++
			a.SweepRefused += count(o.refused() && c.Bundle > 0 && c.Locator > 0)
			continue
		}
		a.Requests++
		a.Checked += count(checked)
		if o.refused() {
			a.Refusals[o.Refusal]++
		}
	}
	whole := stored.where(func(o outcome) bool { return !h.partitions.meet(o.Due, o.end) })
	a.RefusedWhole = len(whole.where(outcome.refused))
	a.RefusedWholeShare = Figure(a.RefusedWhole) / Figure(len(whole))
	a.NotFound = len(all.where(func(o outcome) bool { return o.notFound() && o.By != workload.ByUnknown }))
	a.NotFoundStored = len(stored.where(func(o outcome) bool { return o.Refusal == string(query.NotFound) }))
	a.UnexcusedShare = Figure(len(whole.where(func(o outcome) bool {
		return o.refused() && (!h.run.Scenario.Overloaded || o.Refusal != string(query.Unavailable))
	}))) / Figure(len(whole))
	a.Within10s = Figure(len(stored.where(func(o outcome) bool { return o.latency() <= 10_000 }))) / Figure(len(stored))
	return a
}

func (h *history) safety() Safety {
	s := h.counts
	s.StoredBlocks, s.HonestBanned = len(h.stored), len(h.banned)
	var fewest []float64
	for block := range h.stored {
		c, swept := h.copies[block]
		s.Uncounted += count(!swept || s.MissingMachines > 0 && min(c.Bundle, c.Locator) == 0)
		s.LostBlocks += Figure(count(c.Bundle == 0))
		s.LostLocators += Figure(count(c.Locator == 0))
		s.ServedUnderFive += count(min(c.Bundle, c.Locator) > 0 && max(c.Served, min(c.Bundle, c.Locator)) < minReceipts)
		s.MeanCopies += Figure(c.Bundle) / Figure(len(h.stored))
		s.MeanMirrors += Figure(c.Mirrors) / Figure(len(h.stored))
		fewest = append(fewest, float64(min(c.Bundle, c.Locator)))
	}
	if len(fewest) > 0 {
		s.MinCopies = Figure(slices.Min(fewest))
	}
	if unknown := Figure(math.NaN()); s.Uncounted > 0 || len(h.copies) == 0 {
		s.LostBlocks, s.LostLocators, s.MinCopies, s.MeanCopies, s.MeanMirrors = unknown, unknown, unknown, unknown, unknown
	}

	type kill struct {
		item string
		at   record.MS
	}
	index := map[kill]int{}
	for _, e := range h.repaired {
		k := kill{e.Repaired.Item, e.Repaired.Killed}
		if _, seen := index[k]; !seen {
			index[k] = len(s.Repairs)
			s.Repairs = append(s.Repairs, Repair{k.item, Figure(math.Inf(1)), Figure(math.Inf(1))})
		}
		r := &s.Repairs[index[k]]
		if e.Repaired.Copies >= minReceipts {
			r.ToFiveS = min(r.ToFiveS, seconds(e.At-k.at))
		}
		if e.Repaired.Copies >= item.Copies {
			r.ToEightS = min(r.ToEightS, seconds(e.At-k.at))
		}
	}
	return s
}

// freshness counts a block that never became traceable as infinitely late,
// unless an outage was still on when the lab gave up.
func (h *history) freshness() Freshness {
	f := Freshness{FreshBlocks: len(h.fresh)}
	var waits []float64
	for _, e := range h.fresh {
		total := seconds(e.At - e.Fresh.Final)
		wait := total - seconds(h.outages.within(e.Fresh.Final, e.At))
		if !e.Fresh.Traceable {
			if total = Figure(math.Inf(1)); !h.outages.meet(e.At, e.At) {
				wait = total
			}
		}
		f.FreshMaxS, f.FreshOutageMaxS = max(f.FreshMaxS, wait), max(f.FreshOutageMaxS, total)
		waits = append(waits, float64(wait))
	}
	f.FreshP50S = Percentile(waits, 0.5)
	return f
}

func (h *history) resources(requests int) Resources {
	var r Resources
	var sum record.Usage
	var rss []float64
	over := map[int]bool{}
	for _, p := range h.peers {
		if p.PeakBytes > p.Capacity {
			over[p.Index] = true
		}
		sum.Uptime += p.Uptime
		sum.CPU += p.CPU
		sum.UpkeepBytes += p.UpkeepBytes
		sum.ServedBytes += p.ServedBytes
		r.PeerDiskMaxMB = max(r.PeerDiskMaxMB, Figure(p.PeakBytes)/1e6)
		if p.Survived {
			r.StoredMB += Figure(p.Bytes) / 1e6
			r.OfferedMB += Figure(p.Capacity) / 1e6
		}
		rss = append(rss, float64(p.PeakRSS)/1e6)
	}
	r.OverCapacity = len(over)
	r.PeerRSSMaxMB, r.PeerRSSP50MB = Percentile(rss, 1), Percentile(rss, 0.5)
	r.PeerCPUPercent = 100 * Figure(sum.CPU/sum.Uptime)
	r.UpkeepKbit = 8 * Figure(sum.UpkeepBytes) / Figure(sum.Uptime)
	r.ServedKbit = 8 * Figure(sum.ServedBytes) / Figure(sum.Uptime)
	for _, c := range h.clients {
		r.ClientCPUMS += Figure(c.CPU) / Figure(requests)
		r.ClientStateMaxKB = max(r.ClientStateMaxKB, Figure(c.MaxStateBytes)/1000)
	}
	return r
}

func (h *history) costs(warm outcomes, requests int) Costs {
	var peers, sent, arrived, relays, relayed Figure
	for _, o := range warm {
		peers, sent, arrived = peers+Figure(o.Cost.Peers), sent+Figure(o.Cost.SentBytes), arrived+Figure(o.Cost.ArrivedBytes)
	}
	for _, p := range h.peers {
		relays, relayed = relays+Figure(p.Relays), relayed+Figure(p.RelayedBytes)
	}
	n, all := Figure(len(warm)), Figure(requests)
	return Costs{AskedMean: peers/n + relays/all, PeersSentKBMean: (arrived/n + relayed/all) / 1000, ClientSentKBMean: sent / n / 1000}
}

func (h *history) pace(requests outcomes) Pace {
	var lags []float64
	for _, o := range requests {
		lags = append(lags, float64(o.Spent.Lag))
	}
	var late netsim.Lateness
	for _, p := range h.peers {
		late.Add(p.Lateness)
	}
	for _, c := range h.clients {
		late.Add(c.Lateness)
	}
	return Pace{
		LoadS:        seconds(h.phases[record.Traffic] - h.phases[record.Load]),
		TrafficS:     seconds(h.phases[record.Settle] - h.phases[record.Traffic]),
		SettleS:      seconds(h.phases[record.Sweep] - h.phases[record.Settle]),
		SendLagP99MS: Percentile(lags, 0.99), SendLagMaxMS: Percentile(lags, 1),
		PacketLateP99MS: Figure(record.Millis(late.Within(0.99))),
	}
}
