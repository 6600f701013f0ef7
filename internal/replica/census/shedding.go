package census

import (
	"context"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

// A peer that has turned a client away gets so many further looks, each after a pause in which a queue drains.
const (
	furtherLooks = 3
	lookPause    = time.Second
)

// weighShedding clears the members that turn clients away only for a moment, or along with most
// others, which is an overload. The rest may be liars, and their copies are of no use meanwhile.
func (t inquiry) weighShedding(ctx context.Context, members []member, size uint64) {
	var shedding []*member
	serving := 0
	for i, m := range members {
		if m.sheds {
			shedding = append(shedding, &members[i])
		} else if m.sound && len(m.claims) > 0 {
			serving++
		}
	}
	if len(shedding) > serving {
		for _, m := range shedding {
			m.sheds = false
		}
		return
	}
	for look := 0; look < furtherLooks && len(shedding) > 0 && beat.Sleep(ctx, lookPause) == nil; look++ {
		each(len(shedding), func(i int) {
			m, summary := shedding[i], holdings.Summary{Claims: shedding[i].claims}
			m.sheds = t.audit(ctx, m.remote, summary.Audited(), size) != nil
		})
		shedding = slices.DeleteFunc(shedding, func(m *member) bool { return !m.sheds })
	}
}
