package follower_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/larchain/tracewell/internal/base/occupant"
	"github.com/larchain/tracewell/internal/ethereum"
	"github.com/larchain/tracewell/internal/ethereum/bundle"
	. "github.com/larchain/tracewell/internal/ethereum/ethereumtest" //nolint:revive // its words are these tests'
	"github.com/larchain/tracewell/internal/ethereum/execution"
	"github.com/larchain/tracewell/internal/node/attester"
	"github.com/larchain/tracewell/internal/node/follower"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// pinOnly stands for peers that know no later checkpoint.
type pinOnly struct{}

func (pinOnly) Newest(_ context.Context, root *history.Root) (history.Anchor, error) {
	return root.Anchor(), nil
}

// Each archive has the folders and the root file that the programs of a598475b left, beside a geth whose chain they could follow no further.
// Both chains enter Prague at block 4, and are signed through block 5.
//
//   - deposit: the genesis file lacked depositContractAddress, and block 6 has a deposit.
//   - incomplete: the answer for block 6 lacked mixHash.
//
// genesis.json and chain.rlp are geth's own.
func TestANetworkThatAReleaseHadStoppedGoesOn(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"deposit", "incomplete", "deposit, with the follower's folder lost"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			archive, _, lost := strings.Cut(name, ",")
			Must(exec.CommandContext(t.Context(), "tar", "-xzf", "testdata/"+archive+".tar.gz", "--no-same-owner", "-C", dir).Output())
			genesis, own, err := ethereum.LoadGenesis(filepath.Join(dir, "genesis.json"))
			n, root := NewNode(Must(genesis, err)), Must(history.LoadRoot(filepath.Join(dir, "root.json")))
			defer n.Close()
			for blocks := rlp.NewStream(bytes.NewReader(Must(os.ReadFile(filepath.Join(dir, "chain.rlp")))), 0); ; {
				b := new(types.Block)
				if err := blocks.Decode(b); errors.Is(err, io.EOF) {
					break
				} else if Must(b, err).NumberU64() > 0 {
					n.Add(b)
				}
			}

			c := follower.Config{
				Dir: filepath.Join(dir, "follower"), Genesis: genesis, Rules: own.In(root), Node: whole(n), Attesters: root.Attesters(), Pin: new(root.Anchor()), Logger: quiet,
			}
			if lost {
				c.Dir = t.TempDir()
			}
			f := start(t, c)
			if archive == "incomplete" {
				if err := <-f.ended; !errors.Is(err, follower.ErrReopen) {
					t.Fatal(err)
				}
				f.stop()
				f = start(t, c)
			}
			f.await(t, follower.Following, 9)
			f.stop()
			f = start(t, c)

			var attesters sync.WaitGroup
			t.Cleanup(attesters.Wait)
			for _, name := range []string{"attester0", "attester1", "attester2"} {
				folder := Must(disk.Occupy(filepath.Join(dir, name), occupant.Attester))
				a := Must(attester.Open(attester.Config{
					FS: folder, Source: f.feed, Logger: quiet, Root: func() (*history.Root, error) { return root, nil }, Peers: pinOnly{},
					Ethereum: &attester.Ethereum{Chain: execution.ForAttester(own), Parts: f.feed.Parts, FinalHash: whole(n).FinalHash},
				}))
				attesters.Go(func() { defer folder.Close(); a.Run(t.Context()) })
				await(func() bool { s := a.Status(); return s.Checked == 9 || s.State == attester.Refusing })
				if s := a.Status(); s.Checked != 9 {
					t.Fatal(s.Advice)
				}
			}
			await(func() bool { return f.Status().Signed == 9 })

			// A peer needs nothing new: its root file reads every block.
			holder := bundle.ForHolder(Must(ethereum.RulesOf(root)))
			for i, leaf := range Must(f.HeaderHashes(t.Context(), 1, 8)) {
				it := Must(f.Items(t.Context(), uint64(i+1)))[0]
				if _, err := item.Verify(holder, it.Key, historytest.Unsigned(root.ChainID, it.Block, leaf), it.Parts); err != nil {
					t.Error(err)
				}
			}
		})
	}
}
