package archive

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/larchain/ledger"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

func buildIndex(t testing.TB, blocks uint64) *Index {
	t.Helper()
	built, err := BuildIndex(t.Context(), small(0).ledger(), blocks, func(uint64) {})
	check(t, err)
	path := filepath.Join(t.TempDir(), "index")
	check(t, os.WriteFile(path, built.Marshal(), 0o600))
	x, err := LoadIndex(path)
	check(t, err)
	return x
}

func TestRangesMeetInTheArchivesHistory(t *testing.T) {
	const blocks = 3*history.EpochSize + 40
	a, x := open(t, small(blocks)), buildIndex(t, blocks)
	check(t, x.Adopt(rootOf(a)))
	root := x.Root(4, history.ByAddress, nil)
	if !bytes.Equal(root.Marshal(), rootOf(a).Marshal()) {
		t.Fatal("the index and the archive give different root files")
	}
	for _, ends := range [][2]uint64{{0, 5}, {511, 512}, {1023, 1023}, {1536, blocks}} {
		r, err := x.Open(t.Context(), ends[0], ends[1])
		check(t, err)
		verifyItems(t, root, r, ends[:]...)
		l, err := ledger.New(x.config)
		check(t, errors.Join(err, l.Skip(t.Context(), BeforeEpoch(ends[0])/2)))
		extract, err := x.Extract(t.Context(), l, ends[0], ends[1], disktest.NewMem())
		check(t, err)
		verifyItems(t, root, extract, ends[:]...)
		checkLocators(t, extract, must(extract.Blocks(t.Context())), func(block uint64) []item.Item { return must(a.Items(t.Context(), block))[1:] })
		got, err := r.TraceBlockJSON(ends[1], "prestateTracer")
		check(t, err)
		if want, _ := a.TraceBlockJSON(ends[1], "prestateTracer"); !bytes.Equal(got, want) {
			t.Errorf("block %d traces differently in a range", ends[1])
		}
		for _, outside := range []uint64{ends[0]/history.EpochSize*history.EpochSize - 1, r.Tip() + 1} {
			if _, err := r.Items(t.Context(), outside); !errors.Is(err, query.ErrUnknown) {
				t.Errorf("range %v, block %d: %v", ends, outside, err)
			}
		}
	}
	for _, ends := range [][2]uint64{{7, 6}, {1, blocks + 1}} {
		if _, err := x.Open(t.Context(), ends[0], ends[1]); err == nil {
			t.Errorf("range %v is accepted", ends)
		}
	}
}

func TestIndexesThatEndAtAnEpochsEdge(t *testing.T) {
	for _, blocks := range []uint64{0, history.EpochSize - 1, history.EpochSize} {
		x := buildIndex(t, blocks)
		r, err := x.Open(t.Context(), blocks, blocks)
		check(t, err)
		verifyItems(t, x.Root(4, history.ByAddress, nil), r, blocks)
	}
}

func TestAnIndexOfAnotherLedgerIsRefused(t *testing.T) {
	x := buildIndex(t, 10)
	x.config.Seed++
	if _, err := x.Open(t.Context(), 1, 10); err == nil || !strings.Contains(err.Error(), "differs from the index") {
		t.Errorf("error = %v", err)
	}
}

func TestADamagedIndexIsRefused(t *testing.T) {
	file := buildIndex(t, 3).Marshal()
	for i := range file {
		changed := slices.Clone(file)
		changed[i] ^= 1
		for _, damaged := range [][]byte{changed, file[:i]} {
			if _, err := parseIndex(damaged); err == nil {
				t.Fatalf("damage at byte %d goes unnoticed", i)
			}
		}
	}
}

func FuzzDecodeIndex(f *testing.F) {
	file := buildIndex(f, 3).Marshal()
	f.Add(file[len(indexMagic)+1 : len(file)-32])
	f.Fuzz(func(t *testing.T, body []byte) {
		x, err := decodeIndex(codec.NewReader(body))
		if err == nil && x.tailStart()+uint64(len(x.tail)) != x.Blocks()+1 {
			t.Errorf("an index of %d blocks has %d epochs and %d more hashes", x.Blocks(), len(x.epochs), len(x.tail))
		}
	})
}
