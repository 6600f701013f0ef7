package main

import (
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
}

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
