package drills

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"time"

	"github.com/larchain/tracewell/test/system/drive"
	"github.com/larchain/tracewell/test/system/machine"
	"github.com/larchain/tracewell/test/system/plan"
	"github.com/larchain/tracewell/test/system/record"
)

// Flood has greedy hosts read every block at once from peers with slow uplinks, while ordinary clients ask.
// The greedy ones are then paused amid their transfers, and at last go on.
func Flood(ctx context.Context, c drive.Setup) error {
	const blocks, peers, greedy, calm = 400, 16, 24, 10 * time.Second
	n, err := create(ctx, c, blocks, peers, plan.Junk, "stall", "sly")
	if err != nil {
		return err
	}
	if err := errors.Join(n.load(ctx, 1, blocks), n.endPeers((*machine.Process).Stop)); err != nil {
		return err
	}
	for _, p := range n.peers {
		p.flags = "--upload-limit 8Mbit/s"
	}
	if err := errors.Join(n.startPeers(ctx, 0), n.awaitPeers(ctx, "serving")); err != nil {
		return err
	}
	stop, err := n.offerLoad(ctx)
	if err != nil {
		return err
	}
	defer stop()
	drive.Sleep(ctx, calm)

	from := time.Now()
	var readers []*machine.Process
	for i := range greedy {
		host, err := n.clientHost(i)
		if err != nil {
			return err
		}
		reader, err := host.start("greedy", "trace --root root.json --state greedy-%d --out greedy-%[1]d.jsonl --tracer noopTracer --parallel 256 1..%d", i, blocks)
		if err != nil {
			return err
		}
		readers = append(readers, reader)
	}
	signal := func(s syscall.Signal) (reached int) {
		for _, reader := range readers {
			if reader.Signal(s) == nil {
				reached++
			}
		}
		return reached
	}
	drive.Sleep(ctx, 2*calm)
	paused := signal(syscall.SIGSTOP)
	n.expect("all greedy readers are paused amid their transfers", paused == greedy, paused)
	n.overloaded(from)
	drive.Sleep(ctx, calm) // Readers that have stopped must keep nobody out.

	from = time.Now()
	signal(syscall.SIGCONT)
	drive.Sleep(ctx, calm)
	signal(syscall.SIGKILL)
	n.overloaded(from)
	drive.Sleep(ctx, calm)
	stop()

	n.checkMemory()
	log, err := os.ReadFile(filepath.Join(n.Out, "greedy.log"))
	n.expect("a greedy reader is refused only as unavailable", !untrue.Match(log), string(untrue.Find(log)))
	n.checkBans()
	return err
}

// overloaded records an overload that ends now.
func (n *network) overloaded(from time.Time) {
	const drain, remembered = 400 * time.Millisecond, time.Second // a peer's longest queue, and a client's memory of one
	n.Log.Add(record.Event{From: from, To: time.Now().Add(drain + remembered), Fault: &plan.Fault{Kind: plan.Overload}})
}

func (n *network) checkMemory() {
	for _, p := range n.peers {
		resident := machine.PeakResident(p.process.PID())
		n.expect("a peer lives, in under 60 MB", p.behaviour != plan.Honest || resident > 0 && resident < 60e6, fmt.Sprint(resident, " for ", p.name))
	}
}

var untrue = regexp.MustCompile(`(refused: (not_found|too_recent|invalid_proof)|panic:).*`)
