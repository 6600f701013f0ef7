package main

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/node/attester"
	"github.com/larchain/tracewell/internal/node/rootfile"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/storage/disk"
)

func noError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// blankPeers answer an attester, and remember nothing.
type blankPeers struct{}

func (blankPeers) Newest(_ context.Context, root *history.Root) (history.Anchor, error) {
	return root.Anchor(), nil
}

// smallNode has one attester, whose folder is beside the file of attesters.
func smallNode(t *testing.T) larchainNodeCmd {
	node := nodeIn(t.TempDir())
	key, err := attester.InitFolder(attester.Folder(attestersOf(node), 0), nil)
	noError(t, errors.Join(err, os.WriteFile(node.Attesters, attester.List(key), 0o600)))
	return node
}

func nodeIn(dir string) larchainNodeCmd {
	return larchainNodeCmd{
		Ledger: ledgerFlags{Seed: 1, Blocks: 5, BlockScale: 0.01, StateScale: 0.01}, Data: filepath.Join(dir, "chain"), Attesters: filepath.Join(dir, "attesters.txt"),
		Root: rootfile.Flags{RootOut: filepath.Join(dir, "root.json"), ShardBits: 8, Hosts: history.ByAddress},
	}
}

func attestersOf(node larchainNodeCmd) string { return strings.TrimSuffix(node.Attesters, ".txt") }

var errNoQuorum = errors.New("no quorum has signed")

// runNode takes a node and its attesters as far as printing its URL, and calls then. It stops
// them once they have signed what they will. It must be called in a bubble of synctest.
func runNode(t *testing.T, node larchainNodeCmd, then func(*archive.Archive)) (*archive.Archive, error) {
	a, published, err := node.open(t.Context())
	if err != nil {
		return nil, err
	}
	if published != nil {
		noError(t, node.publish(a, published))
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var running sync.WaitGroup
	folders, _ := filepath.Glob(filepath.Join(attestersOf(node), "*"))
	for _, path := range folders {
		dir, err := disk.Open(path)
		noError(t, err)
		signer, err := attester.Open(attester.Config{
			FS: dir, Source: a, Ledger: node.Ledger.config(), Logger: slog.New(slog.DiscardHandler),
			Root: (&attesterRunCmd{Root: node.Root.RootOut}).root, Peers: blankPeers{},
		})
		noError(t, err)
		running.Go(func() {
			defer dir.Close()
			signer.Run(ctx)
		})
	}
	if a.AwaitQuorum(ctx) != nil {
		err = errNoQuorum
	} else if err = node.publish(a, published); err == nil {
		then(a)
		synctest.Wait()
	}
	cancel()
	running.Wait()
	return a, errors.Join(err, a.Close())
}

func startNode(t *testing.T, node larchainNodeCmd) (*archive.Archive, error) {
	return runNode(t, node, func(*archive.Archive) {})
}

func pay(a *archive.Archive, from int) error {
	return a.Send(&larchain.Transaction{From: a.Funded()[from], To: new(larchain.Address), Gas: 21_000})
}

func hashOf(t *testing.T, a *archive.Archive, block uint64) [32]byte {
	hashes, err := a.HeaderHashes(t.Context(), block, 1)
	noError(t, err)
	return hashes[0]
}

func TestARestartedNodeKeepsItsRootFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := smallNode(t)
		node.Root.Bootstrap = []string{"127.0.0.1:9"}
		_, err := startNode(t, node)
		noError(t, err)
		before, _ := os.ReadFile(node.Root.RootOut)
		node.Ledger.Blocks, node.Root.Bootstrap = 9, nil
		a, err := startNode(t, node)
		noError(t, err)
		if after, _ := os.ReadFile(node.Root.RootOut); !bytes.Equal(before, after) || a.Final() != 9 {
			t.Errorf("with %d final blocks, the root file is\n%s\nand was\n%s", a.Final(), after, before)
		}
	})
}

// Nobody has been given the link to a newer pin.
func TestARemovedRootFileComesBackWithItsPin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := smallNode(t)
		wantPin := func(size uint64) {
			t.Helper()
			noError(t, os.Remove(node.Root.RootOut))
			_, err := runNode(t, node, func(a *archive.Archive) { noError(t, a.Mine(20)) })
			noError(t, err)
			if root, err := history.LoadRoot(node.Root.RootOut); err != nil || root.Anchor().Size() != size || root.Hosts != node.Root.HostRule(nil) {
				t.Fatalf("got %+v, %v; want a pin of %d blocks", root, err, size)
			}
		}
		_, err := runNode(t, node, func(a *archive.Archive) { noError(t, a.Mine(20)) })
		noError(t, err)
		wantPin(6)
		node.Root.Hosts = history.BySubnet
		wantPin(6)

		a, err := startNode(t, node)
		noError(t, err)
		renewed := a.Root(node.Root.ShardBits, node.Root.HostRule(nil), nil)
		noError(t, os.WriteFile(node.Root.RootOut, renewed.Marshal(), 0o600))
		_, err = runNode(t, node, func(a *archive.Archive) { noError(t, a.Mine(20)) })
		noError(t, err)
		wantPin(renewed.Anchor().Size())
	})
}

func TestANodeReplacesNoOtherNetworksRootFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for want, mistake := range map[string]func(*larchainNodeCmd){
			"--shard-bits 8":  func(n *larchainNodeCmd) { n.Root.ShardBits = 16 },
			"--hosts address": func(n *larchainNodeCmd) { n.Root.Hosts = history.BySubnet },
			"mounted":         func(n *larchainNodeCmd) { n.Data = t.TempDir() },
			"no --data":       func(n *larchainNodeCmd) { n.Data = "" },
			"other attesters": func(n *larchainNodeCmd) { n.Attesters = smallNode(t).Attesters },
			"it is empty":     func(n *larchainNodeCmd) { noError(t, os.Truncate(n.Root.RootOut, 0)) },
			"has no chain":    func(n *larchainNodeCmd) { noError(t, os.Remove(filepath.Join(n.Data, "chain.jsonl"))) },
			"this chain has others": func(n *larchainNodeCmd) {
				other := smallNode(t)
				other.Ledger.BlockScale = 0.2
				_, err := startNode(t, other)
				noError(t, err)
				n.Data, n.Ledger = other.Data, other.Ledger
			},
		} {
			node := smallNode(t)
			_, err := startNode(t, node)
			noError(t, err)
			mistake(&node)
			before, _ := os.ReadFile(node.Root.RootOut)
			files, _ := os.ReadDir(node.Data)
			if _, err := startNode(t, node); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("error = %v, want one with %q", err, want)
			}
			after, _ := os.ReadFile(node.Root.RootOut)
			if now, _ := os.ReadDir(node.Data); !bytes.Equal(before, after) || len(now) != len(files) {
				t.Errorf("%s: the root file or the folder has changed", want)
			}
		}
	})
}

func TestNewAttestersGetANewRootFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := smallNode(t)
		old, err := runNode(t, node, func(a *archive.Archive) { noError(t, errors.Join(pay(a, 0), a.Mine(archive.Depth))) })
		noError(t, errors.Join(err, os.Remove(node.Root.RootOut)))
		node.Attesters = smallNode(t).Attesters
		a, err := startNode(t, node)
		noError(t, err)
		root, err := history.LoadRoot(node.Root.RootOut)
		noError(t, err)
		if root.Network() == old.Root(8, history.ByAddress, nil).Network() || hashOf(t, a, old.Final()) != hashOf(t, old, old.Final()) {
			t.Errorf("the root file is of %s, or the chain has changed", root.Network())
		}
	})
}

// A reader that has the old file open shows whether it was written over, which a power loss could leave half done.
func TestARootFileIsReplacedInOneStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := smallNode(t)
		_, err := startNode(t, node)
		noError(t, err)
		held := node.Root.RootOut + ".held"
		noError(t, os.Link(node.Root.RootOut, held))
		node.Root.Bootstrap = []string{"127.0.0.1:9"}
		_, err = startNode(t, node)
		noError(t, err)
		old, err := history.LoadRoot(held)
		noError(t, err)
		if now, err := history.LoadRoot(node.Root.RootOut); err != nil || len(now.Bootstrap) != 1 || len(old.Bootstrap) != 0 {
			t.Errorf("the new file is %+v, %v, and the old one %+v", now, err, old)
		}
	})
}

func TestARestoredNodeCatchesUpWithWhatWasSigned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, grown := range []int{60, 200} {
			node, backup := smallNode(t), t.TempDir()
			live, err := runNode(t, node, func(a *archive.Archive) {
				noError(t, errors.Join(os.CopyFS(backup, os.DirFS(node.Data)), a.Mine(grown)))
			})
			noError(t, err)
			node.Data = backup
			back, err := startNode(t, node)
			if err != nil || back.Final() != live.Final() {
				t.Fatalf("with %d final blocks, of %d that are signed, the start gives %v", back.Final(), live.Final(), err)
			}
			a, err := runNode(t, node, func(a *archive.Archive) { noError(t, errors.Join(a.Reorg(archive.Depth-1), a.Mine(300))) })
			noError(t, err)
			log := history.NewLog(live.Root(8, history.ByAddress, nil))
			if err := log.Pull(t.Context(), a); err != nil || log.Size() != a.Final()+1 {
				t.Errorf("%d blocks after the copy: the restored node's checkpoint has %d blocks: %v", grown, log.Size(), err)
			}
		}
	})
}

func TestALostChainIsMadeAgainOnlyOnPurpose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := smallNode(t)
		first, err := runNode(t, node, func(a *archive.Archive) { noError(t, a.Mine(3)) })
		noError(t, errors.Join(err, os.RemoveAll(node.Data)))
		node.Ledger.Blocks = 20
		for range 2 { // a service manager tries again
			if _, err := startNode(t, node); !errors.Is(err, archive.ErrNoChain) {
				t.Fatalf("the start gives %v", err)
			}
		}
		rootless := node
		rootless.Root.RootOut = ""
		if _, err := startNode(t, rootless); !errors.Is(err, errNoQuorum) {
			t.Fatalf("without its root file, the start gives %v", err)
		}
		a, err := startNode(t, node)
		noError(t, err)
		noError(t, history.NewLog(first.Root(8, history.ByAddress, nil)).Pull(t.Context(), a))
	})
}

func TestANodeWithAFolderNeedsAttesters(t *testing.T) {
	node := nodeIn(t.TempDir())
	node.Attesters, node.Listen = "", "127.0.0.1:0"
	if err := node.Validate(); err == nil || !strings.Contains(err.Error(), "--data needs --attesters") {
		t.Errorf("error = %v", err)
	}
}

func TestTheFileOfAttestersMayHaveComments(t *testing.T) {
	node := nodeIn(t.TempDir())
	noError(t, os.WriteFile(node.Attesters, []byte("# our two\r\n"+strings.Repeat("ab", 32)+" # Oslo\r\n\r\n0x"+strings.Repeat("cd", 32)+"#Lima"), 0o600))
	if keys, err := node.attesters(); err != nil || len(keys) != 2 {
		t.Errorf("%d keys: %v", len(keys), err)
	}
}

// Releases wrote these folders: version 1 is of the first, 2 of the third, and 3 of the second. In each, block 134 has a user's transaction and is final.
func TestAReleasesKeysMoveToAttestersUnderTheSameRootFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for version := 1; version <= 3; version++ {
			dir := t.TempDir()
			node := nodeIn(dir)
			noError(t, os.CopyFS(dir, os.DirFS(fmt.Sprint("testdata/nodes/version-", version))))
			before, _ := os.ReadFile(node.Root.RootOut)
			if version == 2 {
				if _, err := archive.Open(t.Context(), archive.Config{Dir: node.Data, StateScale: 0.01, Attesters: make([]ed25519.PublicKey, 1)}); err == nil || !strings.Contains(err.Error(), "move-keys") {
					t.Errorf("on a folder with keys, the start gives %v", err)
				}
			}
			for range 2 { // the first list may have been lost
				keys, err := attester.MoveKeys(t.Context(), node.Data, attestersOf(node))
				if version == 3 && errors.Is(err, archive.ErrNoKeys) {
					break
				}
				noError(t, errors.Join(err, os.WriteFile(node.Attesters, attester.List(keys...), 0o600)))
				if archive.ArePublic(1, keys) != (version == 1) {
					t.Errorf("version %d: the keys are public: %v", version, version != 1)
				}
			}
			a, err := runNode(t, node, func(a *archive.Archive) { noError(t, a.Mine(1)) })
			noError(t, err)
			root, err := history.ParseRoot(before)
			noError(t, err)
			log := history.NewLog(root)
			noError(t, log.Pull(t.Context(), a))
			after, _ := os.ReadFile(node.Root.RootOut)
			left, _ := filepath.Glob(filepath.Join(node.Data, "*.key"))
			if log.Size() != 136 || !bytes.Equal(before, after) || len(left) > 0 || fmt.Sprintf("%.4x", hashOf(t, a, 134)) != "4a3b49e0" {
				t.Errorf("version %d: %d blocks are signed, and the node has %v; or its root file or chain has changed", version, log.Size(), left)
			}
		}
	})
}

func TestAMoveThatCannotFinishRemovesNoKey(t *testing.T) {
	for want, spoil := range map[string]func(larchainNodeCmd) error{
		"it is missing":  func(n larchainNodeCmd) error { return os.Remove(filepath.Join(n.Data, "attester-4.key")) },
		"not an Ed25519": func(n larchainNodeCmd) error { return os.Truncate(filepath.Join(n.Data, "attester-4.key"), 40) },
		"another key": func(n larchainNodeCmd) error {
			_, err := attester.InitFolder(attester.Folder(attestersOf(n), 3), nil)
			return err
		},
	} {
		dir := t.TempDir()
		node := nodeIn(dir)
		noError(t, os.CopyFS(dir, os.DirFS("testdata/nodes/version-2")))
		noError(t, spoil(node))
		before, _ := os.ReadDir(node.Data)
		_, err := attester.MoveKeys(t.Context(), node.Data, attestersOf(node))
		if after, _ := os.ReadDir(node.Data); err == nil || !strings.Contains(err.Error(), want) || len(after) != len(before) {
			t.Errorf("%d files of %d are left, and the error is %v; want one with %q", len(after), len(before), err, want)
		}
	}
}

func TestAnIndexTakesTheSignaturesOfItsOwnRootFileAlone(t *testing.T) {
	node := nodeIn(t.TempDir())
	first := larchainIndexCmd{Ledger: node.Ledger, Out: node.Data, Root: node.Root}
	noError(t, first.Run(t.Context()))
	root, _ := os.ReadFile(first.Root.RootOut)
	index, _ := os.ReadFile(first.Out)
	other, shorter, longer := first, first, first
	other.Ledger.BlockScale, shorter.Ledger.Blocks, longer.Ledger.Blocks = 0.2, 4, 6
	for _, c := range []larchainIndexCmd{other, shorter, longer} {
		err := c.Run(t.Context())
		if now, _ := os.ReadFile(first.Out); err == nil || !bytes.Equal(index, now) {
			t.Errorf("%+v gives %v, or the index has changed", c.Ledger, err)
		}
	}
	noError(t, errors.Join(os.Remove(first.Out), first.Run(t.Context())))
	again, err := archive.LoadIndex(first.Out)
	noError(t, err)
	if now, _ := os.ReadFile(first.Root.RootOut); !bytes.Equal(root, now) || !bytes.Equal(root, again.Root(8, history.ByAddress, nil).Marshal()) {
		t.Error("the root file has changed, or the index has another")
	}
}
