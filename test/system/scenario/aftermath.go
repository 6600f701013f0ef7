package scenario

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/bits"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/test/system/drive"
	"github.com/larchain/tracewell/test/system/folder"
	"github.com/larchain/tracewell/test/system/machine"
	"github.com/larchain/tracewell/test/system/plan"
	"github.com/larchain/tracewell/test/system/record"
)

// sweep has a new client trace this host's share of the stored blocks: whole, and by a transaction's hash.
func (v *volunteer) sweep(ctx context.Context) error {
	n, err := v.board.reach(ctx, back, func(n notice) bool { return n.Back })
	if err != nil {
		return err
	}
	var root struct{ Pin struct{ Size uint64 } }
	if err := errors.Join(json.Unmarshal(n.Root, &root), os.WriteFile(v.path(pinOnly), drive.PinOnly(n.Root), 0o644), v.startGateway(ctx, "sweep")); err != nil {
		return err
	}
	defer v.stopGateway()
	var g errgroup.Group
	g.SetLimit(2)
	for i := v.Index - 1; i < len(n.Stored); i += len(v.Plan.Peers) {
		g.Go(func() error {
			block, err := v.archive.Block(ctx, n.Stored[i])
			if err != nil {
				return err
			}
			hashed := byHash(n.Stored[i], block, v.rand(), "callTracer")
			for _, q := range []question{hashed, wholeBlock(n.Stored[i])} {
				q.stored, q.sweep = true, true
				// Each refusal counts against the network. The further tries tell a lost block from a missed one.
				for try := 0; try < 3 && v.ask(ctx, q).Digest == ""; try++ {
					drive.Sleep(ctx, time.Second)
				}
			}
			if hashed.block < root.Pin.Size {
				v.log.ProbeBlock("a stored locator is kept", hashed.block, v.traceWithNoIndex(ctx, hashed))
			}
			return nil
		})
	}
	return g.Wait()
}

const pinOnly = "pin-only.json"

// traceWithNoIndex fails if a locator is lost, which the index would hide. The block must be within the pin.
func (v *volunteer) traceWithNoIndex(ctx context.Context, q question) error {
	var r drive.Result
	for range 3 {
		if r = v.Program.Run(ctx, append([]string{"trace", "--json", "--root", v.path(pinOnly), "--state", v.state("pin-only")}, q.args...)...); r.Code == 0 {
			return nil
		}
		drive.Sleep(ctx, time.Second)
	}
	return fmt.Errorf("block %d: %v", q.block, r)
}

// refillLiar gives a junk peer that has no bundle the data of an honest peer that is gone for good. The network may give a liar
// nothing, and with nothing it tells no lie. A spoilt batch may begin with true items, which could mend a loss, so this
// waits until the copies have been counted. Junk peers run only where all hosts share a machine.
func (v *volunteer) refillLiar(ctx context.Context) error {
	if v.role.Behaviour != plan.Junk || len(v.candidates()) > 0 {
		return nil
	}
	if _, err := v.board.reach(ctx, back, func(n notice) bool { return n.Repaired }); err != nil {
		return err
	}
	var fullest string
	for i, peer := range v.Plan.Peers {
		if data := v.dataOf(i); peer.Culled && (fullest == "" || folder.ItemBytes(data) > folder.ItemBytes(fullest)) {
			fullest = data
		}
	}
	return errors.Join(v.crash(plan.Replace), os.CopyFS(v.data(), os.DirFS(fullest)), os.Remove(filepath.Join(v.data(), "identity")),
		v.startPeer(), v.awaitServing(ctx))
}

// examinePeer cuts this host's clients off from all peers but its own, which must then speak for itself.
func (v *volunteer) examinePeer(ctx context.Context) error {
	root := drive.BootstrapFrom(v.board.read().Root, v.peerAddr(v.Index).String())
	if err := os.WriteFile(v.root(), root, 0o644); err != nil {
		return err
	}
	heal, err := v.Program.User.CutClients(v.across([]int{v.Index}))
	if err != nil {
		return err
	}
	switch {
	case v.role.Survives():
		err = v.countCopies(ctx)
	case v.role.Behaviour == plan.Junk:
		err = v.catchLiar(ctx, v.candidates())
	case v.role.Behaviour == plan.Forge:
		err = v.catchLiar(ctx, v.forge("bundles"))
	}
	return errors.Join(err, heal())
}

// candidates lists the stored blocks whose shards have a file in the peer's folder.
func (v *volunteer) candidates() []uint64 {
	return slices.DeleteFunc(slices.Clone(v.board.read().Stored), func(block uint64) bool {
		shard := bits.Reverse64(block) >> (64 - v.Settings.ShardBits(fewBits))
		files, _ := filepath.Glob(filepath.Join(v.data(), fmt.Sprintf("bundles-%06x.*.data", shard)))
		return len(files) == 0
	})
}

// countCopies finds the blocks that the peer can prove, and goes on while repair brings more.
func (v *volunteer) countCopies(ctx context.Context) error {
	if err := v.startGateway(ctx, "alone"); err != nil {
		return err
	}
	defer v.stopGateway()
	var held sync.Map
	for !v.board.read().Repaired && drive.Sleep(ctx, time.Second) {
		var g errgroup.Group
		g.SetLimit(max(8, len(v.board.read().Stored)/64)) // A block that the peer lacks takes the whole timeout.
		for _, block := range v.candidates() {
			if _, found := held.Load(block); found || v.board.read().Repaired {
				continue
			}
			g.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
				defer cancel()
				// Receipts take a replay of the whole bundle.
				if v.gatewayNode().Ask(ctx, drive.NewCall("eth_getBlockReceipts", drive.Hex(block))).Digest != "" {
					held.Store(block, true)
					v.log.Add(record.Event{Held: &record.Held{Blocks: []uint64{block}}})
					v.board.tell(func(r *report) { r.Held = append(r.Held, block) })
				}
				return nil
			})
		}
		_ = g.Wait()
	}
	return ctx.Err()
}

// catchLiar has new clients read from the lying peer, and then run again on the same state.
func (v *volunteer) catchLiar(ctx context.Context, blocks []uint64) error {
	for i, block := range blocks[:min(len(blocks), 4)] {
		state := fmt.Sprint("liar-", i)
		liar := record.Liar{Outcome: v.trace(ctx, wholeBlock(block), state, 2*time.Second)}
		liar.Banned = slices.Contains(v.banned(state), v.Index)
		// The second run lasts long enough for an appeal, which the liar must lose.
		sent, err := machine.CountAsks(netip.AddrPortFrom(v.Addrs[v.Index], 0), v.Addrs[v.Index:v.Index+1], func() { v.trace(ctx, wholeBlock(block), state, 2*time.Second) })
		if err != nil {
			return err
		}
		liar.AskedAgain, liar.Pinged = sent.Other, sent.Pings
		v.log.Add(record.Event{Liar: &liar})
	}
	return nil
}
