package drills

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/larchain/tracewell/test/system/drive"
	"github.com/larchain/tracewell/test/system/folder"
	"github.com/larchain/tracewell/test/system/machine"
	"github.com/larchain/tracewell/test/system/plan"
)

// Upgrade has an older program load a network, and then runs the present one on all the files that it left.
func Upgrade(ctx context.Context, c drive.Setup, older drive.Program) error {
	const blocks = largeBlocks
	present := c.Program
	c.Program = older
	n := design(c, blocks, large, slices.Repeat([]plan.Behaviour{plan.Junk}, large/5)...)
	n.chain = strings.Replace(n.chain, plan.FewAnchorBits, "", 1) // no release has that flag
	n.chain += " --data chain"                                    // in which a release's node signs for itself
	err := n.launch(ctx)
	if err != nil {
		return err
	}
	if err := n.load(ctx, 1, blocks); err != nil {
		return err
	}
	sample := n.stored[len(n.stored)-1].target
	traced := n.run(ctx, "trace --json --root root.json --state state --evidence old.evidence %s", sample)
	for _, q := range n.stored[:40] {
		n.run(ctx, "trace --json --root root.json --state state %s", q.target)
	}
	var banned []netip.Addr
	for _, p := range n.peers {
		if folder.ReadBans("state").Has(p.addr) {
			banned = append(banned, p.addr.Addr())
		}
	}
	receipts := n.run(ctx, "receipts --root root.json --data bridge")
	if traced.Code != 0 || receipts.Stdout == "" || len(banned) == 0 {
		return errors.New("the older program left no evidence, no receipts or no bans")
	}
	// Half of the peers are killed, so that their folders are as a crash leaves them.
	for i, p := range n.peers {
		err = errors.Join(err, []func() error{p.process.Kill, p.process.Stop}[i%2]())
	}
	if err := errors.Join(err, n.archive.Stop()); err != nil {
		return err
	}

	n.Program = present
	r := n.run(ctx, "verify --json --root root.json old.evidence")
	n.expect("old evidence gives the same trace", r == drive.Result{Stdout: traced.Stdout}, r)
	r = n.run(ctx, "receipts --root root.json --data bridge")
	n.expect("old receipts are all listed", r.Code == 0 && r.Stdout == receipts.Stdout, r)
	if err := errors.Join(n.startPeers(ctx, 0), n.awaitPeers(ctx, "serving"), n.sweep(ctx, 8601)); err != nil {
		return err
	}
	n.keepsBans(ctx, banned)
	progress, _ := folder.ReadProgress("bridge") // the first releases placed no index
	r = n.run(ctx, "status --root root.json --check --grace 0s --newest %d --no-index=%t", blocks, len(progress.Indexed) == 0)
	n.expect("status finds no problem after an upgrade", r.Code == 0, r.Stdout+r.Stderr)
	_, noKeyFile := os.Stat("chain/attester-1.key")
	if err := n.moveKeys(ctx); err != nil {
		return err
	}
	if err := n.carryOn(ctx, blocks, receipts.Stdout); err != nil || noKeyFile == nil {
		return err
	}
	// The first release's chains have the seed's keys, and so one more step.
	return n.changeKeys(ctx, blocks)
}

// These have the keys of the older program's node, and new ones.
const movedAttesters, newAttesters drive.Attesters = "attesters", "new-attesters"

// moveKeys gives the node's keys to attesters, by the changelog's step.
func (n *network) moveKeys(ctx context.Context) error {
	r := n.run(ctx, "larchain move-keys --data chain --to %s", movedAttesters)
	left, _ := filepath.Glob("chain/*.key")
	n.expect("the node's keys move to attesters", r.Code == 0 && len(left) == 0, r)
	_, err := movedAttesters.Start(n.Program, n.Out, "root.json", archive, n.Seed)
	return errors.Join(err, os.WriteFile(movedAttesters.List(), []byte(r.Stdout), 0o644))
}

// changeKeys moves the chain to secret keys, by the changelog's steps. Its traces must stay the same.
func (n *network) changeKeys(ctx context.Context, blocks uint64) error {
	if err := errors.Join(n.archive.Stop(), n.endPeers((*machine.Process).Stop), os.Rename("root.json", "old-root.json"), os.RemoveAll("bridge")); err != nil {
		return err
	}
	for _, p := range n.peers {
		if err := os.RemoveAll(p.name); err != nil {
			return err
		}
	}
	if err := newAttesters.Init(ctx, n.Program, ""); err != nil {
		return err
	}
	_, err := newAttesters.Start(n.Program, n.Out, "root.json", archive, n.Seed)
	if err := errors.Join(err, n.startArchive(ctx, "--attesters "+newAttesters.List())); err != nil {
		return err
	}
	n.stored = nil
	if err := errors.Join(n.startPeers(ctx, 0), n.load(ctx, 1, blocks)); err != nil {
		return err
	}
	under, underNew := n.run(ctx, "verify --root old-root.json old.evidence"), n.run(ctx, "verify --root root.json old.evidence")
	n.expect("old evidence verifies only against the old root file", under.Code == 0 && underNew.Code == 3, []drive.Result{under, underNew})
	return n.sweep(ctx, 8603)
}

// keepsBans traces with the old state folder, which must send nothing to the peers that it had banned.
// The blocks include those for which it had asked them, so that a client without the bans has cause to.
func (n *network) keepsBans(ctx context.Context, banned []netip.Addr) {
	count := func(state string) (machine.Sent, error) {
		return machine.CountAsks(netip.MustParseAddrPort("127.0.0.1:0"), banned, func() {
			for _, q := range n.stored[:80] {
				n.command(state)(ctx, q)
			}
		})
	}
	old, err := count("state")
	fresh, freshErr := count("")
	n.Log.Probe("counting datagrams", errors.Join(err, freshErr))
	n.expect("old bans hold, where new clients ask those peers", old == machine.Sent{} && fresh.Other > 0, []machine.Sent{old, fresh})
}

// carryOn starts the archive and the bridge on their old folders, and lets the chain grow.
func (n *network) carryOn(ctx context.Context, blocks uint64, receipts string) error {
	const more = 10
	n.chain = strings.Replace(n.chain, "--block-interval 0", "--block-interval 100ms", 1)
	if err := n.startArchive(ctx, "--attesters "+movedAttesters.List()); err != nil {
		return err
	}
	bridge, err := n.startBridge("bridge", "")
	if err != nil {
		return err
	}
	for block := blocks + 1; block <= blocks+more; block++ {
		if err := awaitStored(ctx, "bridge", func(b uint64) bool { return b == block }); err != nil {
			return err
		}
	}
	n.Log.Probe("the stored chain gains the index", awaitIndexed(ctx, "bridge", blocks+more))
	n.Log.Probe("the bridge stops", bridge.Stop())
	n.Log.Probe("the peers give the archive's state", n.readsState(ctx, 0, 7, blocks, blocks+more))
	r := n.run(ctx, "receipts --root root.json --data bridge")
	n.expect("new receipts follow the old ones", r.Code == 0 && strings.HasPrefix(r.Stdout, receipts) && strings.Count(r.Stdout[len(receipts):], fmt.Sprintf("bundle %d\t", blocks+1)) >= 5, r)
	n.expect("an upgraded bridge does not offer its blocks again", strings.Count(r.Stdout, "bundle 7\t") == strings.Count(receipts, "bundle 7\t"), "more receipts")
	if err := n.learn(ctx, blocks+1, blocks+more); err != nil {
		return err
	}
	return n.sweep(ctx, 8602)
}

// awaitIndexed waits until the bridge with a folder has placed the index of blocks 0 to last.
func awaitIndexed(ctx context.Context, dir string, last uint64) error {
	return drive.Await(ctx, timeout, func() error {
		progress, err := folder.ReadProgress(dir)
		if runs := progress.Indexed; err == nil && (len(runs) == 0 || runs[0][0] > 0 || runs[0][1] < last) {
			err = fmt.Errorf("%s has placed the index of blocks %v", dir, runs)
		}
		return err
	})
}

// readsState compares some accounts with the archive's, after each of some blocks.
func (n *network) readsState(ctx context.Context, blocks ...uint64) error {
	var accounts []string
	for _, block := range []string{"0x3", "0x9", "0x15"} {
		var first struct{ From string }
		if err := archive.Do(ctx, drive.NewCall("eth_getTransactionByBlockNumberAndIndex", block, "0x0"), &first); err != nil {
			return err
		}
		accounts = append(accounts, first.From)
	}
	for _, block := range blocks {
		for _, account := range accounts {
			var got, want struct{ Balance string }
			r := n.run(ctx, "state --json --root root.json --state state --block %d %s", block, account)
			err := archive.Do(ctx, drive.NewCall("eth_getBalance", account, fmt.Sprintf("%#x", block)), &want.Balance)
			if err != nil || json.Unmarshal([]byte(r.Stdout), &got) != nil || got != want {
				return errors.Join(err, fmt.Errorf("%s has %s at block %d, and the peers gave %v", account, want.Balance, block, r))
			}
		}
	}
	return nil
}
