package census

import (
	"context"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

// A peer that has turned a client away gets so many further looks, each after a pause in which a queue drains.
const (
	furtherLooks = 3
	lookPause    = time.Second
)

// It is an overload only if under one peer in overloadOdds serves at every look. So liars gain nothing by being the most.
const overloadOdds = 8

// weighShedding clears the members that turn clients away only for a moment, or along with nearly all
// others, which is an overload. The rest may be liars, and their copies are of no use meanwhile.
// It reports whether it has cleared any for an overload.
func (t inquiry) weighShedding(ctx context.Context, members []member, size uint64) bool {
	var shedding, serving []*member
	for i, m := range members {
		if m.refusedRead {
			shedding = append(shedding, &members[i])
		} else if m.sound && len(m.claims) > 0 {
			serving = append(serving, &members[i])
		}
	}
	all, mostShed := len(shedding)+len(serving), len(shedding) > len(serving)
	overload := func() bool { return overloadOdds*len(serving) < all }
	for look := 0; look < furtherLooks && len(shedding) > 0 && !overload() && beat.Sleep(ctx, lookPause) == nil; look++ {
		if _, shedding = t.lookAgain(ctx, shedding, size); mostShed {
			serving, _ = t.lookAgain(ctx, serving, size)
		}
	}
	for i := range members {
		members[i].refusedRead = false
	}
	for _, m := range shedding {
		if !overload() {
			m.refusedRead, m.slow = !m.thin, m.slow || m.thin
		}
	}
	return len(shedding) > 0 && overload()
}

// lookAgain parts some members by whether they serve a client now.
func (t inquiry) lookAgain(ctx context.Context, members []*member, size uint64) (serving, others []*member) {
	errs := make([]error, len(members))
	each(len(members), func(i int) {
		summary := holdings.Summary{Claims: members[i].claims}
		errs[i] = t.audit(ctx, members[i].remote, summary.Audited(), size)
	})
	for i, m := range members {
		if errs[i] == nil {
			serving = append(serving, m)
		} else {
			others = append(others, m)
		}
	}
	return serving, others
}
