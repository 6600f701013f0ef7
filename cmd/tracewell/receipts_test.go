package main

import (
	"bufio"
	"io"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
)

func TestListingAReceiptAllocatesNothingForALine(t *testing.T) {
	r := admit.Receipt{Keys: slices.Repeat([]item.Key{item.BundleKey(1000), item.LocatorKey([32]byte{1})}, 1000)}
	out := bufio.NewWriter(io.Discard)
	if allocations := testing.AllocsPerRun(10, func() { listReceipt(out, r) }); allocations > 100 {
		t.Errorf("%d lines took %v allocations", len(r.Keys), allocations)
	}
}
