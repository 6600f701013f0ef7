package planner

import (
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/replica/repair/custody"
)

// lose has some hosts fall silent.
func (c scene) lose(hosts int, ago time.Duration) {
	for _, t := range c.s.candidates[len(c.s.candidates)-hosts:] {
		t.liveness, t.since, t.summaryAt, t.claim = silent, c.ago(ago), Start, nil
	}
}

// besideABackfill has a bridge fill one holder, so that a scarce bundle may be on its way.
func (c scene) besideABackfill() {
	c.s.candidates[2].claim.Positions = holdings.Positions{}
}

// inABackfill has a bridge fill this peer too, which is a little behind the other owners.
func (c scene) inABackfill() {
	c.besideABackfill()
	c.local.Filling, c.loading = true, true
	c.others(func(t *candidate) { t.owned = true })
	c.hold(199)
}

// unevenly leaves each holder with less than this peer, and no two alike, as a backfill does.
func (c scene) unevenly() {
	for i, t := range c.s.candidates {
		t.claims(0, uint64(20+i))
		t.claim.Positions = holdings.Positions{}
	}
}

func TestWhatMakesAScarceShardUrgent(t *testing.T) {
	unheard := func(c scene) { c.lose(2, 0); c.others(func(t *candidate) { t.summaryAt = 0 }) }
	rows := table[bool]{
		"nothing has been lost": {asItIs, false},
		"but no holder is being filled": {func(c scene) {
			c.others(func(t *candidate) { t.claims(0, 20) })
		}, true},
		"and it has only just pulled that": {func(c scene) { c.others(func(t *candidate) { t.claims(0, 20) }); c.s.pulledAt = c.now }, false},
		"a host has fallen silent":         {func(c scene) { c.lose(1, time.Second) }, false},
		"for a timeout":                    {func(c scene) { c.lose(1, usualTimeout) }, true},
		"two have":                         {func(c scene) { c.lose(2, time.Second) }, true},
		"long ago":                         {func(c scene) { c.lose(2, lossLife) }, false},
		"long ago, and it is still scarce": {func(c scene) { c.lose(2, 0); c.weigh(c.s); c.now = c.now.Add(time.Hour) }, true},
		"two that were never heard":        {unheard, false},
		"those, when the shard is new":     {func(c scene) { unheard(c); c.s.since = c.ago(time.Second) }, true},
		"an owner has less": {func(c scene) {
			c.t.wasOwner, c.t.summaryAt, c.t.claim.Contents = true, c.now, holdings.Contents{}
			c.noteClaim(c.s, c.t)
		}, true},
		"a new one fails audits":             {func(c scene) { fail(c.t) }, false},
		"one that had passed does":           {func(c scene) { fail(c.t); c.t.failedAt = c.now }, true},
		"all fail their first audits":        {func(c scene) { c.weigh(c.s); c.others(fail); c.hold(300) }, true},
		"all stop giving summaries":          {func(c scene) { c.weigh(c.s); c.others(func(t *candidate) { t.claim = nil }) }, true},
		"this peer is just back":             {func(c scene) { c.absentUntil = c.ago(time.Minute) }, true},
		"it is retiring":                     {func(c scene) { c.local.Retiring = true }, true},
		"it needs room, and a proof failed":  {func(c scene) { c.s.state, c.s.unproved, c.local.Free = custody.Counted, 1, 0 }, true},
		"it is recruited for a loss":         {func(c scene) { c.s.state = custody.Surplus; c.nudgedBy(c.t, false) }, true},
		"it is recruited in spare time":      {func(c scene) { c.s.state = custody.Surplus; c.nudgedBy(c.t, true) }, false},
		"an owner does not pass warnings on": {func(c scene) { c.nudgedBy(c.t, false) }, false},
	}
	rows.from(scene.unevenly).check(t, func(c scene) bool { return c.s.urgent() })
}

func (c scene) nudgedBy(t *candidate, spare bool) {
	c.nudgedFor(t, holdings.Place*holdings.Need(bit(spare)))
}

func (c scene) nudgedFor(t *candidate, need holdings.Need) {
	c.Sharding, c.Self.ID = 1, 1<<62
	c.Nudged(c.now, t.Contact, holdings.Nudge{Shards: []item.Shard{c.s.id}, Need: need})
}

func TestWhichSyncsWaitForNoSpareTime(t *testing.T) {
	table[bool]{
		"a partner is far ahead":         {func(c scene) { c.t.claims(0, 900) }, false},
		"it has nudged this peer":        {func(c scene) { c.t.claims(0, 900); c.nudgedBy(c.t, true) }, false},
		"for a loss":                     {func(c scene) { c.t.claims(0, 900); c.nudgedBy(c.t, false) }, true},
		"two hosts are lost":             {func(c scene) { c.t.claims(0, 900); c.lose(2, 0) }, true},
		"a smaller copy may have more":   {func(c scene) { c.t.claims(0, 20); c.lose(2, 0) }, true},
		"which is checked only once":     {func(c scene) { c.t.claims(0, 20); c.lose(2, 0); c.t.syncedAt = c.now }, false},
		"five have what a recruit lacks": {func(c scene) { c.hold(0); c.lose(2, 0) }, false},
		"but one of them has to go":      {func(c scene) { c.hold(0); c.t.claim.Surplus = true; c.nudgedBy(c.t, false) }, true},
		"only four have":                 {func(c scene) { c.hold(0); c.lose(3, 0) }, true},
		"a holder that is owed is busy": {func(c scene) {
			c.unevenly()
			c.t.syncedAt = c.now
			c.s.candidates[1].warnedUsAt, c.s.candidates[1].refusals = c.now, 1
		}, true},
		"the horizon has moved meanwhile": {func(c scene) { c.t.claims(0, 20); c.t.syncedBelow, c.t.blocks = 990, 1010 }, true},
	}.from(scene.besideABackfill).check(t, func(c scene) bool { return c.isRescue(c.s, c.t) })
}

// sample has so many peers answer the test for a partition, which began when the first host fell silent.
func (c scene) sample(answers int, ago time.Duration) {
	c.others(func(t *candidate) { t.owned = true })
	c.partition = partitionTest{
		sample: make([]transport.Contact, sampleSize), drawnAt: c.ago(ago), last: &pingRound{at: c.now}, silentSince: c.ago(ago),
		missing: sampleSize - answers, worst: sampleSize - answers, needed: true,
	}
	c.testForPartition()
}

// onFullCores has this peer at its least share, and leaves nothing of that.
func (c scene) onFullCores() {
	c.spare = spareTime{halvings: maxHalvings, owed: 1, forLosses: 1, calls: 1, at: c.now}
	c.local.Starved, c.local.Strained, c.busy = true, true, true
}

// In a backfill, claims do not show which holders have an item.
func TestWhichLossInABackfillPassesTheShare(t *testing.T) {
	table[bool]{
		"not two silent hosts":                  {func(c scene) { c.lose(2, lease) }, false},
		"three":                                 {func(c scene) { c.lose(3, 0) }, true},
		"but not on two hosts":                  {func(c scene) { c.lose(3, 0); c.s.candidates[22].host = c.s.candidates[23].host }, false},
		"or if they had no copy":                {func(c scene) { c.lose(3, 0); c.others(func(t *candidate) { t.owned = false }) }, false},
		"or five have what this peer has":       {func(c scene) { c.lose(3, 0); c.hold(200) }, false},
		"or in a partition":                     {func(c scene) { c.lose(3, 0); c.sample(20, 0) }, false},
		"until that has lasted":                 {func(c scene) { c.lose(3, partitionWait); c.sample(20, partitionWait) }, true},
		"or most answer":                        {func(c scene) { c.lose(3, 0); c.sample(26, 0) }, true},
		"a holder has seen more":                {func(c scene) { c.nudgedFor(c.t, holdings.GraveLoss) }, true},
		"minutes ago, and is still owed a sync": {func(c scene) { c.nudgedFor(c.t, holdings.GraveLoss); c.now = c.now.Add(recordLife) }, true},
		"minutes ago, and has had it": {func(c scene) {
			c.nudgedFor(c.t, holdings.GraveLoss)
			c.t.syncedAt, c.t.syncedBelow, c.now = c.now, c.local.Below, c.now.Add(recordLife)
		}, false},
		"and another with nothing new has too": {func(c scene) {
			c.nudgedFor(c.t, holdings.GraveLoss)
			c.nudgedFor(c.s.candidates[1], holdings.GraveLoss)
			c.others(func(t *candidate) { t.summaryAt = c.now })
		}, true},
		"a holder has seen some loss": {func(c scene) { c.nudgedFor(c.t, holdings.Loss) }, false},
		"four signers have come back empty": {func(c scene) {
			for _, wiped := range c.s.candidates[len(c.s.candidates)-item.Quorum+1:] {
				wiped.claim, wiped.restartedAt, wiped.summaryAt = nil, c.now, c.now
			}
		}, true},
	}.from(func(c scene) {
		for range 17 {
			c.add(200)
		}
		c.t.claims(0, 201)
		c.inABackfill()
		c.onFullCores()
	}).check(t, func(c scene) bool { return c.startSyncs() != 0 })
}

func TestHowARecruitAsksForAShard(t *testing.T) {
	nudged := func(need holdings.Need) func(scene) {
		return func(c scene) { c.nudgedFor(c.t, need); c.t.summaryAt = c.now }
	}
	table[transport.Class]{
		"for a loss":                     {func(c scene) { c.lose(6, 0); nudged(holdings.Loss)(c) }, transport.Background},
		"for a grave one":                {func(c scene) { c.lose(6, 0); nudged(holdings.GraveLoss)(c) }, transport.LastCopy},
		"once the others are back again": {nudged(holdings.GraveLoss), transport.Background},
	}.from(func(c scene) { c.hold(0); c.onFullCores() }).check(t, func(c scene) transport.Class {
		c.startSyncs()
		return ClassOf(c.syncs[0])
	})
}

func TestWhichShardIsDownToItsLastCopies(t *testing.T) {
	late := func(c scene) { c.weigh(c.s); c.others(func(t *candidate) { t.misses = missesToFail; t.claim = nil }) }
	table[bool]{
		"three copies are left":             {func(c scene) { c.lose(5, 0); c.sample(32, 0) }, false},
		"two are":                           {func(c scene) { c.lose(6, 0); c.sample(32, 0) }, true},
		"it has had its third again":        {func(c scene) { c.lose(6, 0); c.sample(32, 0); c.weigh(c.s); c.add(200) }, true},
		"two are on the larger side":        {func(c scene) { c.lose(6, 0); c.sample(20, 0) }, false},
		"one is":                            {func(c scene) { c.lose(7, 0); c.sample(20, 0) }, true},
		"one is on the smaller side":        {func(c scene) { c.lose(7, 0); c.sample(10, 0) }, false},
		"for longer than a short partition": {func(c scene) { c.lose(7, partitionWait); c.sample(10, partitionWait) }, true},
		"the others answer no polls":        {late, true},
		"as is usual on a full machine":     {func(c scene) { late(c); c.onFullCores() }, false},
		"but not for minutes on end":        {func(c scene) { late(c); c.onFullCores(); c.now = c.now.Add(lossLife); c.s.noteLoss(c.now) }, true},
		"nor if they were last found silent": {func(c scene) {
			late(c)
			c.onFullCores()
			c.others(func(t *candidate) { t.liveness, t.presentAt, t.unseenAt = unknown, c.ago(2*lease), c.ago(lease) })
		}, true},
	}.check(t, func(c scene) bool { return c.Urgent() })
}

// Holders that come and go keep the sample in use, and it is not pinged while a partition is suspected.
func TestAHealedPartitionIsNotSuspectedForGood(t *testing.T) {
	for ago, want := range map[time.Duration]bool{lease: true, longestCutOff: false} {
		c := newScene()
		c.onFullCores()
		c.sample(10, ago)
		c.partition.missing, c.partition.needed = 0, true
		c.partition.last = &pingRound{at: c.now}
		if c.testForPartition(); c.partition.suspected != want {
			t.Errorf("after %v: not %v", ago, want)
		}
	}
}

// One of an item's five signers has died, and spare-time copies have run far ahead of the share.
func TestALossDoesNotWaitForOtherWorkToBePaidFor(t *testing.T) {
	c := newScene()
	c.t.claims(0, 201)
	c.inABackfill()
	c.spare = spareTime{halvings: maxHalvings, owed: 1 << 30}
	c.lose(1, usualTimeout)
	if c.weigh(c.s); c.startSyncs() == 0 {
		t.Error("the fifth copy waits for spare time")
	}
}

func TestWhichSilenceIsForgotten(t *testing.T) {
	back := func(c scene) {
		c.weigh(c.s)
		for _, t := range c.s.candidates[5:] {
			t.liveness = live
			t.claims(0, 200)
		}
	}
	table[bool]{
		"the hosts are soon back": {func(c scene) { c.lose(2, step); back(c) }, false},
		"only after a timeout":    {func(c scene) { c.lose(2, usualTimeout); back(c) }, true},
		"one has gone unwatched":  {func(c scene) { c.lose(2, step); back(c); c.s.candidates[6].unseenAt = c.ago(step) }, true},
	}.from(func(c scene) { c.t.claims(0, 20) }).check(t, func(c scene) bool { return c.t.owing })
}

func TestWhichLossIsCalledGrave(t *testing.T) {
	table[holdings.Need]{
		"two hosts have just fallen silent": {func(c scene) { c.lose(2, 0) }, holdings.Loss},
		"three have":                        {func(c scene) { c.lose(3, 0) }, holdings.GraveLoss},
		"since the first warning":           {func(c scene) { c.lose(2, 0); c.weigh(c.s); c.t.warnedAt = c.now; c.lose(3, 0) }, holdings.GraveLoss},
		"which is given once":               {func(c scene) { c.lose(3, 0); c.weigh(c.s); c.t.warnedAt = c.now }, holdings.Place},
		"this peer is just back":            {func(c scene) { c.absentUntil = c.ago(time.Minute) }, holdings.GraveLoss},
		"hearsay is not passed on":          {func(c scene) { c.lose(2, 0); c.nudgedFor(c.t, holdings.GraveLoss) }, holdings.Loss},
	}.from(func(c scene) {
		c.unevenly()
		c.inABackfill()
		c.spare.halvings = maxHalvings
	}).check(t, func(c scene) holdings.Need { return c.needOf(c.s, c.t) })
}

func TestWhetherASurplusCopyIsListed(t *testing.T) {
	table[bool]{
		"not because this one has grown": {func(c scene) { c.hold(210) }, false},
		"but if it has changed too":      {func(c scene) { c.hold(210); c.t.claims(1, 200); c.t.claim.Surplus = true }, true},
		"or this one has shrunk":         {func(c scene) { c.Planner.hold(c.s, Holding{}) }, true},
		"or been damaged":                {func(c scene) { c.hold(210); c.local.Damaged++ }, true},
	}.from(func(c scene) { c.t.claim.Surplus = true; c.weigh(c.s) }).check(t, func(c scene) bool { return c.offers(c.s, c.t) })
}

func TestWhoIsWarnedOfALoss(t *testing.T) {
	table[bool]{
		"nobody, without one":           {asItIs, false},
		"an owner":                      {func(c scene) { c.lose(2, 0) }, true},
		"once":                          {func(c scene) { c.lose(2, 0); c.t.warnedAt = c.now }, false},
		"a recruit, while it is scarce": {func(c scene) { c.lose(2, 0); c.t.claim, c.t.warnedAt = nil, c.now }, true},
	}.from(scene.unevenly).check(t, func(c scene) bool { return c.mustWarn(c.s, c.t) })
	table[bool]{
		"not one for the eighth copy": {func(c scene) { c.lose(1, usualTimeout); c.t.claim = nil }, false},
	}.check(t, func(c scene) bool { return c.mustWarn(c.s, c.t) })
}

// The others' disks were full for longer than a loss is news. Then a bridge has made them owners.
func TestANewOwnerIsWarnedOfLastCopiesAtOnce(t *testing.T) {
	c := newScene()
	c.inABackfill()
	c.unevenly()
	c.lose(3, time.Minute)
	c.t.claim, c.t.summaryAt = nil, c.now
	c.weigh(c.s)
	c.nudgeCandidates(c.s)
	c.t.warnedAt, c.t.nudges, c.t.nextNudge = c.now, 7, c.now.Add(recordLife)

	c.now = c.now.Add(lossLife)
	c.t.claims(0, 1)
	c.t.summaryAt, c.t.asked = c.now, c.round
	c.weigh(c.s)
	if c.nudgeCandidates(c.s); len(c.s.telling) != 1 || c.t.need != holdings.GraveLoss {
		t.Errorf("%d are to be nudged, with the need %d", len(c.s.telling), c.t.need)
	}
}

func TestWhoKeepsPaceWithAGrowingShard(t *testing.T) {
	grow := func(c scene, to uint64, wait time.Duration) {
		c.hold(to)
		c.weigh(c.s)
		c.now = c.now.Add(wait)
	}
	table[bool]{
		"it lacks what has just come":    {func(c scene) { grow(c, 210, time.Second) }, true},
		"it still does after a timeout":  {func(c scene) { grow(c, 210, lease) }, false},
		"which is longer in a full load": {func(c scene) { c.spare.halvings, c.local.Filling = maxHalvings, true; grow(c, 210, lease) }, true},
		"it is always a step behind":     {func(c scene) { grow(c, 210, step); c.t.claims(0, 210); grow(c, 220, usualTimeout-step) }, true},
		"it leaves out one bundle":       {func(c scene) { grow(c, 210, step); c.t.claims(1, 215); grow(c, 220, usualTimeout) }, false},
		"a loss leaves it no time":       {func(c scene) { grow(c, 210, time.Second); c.lose(2, 0) }, false},
	}.from(func(c scene) { c.besideABackfill(); c.weigh(c.s) }).check(t, func(c scene) bool { return c.t.whole })
}

func TestHowLongARestartedHolderWaits(t *testing.T) {
	table[time.Duration]{
		"others have the shard": {asItIs, usualTimeout},
		"it has the last copy":  {func(c scene) { c.others(func(t *candidate) { t.claim = nil }) }, partitionWait},
		"larger copies may hide that": {func(c scene) {
			c.others(func(t *candidate) { t.claims(0, 210); t.claim.Positions = holdings.Positions{} })
		}, partitionWait},
	}.check(t, func(c scene) time.Duration {
		c.startedAt, c.settledAt = c.now, c.now.Add(usualTimeout)
		return c.settledFor(c.s).Sub(c.now)
	})
}
