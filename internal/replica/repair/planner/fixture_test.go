package planner

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/replica/audit"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/replica/repair/custody"
)

// A scene is a planner in the middle of a plan, with one shard. The peer owns 200 of its bundles, and has one
// locator for each. Seven nearer partners own the same, answer pings and pass audits. A table's row changes that.
type scene struct {
	*Planner
	s *shard
	// t is the first partner.
	t *candidate
}

// noStrangers is a table with nobody to ping in a test for a partition, which therefore finds none.
type noStrangers struct{ Overlay }

func (noStrangers) Nearest(uint64, int) []transport.Contact { return nil }

func newScene() scene {
	p := &Planner{now: Start.Add(time.Hour), round: 9, host: netip.MustParsePrefix("10.0.0.0/32"), byID: map[transport.ID]*partner{}}
	p.ready.Wake, p.local = p.now.Add(longestPause), Local{Below: 1000, Capacity: 100 << 20, Free: 50 << 20}
	s := &shard{state: custody.Owned, since: Start, rest: rest{round: p.round}}
	p.shards, p.random, p.Overlay = []*shard{s}, rand.New(rand.NewPCG(1, 1)), noStrangers{}
	c := scene{Planner: p, s: s}
	c.hold(200)
	for range 7 {
		c.add(200)
	}
	c.t = s.candidates[0]
	return c
}

// run returns a copy of the bundles in a range.
func run(from, to uint64) (holdings.Contents, holdings.Positions) {
	tally := holdings.Tally{Count: int(to - from), Bytes: int64(to-from) * 1000, Digest: to*to - from*from}
	return holdings.Contents{tally, tally}, holdings.Positions{blockset.Of(blockset.Range{From: from, To: to})}
}

func (c scene) hold(to uint64) {
	c.s.held.All, c.s.held.Positions = run(0, to)
	c.s.held.Settled = c.s.held.All
}

// add returns one more partner, which owns the first so many bundles.
func (c scene) add(to uint64) *candidate {
	n := len(c.partners) + 1
	q := &partner{Contact: transport.Contact{ID: transport.ID(n)}, host: netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(n)}), 32), liveness: live, watchedAt: c.now, presentAt: c.now}
	q.summary, q.record, q.watched = &holdings.Summary{Spare: 1 << 30}, audit.Record{}.Pass(), c.round
	c.partners, c.byID[q.ID] = append(c.partners, q), q
	t := c.s.candidate(q)
	t.current, t.placed, t.met, c.s.places = true, true, c.round, append(c.s.places, t)
	t.claims(0, to)
	return t
}

func (t *candidate) claims(from, to uint64) {
	has, at := run(from, to)
	t.has, t.claim = has, &holdings.Claim{Contents: has, Positions: at}
}

func (c scene) others(change func(*candidate)) {
	for _, t := range c.s.candidates {
		change(t)
	}
}

func (c scene) ago(d time.Duration) Time { return c.now.Add(-d) }

// A table has, for each case, a change to the scene and the answer of a rule.
type table[A comparable] map[string]struct {
	change func(scene)
	want   A
}

// check weighs each row's shard, and asks a rule. No question may book a timer.
func (rows table[A]) check(t *testing.T, rule func(scene) A) {
	t.Helper()
	for name, row := range rows {
		c := newScene()
		row.change(c)
		c.weigh(c.s)
		wake := c.ready.Wake
		if got := rule(c); got != row.want {
			t.Errorf("%s: %+v, want %+v", name, got, row.want)
		}
		if c.ready.Wake != wake {
			t.Errorf("%s: the rule has booked a timer", name)
		}
	}
}

// from makes a change to the scene before each row's own.
func (rows table[A]) from(base func(scene)) table[A] {
	for name, row := range rows {
		change := row.change
		row.change = func(c scene) { base(c); change(c) }
		rows[name] = row
	}
	return rows
}

func asItIs(scene) {}
