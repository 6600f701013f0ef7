package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/larchain/tracewell/internal/client/light/lighttest"
	"github.com/larchain/tracewell/internal/ethereum/ethereumtest"
)

// TestEthereumClientScripts runs each script beside peers that hold a tour of Ethereum's forks.
// $TX is transaction 7:8, and geth-NAME.json is geth's own trace of that.
func TestEthereumClientScripts(t *testing.T) {
	testscript.Run(t, testscript.Params{
		Dir:                 filepath.Join("testdata", "ethereum-client"),
		RequireExplicitExec: true,
		Setup:               startEthereumPeers,
		Cmds:                map[string]func(*testscript.TestScript, bool, []string){"peers": withNetwork(changePeers), "replace": replace},
	})
}

func startEthereumPeers(env *testscript.Env) error {
	node := ethereumtest.NewTour()
	env.Defer(node.Close)
	conns, err := lighttest.Loopback(4)
	if err != nil {
		return err
	}
	feed := node.Feed()
	n, err := lighttest.Serve(feed, feed.Root(lighttest.ShardBits), conns)
	if err != nil {
		return err
	}
	env.Defer(func() { n.Close() })
	env.Values[networkKey{}] = n
	block := node.Chain.GetBlockByNumber(7)
	env.Setenv("HOME", env.WorkDir)
	env.Setenv("TRACEWELL_ROOT", "root.json")
	env.Setenv("TX", block.Transactions()[8].Hash().Hex())
	env.Setenv("STORE", ethereumtest.Store.Hex())
	files := map[string][]byte{"root.json": n.Root.Marshal()}
	for name, options := range map[string]string{"call": `{"tracer":"callTracer"}`, "prestate": `{"tracer":"prestateTracer"}`, "steps": `{}`} {
		files["geth-"+name+".json"] = fmt.Appendf(nil, "%s\n", node.Traces(block.Hash(), options)[8])
	}
	files["geth-destruct.json"] = node.Traces(block.Hash(), `{"tracer":"flatCallTracer"}`)[9]
	for name, content := range files {
		if err := os.WriteFile(filepath.Join(env.WorkDir, name), content, 0o600); err != nil {
			return err
		}
	}
	return nil
}
