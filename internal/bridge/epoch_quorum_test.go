package bridge_test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

func TestAnEpochsLastBlockWaitsUntilFiveHostsHaveTheEpoch(t *testing.T) {
	const last = history.EpochSize - 1
	simulate(t, layout{peers: item.Copies, blocks: last + 1, blockScale: 0.01}, func(t *testing.T, n *network) {
		failing := n.disks[item.Quorum-1:]
		for _, d := range failing {
			d.SetFault(func(_ disktest.Op, name string) error {
				if strings.Contains(name, "epochs") {
					return syscall.EIO
				}
				return nil
			})
		}
		r := n.bridge(setup{From: last - 1, To: last + 1})
		time.Sleep(time.Minute)
		if r.Progress().Stored.Has(last) {
			t.Errorf("the progress is %+v", r.Progress())
		}
		for _, d := range failing {
			d.SetFault(nil)
		}
		n.await([]*run{r}, 5*time.Minute)
		if hosts := len(n.copies()[item.EpochKey(0)]); hosts < item.Quorum {
			t.Errorf("the epoch is on %d hosts", hosts)
		}
	})
}
