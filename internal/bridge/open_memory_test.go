//go:build open

package bridge

import (
	"reflect"
	"testing"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

// A census has the claims of all holders in hand at once, while a backfill may fill the budget.
// See journal/bugs/census-fills-a-bridge.md.
func TestTheClaimsOfAPublicNetworkFitBesideTheBudget(t *testing.T) {
	claims := item.Copies * int(item.Sharding(16).Count()) * int(reflect.TypeFor[holdings.Claim]().Size())
	if spare := HeapLimit - memoryBudget; claims > spare {
		t.Errorf("they take %d MB, and the heap has %d MB to spare", claims/1e6, spare/int(1e6))
	}
}
