package main

import (
	"bytes"
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/node/archive"
)

func shell(t *testing.T, dir, script string) {
	t.Helper()
	sh := exec.CommandContext(t.Context(), "sh", "-ec", script)
	sh.Dir = dir
	if out, err := sh.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v: %s", script, err, out)
	}
}

// restores are the ways to back up the folder "live", and to put it back.
var restores = map[string][2]string{
	"in place":            {"cp -a live backup", "cp -a backup/. live/"},
	"afresh":              {"cp -r live backup", "rm -r live; cp -r backup live"},
	"hard links":          {"cp -al live backup", "rm -r live; mv backup live"},
	"hard links in place": {"cp -al live backup", "cp -alf backup/. live/"},
	"no marks":            {"cp -a live backup", "cp -a backup/. live/; find live -name '*signed*' -delete"},
}

func inDoubt(err error) bool { return err != nil && strings.Contains(err.Error(), "--restored=") }

// The backup is made while the node runs, and has the root file and its mark too.
func TestNoRestoreOfANodeGoesUnnoticed(t *testing.T) {
	for name, how := range restores {
		node, top := smallNode(t), t.TempDir()
		node.Data, node.Root.RootOut = filepath.Join(top, "live", "chain"), filepath.Join(top, "live", "root.json")
		for range 2 { // the first round's word stays in the command line
			a, published, err := node.open(t.Context())
			noError(t, err)
			noError(t, node.publish(a, published))
			shell(t, top, "rm -rf backup; "+how[0])
			noError(t, a.Send(&larchain.Transaction{From: a.Funded()[0], To: new(larchain.Address), Gas: 21_000}))
			noError(t, errors.Join(a.Mine(archive.Depth), a.Close()))
			shell(t, top, how[1])
			if _, err := startNode(t, node); !inDoubt(err) {
				t.Fatalf("%s: the start gives %v", name, err)
			}
			if node.Restored = voucher(t, node.Data) + alone; strings.HasPrefix(name, "hard links") {
				break // the journal is the live one
			}
		}
	}
}

func TestNoRestoreOfAnAttesterGoesUnnoticed(t *testing.T) {
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for name, how := range restores {
		top := t.TempDir()
		run := attesterRunCmd{Data: filepath.Join(top, "live"), Source: "http://127.0.0.1:9", Seed: 1, StateScale: 0.01}
		noError(t, (&attesterInitCmd{Data: run.Data}).Run())
		for range 2 { // the first round's word stays in the command line
			shell(t, top, "rm -rf backup; "+how[0])
			noError(t, run.Run(ended))
			shell(t, top, how[1])
			if err := run.Run(ended); !inDoubt(err) {
				t.Fatalf("%s: the start gives %v", name, err)
			}
			run.Restored = voucher(t, run.Data)
			noError(t, run.Run(ended))
		}
	}
}

func TestAWordVouchesForOneRestoreOfABackup(t *testing.T) {
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	top := t.TempDir()
	run := attesterRunCmd{Data: filepath.Join(top, "live"), Source: "http://127.0.0.1:9", Seed: 1, StateScale: 0.01}
	noError(t, (&attesterInitCmd{Data: run.Data}).Run())
	shell(t, top, "cp -al live backup")
	for i := range 3 {
		noError(t, run.Run(ended))
		shell(t, top, "cp -alf backup/. live/")
		if err := run.Run(ended); !inDoubt(err) {
			t.Fatalf("restore %d: the start gives %v", i, err)
		}
		run.Restored = voucher(t, run.Data)
	}
}

func TestAWordVouchesForOneRestoreOfABackupWithNoMark(t *testing.T) {
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for _, restore := range []string{"rm -r live; cp -a backup live", "rm live/*; cp -a backup/. live/"} {
		top := t.TempDir()
		run := attesterRunCmd{Data: filepath.Join(top, "live"), Source: "http://127.0.0.1:9", Seed: 1, StateScale: 0.01}
		noError(t, (&attesterInitCmd{Data: run.Data}).Run())
		shell(t, top, "cp -a live backup; rm backup/signed.json")
		for i := range 2 {
			shell(t, top, "sleep 0.03; "+restore) // times of creation are only as fine as the kernel's tick
			if err := run.Run(ended); !inDoubt(err) {
				t.Fatalf("%s, round %d: the start gives %v", restore, i, err)
			}
			run.Restored = voucher(t, run.Data)
			noError(t, run.Run(ended))
		}
	}
}

func TestALinkToAMarkThatWasLeftBehindClearsNoCopy(t *testing.T) {
	node := smallNode(t)
	top, rootless := filepath.Dir(node.Data), node
	rootless.Root.RootOut, rootless.Ledger.Blocks = "", 300
	_, err1 := startNode(t, node)
	shell(t, top, "cp -r chain backup; ln root.json.signed link")
	_, err2 := startNode(t, rootless)
	noError(t, errors.Join(err1, err2))
	shell(t, top, "cp -r backup/. chain; mv link root.json.signed")
	if _, err := startNode(t, node); !inDoubt(err) {
		t.Errorf("the restore gives %v", err)
	}
}

func TestAMarkClearsNoCopyFromAnotherMachine(t *testing.T) {
	here, _ := restorable(t, func(*archive.Archive) error { return nil })
	there := smallNode(t)
	shell(t, filepath.Dir(here.Data), "cp -r . "+filepath.Dir(there.Data))
	for _, node := range []larchainNodeCmd{here, there} {
		node.Restored = offered(t, node)
		_, err := startNode(t, node)
		noError(t, err)
	}
	shell(t, there.Data, "cp -r . "+here.Data)
	if _, err := startNode(t, here); !inDoubt(err) {
		t.Errorf("back on its first machine, beside peers that lag, the start gives %v", err)
	}
}

func TestAReleasesBackupShowsBesideAnyMark(t *testing.T) {
	node := smallNode(t)
	_, err := startNode(t, node)
	noError(t, err)
	shell(t, filepath.Dir(node.Data), `rm chain/signed.json; sed -i 's/,"synced":[0-9]*//' chain/chain.jsonl; cp root.json.signed copy; mv copy root.json.signed`)
	if _, err := startNode(t, node); !inDoubt(err) {
		t.Errorf("the start gives %v", err)
	}
}

func TestNewKeysLeftOnReplaceNoLiveRootFile(t *testing.T) {
	live, other := smallNode(t), smallNode(t)
	live.SeedKeys = true
	_, err1 := startNode(t, live)
	live.SeedKeys, live.NewKeys = false, true
	_, err2 := startNode(t, live)
	_, err3 := startNode(t, other)
	noError(t, errors.Join(err1, err2, err3))
	before, _ := os.ReadFile(live.Root.RootOut)

	otherData, otherAttesters := live, live
	otherData.Data, otherAttesters.Attesters = other.Data, filepath.Join(t.TempDir(), "attesters")
	noError(t, os.WriteFile(otherAttesters.Attesters, []byte("0x"+strings.Repeat("ab", 32)), 0o600))
	for want, node := range map[string]larchainNodeCmd{"check --data": otherData, "left from the last start": otherAttesters} {
		if _, _, err := node.open(t.Context()); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("error = %v, want one with %q", err, want)
		}
	}
	live.NewKeys = false
	_, err := startNode(t, live)
	if after, _ := os.ReadFile(live.Root.RootOut); err != nil || !bytes.Equal(before, after) {
		t.Errorf("afterwards the live node gives %v, or the root file has changed", err)
	}
	for range 2 { // no quorum comes, so the root file is still to be replaced at the second start
		a, _, err := otherAttesters.open(t.Context())
		noError(t, err)
		noError(t, a.Close())
	}
}

func TestAnIndexReplacesNoOtherHistorysRootFile(t *testing.T) {
	node := smallNode(t)
	first := larchainIndexCmd{Ledger: node.Ledger, Out: node.Data, Root: node.Root}
	noError(t, first.Run(t.Context()))
	root, _ := os.ReadFile(first.Root.RootOut)
	index, _ := os.ReadFile(first.Out)
	other, shorter, longer := first, first, first
	other.Ledger.BlockScale, shorter.Ledger.Blocks, longer.Ledger.Blocks = 0.2, 4, 6
	for _, c := range []larchainIndexCmd{other, shorter} {
		err := c.Run(t.Context())
		if now, _ := os.ReadFile(first.Out); err == nil || !bytes.Equal(index, now) {
			t.Errorf("%+v gives %v, or the index has changed", c.Ledger, err)
		}
	}
	noError(t, longer.Run(t.Context()))
	if now, _ := os.ReadFile(first.Root.RootOut); !bytes.Equal(root, now) {
		t.Error("the root file has changed")
	}
}
