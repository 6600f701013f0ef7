package report

import (
	"cmp"
	"math"
	"slices"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/lab/plan"
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/lab/workload"
)

// Latency covers requests for one stored transaction by hash, after the
// warm-up. A refusal counts as infinite.
type Latency struct {
	Warm       int    `json:"warm_requests"`
	P50MS      Figure `json:"p50_ms"`
	P99MS      Figure `json:"p99_ms"`
	P999MS     Figure `json:"p999_ms"`
	First      int    `json:"first_requests"`
	FirstP50MS Figure `json:"first_p50_ms"`
	FirstP99MS Figure `json:"first_p99_ms"`
	// Percentiles has the warm percentiles from 1 to 99, for plots.
	Percentiles []Figure `json:"percentiles_ms"`

	MedianSpent      Breakdown `json:"median_breakdown"`
	SlowestSpent     Breakdown `json:"slowest_1pct_breakdown"`
	FirstMedianSpent Breakdown `json:"first_median_breakdown"`
	Windows          []Window  `json:"windows"`
	// Slowest has the slowest 1% of warm requests, slowest first, and Causes counts them by cause.
	Slowest []Slow        `json:"-"`
	Causes  map[Cause]int `json:"slowest_1pct_causes"`

	// Hot covers every request for the most wanted transaction, repeats too.
	Hot Group `json:"hottest_transaction"`
	// Mobile covers the warm requests of clients on mobile lines.
	Mobile Group `json:"mobile"`
	// Unsplit covers the warm requests that met no partition.
	Unsplit Group `json:"outside_partitions"`
	// OnTime and Late divide Unsplit, by whether the client's own machine was over 20 ms behind with the request or one of its packets.
	OnTime Group `json:"machine_on_time"`
	Late   Group `json:"machine_late"`
	// AfterKill covers the warm requests in the 30 s after each kill or power loss.
	AfterKill   Group `json:"after_kills"`
	WholeBlocks Group `json:"whole_blocks"`
	// AuditorBlocksPerS is the rate at which the client that asked for the
	// most whole blocks got them, and AuditorMbit the data that this took.
	AuditorBlocksPerS Figure `json:"whole_blocks_per_s"`
	AuditorMbit       Figure `json:"whole_blocks_mbit"`
}

// A Group is the latency of some requests.
type Group struct {
	Requests int    `json:"requests"`
	Refused  int    `json:"refused"`
	P50MS    Figure `json:"p50_ms"`
	P99MS    Figure `json:"p99_ms"`
}

// A Window is the warm requests that were due in one stretch of the traffic.
type Window struct {
	FromS Figure `json:"from_s"`
	Group
}

// A Breakdown is the mean of what some requests spent.
type Breakdown struct {
	TotalMS     Figure `json:"total_ms"`
	LagMS       Figure `json:"lag_ms"`
	LocatorMS   Figure `json:"locator_ms"`
	HoldersMS   Figure `json:"holders_ms"`
	FirstByteMS Figure `json:"first_byte_ms"`
	TransferMS  Figure `json:"transfer_ms"`
	VerifyMS    Figure `json:"verify_ms"`
	TraceMS     Figure `json:"trace_ms"`
	KB          Figure `json:"kb"`
	Asked       Figure `json:"peers_asked"`
}

// An outcome is a request with the time at which it ended.
type outcome struct {
	*record.Request
	end record.MS
}

func (o outcome) refused() bool { return o.Digest == "" }

// notFound reports whether the request was told that its transaction does not exist. A proof of absence that ends before its block says no such thing.
func (o outcome) notFound() bool {
	return o.Refusal == string(query.NotFound) && (o.Through == nil || o.Block <= *o.Through)
}

func (o outcome) warm() bool { return !o.First && !o.Repeat }

func (o outcome) latency() float64 {
	if o.refused() {
		return math.Inf(1)
	}
	return float64(o.end - o.Due)
}

// outcomes are sorted by latency.
type outcomes []outcome

func sortOutcomes(all []outcome) outcomes {
	slices.SortStableFunc(all, func(a, b outcome) int { return cmp.Compare(a.latency(), b.latency()) })
	return all
}

func (all outcomes) where(keep func(outcome) bool) outcomes {
	return slices.DeleteFunc(slices.Clone(all), func(o outcome) bool { return !keep(o) })
}

// rank returns the index of a percentile among n sorted samples, by nearest rank.
func rank(share float64, n int) int {
	const roundoff = 1e-9
	return max(0, int(math.Ceil(share*float64(n)-roundoff))-1)
}

// Percentile sorts samples, and returns the one at a share of them, by nearest rank.
func Percentile(samples []float64, share float64) Figure {
	if len(samples) == 0 {
		return Figure(math.NaN())
	}
	slices.Sort(samples)
	return Figure(samples[rank(share, len(samples))])
}

func (all outcomes) percentile(share float64) Figure {
	if len(all) == 0 {
		return Figure(math.NaN())
	}
	return Figure(all[rank(share, len(all))].latency())
}

func (all outcomes) group() Group {
	return Group{len(all), len(all.where(outcome.refused)), all.percentile(0.5), all.percentile(0.99)}
}

// breakdown averages the requests between two percentiles.
func (all outcomes) breakdown(from, to float64) Breakdown {
	if len(all) > 0 {
		all = all[rank(from, len(all)) : rank(to, len(all))+1]
	}
	mean := func(of func(outcome) record.MS) Figure {
		var sum record.MS
		for _, o := range all {
			sum += of(o)
		}
		return Figure(sum) / Figure(len(all))
	}
	return Breakdown{
		TotalMS:     mean(func(o outcome) record.MS { return o.end - o.Due }),
		LagMS:       mean(func(o outcome) record.MS { return o.Spent.Lag }),
		LocatorMS:   mean(func(o outcome) record.MS { return o.Spent.Locator }),
		HoldersMS:   mean(func(o outcome) record.MS { return o.Spent.Holders }),
		FirstByteMS: mean(func(o outcome) record.MS { return o.Spent.FirstByte }),
		TransferMS:  mean(func(o outcome) record.MS { return o.Spent.Transfer }),
		VerifyMS:    mean(func(o outcome) record.MS { return o.Spent.Verify }),
		TraceMS:     mean(func(o outcome) record.MS { return o.Spent.Trace }),
		KB:          mean(func(o outcome) record.MS { return record.MS(o.Spent.Bytes) / 1000 }),
		Asked:       mean(func(o outcome) record.MS { return record.MS(o.Spent.Asked) }),
	}
}

// commonest returns the requests that share the most common key.
func commonest[K comparable](all outcomes, key func(outcome) K) outcomes {
	groups := map[K]outcomes{}
	var best outcomes
	for _, o := range all {
		k := key(o)
		if groups[k] = append(groups[k], o); len(groups[k]) > len(best) {
			best = groups[k]
		}
	}
	return best
}

// warmFrom returns when the warm-up ends.
func (h *history) warmFrom() record.MS {
	return h.phases[record.Traffic] + record.Millis(h.run.Scenario.Warmup.Duration())
}

// timed returns the requests for one transaction by hash that were due after the warm-up.
func (h *history) timed(stored outcomes) outcomes {
	from := h.warmFrom()
	return stored.where(func(o outcome) bool { return o.Due >= from && o.By == workload.ByHash && o.Index >= 0 })
}

func (h *history) latency(stored outcomes) Latency {
	byHash, links := h.timed(stored), plan.LinksOf(&h.run.Scenario)
	first := byHash.where(func(o outcome) bool { return o.First })
	warm := byHash.where(outcome.warm)
	unsplit := warm.where(func(o outcome) bool { return !h.partitions.meet(o.Due, o.end) })
	whole := stored.where(func(o outcome) bool { return o.Index < 0 })
	l := Latency{
		Warm: len(warm), P50MS: warm.percentile(0.5), P99MS: warm.percentile(0.99), P999MS: warm.percentile(0.999),
		First: len(first), FirstP50MS: first.percentile(0.5), FirstP99MS: first.percentile(0.99),
		MedianSpent: warm.breakdown(0.45, 0.55), SlowestSpent: warm.breakdown(0.99, 1),
		FirstMedianSpent: first.breakdown(0.45, 0.55),
		Windows:          h.windows(warm),
		Hot:              commonest(byHash, func(o outcome) [2]uint64 { return [2]uint64{o.Block, uint64(o.Index)} }).group(),
		Unsplit:          unsplit.group(),
		OnTime:           unsplit.where(func(o outcome) bool { return o.Late <= tolerableLagMS }).group(),
		Late:             unsplit.where(func(o outcome) bool { return o.Late > tolerableLagMS }).group(),
		AfterKill:        warm.where(func(o outcome) bool { return h.aftermaths.meet(o.Due, o.Due) }).group(),
		Mobile:           warm.where(func(o outcome) bool { return links.IsMobile(o.Client) }).group(),
		WholeBlocks:      whole.group(),
	}
	l.Slowest, l.Causes = warm.slowest()
	for p := 1; p < 100; p++ {
		l.Percentiles = append(l.Percentiles, warm.percentile(float64(p)/100))
	}
	l.AuditorBlocksPerS, l.AuditorMbit = commonest(whole, func(o outcome) int { return o.Client }).throughput()
	return l
}

// windows are 10 s long, or a multiple of that in a run of over 20 minutes.
func (h *history) windows(warm outcomes) []Window {
	const shortest, most = 10_000, 120
	start := h.phases[record.Traffic]
	width := shortest * max(1, math.Ceil(float64(h.phases[record.Settle]-start)/shortest/most))
	groups := map[int]outcomes{}
	for _, o := range warm {
		i := int(float64(o.Due-start) / width)
		groups[i] = append(groups[i], o)
	}
	windows := []Window{}
	for i, group := range groups {
		windows = append(windows, Window{Figure(float64(i) * width / 1000), group.group()})
	}
	slices.SortFunc(windows, func(a, b Window) int { return cmp.Compare(a.FromS, b.FromS) })
	return windows
}

func (all outcomes) throughput() (perSecond, mbit Figure) {
	from, to := record.MS(math.Inf(1)), record.MS(0)
	var answered, bytes int
	for _, o := range all {
		from, to = min(from, o.Due), max(to, o.end)
		if !o.refused() {
			answered, bytes = answered+1, bytes+o.Spent.Bytes
		}
	}
	if answered == 0 {
		return 0, 0
	}
	return Figure(answered) / seconds(to-from), Figure(bytes) * 8 / 1e6 / seconds(to-from)
}

func seconds(ms record.MS) Figure { return Figure(ms) / 1000 }
