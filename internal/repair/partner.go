package repair

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/holdings"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/placement"
	"github.com/larchain/tracewell/internal/transport"
)

// A partner is a peer that matters to one of this peer's shards, or lately did.
type partner struct {
	contact transport.Contact
	// needed is the last plan in which it mattered. It also does until
	// guestUntil, for having nudged this peer.
	needed, guestUntil time.Time
	// live says that it answers pings, and status is what it says in them. If
	// it fails them it is silent, and has not been live since silentSince. If
	// neither, this peer has waited for its first answer since greetedAt.
	live, silent           bool
	status                 []byte
	silentSince, greetedAt time.Time
	// met says that a walk has come to it in the table, and heard that it has been known to live.
	met, heard bool

	// summary is its last, or nil. It was asked for at polledAt, for blocks
	// below, when its status was polledStatus.
	summary      *holdings.Summary
	below        uint64
	polledAt     time.Time
	polledStatus []byte
	stale        bool
	polling      bool
	// stopPoll ends the latest poll.
	stopPoll context.CancelFunc
	misses   int // polls that failed in a row
	// emptySince is since when it has claimed nothing, or zero.
	emptySince time.Time
	// claimDue is when that should end, or zero. denies says that a later summary was empty too.
	claimDue time.Time
	denies   bool
	// grewAt is when its claims last grew, and items how many they came to.
	grewAt time.Time
	items  int

	trial
	nudging   bool
	lastNudge time.Time
	// restUntil keeps syncs away from it after one has failed.
	restUntil time.Time
	line      line
	// narrowSyncs[n] counts those that are running with it as one of only n sources.
	narrowSyncs [scarceCopies + 1]int
	// salvaging says that a salvage is running with it as a source.
	salvaging bool
	ties      map[item.Shard]*tie
}

// A tie is what this peer remembers of one partner's dealings with one shard.
type tie struct {
	// expectedSince is since when it has had room and not taken the shard, and
	// laggingSince since when it has had only a part. Each may be zero.
	expectedSince, laggingSince time.Time
	// nudges counts those since it last needed none, the latest at nudgedAt.
	nudges   int
	nudgedAt time.Time
	// told is what this peer held when it last nudged.
	told holdings.Contents
	// toldWhole says that this was all of the shard.
	toldWhole bool
	// letdowns counts the syncs in a row that brought nothing, and the next waits for restUntil.
	letdowns  int
	restUntil time.Time
	// absorbed is a claim of which this peer has every item. That was checked
	// when its store had found this much damage.
	absorbed holdings.Contents
	damaged  uint64
}

func (p *partner) tie(shard item.Shard) *tie {
	if p.ties[shard] == nil {
		p.ties[shard] = &tie{}
	}
	return p.ties[shard]
}

const (
	// rememberFor is how long a partner's record outlasts the need for it.
	rememberFor = 10 * time.Minute
	// helloPatience is how long a peer in the table keeps its place unheard.
	helloPatience = 15 * time.Second
	// pollGap is the least time between two polls of one partner.
	pollGap = 3 * time.Second
	// missesToFail is how many polls in a row a partner may leave unanswered,
	// or missesIfCrowded while this peer is.
	missesToFail, missesIfCrowded = 2, 5
	maxPolls                      = 32
)

// partner returns the record of a contact, and notes that it matters now.
func (r *Repairer) partner(c transport.Contact) *partner {
	p := r.partners[c.ID]
	if p == nil {
		p = &partner{ties: map[item.Shard]*tie{}}
		r.partners[c.ID] = p
	}
	if !p.live && (p.contact != c || r.now.Sub(p.needed) > longestPause) {
		p.contact, p.greetedAt, p.heard = c, r.now, r.now.Before(r.resumedUntil)
		p.silentSince, p.silent = r.cfg.Member.Silent(c)
	}
	p.needed = r.now
	return p
}

// checkPartners brings in what membership has learned by its pings.
func (r *Repairer) checkPartners() {
	statuses := map[transport.Contact][]byte{}
	for _, n := range r.cfg.Member.Neighbours() {
		statuses[n.Contact] = n.Status
	}
	maps.DeleteFunc(r.partners, func(_ transport.ID, p *partner) bool {
		return r.now.Sub(p.needed) > rememberFor
	})
	for _, p := range r.partners {
		status, live := statuses[p.contact]
		if p.live && !live {
			p.greetedAt = r.now
		}
		// Membership's memory of silences is bounded, so strangers could make it start again.
		since, silent := r.cfg.Member.Silent(p.contact)
		if p.silent = silent; live || p.silentSince.IsZero() {
			p.silentSince = since
		}
		if silent && p.polling {
			p.stopPoll() // or the dead would take every slot from the living
		}
		if silent {
			p.misses = 0
		}
		p.live, p.status, p.heard = live, status, p.heard || live
		if p.guestUntil.After(r.now) {
			p.needed = r.now
		}
		maps.DeleteFunc(p.ties, func(shard item.Shard, _ *tie) bool { return r.shards[shard] == nil })
	}
}

// watchPartners has membership ping the partners that matter now.
func (r *Repairer) watchPartners() {
	var contacts []transport.Contact
	for _, p := range r.partners {
		if p.needed.Equal(r.now) {
			contacts = append(contacts, p.contact)
		}
	}
	r.cfg.Member.Watch(contacts)
}

// checkCutOff notes whether most partners have fallen silent together. That
// ends when half are back, or when the silent ones are forgotten. It counts
// hosts that walks have met, so a stranger cannot bring it on with nudges.
func (r *Repairer) checkCutOff() {
	const leastGone = item.Copies // fewer can be the holders of one shard
	var silent, answering []transport.Contact
	for _, p := range r.partners {
		if p.met && p.silent && (p.heard || r.cfg.Member.Lost(p.contact)) {
			silent = append(silent, p.contact)
		} else if p.live && p.met {
			answering = append(answering, p.contact)
		}
	}
	if len(silent) == 0 {
		r.cutOffAt = time.Time{}
		return
	}
	gone, live := r.countHosts(silent), r.countHosts(answering)
	switch cutOff := !r.cutOffAt.IsZero(); {
	case !cutOff && gone >= leastGone && 3*gone >= 7*live:
		r.cutOffAt = r.now
		r.cfg.Logger.Warn("most nearby peers are silent; copying slowly, in case this is a partition", "silent", gone, "live", live)
	case cutOff && gone < live:
		r.cutOffAt = time.Time{}
	}
}

// target returns the number of copies to aim for now.
func (r *Repairer) target() int {
	if r.cutOffAt.IsZero() {
		return item.Copies
	}
	return placement.CopiesWhileCutOff(r.now.Sub(r.cutOffAt), item.Copies)
}

// startPolls asks for the summaries that may have changed. A partner's status
// changes with its summary, so while nothing happens nothing is asked.
func (r *Repairer) startPolls(ctx context.Context) {
	if r.horizon.below == 0 {
		return
	}
	for _, p := range r.partners {
		if !p.live || p.polling || !p.needed.Equal(r.now) || r.polls >= r.atOnce(maxPolls) {
			continue
		}
		outdated := p.summary == nil || p.stale || p.misses > 0 || !bytes.Equal(p.status, p.polledStatus) ||
			p.summary.Newer && p.below < r.horizon.below
		if outdated && r.due(p.polledAt.Add(pollGap<<min(p.misses, 7))) {
			r.poll(ctx, p)
		}
	}
}

// summaryRequest asks for several times the claims that a peer is expected to
// have, which bounds what a partner can make this peer remember.
func (r *Repairer) summaryRequest() holdings.SummaryRequest {
	const leastClaims, margin = 512, 6
	expected := int(r.cfg.Sharding.Count()) * item.Copies / (r.cfg.Table.Len() + 1)
	return holdings.SummaryRequest{
		Below: r.horizon.below,
		Limit: min(max(margin*expected, 2*len(r.shards), leastClaims), holdings.MaxClaims),
		Near:  r.home(),
	}
}

func (r *Repairer) poll(ctx context.Context, p *partner) {
	remote, q := r.remote(p), r.summaryRequest()
	p.polling, p.stale, p.polledAt, p.polledStatus = true, false, r.now, p.status
	r.polls++
	running, stop := context.WithCancel(ctx)
	p.stopPoll = stop
	r.start(ctx, func() func() {
		defer stop()
		summary, err := remote.Summary(running, q)
		return func() {
			r.polls--
			if p.polling = false; err != nil {
				p.misses++
				return
			}
			items := 0
			for _, c := range summary.Claims {
				items += c.Contents.Count()
			}
			since(&p.emptySince, len(summary.Claims) == 0, time.Now())
			if p.emptySince.IsZero() {
				p.claimDue = time.Time{}
			}
			p.denies = !p.claimDue.IsZero() && !p.polledAt.Before(p.claimDue)
			if items > p.items {
				p.grewAt = time.Now()
			}
			p.summary, p.below, p.items, p.misses = summary, q.Below, items, 0
			r.heedSuspects(p)
			r.cfg.Hint(p.contact, summary.LogSize)
		}
	})
}

// slow reports whether a partner says that its line is.
func (p *partner) slow() bool { return len(p.status) > statusSize }

// filling reports whether a bridge is writing to a partner.
func (p *partner) filling() bool {
	return p.summary != nil && slices.ContainsFunc(p.summary.Claims, func(c holdings.Claim) bool { return c.Filling })
}
