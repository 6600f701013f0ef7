package main

import (
	"context"
	"errors"
	"fmt"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/larchain/tracewell"
	"github.com/larchain/tracewell/internal/api/gateway"
	"github.com/larchain/tracewell/internal/client/light"
	"github.com/larchain/tracewell/internal/client/light/lighttest"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/node/archive"
)

// A subject is the last transaction of a block, which needs all of its bundle.
type subject struct {
	name string
	hash larchain.Hash
}

// subjects returns those of the smallest block that has one, the median and the largest.
func subjects(b *testing.B, a *archive.Archive) []subject {
	type block struct {
		tape int
		last larchain.Hash
	}
	var blocks []block
	for number := uint64(1); number <= a.Final(); number++ {
		items, err := a.Items(b.Context(), number)
		hashes, err2 := a.TxHashes(number)
		if checkBench(b, errors.Join(err, err2)); len(hashes) > 0 {
			blocks = append(blocks, block{bundle.Measure(items[0]).Tape, hashes[len(hashes)-1]})
		}
	}
	slices.SortFunc(blocks, func(x, y block) int { return x.tape - y.tape })
	var chosen []subject
	for _, i := range []int{0, len(blocks) / 2, len(blocks) - 1} {
		chosen = append(chosen, subject{fmt.Sprint(blocks[i].tape/1000, "KB"), blocks[i].last})
	}
	return chosen
}

func checkBench(b *testing.B, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

// BenchmarkTrace times one trace by hash through each way in, from peers on
// loopback, by the size of the block's proofs. No block is cached.
func BenchmarkTrace(b *testing.B) {
	conns, err := lighttest.Loopback(12)
	checkBench(b, err)
	n, err := lighttest.Start(archive.Config{Seed: 1, Blocks: 300}, conns)
	checkBench(b, err)
	defer n.Close()
	b.Setenv("HOME", b.TempDir())
	b.Setenv("XDG_CACHE_HOME", b.TempDir())
	root, evidence := filepath.Join(b.TempDir(), "root.json"), filepath.Join(b.TempDir(), "evidence")
	checkBench(b, os.WriteFile(root, n.Root.Marshal(), 0o600))

	client, err := light.Open(n.Root, "")
	checkBench(b, err)
	defer client.Close()
	server := httptest.NewServer(gateway.New(gateway.Config{Backend: client}))
	defer server.Close()

	command := func(args ...string) error {
		return exec.CommandContext(b.Context(), "tracewell", append(args, "--root", root)...).Run()
	}
	ways := []struct {
		name  string
		trace func(larchain.Hash) error
	}{
		{"JSON-RPC", func(h larchain.Hash) error { return postTrace(server.URL, h) }},
		{"Go, with Open and Close", func(h larchain.Hash) error { return traceInGo(b.Context(), root, h) }},
		{"command, JSON", func(h larchain.Hash) error { return command("trace", "--json", h.String()) }},
		{"command, readable", func(h larchain.Hash) error { return command("trace", h.String()) }},
		{"command, evidence", func(h larchain.Hash) error { return command("trace", "--json", "--evidence", evidence, h.String()) }},
		{"command, verify", func(larchain.Hash) error { return command("verify", "--json", evidence) }},
	}
	for _, s := range subjects(b, n.Archive) {
		for _, way := range ways {
			b.Run(s.name+"/"+way.name, func(b *testing.B) {
				checkBench(b, command("trace", "--evidence", evidence, s.hash.String()))
				for b.Loop() {
					checkBench(b, way.trace(s.hash))
				}
			})
		}
	}
}

func postTrace(url string, hash larchain.Hash) error {
	_, err := result(url, "debug_traceTransaction", fmt.Sprintf(`"%v",{"tracer":"callTracer"}`, hash))
	return err
}

func traceInGo(ctx context.Context, root string, hash larchain.Hash) error {
	client, err := tracewell.Open(tracewell.Config{Root: root})
	if err != nil {
		return err
	}
	trace, err := client.Trace(ctx, hash)
	if err == nil {
		_, err = trace.Transactions()
	}
	return errors.Join(err, client.Close())
}
