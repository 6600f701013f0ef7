package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/larchain/tracewell"
	"github.com/larchain/tracewell/internal/api/gateway"
	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/client/light"
	"github.com/larchain/tracewell/internal/client/light/lighttest"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/larchain/vm/vmtest"
	"github.com/larchain/tracewell/internal/node/archive"
)

// BenchmarkState times an account, a swap and a call that reads 200 slots, through each way in. Each round is at another block, so only code is cached.
func BenchmarkState(b *testing.B) {
	conns, err := lighttest.Loopback(12)
	checkBench(b, err)
	n, err := lighttest.Start(archive.Config{Seed: 2, Blocks: 20}, conns)
	checkBench(b, err)
	defer n.Close()
	user, root, state := n.Archive.Funded()[0], filepath.Join(b.TempDir(), "root.json"), b.TempDir()
	reader := vmtest.Asm(200, vm.JUMPDEST, vm.DUP1, vm.SLOAD, vm.POP, 1, vm.SWAP1, vm.SUB, vm.DUP1, 2, vm.JUMPI)
	checkBench(b, n.Archive.Send(&larchain.Transaction{From: user, Gas: 200_000, Input: vmtest.Deployer(reader)}))
	const blocks = 150
	first := n.Archive.Tip()
	checkBench(b, cmp.Or(n.Archive.Mine(blocks+archive.Depth), n.Publish(), os.WriteFile(root, n.Root.Marshal(), 0o600)))
	backend, err := light.Open(n.Root, b.TempDir())
	checkBench(b, err)
	defer backend.Close()
	server := httptest.NewServer(gateway.New(gateway.Config{Backend: backend}))
	defer server.Close()
	client, err := tracewell.Open(tracewell.Config{Root: root, State: b.TempDir()})
	checkBench(b, err)
	defer client.Close()

	round := uint64(0)
	run := func(name string, do func(block uint64) (any, error)) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				round++
				_, err := do(first + round%blocks)
				checkBench(b, err)
			}
		})
	}
	rpc := func(method, subject string) func(uint64) (any, error) {
		return func(block uint64) (any, error) {
			return result(server.URL, method, fmt.Sprintf(`%s"%#x"`, subject, block))
		}
	}
	cli := func(args ...string) func(uint64) (any, error) {
		return func(block uint64) (any, error) {
			command := exec.CommandContext(b.Context(), "tracewell", append(args, "--root", root, "--state", state, "--json", "--block", fmt.Sprint(block))...)
			if err := command.Run(); command.ProcessState.ExitCode() != exitFailed { // a swap may revert
				return nil, err
			}
			return nil, nil
		}
	}
	run("block/rpc", rpc("eth_getBlockByNumber", ""))
	run("account/rpc", rpc("eth_getBalance", fmt.Sprintf(`"%v",`, user)))
	run("account/go", func(block uint64) (any, error) { return client.Account(b.Context(), block, user) })
	run("account/cli", cli("state", user.String()))
	for name, tx := range map[string]*larchain.Transaction{"swap": lastSwap(b, n.Archive), "200slots": {To: new(vm.CreateAddress(user, 0))}} {
		request, err := json.Marshal(query.Call{From: tx.From, To: tx.To, Input: tx.Input})
		checkBench(b, err)
		run(name+"/rpc", func(block uint64) (any, error) {
			return result(server.URL, "debug_traceCall", fmt.Sprintf(`%s,"%#x",{"tracer":"callTracer"}`, request, block))
		})
		run(name+"/go", func(block uint64) (any, error) {
			return client.Call(b.Context(), block, tracewell.Message{From: tx.From, To: tx.To, Input: tx.Input})
		})
		run(name+"/cli", cli("call", "--from", tx.From.String(), tx.To.String(), larchain.Bytes(tx.Input).String()))
	}
}

// lastSwap returns a swap whose deadline no final block has passed.
func lastSwap(b *testing.B, a *archive.Archive) *larchain.Transaction {
	selector := vm.Keccak([]byte("swap(uint256,uint256,address[],address,uint256)"))
	for number := a.Final(); ; number-- {
		block, err := a.Replay(b.Context(), number, query.AllTransactions)
		checkBench(b, err)
		for _, x := range block.Executions {
			if x.Err == nil && len(x.Tx.Input) > 4 && slices.Equal(x.Tx.Input[:4], selector[:4]) {
				return vm.Of(x).Tx
			}
		}
	}
}
