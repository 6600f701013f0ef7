package main

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/larchain/tracewell/internal/larchain/archive"
)

func TestARestartedNodeKeepsOnlyItsOwnPin(t *testing.T) {
	node := larchainNodeCmd{Root: rootFlags{RootOut: filepath.Join(t.TempDir(), "root.json")}}
	for i, run := range []struct{ seed, blocks, pinned uint64 }{{1, 5, 5}, {1, 9, 5}, {1, 3, 3}, {2, 9, 9}} {
		a, err := archive.Open(t.Context(), archive.Config{Seed: run.seed, Blocks: run.blocks, BlockScale: 0.01, StateScale: 0.01})
		if err != nil {
			t.Fatal(err)
		}
		node.Root.ShardBits = uint8(4 + i)
		root := node.rootFile(t.Context(), a)
		if got := root.Anchor().Size() - 1; got != run.pinned || root.ShardBits != node.Root.ShardBits {
			t.Errorf("%+v: the root file pins block %d, with %d shard bits", run, got, root.ShardBits)
		}
		if err := errors.Join(node.Root.write(root), a.Close()); err != nil {
			t.Fatal(err)
		}
	}
}

func TestANodeMakesSecretKeysByDefault(t *testing.T) {
	if keys := new(larchainNodeCmd).keys(); keys != archive.SecretKeys {
		t.Errorf("keys = %d", keys)
	}
}
