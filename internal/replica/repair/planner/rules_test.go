package planner

import (
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/replica/repair/custody"
)

func fail(t *candidate) { t.record = t.record.Fail().Fail() }

func TestCopiesAreThoseOfTheRarestBundle(t *testing.T) {
	type counts struct{ copies, likely int }
	// withAllLocators leaves only the bundles to differ.
	withAllLocators := func(c scene) {
		c.others(func(t *candidate) { t.has[1] = c.s.held.Settled[1] })
	}
	table[counts]{
		"all are alike":               {asItIs, counts{8, 8}},
		"this peer has 275":           {func(c scene) { c.hold(275) }, counts{1, 1}},
		"this peer has one more":      {func(c scene) { c.hold(201) }, counts{1, 1}},
		"a partner has 275":           {func(c scene) { c.t.claims(0, 275) }, counts{1, 1}},
		"it has not sent them":        {func(c scene) { c.t.claims(0, 210); c.t.emptySyncs = 1 }, counts{8, 8}},
		"it keeps refusing to":        {func(c scene) { c.t.claims(0, 275); c.t.refusals = 2 }, counts{8, 1}},
		"it fails audits":             {func(c scene) { c.t.claims(0, 275); fail(c.t) }, counts{7, 7}},
		"this peer does not pull":     {func(c scene) { c.t.claims(0, 210); c.s.state = custody.Surplus }, counts{8, 8}},
		"nor after a restart":         {func(c scene) { c.t.claims(0, 210); c.settledAt = c.now.Add(time.Second) }, counts{8, 8}},
		"two lack different bundles":  {func(c scene) { c.t.claims(0, 100); c.s.candidates[1].claims(100, 200); withAllLocators(c) }, counts{7, 7}},
		"two lack the same":           {func(c scene) { c.t.claims(0, 199); c.s.candidates[1].claims(0, 150); withAllLocators(c) }, counts{6, 6}},
		"one lacks a locator":         {func(c scene) { c.t.has[1].Count-- }, counts{7, 8}},
		"one has a locator more":      {func(c scene) { c.t.has[1].Count++ }, counts{1, 8}},
		"it has not sent that":        {func(c scene) { c.t.has[1].Count++; c.t.emptySyncs = 1 }, counts{8, 8}},
		"one lacks a tenth of them":   {func(c scene) { c.t.has[1].Count -= 20 }, counts{7, 8}},
		"one lacks half":              {func(c scene) { c.t.has[1].Count -= 100 }, counts{7, 7}},
		"one gives only a count":      {func(c scene) { c.t.claims(0, 199); c.t.claim.Positions = holdings.Positions{} }, counts{7, 8}},
		"two share a host":            {func(c scene) { c.t.host = c.host }, counts{7, 7}},
		"one is a mirror":             {func(c scene) { c.t.claim.Surplus, c.t.claim.Mirror = true, true }, counts{7, 7}},
		"one is silent":               {func(c scene) { c.t.liveness = silent }, counts{7, 7}},
		"strangers cannot reach this": {func(c scene) { c.local.Hidden = true }, counts{7, 7}},
	}.check(t, func(c scene) counts { return counts{c.s.copies, c.s.likely} })
}

func TestAWholeCopy(t *testing.T) {
	table[bool]{
		"the same":                       {asItIs, true},
		"one bundle less":                {func(c scene) { c.t.claims(0, 199) }, false},
		"as many, but others":            {func(c scene) { c.t.claims(1, 201) }, false},
		"another claims more":            {func(c scene) { c.s.candidates[1].claims(0, 999) }, true},
		"it has only this peer's part":   {func(c scene) { c.hold(10); c.t.claims(0, 10) }, false},
		"it was, before the horizon":     {func(c scene) { c.t.claims(0, 199); c.t.whole, c.t.current = true, false }, true},
		"it was not, before the horizon": {func(c scene) { c.t.claims(0, 199); c.t.current = false }, false},
	}.check(t, func(c scene) bool { return c.t.whole })
}

func TestHowLongAPlaceIsKept(t *testing.T) {
	scarce := func(c scene) { c.s.atRisk = true; c.others(func(t *candidate) { t.claims(0, 10) }) }
	table[time.Duration]{
		"for one that claims nothing": {func(c scene) { c.t.claim = nil }, usualTimeout},
		"of a scarce shard":           {func(c scene) { scarce(c); c.t.claim = nil }, urgentTimeout},
		"from when a part last grew":  {func(c scene) { c.t.claims(0, 150); c.t.grewAt = c.now.Add(time.Minute) }, time.Minute + usualTimeout},
		"if it keeps the pace":        {func(c scene) { c.t.claims(0, 100); c.t.grewAt = c.now.Add(time.Hour) }, 2 * usualTimeout},
		"a twentieth earns little":    {func(c scene) { c.t.claims(0, 10); c.t.grewAt = c.now.Add(time.Hour) }, usualTimeout * 11 / 10},
		"a scarce part grows, but not for ever": {
			func(c scene) {
				scarce(c)
				c.hold(10)
				c.s.candidates[1].claims(0, 200)
				c.t.grewAt = c.now.Add(time.Hour)
			}, maxTimeouts * urgentTimeout,
		},
		"a last holder goes by its line": {
			func(c scene) {
				scarce(c)
				c.t.grewAt, c.local.rescueEnds[1] = c.now.Add(time.Hour), c.now.Add(time.Minute)
			}, time.Minute + urgentTimeout,
		},
	}.check(t, func(c scene) time.Duration {
		c.t.waitingSince = c.now
		return c.placeUntil(c.s, c.t, 0).Sub(c.now)
	})
}

func TestWhoIsDisplaced(t *testing.T) {
	eighth := func(c scene) *candidate { return c.add(200) }
	table[bool]{
		"seven are nearer":             {asItIs, false},
		"eight are":                    {func(c scene) { eighth(c) }, true},
		"one of them is farther":       {func(c scene) { eighth(c).ID = 1 << 63 }, false},
		"one fails audits":             {func(c scene) { fail(eighth(c)) }, false},
		"one has surplus":              {func(c scene) { eighth(c).claim.Surplus = true }, false},
		"one lacks a bundle":           {func(c scene) { eighth(c).claims(0, 199) }, false},
		"all lack what a far one has":  {func(c scene) { eighth(c); c.add(201).ID = 1 << 63 }, false},
		"a nearer one is on this host": {func(c scene) { c.t.host = c.host }, true},
		"one is ahead of this recruit": {func(c scene) { c.hold(0); eighth(c).claims(0, 50) }, true},
	}.check(t, func(c scene) bool {
		c.Self.ID = 1 << 62
		return c.displaced(c.s, 1<<62)
	})
}

func TestWhoOffersItems(t *testing.T) {
	table[bool]{
		"the same":                    {asItIs, false},
		"more":                        {func(c scene) { c.t.claims(0, 201) }, true},
		"as many, but others":         {func(c scene) { c.t.claims(1, 201) }, true},
		"fewer, listed just now":      {func(c scene) { c.t.claims(0, 100); c.t.syncedAt = c.now }, false},
		"but another bundle":          {func(c scene) { c.t.claims(150, 201); c.t.syncedAt = c.now }, true},
		"fewer, and it is growing":    {func(c scene) { c.t.claims(0, 100); c.t.grewAt = c.now }, true},
		"fewer, and it has stopped":   {func(c scene) { c.t.claims(0, 100) }, true},
		"all of that has been copied": {func(c scene) { c.t.claims(0, 201); c.t.absorbed = c.t.has.Total() }, false},
		"but damage has come since":   {func(c scene) { c.t.claims(0, 201); c.t.absorbed, c.local.Damaged = c.t.has.Total(), 1 }, true},
		"this peer has surplus":       {func(c scene) { c.t.claims(0, 201); c.s.state = custody.Counted }, false},
		"it doubts this recruit":      {func(c scene) { c.hold(0); c.t.summary.Distrusts = true }, false},
	}.check(t, func(c scene) bool { return c.offers(c.s, c.t) })
}

func TestWhoNeedsANudge(t *testing.T) {
	table[bool]{
		"an owner of the same":         {asItIs, false},
		"an owner of less":             {func(c scene) { c.t.claims(0, 199) }, true},
		"not twice, beside eight":      {func(c scene) { c.add(200); c.t.claims(0, 100); c.t.told = c.s.held.Settled.Total() }, false},
		"but beside seven":             {func(c scene) { c.t.claims(0, 100); c.t.told = c.s.held.Settled.Total() }, true},
		"a bridge has just brought it": {func(c scene) { c.weigh(c.s); c.hold(201); c.local.Filling = true }, false},
		"an owner of more":             {func(c scene) { c.besideABackfill(); c.t.claims(0, 201) }, false},
		"that, if this is surplus":     {func(c scene) { c.t.claims(0, 201); c.s.state = custody.Surplus }, true},
		"one with room and nothing":    {func(c scene) { c.t.claim = nil }, true},
		"one with no room":             {func(c scene) { c.t.claim, c.t.summary.Spare = nil, 0 }, false},
		"one that fails audits":        {func(c scene) { c.t.claim = nil; fail(c.t) }, false},
		"this peer has nothing":        {func(c scene) { c.t.claim = nil; c.hold(0) }, false},
	}.check(t, func(c scene) bool { return c.needsNudge(c.s, c.t) })
}

func TestWhatAFaultyDiskKeeps(t *testing.T) {
	table[bool]{
		"a whole copy":            {asItIs, true},
		"a part":                  {func(c scene) { c.hold(100) }, false},
		"others have new blocks":  {func(c scene) { c.t.summary.Newer = true }, false},
		"the fault has just come": {func(c scene) { c.t.summary.Newer, c.faultyAt = true, c.ago(time.Second) }, true},
	}.check(t, func(c scene) bool { return c.keepsThroughFault(c.s) })
}

func TestWhoIsAskedForAProof(t *testing.T) {
	table[int]{
		"seven places":                 {asItIs, 0},
		"eight":                        {func(c scene) { c.add(200) }, 8},
		"nine":                         {func(c scene) { c.add(200); c.add(200) }, 9},
		"one is still copying":         {func(c scene) { c.add(100) }, 0},
		"it has more than this peer":   {func(c scene) { c.hold(50); c.add(100) }, 8},
		"one fails audits":             {func(c scene) { fail(c.add(200)) }, 0},
		"a retiring peer asks the few": {func(c scene) { c.local.Retiring = true }, 7},
	}.check(t, func(c scene) int {
		c.s.state, c.s.redundant = custody.Counted, c.redundant(c.s)
		return len(c.findWitnesses(c.s))
	})
}

func TestHowMuchRoomIsFreed(t *testing.T) {
	const mb = 1 << 20
	table[int64]{
		"half is free":          {asItIs, -35},
		"a tenth is":            {func(c scene) { c.local.Free = 10 * mb }, 5},
		"the disk is faulty":    {func(c scene) { c.local.Free, c.local.Faulty = 0, true }, 0},
		"and over its capacity": {func(c scene) { c.local.Free, c.local.Faulty = -3*mb, true }, 3},
	}.check(t, func(c scene) int64 { return c.local.shortBy(0) / mb })
}

func TestWhichAuditsAreExcused(t *testing.T) {
	for outcome, rows := range map[Outcome]table[bool]{
		Busy:       {"the first": {asItIs, true}, "the fifth": {func(c scene) { c.t.excuses = excusesToFail }, false}},
		Unanswered: {"the first": {asItIs, true}, "the second": {func(c scene) { c.t.excuses = 1 }, false}},
		Late: {
			"on a free line": {asItIs, false}, "on a strained one": {func(c scene) { c.local.Strained = true }, true},
			"in a backfill":                      {func(c scene) { c.local.Filling = true }, true},
			"unless it is unproved, in a rescue": {func(c scene) { c.local.Filling, c.t.urgency = true, lost; fail(c.t) }, false},
		},
		Failed: {"on a strained line": {func(c scene) { c.local.Strained = true }, false}},
	} {
		rows.check(t, func(c scene) bool { return c.excuses(c.t.partner, outcome) })
	}
}

func TestOnlyTimeoutsAtAnOverloadsStartAreTakenBack(t *testing.T) {
	audits := func(gap time.Duration, outcomes ...Outcome) func(scene) {
		return func(c scene) {
			for _, outcome := range outcomes {
				c.judge(c.t.partner, outcome)
				c.now = c.now.Add(gap)
			}
		}
	}
	table[bool]{
		"two timeouts":             {audits(time.Second, Late, Late), true},
		"and then an overload":     {audits(time.Second, Late, Late, Paused), false},
		"long before it":           {audits(overloadOnset/2, Late, Late, Paused), true},
		"a failure among them":     {audits(time.Second, Late, Failed, Late, Paused), true},
		"a lie after one":          {audits(time.Second, Late, Lied, Paused), true},
		"it was failing before it": {audits(time.Second, Failed, Failed, Late, Paused), true},
	}.check(t, func(c scene) bool { return c.t.record.Failing() })
}

func TestCustodyStandsStillWhileACopyGoes(t *testing.T) {
	for name, row := range map[string]struct {
		job     handover
		event   custody.Event
		want    custody.State
		stopped int
	}{
		"a release is not overtaken": {handover{release: &Release{}}, custody.Placed, custody.Surplus, 0},
		"a proof is":                 {handover{proof: &Proof{}}, custody.Placed, custody.Owned, 1},
		"but not for a mirror":       {handover{proof: &Proof{}}, custody.MirrorWanted, custody.Surplus, 0},
		"and it outlasts a yield":    {handover{proof: &Proof{}}, custody.NoRoom, custody.Yielded, 0},
	} {
		c := newScene()
		c.s.state, c.s.handover = custody.Surplus, row.job
		if c.apply(c.s, row.event); c.s.state != row.want || len(c.ready.Stop) != row.stopped {
			t.Errorf("%s: state %d, and %d jobs stopped", name, c.s.state, len(c.ready.Stop))
		}
	}
}

func TestWhoIsPolled(t *testing.T) {
	table[bool]{
		"nothing has changed":         {asItIs, false},
		"it has gained something":     {func(c scene) { c.t.status++ }, false},
		"and it lacked items":         {func(c scene) { c.t.status++; c.t.claims(0, 199) }, true},
		"it lacks them, and is idle":  {func(c scene) { c.t.claims(0, 199) }, false},
		"it has lost something":       {func(c scene) { c.t.status += 1 << alarmBit }, true},
		"this peer mirrors the shard": {func(c scene) { c.t.status++; c.s.state = custody.Mirror }, true},
		"it has nudged this peer":     {func(c scene) { c.t.stale = true }, true},
	}.check(t, func(c scene) bool {
		c.markLagging(c.s)
		c.attend(c.s)
		_, _, wanted := c.pollGap(c.t.partner)
		return wanted
	})
}

func TestACopyThatAStartFindsMayHaveBeenCounted(t *testing.T) {
	c := newScene()
	c.round, c.s.state = 1, custody.Surplus
	c.observeReceipts(c.s)
	if c.wantMirror(c.s); c.s.state != custody.Counted {
		t.Errorf("its state is %d, though no eight owners have it", c.s.state)
	}
}

func TestAnOwnerBecomesAMirrorOnlyAfterARoundOfPings(t *testing.T) {
	for wait, want := range map[time.Duration]custody.State{noticeTime: custody.Counted, 2 * noticeTime: custody.Mirror} {
		c := newScene()
		c.apply(c.s, custody.Displaced)
		c.now, c.s.redundant = c.now.Add(wait), true
		if c.wantMirror(c.s); c.s.state != want {
			t.Errorf("after %v its state is %d, want %d", wait, c.s.state, want)
		}
	}
}

func TestAShardThatHasWaitedGoesBeforeAllButScarceOnes(t *testing.T) {
	for name, row := range map[string]struct {
		waited time.Duration
		rival  int
		first  bool
	}{
		"at first":                     {0, 6, false},
		"after two timeouts":           {2 * usualTimeout, 6, true},
		"after three, and five copies": {3 * usualTimeout, 5, true},
		"after an hour, and four":      {time.Hour, 4, false},
	} {
		c := newScene()
		empty, rival := &shard{queuedAt: c.ago(row.waited)}, c.s
		empty.likely, rival.likely, rival.queuedAt = 7, row.rival, c.now
		if got := c.compareNeeds(empty, rival) < 0; got != row.first {
			t.Errorf("%s: it goes first: %v", name, got)
		}
	}
}

func TestAKnownLackGoesBeforeTheCheckOfASmallerCopy(t *testing.T) {
	c := newScene()
	awaited := &shard{state: custody.Owned, queuedAt: c.now, short: true}
	awaited.likely, awaited.leaver, c.s.likely, c.s.queuedAt = 9, c.t.partner, 6, c.now
	if c.compareNeeds(awaited, c.s) >= 0 {
		t.Error("the check goes first")
	}
}
