package drills

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/larchain/tracewell/test/system/drive"
	"github.com/larchain/tracewell/test/system/machine"
	"github.com/larchain/tracewell/test/system/record"
)

// The memory that each program may take, whatever the blocks.
const peerMemory, bridgeMemory, gatewayMemory = 128e6, 500e6, 512e6

// Extremes stores each extreme block on five peers, and kills four. Eight new peers copy everything from the
// last, which then retires. A gateway traces the blocks, and calls what they called.
func Extremes(ctx context.Context, c drive.Setup) error {
	const first, later = 5, 8
	n := design(c, 1, first+later)
	n.peers = slices.Clone(n.designed[:first])
	if err := n.launch(ctx); err != nil {
		return err
	}
	last, err := n.mineExtremes(ctx)
	if err != nil {
		return err
	}
	bridge, err := n.startBridgeOfManyCores(last)
	if err != nil {
		return err
	}
	go bridge.WatchMemory()
	n.within(ctx, "stored", time.Now(), exited(ctx, bridge))
	n.expectMemory("a bridge", bridgeMemory, bridge)
	n.expectMemory("a peer that stores", peerMemory, processes(n.peers)...)

	items, survivor := slices.Collect(maps.Keys(n.holders(everyShard))), n.peers[0]
	if err := errors.Join(n.kill(n.peers[1:]), n.join(n.designed[first:])); err != nil {
		return err
	}
	n.within(ctx, "repaired", time.Now(), func() error { return shortfall(items, n.holders(everyShard), 8) })
	n.expectMemory("the last holder", peerMemory, survivor.process)
	n.expectMemory("a peer that repairs", peerMemory, processes(n.peers[1:])...)

	go survivor.process.WatchMemory()
	retire, err := n.start("retire", "retire --data %s", survivor.name)
	if err != nil {
		return err
	}
	n.peers = n.peers[1:]
	n.within(ctx, "retired", time.Now(), exited(ctx, retire))
	n.Log.Probe("8 others have all that the retired peer had", shortfall(items, n.holders(everyShard), 8))
	n.expectMemory("a peer that retires", peerMemory, survivor.process)

	const timeout, node = 50 * time.Second, drive.Node("http://127.0.0.1:8601")
	gateway, err := n.start("gateway", "gateway --root root.json --state gateway --listen 127.0.0.1:8601 --timeout %v", timeout)
	if err != nil {
		return err
	}
	drive.Sleep(ctx, 2*time.Second)
	ask := n.recorded("gateway", timeout+time.Second, func(ctx context.Context, q question) record.Outcome { return node.Ask(ctx, q.call) })
	for _, q := range n.stored {
		ask(ctx, q)
	}
	n.expectMemory("a gateway", gatewayMemory, gateway)
	n.expectMemory("a peer that answers", peerMemory, processes(n.peers)...)
	return ctx.Err()
}

// startBridgeOfManyCores starts one that reads as far ahead as on a large machine.
func (n *network) startBridgeOfManyCores(last uint64) (*machine.Process, error) {
	argv := fmt.Sprintf("bridge --root root.json --data bridge --listen 127.0.0.1:%d --source %s --to %d", machine.BridgePort, archive, last)
	return n.Program.User.Start(filepath.Join(n.Out, "bridge.log"), append([]string{"env", "GOMAXPROCS=16", n.Program.Path}, strings.Fields(argv)...)...)
}

// mineExtremes makes the blocks final, learns the archive's answers about them, and returns the last one's number.
func (n *network) mineExtremes(ctx context.Context) (uint64, error) {
	const inARow = 16 // of the largest, which then meet in a bridge and in a peer
	m := n.newMiner(ctx)
	for _, e := range extremes(m) {
		mined := m.fill(e.most, e.block)
		for i := 1; i < inARow && e.name == "code"; i++ {
			mined = m.fill(e.most, e.block)
		}
		number := m.tip()
		at := drive.Hex(number)
		var block struct {
			GasUsed      string
			Transactions []string
		}
		if m.do(&block, "eth_getBlockByNumber", at, false); m.err != nil {
			return 0, fmt.Errorf("mining the most %s: %w", e.name, m.err)
		}
		hash := block.Transactions[len(block.Transactions)-1]
		var receipt struct{ Status string }
		m.do(&receipt, "eth_getTransactionReceipt", hash)
		n.expect("an extreme transaction runs to its end", receipt.Status == "0x1", e.name)
		fmt.Printf("block %d has the most %s\n", number, e.name)
		for _, call := range []drive.Call{
			drive.NewCall("debug_traceBlockByNumber", at, drive.Tracer("4byteTracer")),
			drive.NewCall("debug_traceTransaction", hash, drive.Tracer("callTracer")),
			drive.NewCall("debug_traceTransaction", hash, drive.Tracer("prestateTracer")),
			drive.NewCall("eth_getTransactionReceipt", hash),
			drive.NewCall("eth_getTransactionCount", m.sender, at),
			drive.NewCall("eth_call", mined[len(mined)-1], at),
		} {
			if err := n.add(ctx, question{call: call, block: number}); err != nil {
				return 0, err
			}
		}
	}
	return m.finalise()
}

func processes(peers []*peer) []*machine.Process {
	return times(len(peers), func(i int) *machine.Process { return peers[i].process })
}

// expectMemory prints the most memory that each of some processes has had so far, and holds it to a limit.
func (n *network) expectMemory(who string, limit int64, all ...*machine.Process) {
	peaks := times(len(all), func(i int) int64 { return all[i].PeakResident() })
	fmt.Println(time.Now().Format(time.TimeOnly), who, "has taken, in MB:", times(len(peaks), func(i int) int64 { return peaks[i] / 1e6 }))
	n.expect(fmt.Sprintf("%s stays under %d MB", who, limit/1e6), slices.Min(peaks) > 0 && slices.Max(peaks) < limit, peaks)
}
