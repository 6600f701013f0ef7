package ethereumtest

import (
	"encoding/binary"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"github.com/larchain/tracewell/internal/proof/item"
)

// An Oversized is a block that passes one of an item's limits.
type Oversized struct {
	Name string
	// Stored counts its first transactions that can be traced, and Located those that have locators.
	Stored, Located int

	fill func(Miner)
}

// NewOversized returns a node that has such blocks from block 1 on, and then a usual one.
func NewOversized() (*Node, []Oversized) {
	genesis, loadAll := Genesis(true), program.New()
	for i := range 700 {
		address, code := common.Address{0xaa, byte(i), byte(i >> 8)}, binary.BigEndian.AppendUint16(make([]byte, 24<<10-2), uint16(i))
		genesis.Alloc[address] = types.Account{Code: code, Balance: new(big.Int)}
		loadAll.Push(address).Op(vm.EXTCODESIZE, vm.POP)
	}
	giant := common.Address{0xab}
	genesis.Alloc[giant] = types.Account{Code: make([]byte, item.MaxBlobSize+1), Balance: new(big.Int)}
	genesis.Config.OsakaTime = nil // which bounds a block's bytes
	n, blocks := NewNode(genesis), []Oversized{
		{"code too long for a blob", 1, 1, func(m Miner) { m.Send(&giant, 100_000, nil) }},
		{"17 MB of code for 2 Mgas", 1, 3, func(m Miner) {
			m.Send(&Store, 100_000, Words(1, 2))
			m.Send(nil, 3_000_000, loadAll.Bytes())
			m.Send(&Store, 100_000, Words(1, 3))
		}},
		{"4,100 transactions", item.MaxParts - 1, item.MaxParts, func(m Miner) {
			for range 4100 {
				m.Send(&Sender, 21_000, nil)
			}
		}},
		{"a body of 15 MB", 0, 0, func(m Miner) { m.Send(&Sender, 200_000_000, make([]byte, 15<<20)) }},
		{"a body that just fits", 0, 1, func(m Miner) { m.Send(&Sender, 200_000_000, make([]byte, 14<<20-2000)) }},
		{"the block after those", 1, 1, func(m Miner) { m.Send(&Store, 100_000, Words(1, 4)) }},
	}
	for _, b := range blocks {
		n.Mine(b.fill)
	}
	return n, blocks
}
