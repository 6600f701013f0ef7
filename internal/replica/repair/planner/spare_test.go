package planner

import (
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/audit"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/replica/repair/custody"
)

func TestTheShareFallsFastAndGrowsSlowly(t *testing.T) {
	s, now := spareTime{at: Start}, Start
	for _, row := range []struct {
		name   string
		plans  int
		gap    time.Duration
		queued bool
		want   float64
	}{
		{"at first", 1, time.Second, false, MinShare << 10},
		{"three seconds of a queue", 3, time.Second, true, MinShare << 7},
		{"one plan meets a queue after a long pause", 1, longestPause, true, MinShare << 3},
		{"it never ends", 100, time.Second, true, MinShare},
		{"twenty calm seconds", 20, time.Second, false, MinShare << 2},
		{"a calm hour", 40, longestPause, false, MinShare << 10},
	} {
		for range row.plans {
			now = now.Add(row.gap)
			s.advance(now, &Local{Starved: row.queued})
		}
		if got := s.share(); got < 0.99*row.want || got > 1.01*row.want || -s.owed > got*doublingTime.Seconds() {
			t.Errorf("%s: a share of %.0f, want %.0f, with %.0f saved", row.name, got, row.want, -s.owed)
		}
	}
}

func TestWhatCountsAsAQueue(t *testing.T) {
	for local, want := range map[*Local]bool{{}: false, {Starved: true}: true, {Waits: true}: true, {Waits: true, Unasked: true}: true, {Strained: true}: true, {Strained: true, PromptHosts: item.Quorum}: false} {
		if local.queued() != want {
			t.Errorf("%+v: not %v", *local, want)
		}
	}
}

// startSyncs starts the syncs that are due, and returns the number of the first one's source, or zero.
func (c scene) startSyncs() int {
	wake := c.ready.Wake
	c.planSyncs()
	if c.ready.Wake = wake; len(c.syncs) == 0 {
		return 0
	}
	return int(c.syncs[0].Peer.ID)
}

func TestWhenAGapIsFilled(t *testing.T) {
	table[int]{
		"at once, with time to spare":    {asItIs, 1},
		"and without":                    {scene.onFullCores, 1},
		"but not in a partition":         {func(c scene) { c.partition.suspected = true }, 0},
		"or without, in a backfill":      {func(c scene) { c.loading = true; c.spare.spend(1) }, 0},
		"unless hosts have died":         {func(c scene) { c.loading = true; c.spare.spend(1); c.lose(2, 0) }, 1},
		"not while a bridge may fill it": {func(c scene) { c.local.Filling = true }, 0},
		"which it has a minute for":      {func(c scene) { c.local.Filling, c.t.differsSince = true, c.ago(lease+step) }, 1},
		"or until the partner nudges":    {func(c scene) { c.local.Filling = true; c.nudgedBy(c.t, true) }, 1},
	}.from(func(c scene) { c.besideABackfill(); c.t.claims(0, 201) }).check(t, scene.startSyncs)
}

func TestASpareTimeSyncPaysForWhatItHasReceived(t *testing.T) {
	c := newScene()
	c.spare, c.loading = spareTime{halvings: maxHalvings, at: c.now}, true
	c.besideABackfill()
	c.t.claims(0, 900)
	c.weigh(c.s)
	c.startSyncs()
	j := c.syncs[0]
	c.Progress(j, 30*MinShare, 30*MinShare)
	c.Finish(c.now, j, Result{Outcome: Paused, Items: 1})
	for _, wait := range []time.Duration{29 * time.Second, time.Second} {
		if c.hasTime(routine) {
			t.Errorf("it has time to spare %v early", wait)
		}
		c.now = c.now.Add(wait)
		c.spare.advance(c.now, &Local{Starved: true})
	}
	if !c.hasTime(routine) {
		t.Error("it has no time to spare after 30 s")
	}
}

func TestWhatAHighShareAllowedIsNoDebtOfMinutesAtALowOne(t *testing.T) {
	const bytes = 50 << 20
	for name, fallsFirst := range map[string]bool{"it falls during the sync": true, "it falls afterwards": false} {
		c := newScene()
		c.spare, c.loading = spareTime{halvings: 2, at: c.now}, true
		c.besideABackfill()
		c.t.claims(0, 900)
		c.weigh(c.s)
		c.startSyncs()
		starve := func(seconds int) {
			for range seconds {
				c.now = c.now.Add(time.Second)
				c.spare.advance(c.now, &Local{Starved: true})
			}
		}
		starve(maxHalvings * int(bit(fallsFirst)))
		c.Progress(c.syncs[0], bytes, bytes)
		c.Finish(c.now, c.syncs[0], Result{Outcome: Paused, Items: 1})
		if starve(15); !c.hasTime(routine) {
			t.Errorf("%s: it still owes %v", name, c.spare.timeFor(c.spare.owed))
		}
	}
}

func TestHowManyPlacesAreFilledAtOnce(t *testing.T) {
	beside := func(j Sync) func(scene) {
		j.lane, j.shard, j.from = places, &shard{state: custody.Owned}, &candidate{partner: &partner{}}
		return func(c scene) { j.began, c.syncs = c.now, []*Sync{&j} }
	}
	plentiful, scarce := beside(Sync{Copies: item.Quorum}), beside(Sync{Copies: item.Quorum - 1})
	table[int]{
		"one on full cores":           {plentiful, 1},
		"more with time to spare":     {func(c scene) { plentiful(c); c.spare.halvings = 0 }, 2},
		"two on cores half full":      {func(c scene) { plentiful(c); c.local = Local{Waits: true, Below: 1000, Free: 50 << 20} }, 2},
		"but not beside eight copies": {func(c scene) { plentiful(c); c.add(200); c.local = Local{Waits: true, Below: 1000, Free: 50 << 20} }, 1},
		"a salvage holds none up":     {beside(Sync{salvage: true, stopped: true}), 2},
		"a scarce shard passes one":   {func(c scene) { plentiful(c); c.lose(3, 0) }, 2},
		"but not another like it":     {func(c scene) { scarce(c); c.lose(3, 0) }, 1},
		"unless its loss is grave":    {func(c scene) { scarce(c); c.lose(3, 0); c.nudgedFor(c.t, holdings.GraveLoss) }, 2},
	}.from(func(c scene) { c.hold(0); c.onFullCores() }).check(t, func(c scene) int {
		c.startSyncs()
		return len(c.syncs)
	})
}

func TestOnAFullCoreAPeerRestsLongerForACommonerShard(t *testing.T) {
	for copies, rests := range map[int]time.Duration{4: 0, 6: 0, 7: 10 * time.Second, 8: 20 * time.Second, 16: 30 * time.Second} {
		c := newScene()
		c.hold(0)
		c.onFullCores()
		c.weigh(c.s)
		c.startSyncs()
		c.now = c.now.Add(10 * time.Second)
		c.Finish(c.now, c.syncs[0], Result{Items: 1})
		c.now = c.now.Add(rests - 1)
		if rests > 0 && c.hasWindow(copies) {
			t.Errorf("with %d copies it rests under %v", copies, rests)
		}
		if c.now++; !c.hasWindow(copies) {
			t.Errorf("with %d copies it rests over %v", copies, rests)
		}
	}
}

func TestWhenAShardWithEightCopiesHasTheWindow(t *testing.T) {
	running := func(n int) func(scene) {
		return func(c scene) {
			for range n {
				c.syncs = append(c.syncs, &Sync{lane: places, Copies: item.Copies})
			}
		}
	}
	table[bool]{
		"beside one other":       {running(1), true},
		"not beside two":         {running(2), false},
		"not while clients wait": {func(c scene) { running(1)(c); c.local.Waits = true }, false},
		"unless none asks":       {func(c scene) { running(1)(c); c.local.Waits, c.local.Unasked = true, true }, true},
	}.from(func(c scene) { c.local.Unasked = false }).check(t, func(c scene) bool { return c.hasWindow(item.Copies) })
}

func TestARestingPeerWakesWhenItHasRested(t *testing.T) {
	c := newScene()
	c.onFullCores()
	c.spare.copiedAt, c.spare.copyTime, c.ready.Wake = c.now, time.Second, c.now.Add(time.Hour)
	if c.hasWindow(item.Copies) || c.ready.Wake != c.now.Add(2*time.Second) {
		t.Errorf("it wakes at %v, and it is %v", c.ready.Wake, c.now)
	}
}

func TestWhoIsAuditedOutOfTurn(t *testing.T) {
	table[int]{
		"a new holder":                {asItIs, 1},
		"not one that is passed over": {func(c scene) { c.t.claim, c.t.placed = nil, false }, 0},
		"even without spare time":     {func(c scene) { c.spare.spend(1) }, 1},
		"but only once":               {func(c scene) { c.spare.spend(1); c.t.auditedAt = c.ago(usualTimeout) }, 0},
		"and not in a backfill":       {func(c scene) { c.spare.spend(1); c.local.Filling = true }, 0},
		"unless a rescue waits on it": {func(c scene) { c.spare.spend(1); c.inABackfill(); c.lose(3, 0) }, 1},
	}.from(func(c scene) { c.t.items, c.t.record = 1, audit.Record{} }).check(t, func(c scene) int {
		wake := c.ready.Wake
		c.attend(c.s)
		c.planAudits()
		c.ready.Wake = wake
		return c.audits
	})
}

func TestWhichSourceIsChosen(t *testing.T) {
	second := func(c scene) *candidate { return c.s.candidates[1] }
	table[int]{
		"the faster":                   {asItIs, 1},
		"unless it has failed to send": {func(c scene) { c.t.emptySyncs = 1 }, 2},
		"or fails audits":              {func(c scene) { fail(c.t) }, 2},
		"or rests":                     {func(c scene) { c.t.nextSync = c.now.Add(step) }, 2},
		"or has far less":              {func(c scene) { c.t.claims(190, 201) }, 2},
		"no salvage while it rests":    {func(c scene) { c.t.nextSync = c.now.Add(step); fail(second(c)) }, 0},
		"one, if both fail audits":     {func(c scene) { fail(c.t); fail(second(c)) }, 1},
	}.from(func(c scene) {
		c.t.claims(0, 201)
		second(c).claims(0, 201)
		second(c).speed = usualSpeed / 2
	}).check(t, scene.startSyncs)
}

// The core is half full all the time, and full in every fourth second.
func TestOnlyTheBoldShareIsHigherWhileNoClientAsks(t *testing.T) {
	for unasked, want := range map[bool]float64{false: MinShare, true: MinShare << maxHalvings} {
		s, now := spareTime{at: Start, halvings: maxHalvings / 2}, Start
		for i := range 400 {
			local := Local{Waits: true, Starved: i%4 == 0, Unasked: unasked}
			now = now.Add(time.Second)
			s.advance(now, &local)
		}
		if bold := shareAt(s.boldHalvings); s.share() != MinShare || bold != want {
			t.Errorf("unasked %v: shares of %.0f and %.0f", unasked, s.share(), bold)
		}
	}
}

func TestOnlyOptionalWorkGivesWayToClients(t *testing.T) {
	for local, want := range map[*Local]float64{{Waits: true}: MinShare / 4, {Waits: true, Unasked: true}: MinShare, {Strained: true}: MinShare} {
		s := spareTime{at: Start}
		for range 20 {
			s.advance(s.at.Add(time.Second), local)
		}
		s.owed, s.forLosses, s.calls, s.extras, s.offered = 0, 0, 0, 0, 0
		s.advance(s.at.Add(time.Second), local)
		if s.owed != -MinShare || s.forLosses != -MinShare || s.calls != -MinShare || s.extras != -want || s.offered != -want {
			t.Errorf("%+v: a second has earned %+v", *local, s)
		}
	}
}

func TestARoutineCallThatGivesWayHoldsUpNoneForALoss(t *testing.T) {
	c := newScene()
	c.spare = spareTime{halvings: maxHalvings + yieldHalvings, routineCalls: 1}
	for _, q := range c.partners {
		q.status, q.lagged, q.pollWait.since = 1, c.round, c.ago(3*lease)
	}
	c.t.stale, c.t.pollWait = true, waiting{}
	if c.planCalls(); c.polls != 1 || c.t.poll == nil {
		t.Errorf("%d polls, and %v for the loss", c.polls, c.t.poll)
	}
}

func TestWhenRoomIsMadeWithoutWaitingForTheShare(t *testing.T) {
	waits := func(c scene) {
		for range 20 {
			c.spare.advance(c.spare.at.Add(time.Second), &Local{Waits: true})
		}
	}
	table[bool]{
		"on a tight disk":           {asItIs, true},
		"not while clients wait":    {waits, false},
		"unless a write has failed": {func(c scene) { waits(c); c.local.Full = true }, true},
		"or a place needs the rest": {func(c scene) { waits(c); c.local.Free = 1 << 19 }, true},
		"or it is over capacity":    {func(c scene) { waits(c); c.local.Free = -1 }, true},
		"or retiring":               {func(c scene) { waits(c); c.local.Retiring = true }, true},
		"again once they have gone": {func(c scene) { waits(c); c.spare.advance(c.spare.at, &Local{Waits: true, Unasked: true}) }, true},
	}.from(func(c scene) { c.local.Free = 5 << 20 }).check(t, func(c scene) bool { return c.isPressed(c.local.shortBy(0)) })
}

func TestAPeerThatFiveDoubtIsShunned(t *testing.T) {
	c := newScene()
	for i, q := range c.partners {
		if q.summary.Distrusts = true; c.isShunned() != (i+1 >= item.Quorum) {
			t.Errorf("with %d doubts: %v", i+1, c.isShunned())
		}
	}
}

func TestHowManySpareCopiesAreOffered(t *testing.T) {
	table[int]{
		"all, with time to spare":      {func(c scene) { c.spare.owed, c.spare.offered = -1<<30, -1<<30 }, 7},
		"what the share has saved for": {func(c scene) { c.spare.owed, c.spare.offered = -1<<30, -5<<20 }, 2},
		"none while its own wait":      {func(c scene) { c.spare.owed, c.spare.offered = 1, -1<<30 }, 0},
		"but a place is":               {func(c scene) { c.spare.owed, c.t.need = 1, holdings.Place }, 1},
	}.from(func(c scene) {
		c.s.telling, c.spare.extras = c.s.candidates, -1<<30
		c.others(func(t *candidate) { t.need = holdings.SpareCopy })
	}).check(t, func(c scene) (told int) {
		wake := c.ready.Wake
		c.chooseTopics()
		c.ready.Wake = wake
		c.others(func(t *candidate) { told += len(t.topics) })
		return told
	})
}
