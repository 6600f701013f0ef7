package holdings

import (
	"net/netip"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A puller asks for a shard every so often, until it has had so many bytes.
type puller struct {
	shard    item.Shard
	copies   int
	gap      time.Duration
	wants    int64
	mirror   bool
	unproved bool
	had      uint64 // batches
	// doneAt is when the last of them was admitted.
	doneAt time.Duration
}

const (
	testSpeed = 10e6 / 8
	testShard = 20 * PullSize
	lineTime  = testShard * time.Second / testSpeed
)

func share(pullers []*puller) {
	const estimate = 3 * testSpeed / 2
	var u Uplink
	var free time.Duration
	for at := time.Duration(0); at < 10*lineTime; at += 10 * time.Millisecond {
		for i, p := range pullers {
			now := time.Unix(1e9, 0).Add(at)
			batch := p.had % (testShard / PullSize)
			d := Demand{Pull{Shard: p.shard, Kind: item.Bundle, Blocks: blockset.Set{{From: batch, To: batch + 1}}, Mirror: p.mirror}, netip.AddrPortFrom(netip.IPv6Loopback(), uint16(i)), p.copies, !p.unproved, nil}
			if p.wants > 0 && at%p.gap == 0 && u.Admit(now, estimate, int(max(free-at, 0).Seconds()*testSpeed), d) {
				u.Book(now, estimate, d, PullSize)
				free = max(free, at) + PullSize*time.Second/testSpeed
				p.wants, p.had, p.doneAt = p.wants-PullSize, p.had+1, at
			}
		}
	}
}

func TestALastHolderSendsEachShardOnceBeforeAnyTwice(t *testing.T) {
	var pullers []*puller
	for i := range 14 {
		pullers = append(pullers, &puller{shard: item.Shard(i % 2), copies: 1, gap: 300 * time.Millisecond, wants: testShard})
	}
	pullers = append(pullers, &puller{shard: 2, copies: 7, gap: 10 * time.Millisecond, wants: testShard})
	share(pullers)
	for _, p := range pullers[:2] {
		if p.wants > 0 || p.doneAt > 2*lineTime+backlog {
			t.Errorf("shard %d lacked %d bytes after %v; the line needs %v", p.shard, p.wants, p.doneAt, 2*lineTime)
		}
	}
}

// A shard is sent while its dead holders still count. It then has two copies, of which the puller's is one.
func TestACopyThatWasSentBeforeDeathsWereKnownCountsOnce(t *testing.T) {
	demand := func(shard item.Shard, from uint16, copies int) Demand {
		return Demand{Pull{Shard: shard, Kind: item.Bundle, Blocks: blockset.Set{{To: 1}}}, netip.AddrPortFrom(netip.IPv6Loopback(), from), copies, true, nil}
	}
	for wait, want := range map[time.Duration]bool{2 * time.Second: false, 20 * time.Second: true} {
		var u Uplink
		now := time.Unix(1e9, 0)
		for i, d := range []Demand{demand(0, 1, 4), demand(1, 2, 2)} {
			if now = now.Add(time.Duration(i) * wait); !u.Admit(now, testSpeed, 0, d) {
				t.Fatal("an idle line refused a pull")
			}
			u.Book(now, testSpeed, d, PullSize)
		}
		if got := u.Admit(now.Add(backlog/2), testSpeed, 0, demand(0, 3, 2)); got != want {
			t.Errorf("after %v, it shares the line with another shard of two copies: %v, want %v", wait, got, want)
		}
	}
}

func TestMirrorsGetOnlyTheLineThatDurableCopiesLeave(t *testing.T) {
	mirror := &puller{shard: 1, copies: 8, gap: 10 * time.Millisecond, wants: testShard, mirror: true}
	ofScarce := &puller{shard: 2, copies: item.Quorum - 1, gap: 10 * time.Millisecond, wants: testShard, mirror: true}
	durable := &puller{copies: 7, gap: 300 * time.Millisecond, wants: testShard}
	share([]*puller{mirror, ofScarce, durable})
	if durable.wants > 0 || durable.doneAt > lineTime+backlog || mirror.wants > 0 || ofScarce.wants < testShard {
		t.Errorf("durable %+v, mirror %+v, mirror of a scarce shard %+v; the line needs %v", durable, mirror, ofScarce, lineTime)
	}
}

func TestAPeerThatPullsWithoutEndDelaysALastCopyOnlyBriefly(t *testing.T) {
	for name, shard := range map[string]item.Shard{"the same shard": 0, "another": 1} {
		liar := &puller{shard: shard, copies: 1 + 7*int(shard), gap: 10 * time.Millisecond, wants: 1 << 40}
		honest := &puller{copies: 1, gap: 300 * time.Millisecond, wants: testShard}
		if share([]*puller{liar, honest}); honest.wants > 0 || honest.doneAt > lineTime*time.Duration(3-2*shard)+3*backlog {
			t.Errorf("%s: %d bytes lacked after %v; the line needs %v", name, honest.wants, honest.doneAt, lineTime)
		}
	}
}

func TestALastCopyGoesToASoundPeerFirst(t *testing.T) {
	var pullers []*puller
	for range 5 {
		pullers = append(pullers, &puller{copies: 1, gap: 10 * time.Millisecond, wants: testShard, unproved: true})
	}
	sound := &puller{copies: 1, gap: 300 * time.Millisecond, wants: testShard}
	if share(append(pullers, sound)); sound.wants > 0 || sound.doneAt > lineTime+2*backlog {
		t.Errorf("%d bytes lacked after %v; the line needs %v", sound.wants, sound.doneAt, lineTime)
	}
}

// The line is slow, so the holder learns of the other holders' loss while it sends the first batch.
func TestABatchIsNotSentTwiceForHavingBeenRankedBeforeALoss(t *testing.T) {
	const speed = 100_000 / 8
	pull := func(port uint16, batch uint64, copies int) Demand {
		return Demand{Pull{Kind: item.Bundle, Blocks: blockset.Set{{From: batch, To: batch + 1}}}, netip.AddrPortFrom(netip.IPv6Loopback(), port), copies, true, nil}
	}
	for before := 1; before <= item.Copies; before++ {
		for after := 1; after <= min(before, item.Quorum-1); after++ {
			var u Uplink
			now := time.Unix(1e9, 0)
			u.Admit(now, speed, 0, pull(1, 0, before))
			u.Book(now, speed, pull(1, 0, before), PullSize)
			now = now.Add(PullSize * time.Second / speed)
			if again, next := u.Admit(now, speed, 0, pull(2, 0, after)), u.Admit(now, speed, 0, pull(1, 1, after)); again || !next {
				t.Errorf("from %d copies to %d: the same batch is admitted %v, and the next %v", before, after, again, next)
			}
		}
	}
}

func TestCodeThatIsStillToBeAskedForTakesTheLine(t *testing.T) {
	const speed, reply, replies = 100_000 / 8, 128 << 10, 8
	pull := func(port uint16, kind item.Kind) Demand {
		return Demand{Pull{Kind: kind, Blocks: blockset.Set{{To: 1}}}, netip.AddrPortFrom(netip.IPv6Loopback(), port), 1, true, nil}
	}
	for name, c := range map[string]struct {
		asks, bytes int
		held        time.Duration // at least, and at most three times as long
	}{
		"a puller that lacks it all": {replies, reply, replies * reply * time.Second / speed * 3 / 4},
		"one that has it":            {0, 0, 0},
		"one that stops":             {1, reply, reply * time.Second / speed * 5 / 4},
		"one that asks for ever":     {1 << 20, 100, replies * reply * time.Second / speed},
	} {
		var u Uplink
		began, first := time.Unix(1e9, 0), pull(1, item.Bundle)
		u.Admit(began, speed, 0, first)
		u.Book(began, speed, first, replies*reply)
		u.NameCode(replies * reply)
		now, next := began, began
		for ; ; now = now.Add(100 * time.Millisecond) {
			if c.asks > 0 && !now.Before(next) {
				u.SendCode(now, speed, first.From, c.bytes, true)
				c.asks, next = c.asks-1, now.Add(timeFor(float64(c.bytes), speed))
			}
			if u.Admit(now, speed, 0, pull(2, item.Locator)) {
				break
			}
		}
		if held := now.Sub(began); held < c.held || held > 3*c.held {
			t.Errorf("%s held the line for %v", name, held)
		}
	}
}

// Sound peers are taking other last copies, and the line has fallen idle between two of their tries.
func TestAnUnauditedPeerTakesNoLongTurnFromSoundOnes(t *testing.T) {
	const largest = 12 << 20
	pull := func(shard item.Shard, sound bool) Demand {
		return Demand{Pull{Shard: shard, Kind: item.Bundle, Blocks: blockset.Set{{To: 1}}}, netip.AddrPortFrom(netip.IPv6Loopback(), uint16(shard)), 1, sound, nil}
	}
	for name, c := range map[string]struct {
		idle        time.Duration
		bytes       int
		sound, sent bool
	}{
		"the largest block":           {2 * time.Second, largest, false, false},
		"a batch that fits the gap":   {2 * time.Second, PullSize, false, true},
		"the block, for a sound peer": {2 * time.Second, largest, true, true},
		"the block, when none asks":   {askingGap, largest, false, true},
	} {
		var u Uplink
		now := time.Unix(1e9, 0)
		u.Admit(now, testSpeed, 0, pull(0, true))
		u.Book(now, testSpeed, pull(0, true), PullSize)
		now, d := now.Add(c.idle), pull(1, c.sound)
		if sent := u.Admit(now, testSpeed, 0, d) && u.Affords(now, testSpeed, d, c.bytes); sent != c.sent {
			t.Errorf("%s: sent is %v", name, sent)
		}
	}
}

func TestWhatALiarHasBeenSentIsNoCopyOnceItIsFoundOut(t *testing.T) {
	demand := func(port uint16) Demand {
		return Demand{Pull: Pull{Kind: item.Bundle, Blocks: blockset.Set{{To: 1}}}, From: netip.AddrPortFrom(netip.IPv6Loopback(), port), Copies: 1, Sound: true}
	}
	var u Uplink
	now, liar, next := time.Unix(1e9, 0), demand(1), demand(2)
	first, _ := u.rankOf(now, testSpeed, next)
	if u.Admit(now, testSpeed, 0, liar) {
		u.Book(now, testSpeed, liar, PullSize)
	}
	second, _ := u.rankOf(now, testSpeed, next)
	next.Partners = map[netip.AddrPort]bool{liar.From: false}
	if third, _ := u.rankOf(now, testSpeed, next); second <= first || third != first {
		t.Errorf("the rank is %d at first, %d after a sending, and %d once that has proved vain", first, second, third)
	}
}
