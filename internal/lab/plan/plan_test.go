package plan

import (
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/workload"
)

// lasting returns a workload of 400 peers on 100 hosts, and 50 clients.
func lasting(t *testing.T, d time.Duration, fields string) *workload.Workload {
	t.Helper()
	s, err := workload.ParseScenario([]byte(`{"seed": 3, "blocks": 9, "peers": 400, "peers_per_host": 4, ` + fields + `}`))
	if err != nil {
		t.Fatal(err)
	}
	w := &workload.Workload{Scenario: s}
	for c := range 50 {
		w.Requests = append(w.Requests, workload.Request{AtMS: float64(d.Milliseconds()), Client: c})
	}
	return w
}

func TestChurnKeepsTheNetworksSize(t *testing.T) {
	w := lasting(t, 20*time.Hour, `"churn_per_hour": 0.5, "dishonest": {"junk": 0.2}`)
	p := Make(w)
	if !reflect.DeepEqual(p, Make(w)) {
		t.Error("one workload gave two plans")
	}
	running, left := map[int]bool{}, 0
	for i := range w.Peers {
		running[i] = true
	}
	for _, s := range p.Steps {
		for _, i := range s.Peers {
			if running[i] != (s.Do == Leave) {
				t.Fatalf("%s of peer %d at %v, which is running: %v", s.Do, i, s.At, running[i])
			}
			if running[i] = true; s.Do == Leave {
				delete(running, i)
				left++
			}
		}
	}
	if len(running) != w.Peers || left < 3600 || left > 4400 {
		t.Errorf("%d peers left and %d run, want about 4000 and 400", left, len(running))
	}
	junk := len(slices.DeleteFunc(slices.Clone(p.Cast), func(p Peer) bool { return p.Behaviour != workload.Junk }))
	if share := float64(junk) / float64(len(p.Cast)); share < 0.18 || share > 0.22 {
		t.Errorf("%.3f of all peers send junk, want 0.2", share)
	}
}

func TestFaultsPickRunningHostsAndAreUndone(t *testing.T) {
	p := Make(lasting(t, time.Minute, `"events": [
		{"at_s": 1, "do": "kill", "share": 0.5, "for_s": 10}, {"at_s": 2, "do": "pause", "share": 1, "for_s": 1}]`))
	var order []workload.Action
	for _, s := range p.Steps {
		order = append(order, s.Do)
	}
	if want := []workload.Action{workload.Kill, workload.Pause, Resume, Restart}; !slices.Equal(order, want) {
		t.Fatalf("steps are %v, want %v", order, want)
	}
	touched := slices.Concat(p.Steps[0].Peers, p.Steps[1].Peers)
	if slices.Sort(touched); len(p.Steps[0].Peers) != 200 || len(touched) != 400 || len(slices.Compact(touched)) != 400 {
		t.Errorf("killed %v, and paused %v", p.Steps[0].Peers, p.Steps[1].Peers)
	}
}

func TestPartitionsTakeTheirClients(t *testing.T) {
	p := Make(lasting(t, time.Minute, `"events": [
		{"at_s": 1, "do": "partition", "share": 0.2, "for_s": 10}, {"at_s": 2, "do": "partition", "region": "asia", "for_s": 1}]`))
	var clients int
	for _, addr := range p.Steps[0].Inside {
		if IsClient(netip.AddrPortFrom(addr, 1)) {
			clients++
		}
	}
	if hosts := len(p.Steps[0].Inside) - clients; hosts != 20 || clients != 10 {
		t.Errorf("%d hosts and %d clients are inside, want 20 and 10", hosts, clients)
	}
	for _, addr := range []netip.AddrPort{p.Cast[0].Addr, p.Cast[40].Addr, ClientAddr(1), ClientAddr(2), ClientAddr(3), ClientAddr(4)} {
		region := netsim.WAN{Seed: p.Seed}.SiteOf(addr).Region
		if inside := slices.Contains(p.Steps[1].Inside, addr.Addr()); inside != (region == netsim.Asia) {
			t.Errorf("%v is in %v, and inside: %v", addr, region, inside)
		}
	}
}
