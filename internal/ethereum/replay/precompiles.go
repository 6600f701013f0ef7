package replay

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
)

// These precompiles depend only on their input. Another may have methods that a wrapper would hide from geth, as ecrecover does.
const firstPure, lastPure = 0x02, 0x11

// replacePrecompiles has a meter count each call of one before it runs, since nothing can interrupt it.
// It returns what keeps the others from running too, once the meter has stopped and their results no longer matter.
func replacePrecompiles(evm *vm.EVM, m *Meter, wording errorWording) (stop func()) {
	all := vm.ActivePrecompiledContracts(evm.GetRules())
	if geths := all[pointEvaluationAddress]; geths != nil {
		all[pointEvaluationAddress] = pointEvaluation{geths, wording}
	}
	for last := byte(firstPure); last <= lastPure; last++ {
		if address := (common.Address{19: last}); all[address] != nil {
			all[address] = metered{all[address], m}
		}
	}
	evm.SetPrecompiles(all)
	return func() {
		for address, p := range all {
			all[address] = metered{p, m}
		}
		evm.SetPrecompiles(all)
	}
}

// A metered precompile does not run once its meter has stopped. geth itself stops only at a jump.
type metered struct {
	vm.PrecompiledContract
	meter *Meter
}

func (p metered) Run(input []byte) ([]byte, error) {
	m := p.meter
	f := &m.frames[len(m.frames)-1]
	if f.counted = int(min(p.RequiredGas(input), maxCallWork)); !m.Add(f.counted, 0) {
		return nil, m.err
	}
	return p.PrecompiledContract.Run(input)
}
