package main

import (
	"bytes"
	"context"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// TestBridgeScripts runs each script beside five empty peers. Their root file is
// root.json, and $SOURCE is an archive of 12 blocks, at $ADDRESS. The first is at
// $PEER.
func TestBridgeScripts(t *testing.T) {
	testscript.Run(t, testscript.Params{
		Dir: filepath.Join("testdata", "bridge"), RequireExplicitExec: true, Setup: startEmptyPeers,
		Cmds: map[string]func(*testscript.TestScript, bool, []string){"mine": mineBlocks, "replace": replace},
	})
}

type archiveKey struct{}

// mine COUNT makes more blocks final.
func mineBlocks(ts *testscript.TestScript, _ bool, args []string) {
	count, err := strconv.Atoi(args[0])
	ts.Check(err)
	ts.Check(ts.Value(archiveKey{}).(*archive.Archive).Mine(count))
}

func startEmptyPeers(env *testscript.Env) error {
	a, err := archive.Open(context.Background(), archive.Config{Seed: 1, Blocks: 12, BlockScale: 0.1, StateScale: 0.01})
	if err != nil {
		return err
	}
	source := httptest.NewServer(a.Handler())
	env.Defer(func() {
		source.Close()
		a.Close()
	})
	env.Values[archiveKey{}] = a
	env.Setenv("SOURCE", source.URL)
	env.Setenv("ADDRESS", source.Listener.Addr().String())
	root := a.Root(4, history.ByAddress, nil)
	if err := os.WriteFile(filepath.Join(env.WorkDir, "lonely.json"), root.Marshal(), 0o600); err != nil {
		return err
	}
	for i := range 5 {
		conn, err := transport.Listen(fmt.Sprintf("127.0.0.%d:0", 2+i))
		if err != nil {
			return err
		}
		if i == 0 {
			root.Bootstrap = []string{conn.LocalAddr().String()}
			env.Setenv("PEER", root.Bootstrap[0])
		}
		p, err := peer.Start(peer.Config{Root: root, Conn: conn, FS: disktest.NewMem(), Capacity: 1 << 30, Verifier: bundle.Verifier{}})
		if err != nil {
			return err
		}
		env.Defer(func() { p.Close() })
	}
	return os.WriteFile(filepath.Join(env.WorkDir, "root.json"), bytes.ReplaceAll(root.Marshal(), []byte("\n"), []byte("\r\n")), 0o600)
}
