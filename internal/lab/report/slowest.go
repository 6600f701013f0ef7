package report

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/lab/workload"
)

// A Cause is the likeliest reason that a request was slow.
type Cause string

// The causes. A request has the first that fits it.
const (
	NoNearBundle  Cause = "no near bundle"
	NoNearLocator Cause = "no near locator"
	FarAsked      Cause = "near holder not asked first"
	BadAsked      Cause = "liar or dead peer asked"
	PacketLost    Cause = "packet lost"
	SlowTransfer  Cause = "long transfer"
	Unexplained   Cause = "unexplained"
)

const (
	// farMS is a round trip that no two ends in one region have.
	farMS = 95
	// firstAskedMS is how long the requests that a client makes together may take to leave it.
	firstAskedMS = 15
)

// A Slow is one of the slowest requests.
type Slow struct {
	*record.Request
	Latency float64
	Cause   Cause
}

func (all outcomes) slowest() (slowest []Slow, causes map[Cause]int) {
	causes = map[Cause]int{}
	for _, o := range slices.Backward(all[min(rank(0.99, len(all)), len(all)):]) {
		slowest = append(slowest, Slow{o.Request, o.latency(), o.cause()})
		causes[o.cause()]++
	}
	return slowest, causes
}

func (o outcome) cause() Cause {
	w := o.Why
	if w == nil {
		return Unexplained
	}
	far := func(holders []record.MS) bool { return len(holders) == 0 || holders[0] > farMS }
	// asked reports whether a near holder was among the first that were asked from some time on, and whether a bad peer was.
	asked := func(from record.MS, holds func(record.Exchange) bool) (near, bad bool) {
		for _, x := range w.Peers {
			good := x.Running && x.Behaviour == workload.Honest
			near = near || good && holds(x) && x.RTT <= farMS && x.Began <= from+firstAskedMS
			bad = bad || !good && x.Began >= from && x.Began <= from+firstAskedMS
		}
		return near, bad
	}
	nearLocator, badLocator := asked(0, func(x record.Exchange) bool { return x.Locator })
	nearBundle, badBundle := asked(o.Spent.Locator, func(x record.Exchange) bool { return x.Bundle })
	switch {
	case far(w.Bundle):
		return NoNearBundle
	case far(w.Locator):
		return NoNearLocator
	case !nearLocator || !nearBundle:
		return FarAsked
	case badBundle || badLocator && o.Spent.Locator > farMS:
		return BadAsked
	case w.Lost > 0:
		return PacketLost
	}
	return SlowTransfer
}

// causes lists those of the slowest requests, commonest first.
func (l Latency) causes() string {
	var list []string
	for _, c := range slices.SortedFunc(maps.Keys(l.Causes), func(a, b Cause) int { return cmp.Or(l.Causes[b]-l.Causes[a], cmp.Compare(a, b)) }) {
		list = append(list, fmt.Sprintf("%d %s", l.Causes[c], c))
	}
	return strings.Join(list, ", ")
}

// DescribeSlowest returns a paragraph on each of the slowest requests, for a person to read.
func (l Latency) DescribeSlowest() []byte {
	var b bytes.Buffer
	for _, s := range l.Slowest {
		fmt.Fprintf(&b, "%.0f ms, request %d: %s\n  locator %.0f, first byte %.0f, transfer %.0f ms; %d KB\n",
			s.Latency, s.ID, s.Cause, s.Spent.Locator, s.Spent.Holders+s.Spent.FirstByte, s.Spent.Transfer, s.Spent.Bytes/1000)
		if s.Why == nil {
			continue
		}
		fmt.Fprintf(&b, "  client %d in %s; %d packets lost; honest holders of the locator at %.0f ms, and of the bundle at %.0f ms\n",
			s.Client, s.Why.Region, s.Why.Lost, s.Why.Locator, s.Why.Bundle)
		for _, x := range s.Why.Peers {
			fmt.Fprintf(&b, "    %4.0f %-18v rtt %3.0f, %3.0f Mbit/s, sent %5.1f KB, heard %5.1f KB from %3.0f to %3.0f  %s\n", x.Began, x.Peer,
				x.RTT, x.UplinkMbit, float64(x.SentBytes)/1000, float64(x.HeardBytes)/1000, x.FirstHeard, x.LastHeard, traits(x))
		}
	}
	return b.Bytes()
}

func traits(x record.Exchange) string {
	var words []string
	for word, is := range map[string]bool{"dead": !x.Running, "locator": x.Locator, "bundle": x.Bundle, string(x.Behaviour): x.Behaviour != workload.Honest} {
		if is {
			words = append(words, word)
		}
	}
	slices.Sort(words)
	return strings.Join(words, ", ")
}
