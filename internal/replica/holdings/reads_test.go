package holdings

import (
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
	"github.com/larchain/tracewell/internal/storage/store"
)

func TestAReplyReadsSharedCodeOnce(t *testing.T) {
	const bundles = 20
	chain, mem := historytest.NewBuilder(make([][32]byte, 2*bundles)...), disktest.NewMem()
	st, code := must(store.Open(must(disk.NewQuota(mem, 1<<30)), store.Config{Sharding: 1})), item.NewBlob([]byte("shared by all"))
	for block := range uint64(2 * bundles) {
		bundle := must(item.Verify(anything{}, item.BundleKey(block), historytest.Header(chain, block), []item.Part{{Data: []byte{1}, Blobs: []item.Blob{code}}}))
		if err := st.Put([]item.Verified{bundle}); err != nil {
			t.Fatal(err)
		}
	}
	reads := 0
	mem.SetFault(func(op disktest.Op, name string) error {
		if op == disktest.Read && strings.HasPrefix(name, "blobs") {
			reads++
		}
		return nil
	})
	s := NewServer(st, historytest.NewLog(chain.Root(1), chain), nil, copies(item.Copies))
	if w := s.items(st.At(0), Pull{Kind: item.Bundle, Blocks: blockset.Set{store.All}}); reads != 1 || w.NamedSize() != len(code.Pack().Packed) {
		t.Errorf("a pull makes %d reads of code, and names %d bytes", reads, w.NamedSize())
	}
	reads = 0
	c := challenge{Section: Section{Kind: item.Bundle, Blocks: store.All}}
	if shown := must(parseShowing(s.show(c).Body, c)); reads != 1 || len(shown.marks) != bundles {
		t.Errorf("a showing makes %d reads of code, and has %d marks", reads, len(shown.marks))
	}
	reads = 0
	if s.items(st.At(1), Pull{Kind: item.Bundle, Blocks: blockset.Set{store.All}}); reads != 2 {
		t.Errorf("a pull of two shards makes %d reads of code", reads)
	}
	reads = 0
	if err := st.At(1).ViewList(0, item.Bundle, store.All, 2*bundles, func(entries []store.Listed) { s.showingOf(c, entries) }); err != nil || reads != 2 {
		t.Errorf("a showing of two shards, whose copies may differ, makes %d reads of code: %v", reads, err)
	}
}
