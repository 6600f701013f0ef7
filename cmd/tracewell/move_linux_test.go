package main

import (
	"context"
	"errors"
	"path/filepath"
	"testing"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/proof/history"
)

func TestTheFolderThatAMoveLeavesBehindSignsNoSecondHistory(t *testing.T) { moveAndGoBack(t, false) }

// moveAndGoBack has no peer up to say what the node has signed since it moved. If afar is set, the new place cannot see the old.
func moveAndGoBack(t *testing.T, afar bool) {
	left, moved := smallNode(t), smallNode(t)
	_, err := startNode(t, left)
	noError(t, err)
	shell(t, filepath.Dir(left.Data), "cp -r . "+filepath.Dir(moved.Data))
	moved.Restored = voucher(t, moved.Data) + alone
	if afar {
		shell(t, filepath.Dir(left.Data), "mkdir .away; mv * .away")
	}
	first, root, err := moved.open(t.Context())
	noError(t, err)
	noError(t, first.Send(&larchain.Transaction{From: first.Funded()[0], To: new(larchain.Address), Gas: 21_000}))
	noError(t, errors.Join(first.Mine(archive.Depth), first.Close()))
	noError(t, history.NewLog(root).Pull(t.Context(), first))

	if afar {
		shell(t, filepath.Dir(left.Data), "mv .away/* .")
	}
	second, _, err := left.open(t.Context())
	if inDoubt(err) {
		return
	}
	noError(t, err)
	noError(t, errors.Join(second.Mine(int(first.Final()-second.Final())), second.Close()))
	noError(t, history.NewLog(root).Pull(t.Context(), second))
	was, err1 := first.HeaderHashes(t.Context(), first.Final(), 1)
	now, err2 := second.HeaderHashes(t.Context(), first.Final(), 1)
	if noError(t, errors.Join(err1, err2)); was[0] != now[0] {
		t.Errorf("the old folder started unasked, and two blocks %d are signed under one root file", first.Final())
	}
}

func TestOnlyAMoveThatIsVouchedForPutsAnAttestersFolderInDoubt(t *testing.T) {
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	top := t.TempDir()
	run := func(name, word string) error {
		return (&attesterRunCmd{Data: filepath.Join(top, name), Source: "http://127.0.0.1:9", Seed: 1, StateScale: 0.01, Restored: word}).Run(ended)
	}
	noError(t, (&attesterInitCmd{Data: filepath.Join(top, "left")}).Run())
	shell(t, top, "cp -r left moved; ln -s left alias")
	if err := run("moved", ""); !inDoubt(err) {
		t.Fatalf("the copy gives %v", err)
	}
	noError(t, errors.Join(run("alias", ""), run("left", ""), run("moved", voucher(t, filepath.Join(top, "moved")))))
	if err := run("left", ""); !inDoubt(err) {
		t.Errorf("the old folder gives %v", err)
	}
	noError(t, run("moved", ""))
}
