package bridge_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/base/metrics"
	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// A switched source can be turned off.
type switched struct {
	bridge.Source
	off *atomic.Bool
}

func (s switched) Checkpoint(ctx context.Context) ([]byte, error) {
	if s.off.Load() {
		return nil, errors.New("connection refused")
	}
	return s.Source.Checkpoint(ctx)
}

// A frozen disk finishes no write while it is set.
type frozen struct {
	disk.FS
	on *atomic.Bool
}

func (f frozen) WriteAt(name string, p []byte, off int64) error {
	for f.on.Load() {
		time.Sleep(time.Second)
	}
	return f.FS.WriteAt(name, p, off)
}

func TestHealthSaysThatTheDiskHangs(t *testing.T) {
	simulate(t, layout{peers: 6, blocks: 3}, func(t *testing.T, n *network) {
		var hangs atomic.Bool
		r := n.bridge(setup{FS: frozen{disktest.NewMem(), &hangs}})
		time.Sleep(10 * time.Second)
		hangs.Store(true)
		if err := n.archive.Mine(1); err != nil {
			t.Error(err)
		}
		time.Sleep(2 * time.Minute)
		if line, well := r.Status().Health(); well || !strings.HasPrefix(line, "disk_failing") {
			t.Errorf("on a hung disk: %s", line)
		}
		hangs.Store(false)
		time.Sleep(time.Minute)
		if s := r.Status(); s.State != bridge.UpToDate {
			t.Errorf("once it answers: %+v", s)
		}
	})
}

func TestHealthSaysWhyStoringHasStopped(t *testing.T) {
	var full, off atomic.Bool
	simulate(t, layout{peers: 6, blocks: 3, onOffer: func(context.Context, int) (transport.Response, bool) {
		return transport.Response{Body: []byte{statusFull}}, full.Load()
	}}, func(t *testing.T, n *network) {
		r := n.bridge(setup{Source: switched{n.archive, &off}, Version: "v1.2.3"})
		get := func(path string) *httptest.ResponseRecorder {
			w := httptest.NewRecorder()
			metrics.Handler(r.Status).ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
			return w
		}
		want := func(state bridge.State, after time.Duration, blocks int) {
			t.Helper()
			if err := n.archive.Mine(blocks); err != nil {
				t.Fatal(err)
			}
			time.Sleep(after)
			if w := get("/health"); !strings.HasPrefix(w.Body.String(), string(state)) || (w.Code == http.StatusOK) != (state == bridge.UpToDate) {
				t.Fatalf("want %s, got %d %s", state, w.Code, w.Body)
			}
		}
		want(bridge.UpToDate, 5*time.Second, 1)
		full.Store(true)
		want(bridge.NoRoom, 40*time.Second, 1)
		full.Store(false)
		want(bridge.UpToDate, 40*time.Second, 1)
		off.Store(true)
		want(bridge.NoSource, 40*time.Second, 1)
		off.Store(false)
		want(bridge.UpToDate, 5*time.Second, 1)
		want(bridge.Stale, 31*time.Minute, 0)
		n.stopPeer(4)
		n.stopPeer(5)
		want(bridge.NoPeers, time.Minute, 1)
		for _, line := range []string{`info{version="v1.2.3"} 1`, `state{state="no_peers"} 1`, "stored_blocks 8", "waiting_blocks 1"} {
			if text := get("/metrics").Body.String(); !strings.Contains(text, "\ntracewell_bridge_"+line+"\n") {
				t.Errorf("the metrics lack %s:\n%s", line, text)
			}
		}
	})
}

// Items keep getting their quorums, and each liveness check fails.
func TestHealthIsNeverWellWhileNoBlockIsStoredForAMinute(t *testing.T) {
	l := ignoringPings(layout{peers: 5, blocks: 2, blockScale: 0.03}, func(peer int) bool { return peer == 0 }, false)
	simulate(t, l, func(t *testing.T, n *network) {
		r := n.bridge(setup{})
		for range 60 {
			must(0, n.archive.Mine(1))
			time.Sleep(3 * time.Second)
			s := r.Status()
			if line, well := s.Health(); s.Stored > 0 || well && s.StoredAge > 60 {
				t.Fatalf("after %d s it has stored %d blocks, and says %q", s.StoredAge, s.Stored, line)
			}
		}
	})
}

// The line carries less than the chain makes, so some blocks are stored while ever more wait.
func TestHealthIsNeverWellWhileANewBlockHasWaitedForAMinute(t *testing.T) {
	model := thinUplink{netsim.Uniform{Path: netsim.Path{Delay: 10 * time.Millisecond}}, 1, netsim.Mbit / 3}
	simulate(t, layout{peers: item.Quorum, blocks: 1, blockScale: 0.3, model: model}, func(t *testing.T, n *network) {
		r, behind := n.bridge(setup{}), 0
		r.until(t, 1, time.Minute)
		for i := 0; i < 130 || behind == 0 && i < 900; i++ {
			must(0, n.archive.Mine(1))
			time.Sleep(time.Second)
			old := blockset.Of(blockset.Through(1, max(n.archive.Final(), 62)-62))
			if s := r.Status(); !r.Progress().Stored.Covers(old) {
				if line, well := s.Health(); well || s.WaitingAge < 60 {
					t.Fatalf("of blocks %v it has stored %v, and says %q after %d s", old, r.Progress().Stored, line, s.WaitingAge)
				} else if s.StoredAge < 60 {
					behind++
				}
			}
		}
		if behind == 0 {
			t.Error("it was never behind while it stored blocks")
		}
		n.sim.SetModel(model.Uniform)
		for began := time.Now(); r.Status().State != bridge.UpToDate || r.Status().WaitingAge > 0; {
			if time.Sleep(time.Second); time.Since(began) > 10*time.Minute {
				t.Fatalf("on a wide line: %+v", r.Status())
			}
		}
	})
}
