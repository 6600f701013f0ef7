package main

import (
	"context"
	"errors"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"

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

// The backup is made while the node runs, and has the root file too. A user's transaction then becomes final.
func TestNoRestoreOfANodeGetsASecondHistorySigned(t *testing.T) {
	for name, how := range restores {
		synctest.Test(t, func(t *testing.T) {
			node, top := smallNode(t), t.TempDir()
			node.Data, node.Root.RootOut = filepath.Join(top, "live", "chain"), filepath.Join(top, "live", "root.json")
			var final uint64
			first, err := runNode(t, node, func(a *archive.Archive) {
				shell(t, top, how[0])
				noError(t, errors.Join(pay(a, 0), a.Mine(archive.Depth)))
				final = a.Final()
			})
			noError(t, err)
			shell(t, top, how[1])
			node.Ledger.Blocks = final + 10
			second, err := startNode(t, node)
			if strings.HasPrefix(name, "hard links") { // the journal is the live one
				if noError(t, err); hashOf(t, second, final) != hashOf(t, first, final) {
					t.Errorf("%s: two blocks %d are signed", name, final)
				}
			} else if !errors.Is(err, errNoQuorum) {
				t.Errorf("%s: the start gives %v", name, err)
			}
		})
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
