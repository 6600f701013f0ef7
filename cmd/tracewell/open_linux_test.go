//go:build open

package main

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/archive"
	"github.com/larchain/tracewell/internal/proof/history"
)

// No peer is up to say what the node has signed since it moved.
func TestTheFolderThatAMoveLeavesBehindSignsNoSecondHistory(t *testing.T) {
	left, moved := smallNode(t), smallNode(t)
	_, err := startNode(t, left)
	noError(t, err)
	shell(t, filepath.Dir(left.Data), "cp -r . "+filepath.Dir(moved.Data))
	moved.Restored = voucher(t, moved.Data) + alone
	first, root, err := moved.open(t.Context())
	noError(t, err)
	noError(t, first.Send(&larchain.Transaction{From: first.Funded()[0], To: new(larchain.Address), Gas: 21_000}))
	noError(t, errors.Join(first.Mine(archive.Depth), first.Close()))
	noError(t, history.NewLog(root).Pull(t.Context(), first))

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
