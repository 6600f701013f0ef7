package archive

import (
	"testing"

	"github.com/larchain/tracewell/internal/larchain/chainindex"
	"github.com/larchain/tracewell/internal/larchain/ledger"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

func TestTablesBesideAnIndexFileVerifyUnderItsRoot(t *testing.T) {
	const blocks = tablesStretch + 70
	ok := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ctx, folder, config := t.Context(), disktest.NewMem(), ledger.Config{Seed: 3, BlockScale: 0.01, StateScale: 0.01}
	built, err := BuildIndex(ctx, config, blocks, func(uint64) {})
	ok(err)
	ok(built.BuildTables(ctx, folder, func(uint64) {}))
	x, err := parseIndex(built.Marshal())
	ok(err)
	tables, err := x.OpenTables(folder)
	ok(err)
	log := history.NewLog(x.root)
	ok(log.Pull(ctx, x))
	for _, block := range []uint64{0, tablesStretch - 1, tablesStretch + 63} {
		r, err := x.Open(ctx, block, block)
		ok(err)
		ok(log.Fill(ctx, r, block/history.EpochSize))
		header, err := log.Header(block)
		ok(err)
		for key := range index.KeysOf(block) {
			it, err := tables.IndexItem(ctx, key)
			ok(err)
			_, err = item.Verify(chainindex.ForHolder(x.root), key, header, it.Parts)
			ok(err)
		}
	}
	other, err := BuildIndex(ctx, config, 1, func(uint64) {})
	ok(err)
	if _, err := other.OpenTables(folder); err == nil {
		t.Error("tables that other attesters have signed were opened")
	}
}
