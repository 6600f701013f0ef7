package planner

import (
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/replica/repair/custody"
)

// lose has some hosts fall silent in a load.
func (c scene) lose(hosts int, ago time.Duration) {
	c.loading = true
	for _, t := range c.s.candidates[len(c.s.candidates)-hosts:] {
		t.liveness, t.since, t.summaryAt = silent, c.ago(ago), Start
	}
}

func TestWhatIsLeftToABridge(t *testing.T) {
	table[bool]{
		"none is writing":                           {asItIs, false},
		"one is":                                    {func(c scene) { c.lose(0, 0) }, true},
		"a host has fallen silent":                  {func(c scene) { c.lose(1, time.Second) }, true},
		"for a patience":                            {func(c scene) { c.lose(1, usualPatience) }, false},
		"two have":                                  {func(c scene) { c.lose(2, time.Second) }, false},
		"long ago, and it is still short":           {func(c scene) { c.lose(2, 0); c.weigh(c.s); c.noteMended(c.s); c.now = c.now.Add(time.Hour) }, false},
		"it has long had seven owners":              {func(c scene) { c.lose(0, 0); c.t.claim, c.s.shortSince = nil, c.ago(calmLag) }, false},
		"long ago":                                  {func(c scene) { c.lose(2, mendingTime) }, true},
		"an owner has less":                         {func(c scene) { c.lose(0, 0); c.t.shrankAt = c.now }, false},
		"a new one fails audits":                    {func(c scene) { c.lose(0, 0); fail(c.t) }, true},
		"one that had passed does":                  {func(c scene) { c.lose(0, 0); fail(c.t); c.t.failedAt = c.now }, false},
		"a peer has joined":                         {func(c scene) { c.lose(0, 0); c.s.near.joinedAt = c.now }, false},
		"this peer is just back":                    {func(c scene) { c.lose(0, 0); c.absentUntil = c.ago(time.Minute) }, false},
		"it needs the room, and a proof has failed": {func(c scene) { c.lose(0, 0); c.s.state, c.s.unproved, c.local.Free = custody.Counted, 1, 0 }, false},
		"all fail their first audits":               {func(c scene) { c.lose(0, 0); c.weigh(c.s); c.others(fail) }, false},
		"all stop giving summaries":                 {func(c scene) { c.lose(0, 0); c.weigh(c.s); c.others(func(t *candidate) { t.claim = nil }) }, false},
		"it is retiring":                            {func(c scene) { c.lose(0, 0); c.local.Retiring = true }, false},
	}.check(t, func(c scene) bool { return c.s.leftToBridge })
}

func TestWhatRepairDoesInALoad(t *testing.T) {
	type deeds struct{ syncs, nudges bool }
	behind := func(c scene, losses int) {
		c.t.claims(0, 20)
		c.lose(losses, time.Second)
	}
	table[deeds]{
		"a partner is far behind": {func(c scene) { behind(c, 0) }, deeds{}},
		"it is far ahead":         {func(c scene) { behind(c, 0); c.t.claims(0, 900) }, deeds{}},
		"it has nothing":          {func(c scene) { behind(c, 0); c.t.claim = nil }, deeds{}},
		"it has nudged this peer": {func(c scene) { behind(c, 0); c.t.nudgedUsAt = c.now }, deeds{true, false}},
		"two hosts are lost":      {func(c scene) { behind(c, 2) }, deeds{true, true}},
		"each is done only once":  {func(c scene) { behind(c, 2); c.t.syncedAt, c.t.toldAt = c.now, c.now }, deeds{}},
		"only it has begun":       {func(c scene) { c.t.claims(0, 900); c.t.filling = true }, deeds{}},
	}.check(t, func(c scene) deeds { return deeds{c.offers(c.s, c.t), c.needsNudge(c.s, c.t)} })
}

func TestWhenALoadIsOver(t *testing.T) {
	ended := func(c scene, lasted, ago time.Duration) {
		c.loading, c.loadBegan, c.loadedAt = true, c.ago(lasted+ago), c.ago(ago)
	}
	table[bool]{
		"nobody is filling":              {func(c scene) { ended(c, time.Minute, time.Second) }, false},
		"machines are still busy":        {func(c scene) { ended(c, time.Minute, time.Second); c.busy = true }, true},
		"one partner is filling":         {func(c scene) { ended(c, time.Minute, time.Minute); c.t.filling = true }, true},
		"it has said so for too long":    {func(c scene) { ended(c, time.Minute, recordLife); c.t.filling = true }, false},
		"but the load was long too":      {func(c scene) { ended(c, time.Hour, recordLife); c.t.filling = true }, true},
		"one partner's word begins none": {func(c scene) { c.t.filling = true }, false},
		"that of most does":              {func(c scene) { c.others(func(t *candidate) { t.filling = true }) }, true},
	}.check(t, func(c scene) bool {
		wake := c.ready.Wake
		c.observeLoad()
		c.ready.Wake = wake
		return c.loading
	})
}

func TestHowLongARestartedHolderWaits(t *testing.T) {
	table[time.Duration]{
		"others have the shard":            {asItIs, usualPatience},
		"it has the last copy":             {func(c scene) { c.others(func(t *candidate) { t.claim = nil }) }, partitionWait},
		"a load hides whether it has that": {func(c scene) { c.lose(0, 0) }, partitionWait},
	}.check(t, func(c scene) time.Duration {
		c.startedAt, c.settledAt = c.now, c.now.Add(usualPatience)
		return c.settledFor(c.s).Sub(c.now)
	})
}
