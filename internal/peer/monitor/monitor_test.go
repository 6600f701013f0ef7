package monitor_test

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"regexp"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/monitor"
	"github.com/larchain/tracewell/internal/replica/repair"
	"github.com/larchain/tracewell/internal/replica/repair/custody"
	"github.com/larchain/tracewell/internal/storage/store"
)

func get(m *monitor.Monitor, path string) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	m.Handler().ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
	return w
}

func TestAVolunteerIsToldWhatHappens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var (
			mu    sync.Mutex
			stats peer.Stats
			log   bytes.Buffer
		)
		stats.Contact.Addr, stats.Started = netip.MustParseAddrPort("127.0.0.1:7847"), time.Now()
		m := monitor.New(func() peer.Stats {
			mu.Lock()
			defer mu.Unlock()
			stats.Transport.Sent = 1000 * uint64(time.Since(stats.Started).Seconds())
			return stats
		}, slog.New(slog.NewTextHandler(&log, nil)))
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go m.Run(ctx)

		for _, step := range []struct {
			change        func()
			wait          time.Duration
			state         monitor.State
			health, ready int
			logged        string
		}{
			{func() {}, 20 * time.Minute, monitor.Joining, 200, 503, "WARN.*no other peer answers"},
			{func() { stats.Outside, stats.LogSize = stats.Contact.Addr, 10 }, 20 * time.Second, monitor.Joining, 200, 503, "INFO.*checking whether"},
			{func() { stats.Reach = wire.Unreachable }, time.Minute, monitor.Unreachable, 200, 503, "WARN.*cannot reach this peer.*UDP port 7847"},
			{func() {}, time.Hour, monitor.Unreachable, 200, 503, "WARN.*cannot reach this peer"},
			{func() { stats.Reach, stats.Outside = wire.Reachable, netip.MustParseAddrPort("[2001:db8::7]:7847") }, time.Minute, monitor.Joining, 200, 503, "WARN.*needs IPv4 too"},
			{func() { stats.Reach, stats.Neighbours = wire.Reachable, 3 }, 3 * time.Hour, monitor.Serving, 200, 200, "INFO.*serving"},
			{func() { stats.Twin = netip.MustParseAddrPort("192.0.2.1:7847") }, time.Minute, monitor.Duplicate, 200, 503, "WARN.*192.0.2.1:7847 has the same identity"},
			{func() { stats.Twin = netip.AddrPort{} }, time.Hour, monitor.Serving, 200, 200, "INFO.*serving"},
			{func() { stats.Store.Over = 5 }, time.Minute, monitor.Serving, 200, 200, "WARN.*more than --capacity"},
			{func() { stats.Store.Over = 4 }, time.Hour, monitor.Serving, 200, 200, "WARN.*more than --capacity.*bytes=4"},
			{func() { stats.Store.Over, stats.Store.SetAside = 0, 2 }, time.Minute, monitor.Serving, 200, 200, "WARN.*blocks are set aside"},
			{func() { stats.Store.Unread = 1 }, time.Minute, monitor.Serving, 200, 200, "WARN.*does not give some.*Also, some blocks"},
			{func() { stats.Store.ReadError = "permission denied" }, time.Minute, monitor.DiskFailing, 503, 503, "WARN.*cannot be read .permission denied"},
			{func() { stats.Store = store.Stats{} }, time.Hour, monitor.Serving, 200, 200, "INFO.*serving"},
			{func() { stats.Store.Awaited = "a.data" }, time.Minute, monitor.Serving, 200, 200, "WARN.*a.data is missing"},
			{func() { stats.Store.Awaited = "" }, time.Hour, monitor.Serving, 200, 200, "INFO.*serving"},
			{func() { stats.Store.Unaccounted = "roll.*" }, time.Minute, monitor.Serving, 200, 200, "WARN.*cannot tell what it has held.*--abandon"},
			{func() { stats.Store.Unaccounted = "" }, time.Hour, monitor.Serving, 200, 200, "INFO.*serving"},
			{func() { stats.LogFault = errors.New("no room") }, time.Minute, monitor.DiskFailing, 503, 503, "WARN.*history cannot be saved .no room"},
			{func() { stats.LogFault = nil }, time.Hour, monitor.Serving, 200, 200, "INFO.*serving"},
			{func() { stats.Reach = wire.Unreachable }, time.Minute, monitor.Unreachable, 200, 503, "WARN.*cannot reach this peer"},
			{func() { stats.Repair.Retiring = true }, time.Minute, monitor.Retiring, 200, 503, "INFO.*handing its data over"},
			{func() { stats.Repair.Obstacle = custody.Silence }, time.Minute, monitor.Retiring, 200, 503, "INFO.*waiting to retire.*a line may be down"},
			{func() { stats.Store.WriteError = "no space" }, time.Minute, monitor.DiskFailing, 503, 503, "WARN.*folder is failing .no space.*waiting to retire.*a line may be down"},
			{func() { stats.Store.WriteError = "the folder is gone" }, 50 * time.Minute, monitor.DiskFailing, 503, 503, ""},
		} {
			mu.Lock()
			step.change()
			mu.Unlock()
			time.Sleep(step.wait)
			synctest.Wait()
			state, health, ready := m.Status().State, get(m, "/health").Code, get(m, "/ready").Code
			if state != step.state || health != step.health || ready != step.ready {
				t.Errorf("state %s, health %d, ready %d; want %+v", state, health, ready, step)
			}
			if step.logged == "" && log.Len() > 0 || step.logged != "" && !regexp.MustCompile("^.*"+step.logged+".*\n$").Match(log.Bytes()) {
				t.Errorf("logged %q, want one line of %q", &log, step.logged)
			}
			log.Reset()
		}
		if traffic := m.Status().Traffic; len(traffic) != 120 || traffic[119] != (monitor.Sample{Sent: 1000}) {
			t.Errorf("traffic = %v, want ten minutes at 1000 bytes a second", traffic)
		}
	})
}

func TestAllIsNotWellWhileCopiesAreFew(t *testing.T) {
	for want, change := range map[string]func(*repair.Stats){
		"all is well":        func(r *repair.Stats) { r.Copies[1], r.Unchecked = 3, 3 },
		"fewer than 5 hosts": func(r *repair.Stats) { r.Copies[1], r.Unchecked, r.Scarce = 3, 2, 1 },
		"Keep it running":    func(r *repair.Stats) { r.Copies[8], r.Unchecked, r.Scarce = 3, 2, 1 },
		"no copy of some":    func(r *repair.Stats) { r.Copies[8], r.Lost.Blocks = 3, 1 },
		"of the index":       func(r *repair.Stats) { r.Lost.IndexItems = 1 },
		"header hashes":      func(r *repair.Stats) { r.Lost.Epochs = 1 },
		"lost locators":      func(r *repair.Stats) { r.OwesLocators = true },
	} {
		stats := peer.Stats{Reach: wire.Reachable, Neighbours: 3, LogSize: 10}
		change(&stats.Repair)
		w := get(monitor.New(func() peer.Stats { return stats }, slog.Default()), "/health")
		if w.Code != http.StatusOK || !strings.Contains(w.Body.String(), want) {
			t.Errorf("/health gives %d, %q; want %q", w.Code, w.Body, want)
		}
	}
}

func TestAllIsNotWellWithAPeerThatDoesNotCount(t *testing.T) {
	addr := netip.MustParseAddrPort("192.0.2.1:7847")
	for want, stats := range map[string]peer.Stats{
		"serving: this peer is given no data until it has a key that fits its address, 192.0.2.1": {Unanchored: true, Outside: addr},
		"serving: this peer is given no data, since the peer at 192.0.2.1:7847":                   {Rival: addr},
	} {
		stats.Reach, stats.Neighbours, stats.LogSize = wire.Reachable, 3, 10
		w := get(monitor.New(func() peer.Stats { return stats }, slog.Default()), "/health")
		if w.Code != http.StatusOK || !strings.HasPrefix(w.Body.String(), want) {
			t.Errorf("/health gives %d, %q; want %q", w.Code, w.Body, want)
		}
	}
}

func TestHTTP(t *testing.T) {
	var stats peer.Stats
	stats.Contact.ID, stats.Store.Capacity, stats.Transport.Sent, stats.Repair.Copies[7] = 0xab, 5e9, 12, 3
	m := monitor.New(func() peer.Stats { return stats }, slog.Default())
	m.Version = "v7"

	metrics := get(m, "/metrics").Body.String()
	family := `# HELP \w+ [^\n\\]+\n# TYPE \w+ (gauge|counter)\n(\w+(\{\w+="\w+"\})? \d+\n)+`
	if !regexp.MustCompile(`^(` + family + `)+$`).MatchString(metrics) {
		t.Errorf("the metrics are not in the text format:\n%s", metrics)
	}
	for _, want := range []string{
		"tracewell_capacity_bytes 5000000000", "# TYPE tracewell_sent_bytes_total counter\ntracewell_sent_bytes_total 12",
		`tracewell_info{version="v7"} 1`, `tracewell_shard_copies{copies="7"} 3`, `tracewell_state{state="joining"} 1`, `tracewell_state{state="serving"} 0`,
	} {
		if !strings.Contains(metrics, "\n"+want+"\n") {
			t.Errorf("the metrics lack %q", want)
		}
	}
	for path, want := range map[string]string{"/": "text/html", "/dashboard.js": "javascript", "/dashboard.css": "text/css"} {
		if w := get(m, path); w.Code != http.StatusOK || !strings.Contains(w.Header().Get("Content-Type"), want) {
			t.Errorf("%s: %d, %v", path, w.Code, w.Header())
		}
	}

	server := httptest.NewServer(m.Handler())
	defer server.Close()
	if status, err := monitor.Fetch(t.Context(), server.URL); err != nil || status.ID != 0xab || status.Capacity != 5e9 {
		t.Errorf("Fetch = %+v, %v", status, err)
	}
}

func TestAFaultThatComesAndGoesDoesNotFloodTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log bytes.Buffer
		m := monitor.New(func() (stats peer.Stats) {
			if time.Now().Unix()/5%2 == 0 {
				stats.Store.WriteError = "input/output error"
			}
			return stats
		}, slog.New(slog.NewTextHandler(&log, nil)))
		ctx, stop := context.WithTimeout(t.Context(), time.Hour)
		defer stop()
		m.Run(ctx)
		if lines := strings.Count(log.String(), "\n"); lines > 20 || !strings.Contains(log.String(), "input/output error") {
			t.Errorf("%d lines were logged in an hour", lines)
		}
	})
}
