package archive

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"go.uber.org/goleak"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/larchain/ledger"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/proof/item"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func small(blocks uint64) Config {
	return Config{Seed: 1, BlockScale: 0.1, StateScale: 0.01, Blocks: blocks, Keys: historytest.Attesters(UsualAttesters)}
}

func open(t testing.TB, c Config) *Archive {
	t.Helper()
	a, err := Open(t.Context(), c)
	check(t, err)
	t.Cleanup(func() { check(t, a.Close()) })
	if c.Attesters != nil {
		vote(t, a)
	}
	return a
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type source interface {
	history.Feed
	Items(ctx context.Context, block uint64) ([]item.Item, error)
}

// verifyItems checks blocks as a bridge does, trusting only the root.
func verifyItems(t *testing.T, root *history.Root, s source, blocks ...uint64) {
	t.Helper()
	ctx, log := t.Context(), history.NewLog(root)
	check(t, log.Pull(ctx, s))
	_, isExtract := s.(*Extract) // which gives locators only when it is asked for them
	for _, block := range blocks {
		check(t, log.Fill(ctx, s, block/history.EpochSize))
		header, err := log.Header(block)
		check(t, err)
		items, err := s.Items(ctx, block)
		check(t, err)
		if items[0].Key != item.BundleKey(block) || len(items) != 1+len(items[0].Parts) && (!isExtract || len(items) != 1) {
			t.Fatalf("block %d has %d items, the first of them %v", block, len(items), items[0].Key)
		}
		for _, it := range items {
			if _, err := item.Verify(bundle.Verifier{}, it.Key, header, it.Parts); err != nil || it.Block != block {
				t.Fatalf("%v of block %d says that it is of block %d; error: %v", it.Key, block, it.Block, err)
			}
		}
	}
}

func span(first, last uint64) (blocks []uint64) {
	for n := first; n <= last; n++ {
		blocks = append(blocks, n)
	}
	return blocks
}

func rootOf(a *Archive) *history.Root { return a.Root(4, history.ByAddress, nil) }

func tipHash(a *Archive) [32]byte { return a.headerHashes(a.Tip(), a.Tip()+1)[0] }

// pay sends a little from the first funded account.
func pay(t *testing.T, a *Archive, nonce uint64, to larchain.Address) *larchain.Transaction {
	t.Helper()
	tx := &larchain.Transaction{From: a.Funded()[0], To: &to, Nonce: nonce, Gas: 100_000}
	tx.Value.SetUint64(12345)
	check(t, a.Send(tx))
	return tx
}

func TestItemsVerifyInAnyOrder(t *testing.T) {
	const blocks = 700 // more trees than are kept
	a := open(t, small(blocks))
	if a.Final() != blocks || a.Tip() != blocks+Depth {
		t.Fatalf("final block %d, tip %d", a.Final(), a.Tip())
	}
	rising, falling, shuffled := span(0, blocks), span(500, blocks), span(0, blocks)
	slices.Reverse(falling)
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(shuffled), reflect.Swapper(shuffled))
	for name, order := range map[string][]uint64{"rising": rising, "falling": falling, "shuffled": shuffled[:60]} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			verifyItems(t, rootOf(a), a, order...)
		})
	}
	if _, err := a.Items(t.Context(), blocks+1); !errors.Is(err, history.ErrBehind) {
		t.Errorf("the items of a block that is not final: %v", err)
	}
}

func TestReplayGivesTheReceiptsInTheHeader(t *testing.T) {
	a := open(t, small(50))
	for block := range a.Tip() + 1 {
		b, err := a.Replay(t.Context(), block, query.AllTransactions)
		check(t, err)
		var receipts []larchain.Hash
		for i, x := range b.Executions {
			receipts = append(receipts, vm.Of(x).Receipt.Hash())
			if at, err := a.Locate(t.Context(), x.Hash); err != nil || at != (query.Position{Block: block, Index: i}) {
				t.Fatalf("transaction %d:%d is found at %v; error: %v", block, i, at, err)
			}
		}
		if larchain.ListRoot(receipts) != b.Header.ReceiptRoot {
			t.Fatalf("block %d replays differently", block)
		}
	}
	if _, err := a.Replay(t.Context(), a.Tip()+1, 1); !errors.Is(err, query.ErrUnknown) {
		t.Errorf("replaying past the tip: %v", err)
	}
}

func TestMiningExtendsTheSameChain(t *testing.T) {
	short, long := open(t, small(0)), open(t, small(90))
	first := rootOf(short)
	check(t, short.Mine(90))
	if tipHash(short) != tipHash(long) || !bytes.Equal(rootOf(short).Marshal(), rootOf(long).Marshal()) {
		t.Error("blocks that were mined one by one differ from those built at the start")
	}
	verifyItems(t, first, long, 1, 90)
}

func TestGrowth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, began := small(10), time.Now()
		c.Interval = time.Second
		a := open(t, c)
		time.Sleep(5500 * time.Millisecond)
		a.SetInterval(0)
		time.Sleep(time.Minute)
		a.SetInterval(time.Minute)
		time.Sleep(61 * time.Second)
		for block, want := range map[uint64]time.Duration{1: 0, 10: 0, 11: time.Second, 15: 5 * time.Second, 16: 125500 * time.Millisecond} {
			if at, final := a.FinalAt(block); !final || at.Sub(began) != want {
				t.Errorf("block %d: final %v after %v, want after %v", block, final, at.Sub(began), want)
			}
		}
		if _, final := a.FinalAt(17); final || a.Final() != 16 {
			t.Errorf("the newest final block is %d, want 16", a.Final())
		}
	})
}

func TestReorg(t *testing.T) {
	a := open(t, small(20))
	sent := pay(t, a, 0, larchain.Address{1})
	root, tip := rootOf(a), a.Tip()
	before := a.headerHashes(0, tip+1)
	was, err := a.Locate(t.Context(), sent.Hash())
	check(t, err)

	check(t, a.Reorg(Depth-1))
	for block, hash := range a.headerHashes(0, tip+1) {
		if kept := uint64(block) <= tip-(Depth-1); kept != (hash == before[block]) {
			t.Errorf("block %d: kept is %v, want %v", block, !kept, kept)
		}
	}
	if _, err := a.Locate(t.Context(), before[tip]); !errors.Is(err, query.ErrUnknown) {
		t.Errorf("the abandoned tip is still found: %v", err)
	}
	if at, err := a.Locate(t.Context(), sent.Hash()); err != nil || at != (query.Position{Block: tip, Index: was.Index + 1}) {
		t.Errorf("the user's transaction moved from %v to %v; error: %v", was, at, err)
	}

	check(t, a.Reorg(3))
	check(t, a.Mine(Depth+5))
	verifyItems(t, root, a, span(1, a.Final())...)
	for _, depth := range []int{-1, 0, Depth} {
		if a.Reorg(depth) == nil {
			t.Errorf("a reorg of depth %d is accepted", depth)
		}
	}
}

func TestARefusedTransactionChangesNothing(t *testing.T) {
	a, plain := open(t, small(1)), open(t, small(2))
	for name, tx := range map[string]*larchain.Transaction{
		"a wrong nonce":     {From: a.Funded()[0], Nonce: 1, Gas: 100_000},
		"too little gas":    {From: a.Funded()[0], Gas: 100},
		"a stranger's name": {From: larchain.Address{1}, Gas: 100_000},
	} {
		if a.Send(tx) == nil {
			t.Errorf("a transaction with %s is accepted", name)
		}
	}
	if check(t, a.Mine(1)); tipHash(a) != tipHash(plain) {
		t.Error("the next block is not the ledger's")
	}
}

func TestReadingWhileTheChainChanges(t *testing.T) {
	a := open(t, small(30))
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() {
		for i := range 30 {
			if err := errors.Join(a.Mine(2), a.Reorg(1+i%5)); err != nil {
				t.Error(err)
			}
		}
	})
	for range 30 {
		verifyItems(t, rootOf(a), a, 1, a.Final()-1)
		_, err := a.TraceBlockJSON(a.Tip(), "callTracer")
		check(t, err)
	}
}

func TestStats(t *testing.T) {
	const blocks = 600
	s, err := Measure(t.Context(), ledger.Config{Seed: 1}, blocks, func(uint64) {})
	check(t, err)
	for _, m := range []struct {
		name             string
		got, least, most float64
	}{
		{"witness bytes a block", float64(s.WitnessBytes) / blocks, 120e3, 180e3},
		{"the cost of inlining code", float64(s.InlinedBytes) / float64(s.WitnessBytes), 1.4, 2},
		{"transactions a block", float64(s.Transactions) / blocks, 50, 60},
		{"the share of hot blocks", s.HotShare, 0.29, 0.31},
		{"empty blocks", float64(s.EmptyBlocks), 1, blocks / 20},
	} {
		if m.got < m.least || m.got > m.most {
			t.Errorf("%s: %v, want %v to %v", m.name, m.got, m.least, m.most)
		}
	}
}

func TestStatsNameTheArchivesRoot(t *testing.T) {
	c := small(40)
	s, err := Measure(t.Context(), c.ledger(), c.Blocks, func(uint64) {})
	check(t, err)
	if want := larchain.Hash(rootOf(open(t, c)).Anchor().Hash()); s.Root != want {
		t.Errorf("root = %v, want %v", s.Root, want)
	}
}
