package main

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/node/rootfile"
	"github.com/larchain/tracewell/internal/proof/history"
)

func TestOnlyANewNetworkIsAnchoredByTheNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := smallNode(t)
		node.Root.AnchorBits = history.DefaultAnchorBits
		restart := func(want history.HostRule) *history.Root {
			t.Helper()
			_, err := startNode(t, node)
			noError(t, err)
			root, err := history.LoadRoot(node.Root.RootOut)
			if noError(t, err); root.Hosts != want {
				t.Errorf("the rule is %#v, want %#v", root.Hosts, want)
			}
			return root
		}
		root := restart(history.ByAddress.WithAnchoring(1, 16))
		// The node keeps the rule of a file that it finds, and writes that rule again if the file is lost.
		for _, root.Hosts = range []history.HostRule{history.ByAddress, history.ByAddress.WithAnchoring(4, 8).Lenient(), history.ByAddress.WithAnchoring(4, 8)} {
			noError(t, os.WriteFile(node.Root.RootOut, root.Marshal(), 0o600))
			restart(root.Hosts)
			noError(t, os.Remove(node.Root.RootOut))
			restart(root.Hosts)
		}
	})
}

func TestAStartingNodeUndoesNoChangeToItsRootFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := smallNode(t)
		_, err := startNode(t, node)
		noError(t, err)
		node.Root.Bootstrap = []string{"127.0.0.1:9"}
		a, read, err := node.open(t.Context())
		noError(t, err)
		defer a.Close()
		anchored := *read
		anchored.Hosts = read.Hosts.WithAnchoring(1, 8).Lenient()
		noError(t, rootfile.Replace(node.Root.RootOut, read, &anchored))

		noError(t, node.publish(a, read))
		root, err := history.LoadRoot(node.Root.RootOut)
		if noError(t, err); root.Hosts != anchored.Hosts || !slices.Equal(root.Bootstrap, node.Root.Bootstrap) {
			t.Errorf("the root file is\n%s", root.Marshal())
		}
		// Nor does a command undo the node's new addresses.
		if err := rootfile.Replace(node.Root.RootOut, &anchored, read); !errors.Is(err, rootfile.ErrChanged) {
			t.Errorf("a command that read the file before the node wrote it got %v", err)
		}
	})
}

func TestALostRootFileComesBackAsItWasLastChanged(t *testing.T) {
	for name, running := range map[string]time.Duration{"the node stops at once": 0, "the file is lost while it runs": 2 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			node := smallNode(t)
			var renewed *history.Root
			_, err := runNode(t, node, func(a *archive.Archive) {
				ctx, stop := context.WithCancel(t.Context())
				var keeping sync.WaitGroup
				keeping.Go(func() { node.Root.Keep(ctx, node.Data, slog.Default()) })
				defer keeping.Wait()
				defer stop()
				noError(t, a.Mine(20))
				synctest.Wait()
				old, err := history.LoadRoot(node.Root.RootOut)
				noError(t, err)
				renewed, err = old.Renew(ctx, a)
				noError(t, err)
				noError(t, rootfile.Replace(node.Root.RootOut, old, renewed))
				if time.Sleep(running); running > 0 {
					noError(t, os.Remove(node.Root.RootOut))
				}
			})
			noError(t, errors.Join(err, os.RemoveAll(node.Root.RootOut)))
			_, err = startNode(t, node)
			noError(t, err)
			root, err := history.LoadRoot(node.Root.RootOut)
			if noError(t, err); root.Anchor().Size() != 26 || renewed.Anchor().Size() != 26 {
				t.Errorf("%s: it pinned %d blocks, and now pins %d", name, renewed.Anchor().Size(), root.Anchor().Size())
			}
		})
	}
}
