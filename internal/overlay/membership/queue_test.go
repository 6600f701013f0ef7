package membership_test

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

// A queued model delays one path of another.
type queued struct {
	netsim.Model
	from, to netip.AddrPort
}

func (q queued) Between(from, to netip.AddrPort) netsim.Path {
	path := q.Model.Between(from, to)
	if from == q.from && to == q.to {
		path.Delay += 200 * time.Millisecond
	}
	return path
}

func TestOnlyALastingDelayMarksAPeerAsFailing(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n, nodes := network(t, 20)
		n.SetModel(netsim.LAN())
		watcher, slow := nodes[0], nodes[1]
		watcher.member.Watch([]transport.Contact{slow.Contact})
		time.Sleep(3 * time.Minute)
		n.SetModel(queued{netsim.LAN(), slow.Addr, watcher.Addr})
		began := time.Now()
		for !watcher.table.Hint(slow.Contact).Failing && time.Since(began) < 5*time.Minute {
			time.Sleep(time.Second)
		}
		if took := time.Since(began); took < 30*time.Second || took >= 5*time.Minute {
			t.Errorf("it was marked after %v", took)
		}
	})
}
