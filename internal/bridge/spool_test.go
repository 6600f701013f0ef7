package bridge_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

func spoolFiles(fsys disk.FS) (names []string) {
	for name := range must(disk.List(fsys)) {
		if strings.HasPrefix(name, "spool.") {
			names = append(names, name)
		}
	}
	return names
}

// spooling has a test begin once a bridge has read its blocks, and no peer has taken any. They do from then on.
func spooling(t *testing.T, folder disk.FS, test func(*testing.T, *network, *run)) {
	var free atomic.Bool
	simulate(t, layout{peers: 8, blocks: 20, blockScale: 0.5, onOffer: func(context.Context, int) (transport.Response, bool) {
		return bridge.Busy, !free.Load()
	}}, func(t *testing.T, n *network) {
		r := n.bridge(setup{To: 20, FS: folder})
		time.Sleep(10 * time.Second)
		free.Store(true)
		test(t, n, r)
	})
}

func TestTheSpoolOutlivesNeitherARunNorTheStartAfterACrash(t *testing.T) {
	folder := disktest.NewMem()
	spooling(t, folder, func(t *testing.T, n *network, r *run) {
		crashed := folder.Clone()
		if err := r.wait(time.Minute); err != nil || len(spoolFiles(crashed)) == 0 || len(spoolFiles(folder)) > 0 {
			t.Fatalf("%v; the spool was %v, and is %v", err, spoolFiles(crashed), spoolFiles(folder))
		}
		if n.bridge(setup{From: 21, FS: crashed}); len(spoolFiles(crashed)) > 0 {
			t.Errorf("%v is left", spoolFiles(crashed))
		}
	})
}

func TestADamagedSpoolStopsTheBridgeAndIsNotSent(t *testing.T) {
	folder := disktest.NewMem()
	spooling(t, folder, func(t *testing.T, n *network, r *run) {
		must(0, folder.WriteAt(spoolFiles(folder)[0], []byte("damage"), 100))
		if err := r.wait(time.Minute); err == nil || !strings.Contains(err.Error(), "back from spool.1") {
			t.Fatalf("it ended with %v", err)
		}
		must(0, n.bridge(setup{To: 20, FS: folder}).wait(10*time.Second)) // no peer shuns it
		n.wantHosts("copies", n.copies(), n.all(), item.Copies)
	})
}

// A cramped folder has room for receipts alone.
type cramped struct{ disk.FS }

func (cramped) Probe() (int64, error) { return 10 << 20, nil }

func TestABackfillNeedsNoRoomForASpool(t *testing.T) {
	folder := cramped{disktest.NewMem()}
	spooling(t, folder, func(t *testing.T, n *network, r *run) {
		if names := spoolFiles(folder); len(names) > 0 {
			t.Errorf("it has written %v", names)
		}
		must(0, r.wait(time.Minute))
		n.wantHosts("copies", n.copies(), n.all(), item.Copies)
	})
}
