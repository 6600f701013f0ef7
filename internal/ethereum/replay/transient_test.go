package replay

import (
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"
)

func TestTransientStorageEqualsGeths(t *testing.T) {
	empty := func() *state.StateDB {
		db, err := state.New(types.EmptyRootHash, state.NewDatabaseForTesting())
		if err != nil {
			t.Fatal(err)
		}
		return db
	}
	for seed := range uint64(24) {
		r, keys := rand.New(rand.NewPCG(seed, 0)), 1<<(1+seed%12)
		own, geths := &withTransient{StateDB: empty()}, empty()
		both := []vm.StateDB{own, geths}
		var snapshots []int
		for step := range 20_000 {
			key := r.IntN(keys)
			address, slot := common.Address{byte(r.IntN(2))}, common.Hash{byte(key), byte(key >> 8)}
			if got, want := own.GetTransientState(address, slot), geths.GetTransientState(address, slot); got != want {
				t.Fatalf("seed %d, step %d: a slot has %v, and in geth %v", seed, step, got, want)
			}
			switch choice := r.IntN(20 + keys/8); {
			case r.IntN(8000) == 0:
				for _, db := range both {
					db.Finalise(params.Rules{})
					db.Prepare(params.Rules{}, address, address, nil, nil, nil)
				}
				snapshots = nil
			case choice < 3:
				geths.Snapshot()
				snapshots = append(snapshots, own.Snapshot())
			case choice == 3 && len(snapshots) > 0:
				back := max(len(snapshots)-1-r.IntN(4), 0)
				for _, db := range both {
					db.RevertToSnapshot(snapshots[back])
				}
				snapshots = snapshots[:back]
			default:
				value := common.Hash{byte(r.IntN(3))}
				for _, db := range both {
					db.SetTransientState(address, slot, value)
				}
			}
		}
	}
}
