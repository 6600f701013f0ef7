package plan_test

import (
	"net/netip"
	"testing"

	"github.com/larchain/tracewell/internal/lab/plan"
	"github.com/larchain/tracewell/internal/lab/workload"
)

func churning() *workload.Workload {
	w := &workload.Workload{Scenario: workload.DefaultScenario()}
	w.Blocks, w.Peers, w.PeersPerHost, w.ChurnPerHour = 1000, 42, 3, 2
	for client := range 30 {
		w.Requests = append(w.Requests, workload.Request{AtMS: float64(client) * 100_000, Client: client, Block: 1})
	}
	return w
}

func TestSpreadGivesEveryoneASocketOfTheirOwn(t *testing.T) {
	const machines = 7
	p := plan.Make(churning())
	s, err := p.Spread(machines)
	if err != nil {
		t.Fatal(err)
	}
	var everyone []netip.AddrPort
	for _, peer := range p.Cast {
		everyone = append(everyone, peer.Addr)
	}
	for _, r := range p.Requests {
		everyone = append(everyone, plan.ClientAddr(r.Client))
	}
	next := uint64(1)
	for machine := range machines {
		everyone = append(everyone, plan.RangeBridgeAddr(machine), plan.BackupAddr(plan.RangeBridgeAddr(machine)), plan.BackupAddr(plan.CheckerAddr(machine)), plan.ProbeAddr(machine))
		from, to := s.Range(machine)
		if from != next || to < from {
			t.Errorf("machine %d has blocks %d to %d, after %d", machine, from, to, next-1)
		}
		next = to + 1
	}
	if next != p.Blocks+1 {
		t.Errorf("the ranges end at block %d", next-1)
	}
	for _, addr := range everyone {
		machine, socket, ok := s.Locate(addr)
		if back, _ := s.Address(machine, socket); !ok || back != addr || socket >= s.Sockets() {
			t.Errorf("%v is at socket %d of machine %d (%v), which is %v", addr, socket, machine, ok, back)
		}
	}
	for _, addr := range []netip.AddrPort{
		plan.DeadAddr(3), plan.BridgeAddr(), plan.ClientAddr(1000), plan.ProbeAddr(machines),
		netip.AddrPortFrom(p.Cast[0].Addr.Addr(), 4), netip.MustParseAddrPort("192.0.2.1:1"), netip.MustParseAddrPort("[2001:db8::a01:0]:1"),
	} {
		if machine, socket, ok := s.Locate(addr); ok {
			t.Errorf("%v, which is nobody's, is at socket %d of machine %d", addr, socket, machine)
		}
	}
}

func TestChurnKeepsMachinesEvenlyLoaded(t *testing.T) {
	p := plan.Make(churning())
	s, err := p.Spread(7)
	if err != nil {
		t.Fatal(err)
	}
	if len(p.Steps) == 0 {
		t.Fatal("there is no churn")
	}
	change := map[int]int{}
	for _, step := range p.Steps {
		change[s.Homes[p.Cast[step.Peers[0]].Host]] += map[workload.Action]int{plan.Leave: -1, workload.Join: +1}[step.Do]
	}
	for machine, hosts := range change {
		if hosts != 0 {
			t.Errorf("machine %d has gained %d hosts", machine, hosts)
		}
	}
}

func TestSpreadRefusesWhatNeedsOneMachine(t *testing.T) {
	growing, aimed := churning(), churning()
	growing.BlockIntervalMS = 1000
	aimed.Events = []workload.Event{{Do: workload.KillHolders, Block: 1}}
	for _, w := range []*workload.Workload{growing, aimed} {
		if _, err := plan.Make(w).Spread(2); err == nil {
			t.Errorf("%+v was spread", w.Scenario)
		}
	}
}
