package planner

import (
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/replica/placement"
	"github.com/larchain/tracewell/internal/replica/repair/custody"
)

// The peer stood in for an owner, and has a receipt for bundle 200 alone. Eight owners have 201 bundles.
func TestACountedCopyBecomesAMirrorOnlyIfEveryOwnerIsKnownToHaveIt(t *testing.T) {
	table[custody.State]{
		"all have it":  {asItIs, custody.Mirror},
		"one lacks it": {func(c scene) { c.t.claims(0, 200) }, custody.Counted},
		"one that a bridge is filling has more bundles, and does not say which": {
			func(c scene) { c.t.claims(0, 200); c.t.claim.Positions = holdings.Positions{} }, custody.Counted,
		},
		"it is above the horizon, so no claim shows it": {
			func(c scene) { c.s.held.Settled, c.s.held.Positions = holdings.Contents{}, holdings.Positions{} }, custody.Counted,
		},
	}.from(func(c scene) {
		c.add(0)
		c.others(func(t *candidate) { t.claims(0, 201) })
		c.s.held.All, c.s.held.Positions = run(200, 201)
		c.s.state, c.s.held.Settled, c.s.redundant = custody.Counted, c.s.held.All, true
	}).check(t, func(c scene) custody.State {
		c.wantMirror(c.s)
		return c.s.state
	})
}

func TestWhatIsCopiedFirst(t *testing.T) {
	lacks, checks := func(c scene) { c.t.claims(0, 201) }, func(c scene) { c.t.claims(0, 100) }
	spare := func(choice *choice) func(scene) {
		return func(c scene) { lacks(c); c.s.duty, c.s.choice = placement.InRegion, choice }
	}
	table[int]{
		"a place's gap":                      {lacks, 0},
		"a site's only copy":                 {spare(&choice{level: hint.FirstMirrors}), 1},
		"another mirror":                     {spare(&choice{level: hint.AllMirrors}), 2},
		"a spare copy":                       {spare(nil), lastInOrder},
		"a place's check of a smaller copy":  {checks, lastInOrder},
		"but not if that may be a last copy": {func(c scene) { checks(c); c.others(func(t *candidate) { t.claims(0, 100) }); c.lose(3, 0) }, 0},
	}.check(t, func(c scene) int {
		c.findOffers(c.s)
		return c.s.fillOrder()
	})
}

func TestWhichLaneASyncTakes(t *testing.T) {
	wanted := func(c scene) { c.s.duty, c.s.choice = placement.InRegion, &choice{} }
	table[lane]{
		"a place's small gap":         {func(c scene) { c.hold(199) }, places},
		"a whole place":               {asItIs, places},
		"but not in a backfill":       {func(c scene) { c.loading = true }, usual},
		"or what may be a partition":  {func(c scene) { c.partition.suspected = true }, usual},
		"or a backfill's first sign":  {func(c scene) { c.hold(200); c.t.claims(0, 201); c.t.summary.Filling = true }, usual},
		"a check of a smaller copy":   {func(c scene) { c.hold(200); c.t.claims(0, 100) }, extra},
		"a spare copy":                {func(c scene) { c.s.duty = placement.InRegion }, extra},
		"one that serves as a mirror": {wanted, bulk},
		"but not if clients wait":     {func(c scene) { wanted(c); c.local.Unasked, c.local.Waits = false, true }, extra},
		"unless none asks":            {func(c scene) { wanted(c); c.local.Waits = true }, bulk},
		"which a backfill only slows": {func(c scene) { wanted(c); c.mirrors.pressed = true }, usual},
	}.from(func(c scene) { c.hold(10); c.local.Unasked = true }).check(t, func(c scene) lane {
		c.findOffers(c.s)
		return c.laneOf(c.s)
	})
}

// Far from its shard, a mirror meets only the two owners that it follows.
func TestAFollowedMirrorIsFilledInBulk(t *testing.T) {
	c := newScene()
	c.hold(0)
	c.s.state, c.s.choice, c.local.Unasked = custody.Mirror, &choice{}, true
	c.s.candidates, c.s.partners = c.s.candidates[:sourcesPerMirror], c.s.partners[:sourcesPerMirror]
	c.s.sources = slices.Clone(c.s.candidates)
	c.survey(c.s)
	c.findOffers(c.s)
	if l := c.laneOf(c.s); !c.s.followed || l != bulk {
		t.Errorf("followed: %v, in lane %d", c.s.followed, l)
	}
}

func TestWhatAMirrorWaitsFor(t *testing.T) {
	beside := func(j Sync, mostHere bool) func(scene) {
		j.shard = &shard{state: custody.Owned, short: true, assessment: assessment{mostHere: mostHere}}
		j.from = &candidate{partner: &partner{}}
		return func(c scene) { j.began, c.syncs = c.now, []*Sync{&j} }
	}
	table[bool]{
		"nothing":                      {asItIs, true},
		"not the places' share":        {func(c scene) { c.spare.spend(1 << 30) }, true},
		"nor a spare copy's debt":      {func(c scene) { c.spare.extras, c.local.Unasked = 1, false }, true},
		"unless clients wait":          {func(c scene) { c.spare.extras, c.local.Waits, c.local.Unasked = 1, true, false }, false},
		"not a place's small gap":      {beside(Sync{cost: maxCost}, true), true},
		"but one that is mostly empty": {beside(Sync{}, false), false},
		"or a loss":                    {beside(Sync{urgency: lost}, true), false},
		"not another mirror":           {beside(Sync{lane: bulk, cost: maxCost}, true), true},
		"except on a full core":        {func(c scene) { beside(Sync{lane: bulk}, true)(c); c.local.Starved = true }, false},
		"or what may be a partition":   {func(c scene) { c.partition.suspected = true }, false},
		"or a backfill":                {func(c scene) { c.mirrors.pressed = true }, false},
	}.from(func(c scene) { c.hold(0); c.s.state, c.s.choice, c.local.Unasked = custody.Mirror, &choice{}, true }).check(t, func(c scene) bool {
		before := len(c.syncs)
		c.startSyncs()
		return len(c.syncs) > before
	})
}

func TestWhichMirrorsAreDue(t *testing.T) {
	table[int]{
		"a mirror":                      {func(c scene) { c.s.state = custody.Mirror }, 1},
		"a spare copy that is one":      {func(c scene) { c.s.duty = placement.InRegion }, 1},
		"not one that is filled":        {func(c scene) { c.s.duty = placement.InRegion; c.hold(200) }, 0},
		"nor one that no client awaits": {func(c scene) { c.s.duty, c.s.choice = placement.InRegion, nil }, 0},
	}.from(func(c scene) { c.hold(10); c.s.choice = &choice{} }).check(t, func(c scene) int {
		var counts Counts
		counts.countMirror(c.s)
		return counts.MirrorsDue
	})
}
