package remote

import (
	"bytes"
	"context"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/core/vm/runtime"
)

// probeGas is far more than a probe needs, and within any node's cap.
const probeGas = 200_000

// probes tell apart the forks through London that change how code runs. Each is the input of a creation.
// The first runs under all of them, and each of the others fails before one.
var probes = [][]byte{
	// The gas of these steps changes with EIP-150, EIP-158, Constantinople, Petersburg, Istanbul and Berlin.
	program.New().Op(vm.GAS).Push(0).Op(vm.SLOAD, vm.POP).Push(2).Push(2).Op(vm.EXP, vm.POP).Sstore(1, 1).Sstore(1, 2).
		Op(vm.GAS, vm.SWAP1, vm.SUB).Push(0).Op(vm.MSTORE).Return(0, 32).Bytes(),
	program.New().Push(0).Op(vm.DUP1, vm.DUP1, vm.DUP1, vm.DUP1, vm.DUP1, vm.DELEGATECALL).Bytes(), // Homestead
	program.New().Op(vm.RETURNDATASIZE).Bytes(),                                                    // Byzantium
	program.New().Push(0).Push(0).Op(vm.SHL).Bytes(),                                               // Constantinople
	program.New().Op(vm.BASEFEE).Bytes(),                                                           // London
}

// probe runs code on the node, and under the genesis file's rules, at a block from before London.
// Those forks change no header, and no method that every client has names them. It reports false if the node will not run code.
func (n *Node) probe(ctx context.Context, at summary) (ran bool, _ error) {
	for i, code := range probes {
		var theirs hexutil.Bytes
		err := n.read(ctx, &theirs, "eth_call", map[string]any{"data": hexutil.Bytes(code), "gas": hexutil.Uint64(probeGas)}, at.Number)
		if i == 0 && (declined(err) || refusalOf(err).ofMethod()) {
			return false, nil
		} else if err != nil && !declined(err) {
			return false, failed(fmt.Sprint("a call at block ", uint64(at.Number)), err)
		}
		ours, _, _, fault := runtime.Create(code, &runtime.Config{
			ChainConfig: n.rules.Config, BlockNumber: new(big.Int).SetUint64(uint64(at.Number)), Time: uint64(at.Timestamp), GasLimit: probeGas,
		})
		if (err == nil) != (fault == nil) || !bytes.Equal(theirs, ours) {
			return true, otherForks(uint64(at.Timestamp))
		}
	}
	return true, nil
}
