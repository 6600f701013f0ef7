package disks

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/test/system/drive"
	"github.com/larchain/tracewell/test/system/folder"
	"github.com/larchain/tracewell/test/system/record"
)

const gateway = drive.Node("http://127.0.0.1:8545")

// blackout takes every peer's power, stops the bridge, and examines the peers one by one. It leaves them stopped.
func (n *network) blackout(ctx context.Context) error {
	var g errgroup.Group
	for _, p := range n.peers {
		g.Go(func() error {
			n.Log.Probe("a peer keeps running", p.process.Kill())
			return p.disk.CutPower()
		})
	}
	if err := g.Wait(); err != nil {
		return err
	}
	drive.Sleep(ctx, time.Second) // for the bridge to write the last receipts down
	n.Log.Probe("the bridge keeps running", n.bridge.Kill())
	for _, p := range n.peers {
		if err := n.examine(ctx, p); err != nil {
			return err
		}
	}
	return nil
}

// examine starts one peer, and has a new gateway read from it what it has signed for.
func (n *network) examine(ctx context.Context, p *peer) error {
	calls, err := n.signed(ctx, p)
	if err != nil {
		return err
	}
	recovery := record.Recovery{ReusedLap: folder.InReusedLap(p.data()), Asked: len(calls)}
	root, err := os.ReadFile("root.json")
	if err := errors.Join(err, os.WriteFile("alone.json", drive.PinOnly(drive.BootstrapFrom(root, p.addr)), 0o644), os.RemoveAll("state"), n.startPeer(p)); err != nil {
		return err
	}
	client, err := n.start("gateway", "gateway --root alone.json --state state")
	if err != nil {
		return err
	}
	if err := errors.Join(p.awaitStatus(ctx, "/status", http.StatusOK),
		drive.Await(ctx, timeout, func() error { return gateway.Do(ctx, drive.NewCall("eth_chainId"), new(any)) })); err != nil {
		return err
	}
	if err := askAll(ctx, calls); err != nil {
		recovery.Missing = fmt.Sprintf("%s: %v", p.addr, err)
	}
	n.Log.Add(record.Event{Recovery: &recovery})
	n.Log.Probe("a gateway exits with 0 when told to stop", client.Stop())
	n.Log.Probe("a peer exits with 0 when told to stop", p.process.Stop())
	return ctx.Err()
}

// askAll stops at the first call that the gateway does not answer.
func askAll(ctx context.Context, calls []drive.Call) error {
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(8)
	for _, call := range calls {
		g.Go(func() error {
			if got := gateway.Ask(ctx, call); got.Digest == "" {
				return fmt.Errorf("%s gave %s%s", call, got.Message, got.Malformed)
			}
			return nil
		})
	}
	return g.Wait()
}

// signed gives a call for each bundle that a peer has signed for, and for up to three of its locators that it has too.
// A gateway does not show a locator whose bundle it cannot get.
func (n *network) signed(ctx context.Context, p *peer) ([]drive.Call, error) {
	r := n.Program.Run(ctx, "receipts", "--root", "root.json", "--data", "bridge")
	if r.Code != 0 {
		return nil, errors.New(r.String())
	}
	var bundles []uint64
	locators := map[string]bool{}
	for line := range strings.Lines(r.Stdout) {
		fields := strings.Fields(line) // kind, name, public key, address
		if len(fields) != 4 || fields[3] != p.addr {
			continue
		}
		if number, err := strconv.ParseUint(fields[1], 10, 64); err == nil {
			bundles = append(bundles, number)
		} else {
			locators[fields[1]] = true
		}
	}
	slices.Sort(bundles)
	var calls []drive.Call
	for _, number := range slices.Compact(bundles) {
		block, err := archive.Block(ctx, number)
		if err != nil {
			return nil, err
		}
		calls = append(calls, drive.NewCall("eth_getBlockReceipts", drive.Hex(number))) // They take a replay of the whole bundle.
		hashes := slices.DeleteFunc(block.Transactions, func(hash string) bool { return !locators[hash] })
		for _, i := range n.random.Perm(len(hashes))[:min(len(hashes), 3)] {
			calls = append(calls, drive.NewCall("eth_getTransactionByHash", hashes[i]))
		}
	}
	return calls, nil
}
