package gateway

import (
	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

// A bloom is Ethereum's 2,048-bit filter of logs' addresses and topics.
type bloom [256]byte

func (f *bloom) add(entry []byte) {
	digest := vm.Keccak(entry)
	for i := 0; i < 6; i += 2 {
		bit := (int(digest[i])<<8 | int(digest[i+1])) % (8 * len(f))
		f[len(f)-1-bit/8] |= 1 << (bit % 8)
	}
}

func (f *bloom) addLog(l larchain.Log) {
	f.add(l.Address[:])
	for _, topic := range l.Topics {
		f.add(topic[:])
	}
}

// addBlock adds the logs of a block that was run whole, as a task's work.
func (f *bloom) addBlock(task *budget.Task, b *query.Block) error {
	const hashWork = 36 // the gas of hashing one word
	for _, x := range b.Executions {
		for _, l := range x.Receipt.Logs {
			if err := task.Tick(hashWork*(1+len(l.Topics)), 0); err != nil {
				return err
			}
			f.addLog(l)
		}
	}
	return nil
}
