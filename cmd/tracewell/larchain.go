package main

import (
	"fmt"
	"os"

	"github.com/larchain/tracewell/internal/base/progress"
	"github.com/larchain/tracewell/internal/larchain/ledger"
	"github.com/larchain/tracewell/internal/node/archive"
)

func init() { register("larchain", "Work with Larchain, the chain that is traced.", &larchainCmd{}) }

type larchainCmd struct {
	Node     larchainNodeCmd     `cmd:"" help:"Run an archive node."`
	Run      larchainRunCmd      `cmd:"" help:"Run bare bytecode, and print its output."`
	Stats    larchainStatsCmd    `cmd:"" help:"Measure the witnesses of a ledger."`
	Index    larchainIndexCmd    `cmd:"" help:"Index a long ledger, so that bridges can make any range of it from the seed."`
	MoveKeys larchainMoveKeysCmd `cmd:"" help:"Give attesters the keys of a node that signed for itself, and print the file for --attesters."`
}

// ledgerFlags choose a ledger and its length.
type ledgerFlags struct {
	Seed       uint64  `default:"1" help:"The ledger's seed."`
	Blocks     uint64  `default:"1000" help:"The number of final blocks."`
	BlockScale float64 `default:"1" help:"Multiplies the transactions in a block."`
	StateScale float64 `default:"1" help:"Multiplies the accounts and contracts."`
}

func (f ledgerFlags) validate() error {
	if f.Blocks > archive.MaxBlocks {
		return fmt.Errorf("--blocks must be at most %d", archive.MaxBlocks)
	}
	for _, scale := range []float64{f.BlockScale, f.StateScale} {
		if valid := scale > 0 && scale <= ledger.MaxScale; !valid {
			return fmt.Errorf("a scale must be above 0 and at most %d, not %v", ledger.MaxScale, scale)
		}
	}
	return nil
}

func (f ledgerFlags) config() ledger.Config {
	return ledger.Config{Seed: f.Seed, BlockScale: f.BlockScale, StateScale: f.StateScale}
}

// startProgress shows how many of the blocks have run, until stop is called.
func (f ledgerFlags) startProgress() (set func(uint64), stop func()) {
	bar := progress.Start(os.Stderr, "Running blocks", int64(f.Blocks))
	return func(done uint64) { bar.Set(int64(done)) }, bar.Stop
}
