package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/client/light/lighttest"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/proof/history"
)

func noError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func voucher(t *testing.T, dir string) string {
	word, err := archive.Voucher(dir)
	noError(t, err)
	return word
}

func smallNode(t *testing.T) larchainNodeCmd {
	dir := t.TempDir()
	return larchainNodeCmd{
		Ledger: ledgerFlags{Seed: 1, Blocks: 5, BlockScale: 0.01, StateScale: 0.01}, Data: filepath.Join(dir, "chain"),
		Root: rootFlags{RootOut: filepath.Join(dir, "root.json"), ShardBits: 8, Hosts: history.ByAddress},
	}
}

// startNode takes a node as far as printing its URL, and stops it.
func startNode(t *testing.T, node larchainNodeCmd) (*archive.Archive, error) {
	a, published, err := node.open(t.Context())
	if err != nil {
		return nil, err
	}
	return a, errors.Join(node.publish(a, published), a.Close())
}

func TestARestartedNodeKeepsItsRootFile(t *testing.T) {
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
}

func TestANodeReplacesNoOtherNetworksRootFile(t *testing.T) {
	for want, mistake := range map[string]func(*larchainNodeCmd){
		"--shard-bits 8":  func(n *larchainNodeCmd) { n.Root.ShardBits = 16 },
		"--hosts address": func(n *larchainNodeCmd) { n.Root.Hosts, n.NewKeys = history.BySubnet, true },
		"mounted":         func(n *larchainNodeCmd) { n.Data, n.NewKeys = t.TempDir(), true },
		"no saved chain":  func(n *larchainNodeCmd) { n.Data = "" },
		"it is empty":     func(n *larchainNodeCmd) { noError(t, os.Truncate(n.Root.RootOut, 0)) },
		"how far its keys have signed": func(n *larchainNodeCmd) {
			noError(t, errors.Join(os.Remove(filepath.Join(n.Data, "chain.jsonl")), os.Remove(n.markFile()), os.Remove(filepath.Join(n.Data, archive.MarkFile))))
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
}

func TestSeedKeysReplaceNoOtherHistorysRootFile(t *testing.T) {
	node := smallNode(t)
	node.Data, node.SeedKeys = "", true
	_, err := startNode(t, node)
	noError(t, err)
	node.Ledger.BlockScale = 0.2
	if _, err := startNode(t, node); !errors.Is(err, history.ErrConflict) {
		t.Errorf("another block scale gives %v", err)
	}
}

func TestNewKeysGetANewRootFile(t *testing.T) {
	node := smallNode(t)
	node.SeedKeys = true
	old, err := startNode(t, node)
	noError(t, err)
	node.SeedKeys = false
	if _, err := startNode(t, node); err == nil || !strings.Contains(err.Error(), "--seed-keys") {
		t.Errorf("unasked, a start with keys that anyone can derive gives %v", err)
	}
	node.NewKeys = true
	a, err := startNode(t, node)
	noError(t, err)
	root, err := history.LoadRoot(node.Root.RootOut)
	noError(t, err)
	if network := root.Network(); network != a.Root(8, history.BySubnet, nil).Network() || network == old.Root(8, history.BySubnet, nil).Network() {
		t.Errorf("the root file is of %s", network)
	}
}

// A reader that has the old file open shows whether it was written over, which a power loss could leave half done.
func TestARootFileIsReplacedInOneStep(t *testing.T) {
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
}

// restorable starts a network whose node has secret keys, and copies the node's folder. The chain then goes on, and
// its peers get the blocks. The node that is returned starts on the copy.
func restorable(t *testing.T, then func(*archive.Archive) error) (larchainNodeCmd, *lighttest.Network) {
	node, live := smallNode(t), t.TempDir()
	conns, err := lighttest.Loopback(3)
	noError(t, err)
	n, err := lighttest.Start(archive.Config{Seed: 1, Blocks: 5, BlockScale: 0.01, StateScale: 0.01, Dir: live, Keys: archive.SecretKeys}, conns)
	noError(t, err)
	t.Cleanup(func() { noError(t, n.Close()) })
	noError(t, errors.Join(os.WriteFile(node.Root.RootOut, n.Root.Marshal(), 0o600), os.CopyFS(node.Data, os.DirFS(live))))
	noError(t, errors.Join(then(n.Archive), n.Publish()))
	return node, n
}

func TestARestoredNodeCatchesUpWithWhatItHasSigned(t *testing.T) {
	for _, grown := range []int{60, 200} {
		node, n := restorable(t, func(a *archive.Archive) error { return a.Mine(grown) })
		node.Restored = voucher(t, node.Data)
		a, _, err := node.open(t.Context())
		noError(t, err)
		noError(t, errors.Join(a.Reorg(archive.Depth-1), a.Mine(300), a.Close()))
		log := history.NewLog(n.Root)
		noError(t, log.Pull(t.Context(), n.Archive))
		if err := log.Pull(t.Context(), a); err != nil {
			t.Errorf("%d blocks after the copy: the restored node's checkpoint gives %v", grown, err)
		}
	}
}

func TestANodeOnTooOldACopySignsNothing(t *testing.T) {
	node, _ := restorable(t, func(a *archive.Archive) error {
		return errors.Join(a.Send(&larchain.Transaction{From: a.Funded()[0], To: new(larchain.Address), Gas: 21_000}), a.Mine(archive.Depth))
	})
	node.Restored = voucher(t, node.Data)
	if _, err := startNode(t, node); !errors.Is(err, history.ErrConflict) {
		t.Errorf("beside its peers, the error is %v", err)
	}
	node.Restored = ""
	if _, err := startNode(t, node); err == nil || !strings.Contains(err.Error(), "cannot tell how far") {
		t.Errorf("without its owner's word, the error is %v", err)
	}
}

// No peer has heard of what was signed after the copy was made.
func TestARestoredNodeGoesByItsMark(t *testing.T) {
	for _, sent := range []bool{false, true} {
		node, backup := smallNode(t), t.TempDir()
		a, published, err := node.open(t.Context())
		noError(t, err)
		noError(t, errors.Join(node.publish(a, published), os.CopyFS(backup, os.DirFS(node.Data))))
		if sent {
			noError(t, a.Send(&larchain.Transaction{From: a.Funded()[0], To: new(larchain.Address), Gas: 21_000}))
		}
		noError(t, errors.Join(a.Mine(300), a.Close()))
		node.Data = backup
		node.Restored = offered(t, node) // the keys may have signed on another machine since
		if restored, err := startNode(t, node); sent != errors.Is(err, history.ErrConflict) || !sent && (err != nil || restored.Final() != a.Final()) {
			t.Errorf("the copy lacks a signed transaction: %v; the start gives %v", sent, err)
		}
	}
}

func TestAMarkThatWasLeftBehindClearsNoCopy(t *testing.T) {
	node, backup := smallNode(t), t.TempDir()
	_, err := startNode(t, node)
	noError(t, errors.Join(err, os.CopyFS(backup, os.DirFS(node.Data))))
	rootless := node
	rootless.Root.RootOut, rootless.Ledger.Blocks = "", 300
	_, err = startNode(t, rootless)
	noError(t, err)
	node.Data = backup
	if _, err := startNode(t, node); err == nil || !strings.Contains(err.Error(), "cannot tell how far") {
		t.Errorf("the restore gives %v", err)
	}
}

// offered returns the word that a start's refusal gives.
func offered(t *testing.T, node larchainNodeCmd) string {
	t.Helper()
	a, _, err := node.open(t.Context())
	if err == nil {
		t.Fatalf("with --restored=%s the node starts, and closes with %v", node.Restored, a.Close())
	}
	_, word, found := strings.Cut(err.Error(), "--restored=")
	if !found {
		t.Fatalf("the refusal gives no word: %v", err)
	}
	return word
}

func TestACopyStartsAloneOnlyOnItsOwnersSecondWord(t *testing.T) {
	for name, isolate := range map[string]func(*larchainNodeCmd, *lighttest.Network){
		"no root file":  func(node *larchainNodeCmd, _ *lighttest.Network) { node.Root.RootOut += ".new" },
		"no --root-out": func(node *larchainNodeCmd, _ *lighttest.Network) { node.Root.RootOut = "" },
		"no peer is up": func(_ *larchainNodeCmd, n *lighttest.Network) {
			for _, p := range n.Peers {
				p.Stop()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			node, n := restorable(t, func(a *archive.Archive) error { return a.Mine(60) })
			isolate(&node, n)
			node.Restored = offered(t, node)
			for _, node.Restored = range []string{offered(t, node), ""} {
				a, err := startNode(t, node)
				if noError(t, err); a.Final() != 5+archive.Depth {
					t.Errorf("blocks up to %d are final, and a reorg can reach others of the copy", a.Final())
				}
			}
		})
	}
}

func TestARestoredNodeAsksEveryPeerThatItIsToldOf(t *testing.T) {
	node, _ := restorable(t, func(a *archive.Archive) error { return errors.Join(a.Reorg(1), a.Mine(archive.Depth)) })
	for range 40 {
		silent, err := new(net.ListenConfig).ListenPacket(t.Context(), "udp", "127.0.0.1:0")
		noError(t, err)
		t.Cleanup(func() { noError(t, silent.Close()) })
		node.Root.Bootstrap = append(node.Root.Bootstrap, silent.LocalAddr().String())
	}
	node.Restored = offered(t, node)
	if _, err := startNode(t, node); !errors.Is(err, history.ErrConflict) {
		t.Errorf("with live peers in the root file alone, too old a copy gives %v", err)
	}
}

func TestANodeWhoseChainIsNotThereBeginsNoOther(t *testing.T) {
	for _, keys := range []string{"own", "seed", "attesters"} {
		t.Run(keys, func(t *testing.T) {
			node := smallNode(t)
			node.SeedKeys = keys == "seed"
			_, err := startNode(t, node)
			noError(t, err)
			if keys == "own" {
				noError(t, os.Remove(filepath.Join(node.Data, "chain.jsonl")))
			} else {
				node.Data = filepath.Join(t.TempDir(), "unmounted")
			}
			if keys == "attesters" {
				var root struct{ Attesters []string }
				text, _ := os.ReadFile(node.Root.RootOut)
				noError(t, json.Unmarshal(text, &root))
				node.Attesters = filepath.Join(t.TempDir(), "attesters")
				noError(t, os.WriteFile(node.Attesters, []byte(strings.Join(root.Attesters, "\n")), 0o600))
				forgotten := node
				forgotten.Data = ""
				if _, _, err := forgotten.open(t.Context()); err == nil || !strings.Contains(err.Error(), "no --data") {
					t.Errorf("without --data the start gives %v", err)
				}
			}
			offered(t, node) // a service manager tries again
			for _, node.Restored = range []string{offered(t, node), ""} {
				a, _, err := node.open(t.Context())
				noError(t, err)
				noError(t, a.Close())
			}
		})
	}
}

func TestANodeMakesSecretKeysByDefault(t *testing.T) {
	if keys := new(larchainNodeCmd).keys(); keys != archive.SecretKeys {
		t.Errorf("keys = %d", keys)
	}
}
