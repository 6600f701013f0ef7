package merge

import (
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/lab/report"
)

// A Usage is how some machines spent some time.
type Usage struct {
	// These percentages of the cores' time add up to 100. Lab is the process with the bridge and the clients. System is the rest of
	// the busy time: the kernel's threads, and other programs, such as tunnels. Disk is idle time in which a task waited for the disk.
	Peers  report.Figure `json:"peers_percent"`
	Lab    report.Figure `json:"lab_percent"`
	System report.Figure `json:"system_percent"`
	Stolen report.Figure `json:"stolen_percent"`
	Disk   report.Figure `json:"disk_percent"`
	Idle   report.Figure `json:"idle_percent"`
	// These are the percentages of the time in which some task was held up for a core, the disk, or memory.
	CPUQueue    report.Figure `json:"cpu_queue_percent"`
	DiskQueue   report.Figure `json:"disk_queue_percent"`
	MemoryQueue report.Figure `json:"memory_queue_percent"`
	// These are what one machine sent to the others in a second.
	SentMbit    report.Figure `json:"sent_mbit"`
	SentPackets report.Figure `json:"sent_packets"`
	// Speed is as in a [record.Gauge].
	Speed report.Figure `json:"speed"`
}

// A tally sums up gauges, and the pulses' time of peers.
type tally struct {
	span, busy, idle, disk, stolen, own, peers report.Figure
	cpuQueue, diskQueue, memoryQueue           report.Figure
	sentKB, sentPackets, speed                 report.Figure
}

// add counts what a machine used between two times. Use is taken to be even within a gauge's span.
func (t *tally) add(r *Record, from, to record.MS) *tally {
	within := func(end record.MS, span int64) report.Figure {
		return report.Figure(max(0, min(end, to)-max(end-record.MS(span), from))) / report.Figure(max(span, 1))
	}
	for _, e := range r.Entries {
		if p := e.Pulse; p != nil {
			t.peers += within(e.At, p.Span) * report.Figure(p.PeersCPU)
		} else if g := e.Gauge; g != nil {
			share := within(e.At, g.Span)
			for sum, used := range map[*report.Figure]int64{
				&t.span: g.Span, &t.busy: g.Busy, &t.idle: g.Idle, &t.disk: g.Disk, &t.stolen: g.Stolen, &t.own: g.Own,
				&t.cpuQueue: g.CPUQueue, &t.diskQueue: g.DiskQueue, &t.memoryQueue: g.MemoryQueue,
				&t.sentKB: g.SentKB, &t.sentPackets: g.SentPackets, &t.speed: g.Speed * g.Span,
			} {
				*sum += share * report.Figure(used)
			}
		}
	}
	return t
}

// percent is a hundredth of the cores' time.
func (t *tally) percent() report.Figure { return (t.busy + t.idle + t.disk + t.stolen) / 100 }

func (t *tally) usage() Usage {
	percent := t.percent()
	return Usage{
		Peers: t.peers / percent, Lab: t.own / percent, System: (t.busy - t.peers - t.own) / percent,
		Stolen: t.stolen / percent, Disk: t.disk / percent, Idle: t.idle / percent,
		CPUQueue: 100 * t.cpuQueue / t.span, DiskQueue: 100 * t.diskQueue / t.span, MemoryQueue: 100 * t.memoryQueue / t.span,
		SentMbit: 8 * t.sentKB / t.span, SentPackets: 1000 * t.sentPackets / t.span, Speed: t.speed / t.span,
	}
}

// pace is the computing that the machine can give to the run: its speed, in the time that its host and its system leave.
func (u Usage) pace() report.Figure { return u.Speed * (100 - u.Stolen - u.System) / 100 }
