package bridge

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
)

// While a bridge is cut off, every peer seems dead. Were that believed, all that has waited would be
// settled on the first few to be tried again. So a peer keeps its places until it has failed on a line that works.

const (
	// witnesses are pinged when a peer has not answered. A quorum of them answers though three quarters of the table are dead.
	witnesses = 48
	// retrials are owed to a peer after an outage. The first may have begun before that ended.
	retrials = 2
)

// unheard reports whether an offer may have failed because of the bridge's own line.
func (o outcome) unheard() bool {
	return o.answer == silent || o.answer == stalled || o.answer == signed && (o.verdict == unreachable || o.verdict == withheld)
}

// cutOff reports whether the hosts of most of some random peers miss a ping, and too few answer to make a quorum. A few may be
// on the bridge's side of the fault. Once as many are asked as must answer, each is given a moment before the next.
func (b *Bridge) cutOff(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, routing.PingTimeout)
	defer cancel()
	var (
		pings        sync.WaitGroup
		mu           sync.Mutex
		asked, heard hostSet
	)
	sample := b.witnesses()
	for _, c := range sample {
		asked = asked.with(b.table.Host(c))
	}
	needed := min(max((len(asked)+1)/2, 1), item.Quorum)
	for i, c := range sample {
		if i >= needed && beat.Sleep(ctx, minBackoff/4) != nil {
			break
		}
		pings.Go(func() {
			if routing.Ping(ctx, b.endpoint, c) != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			if heard = heard.with(b.table.Host(c)); len(heard) >= needed {
				cancel()
			}
		})
	}
	pings.Wait()
	return len(heard) < needed
}

// witnesses returns the peers to ping, in random order. A draw could miss one of a small network's last five hosts, so it has them all.
func (b *Bridge) witnesses() []transport.Contact {
	if b.table.Len() > witnesses {
		return b.table.Sample(witnesses)
	}
	all := b.table.Counted()
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all
}

// outlast repeats a call to a peer until that is heard, or has not been on a line that works.
func (b *Bridge) outlast(ctx context.Context, call func() (heard bool)) {
	for owed := 1; owed > 0 && !call() && ctx.Err() == nil; {
		if owed--; b.cutOff(ctx) {
			owed = retrials
		}
	}
}

// inOutage reports whether an offer has failed for want of an answer, and the bridge has been cut off since it began.
func (pl *planner) inOutage(o outcome) bool {
	if o.cutOff {
		pl.cutAt = pl.now
	}
	return o.unheard() && !pl.cutAt.Before(o.began)
}

// keepsPlace reports whether a peer is down only by what was seen in an outage, or while a lot had too few peers to be stored.
func (l *lot) keepsPlace(p *peer, now time.Time) bool {
	return p.standing == down && (p.retrials > 0 || p.tried.Before(l.relieved)) && p.restUntil.Sub(now) <= longestPause
}
