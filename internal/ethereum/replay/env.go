package replay

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"

	"github.com/larchain/tracewell/internal/ethereum"
)

// Env is what a transaction can learn of its block. Nobody may change it.
type Env struct {
	Rules  *ethereum.Rules
	Header *types.Header
	Hash   common.Hash
}

// NewEnv returns a block's.
func NewEnv(rules *ethereum.Rules, block *types.Block) *Env {
	return &Env{rules, block.Header(), block.Hash()}
}

// Signer returns what recovers the senders of the block's transactions.
func (e *Env) Signer() types.Signer {
	return types.MakeSigner(e.Rules.Config, e.Header.Number, e.Header.Time)
}

// onlyConfig stands for the chain where geth asks it for nothing but its forks.
type onlyConfig struct {
	core.ChainContext
	config *params.ChainConfig
}

func (c onlyConfig) Config() *params.ChainConfig { return c.config }

func (e *Env) chain() core.ChainContext { return onlyConfig{config: e.Rules.Config} }

// newEVM returns a machine that a meter watches and can stop. The hooks must be that meter's.
func (e *Env) newEVM(db vm.StateDB, blockHash vm.GetHashFunc, m *Meter, hooks *tracing.Hooks, wording errorWording) *vm.EVM {
	context := core.NewEVMBlockContext(e.Header, e.chain(), &e.Header.Coinbase)
	context.GetHash = blockHash
	evm := vm.NewEVM(context, &withTransient{StateDB: db}, e.Rules.Config, vm.Config{Tracer: hooks})
	stopPrecompiles := replacePrecompiles(evm, m, wording)
	m.cancel = func() {
		evm.Cancel()
		stopPrecompiles()
	}
	return evm
}
