package main

import (
	"os"
	"testing"
	"testing/synctest"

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
