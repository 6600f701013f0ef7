package judge

import (
	"fmt"
	"slices"
	"time"

	"github.com/larchain/tracewell/test/system/plan"
	"github.com/larchain/tracewell/test/system/record"
)

// answers: each equals the archive's, byte for byte.
func (h history) answers() Verdict {
	v := Verdict{Promise: "answers"}
	references := map[string]string{}
	each(h.events, func(e record.Event) *record.Reference { return e.Reference }, func(_ record.Event, r record.Reference) {
		references[r.Call] = r.Digest
	})
	answers := 0
	h.requests(func(e record.Event, r record.Request) {
		if r.Digest == "" {
			return
		}
		answers++
		if r.Digest != references[r.Call] {
			v.breach(e, "%s gave %s, the archive %q: %s", r.Via, r.Digest, references[r.Call], r.Call)
		}
	})
	v.require(answers > 0, "nothing was answered")
	v.Figures = fmt.Sprintf("%d compared with the archive", answers)
	return v
}

// refusals: each is well formed, has a reason that can be true of this network, and comes in time.
// not_found is true only of a mistyped hash, or of the blocks before a transaction's own.
func (h history) refusals() Verdict {
	v := Verdict{Promise: "refusals"}
	reasons := map[string]int{}
	h.requests(func(e record.Event, r record.Request) {
		if r.Digest != "" {
			return
		}
		reasons[r.Refused]++
		absent := r.Mistyped && r.Refused == "not_found" && r.Through != nil
		if !absent && !r.OutOfReach() && !slices.Contains([]string{"too_recent", "invalid_proof"}, r.Refused) {
			v.breach(e, "%s gave %s%s: %s", r.Via, r.Malformed, r.Message, r.Call)
		} else if took := e.To.Sub(e.From); took-overlap(e, h.stalls) > r.Limit {
			v.late(e, "%s took %v to refuse: %s", r.Via, took, r.Message)
		}
	})
	v.Figures = fmt.Sprint(reasons)[len("map"):]
	return v
}

// available: while the network is whole, at most 0.1% of requests for stored blocks are refused.
func (h history) available() Verdict {
	v := Verdict{Promise: "available"}
	partitions, orphans := h.faultsOf(plan.Partition), h.orphans()
	var waits []time.Duration
	h.requests(func(e record.Event, r record.Request) {
		if !r.Stored || overlap(e, partitions) > 0 || r.Sweep && orphans[r.Block] {
			return
		}
		waits = append(waits, e.To.Sub(e.From).Round(time.Millisecond))
		if r.Digest == "" {
			v.breach(e, "%s, block %d, after %v: %s", r.Via, r.Block, waits[len(waits)-1], r.Message)
		}
	})
	if len(waits) == 0 {
		v.require(false, "no stored block was asked for")
		return v
	}
	slices.Sort(waits)
	v.Figures = fmt.Sprintf("%d of %d refused outside partitions; p50 %v, p99 %v",
		len(v.Breaches), len(waits), waits[len(waits)/2], waits[len(waits)*99/100])
	if len(v.Breaches)*1000 <= len(waits) {
		v.Breaches = nil
	}
	return v
}

// fresh: a final block is traceable in two minutes, not counting the time that it could not be written.
func (h history) fresh() Verdict {
	v := Verdict{Promise: "fresh"}
	outages := h.faultsOf(plan.Partition, plan.BridgeOutage, plan.ArchiveOutage)
	var longest, net time.Duration
	timed := each(h.events, func(e record.Event) *record.Fresh { return e.Fresh }, func(e record.Event, f record.Fresh) {
		took := e.To.Sub(e.From)
		longest, net = max(longest, took), max(net, took-overlap(e, outages))
		if !f.Traced || took-overlap(e, outages) > 2*time.Minute {
			v.breach(e, "block %d was not traceable for %v", f.Block, took)
		}
	})
	v.require(timed > 0, "no block was timed")
	v.Figures = fmt.Sprintf("%d blocks timed; at most %.1f s, or %.1f s less outages", timed, longest.Seconds(), net.Seconds())
	return v
}

// liars: a lie is refused, and its sender is banned and never asked again, but for one ping that shows
// whose key is at its address. Every junk peer must have been caught.
func (h history) liars() Verdict {
	v := Verdict{Promise: "liars"}
	caught, caughtAt := 0, map[int]bool{}
	tried := each(h.events, func(e record.Event) *record.Liar { return e.Liar }, func(e record.Event, l record.Liar) {
		switch {
		case l.Digest != "":
			v.breach(e, "a block was taken from a peer that always lies")
		case l.Refused == "invalid_proof" && !l.Banned:
			v.breach(e, "a liar was caught, but not banned")
		case l.Banned && (l.AskedAgain > 0 || l.Pinged > 1):
			v.breach(e, "a banned peer was sent %d pings and %d other datagrams after a restart", l.Pinged, l.AskedAgain)
		case l.Banned:
			caught++
			caughtAt[e.Host] = true
		}
	})
	v.require(caught > 0, "no liar was caught")
	for host, peer := range h.plan.Peers {
		v.require(peer.Behaviour != plan.Junk || caughtAt[host], "the junk peer of host %d was not caught", host)
	}
	v.Figures = fmt.Sprintf("%d of %d clients alone with a liar banned it for good", caught, tried)
	return v
}

// honest: nobody bans an honest peer.
func (h history) honest() Verdict {
	v := Verdict{Promise: "honest"}
	bans := 0
	each(h.events, func(e record.Event) *record.Done { return e.Done }, func(e record.Event, d record.Done) {
		for _, host := range d.Banned {
			bans++
			if h.plan.Peers[host].Behaviour == plan.Honest {
				v.breach(e, "a client banned the honest peer of host %d", host)
			}
		}
	})
	v.require(bans > 0, "no ban was found in the state folders")
	v.Figures = fmt.Sprintf("%d bans looked at", bans)
	return v
}
