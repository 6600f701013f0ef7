package gateway

import (
	"context"
	"slices"

	"github.com/larchain/tracewell/internal/base/jsonrpc"
)

// An access is an entry of an EIP-2930 list.
type access struct {
	Address     address `json:"address"`
	StorageKeys []hash  `json:"storageKeys"`
}

func (a access) size() int { return len(a.StorageKeys) * len(hash{}) }

// accessList is eth_createAccessList. As go-ethereum does, it names the sender, the recipient and new contracts only for their slots.
// A list changes no price on Larchain, so one run is enough.
func (a api) accessList(ctx context.Context, p jsonrpc.Params) (any, error) {
	var (
		r   Request
		tag BlockTag
		o   callOptions
	)
	if err := p.Read(1, &r, &tag, &o.StateOverrides); err != nil {
		return nil, err
	}
	answer, err := a.run(ctx, r, tag, o, false)
	if err != nil {
		return nil, err
	}
	x, slots := answer.Execution, map[address][]hash{}
	for _, s := range x.Slots {
		if !s.PriceOnly {
			slots[s.Address] = append(slots[s.Address], s.Slot)
		}
	}
	var entries []access
	for _, account := range x.Accounts {
		warm := account.Address == x.Tx.From || x.Tx.To != nil && account.Address == *x.Tx.To || account.Before.Nonce != account.After.Nonce && account.CodeBefore == nil
		if keys := slots[account.Address]; len(keys) > 0 || !warm && !account.PriceOnly {
			entries = append(entries, access{account.Address, append([]hash{}, keys...)})
		}
	}
	members := []member{{"accessList", list(slices.Values(entries))}, {"gasUsed", quantity(x.Receipt.GasUsed)}}
	if x.Err != nil {
		members = append(members, member{"error", x.Err.Error()})
	}
	return object(members...), nil
}
