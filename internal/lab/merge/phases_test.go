package merge

import (
	"math"
	"testing"

	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/lab/report"
)

// loader is a machine whose bridge runs from zero for some seconds, as the gauge says, and which is then idle until 200 s.
func loader(index, seconds int, each record.Gauge) *Record {
	r := &Record{Machine: record.Machine{Index: index}}
	r.Entries = []record.Entry{{Milestone: new(record.Publishing)}}
	for s := 10; s <= 200; s += 10 {
		at, g, peers := record.MS(1000*s), each, int64(4000)
		if s > seconds {
			g, peers = record.Gauge{Idle: 10_000, Speed: each.Speed}, 0
		}
		g.Span = 10_000
		r.Entries = append(r.Entries, record.Entry{At: at, Gauge: &g}, record.Entry{At: at, Pulse: &record.Pulse{Span: 10_000, PeersCPU: peers}})
		if s == seconds {
			r.Entries = append(r.Entries, record.Entry{At: at, Milestone: new(record.Published)})
		}
	}
	return r
}

func bridgesPhase(t *testing.T, records []*Record) Phase {
	t.Helper()
	for _, p := range phases(Input{Records: records}, nil) {
		if p.Name == "load, until the bridge ends" {
			return p
		}
	}
	t.Fatal("the load has no phase")
	return Phase{}
}

func TestPhaseNamesWhyTheLastWereLast(t *testing.T) {
	usual := record.Gauge{Busy: 9000, Own: 3000, Stolen: 1000, Speed: 100, SentKB: 12_500}
	var records []*Record
	for i := range 36 {
		records = append(records, loader(i, 50+i/20*50, usual))
	}
	slow, idle, disk := usual, usual, usual
	slow.Speed = 50
	idle.Busy, idle.Idle, idle.Own = 5000, 4000, 0
	disk.Busy, disk.Disk, disk.Own = 5000, 4000, 0
	records = append(records, loader(36, 150, usual), loader(37, 160, disk), loader(38, 170, idle), loader(39, 180, slow))

	p := bridgesPhase(t, records)
	if p.HalfS != 50 || p.MostS != 100 || p.LastS != 180 || p.Machines != 40 || p.Unfinished != 0 {
		t.Errorf("half, 90%% and all of %d ended at %v, %v and %v s", p.Machines, p.HalfS, p.MostS, p.LastS)
	}
	// Half of the machines had finished for half of the time.
	u := p.Usage
	for name, pair := range map[string][2]report.Figure{
		"peers": {u.Peers, 30}, "stolen": {u.Stolen, 7.5}, "disk": {u.Disk, 1}, "idle": {u.Idle, 26}, "finished": {p.IdleFinished, 25},
		"all": {u.Peers + u.Lab + u.System + u.Stolen + u.Disk + u.Idle, 100}, "sent": {u.SentMbit, 7.5},
	} {
		if math.Abs(float64(pair[0]-pair[1])) > 1e-9 {
			t.Errorf("%s is %v, want %v", name, pair[0], pair[1])
		}
	}
	for i, want := range []Cause{Slower, Waiting, SlowDisk, Busy} {
		if s := p.Last[i]; s.Machine != 39-i || s.Cause != want {
			t.Errorf("straggler %d is machine %d (%s), want %d (%s)", i, s.Machine, s.Cause, 39-i, want)
		}
	}
}

func TestUnfinishedPhaseHasNoEnd(t *testing.T) {
	busy := record.Gauge{Busy: 10_000, Speed: 100}
	p := bridgesPhase(t, []*Record{loader(0, 50, busy), loader(1, 60, busy), loader(2, 999, busy)})
	if p.HalfS != 60 || !math.IsInf(float64(p.LastS), 1) || p.Unfinished != 1 || p.Last[0].Machine != 2 || !(p.Usage.Peers > 0) {
		t.Errorf("with a machine that never finished: %+v", p)
	}
}
