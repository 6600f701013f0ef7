package query

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

func TestParseTarget(t *testing.T) {
	hash := larchain.Hash{0: 0xab, 31: 0xcd}
	for text, want := range map[string]Target{
		"17":                           ByBlock(17),
		"017":                          ByBlock(17),
		"0x11":                         ByBlock(17),
		"17 : 0\r\n":                   ByPosition(17, 0),
		hash.String():                  ByHash(hash),
		hash.String()[2:]:              ByHash(hash),
		strings.ToUpper(hash.String()): ByHash(hash),
	} {
		if got, err := ParseTarget(text); got != want || err != nil {
			t.Errorf("%q = %v, %v; want %v", text, got, err, want)
		}
	}
	for text, want := range map[string]string{
		"":                       "not a transaction hash, BLOCK:INDEX or BLOCK",
		"-1":                     "not a transaction hash, BLOCK:INDEX or BLOCK",
		"1 000":                  "could be a block or a position",
		"0xaf6d4e42":             "a hash that is cut off",
		"17:-1":                  "the index is a number",
		"17:":                    "the index is a number",
		hash.String()[:65]:       "64 hex digits, not 63",
		hash.String()[:65] + "o": `"o" is not a hex digit`,
	} {
		if _, err := ParseTarget(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
}

func FuzzParseTarget(f *testing.F) {
	f.Add("17:3")
	f.Add(larchain.Hash{1}.String())
	f.Fuzz(func(t *testing.T, text string) {
		if target, err := ParseTarget(text); err == nil {
			if again, err := ParseTarget(target.String()); again != target || err != nil {
				t.Errorf("%q reads as %v, and that as %v, %v", text, target, again, err)
			}
		}
	})
}

// A slowBackend takes a second to replay any block, of 50 transactions and an eighth of the cache.
type slowBackend struct {
	Backend
	mu    sync.Mutex
	asked []string
}

func (s *slowBackend) Replay(ctx context.Context, number uint64, txs int) (*Block, error) {
	s.mu.Lock()
	s.asked = append(s.asked, fmt.Sprint(number, "/", txs))
	s.mu.Unlock()
	select {
	case <-time.After(time.Second):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	b := &Block{TxHashes: make([]larchain.Hash, 50), Executions: slices.Repeat([]*chain.Execution{(&vm.Execution{Tx: new(larchain.Transaction)}).Plain(chain.Hash{})}, min(txs, 50)), Size: cacheBytes / 10}
	for i := range b.TxHashes {
		b.TxHashes[i] = larchain.Hash{byte(number), byte(i)}
	}
	return b, nil
}

func withCache(t *testing.T, wantAsked string, test func(t *testing.T, find func(context.Context, Target))) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		slow := &slowBackend{}
		cached := Cached(slow)
		test(t, func(ctx context.Context, target Target) {
			r, err := Find(ctx, cached, target)
			if err == nil && len(r.Block.Executions) <= r.Index {
				t.Errorf("%v was not run", target)
			} else if err != nil && ctx.Err() == nil {
				t.Error(err)
			}
		})
		if !slices.Equal(slow.asked, strings.Fields(wantAsked)) {
			t.Errorf("the backend was asked for %v, want %s", slow.asked, wantAsked)
		}
	})
}

func TestCacheFetchesABlockTwiceAtMost(t *testing.T) {
	withCache(t, "7/1 7/4096", func(t *testing.T, find func(context.Context, Target)) {
		var askers sync.WaitGroup
		for i := range 50 {
			askers.Go(func() { find(t.Context(), ByPosition(7, i)) })
			synctest.Wait()
		}
		askers.Wait()
		find(t.Context(), ByHash(larchain.Hash{7, 49}))
	})
}

func TestCacheForgetsWhatWasUsedLeastLately(t *testing.T) {
	withCache(t, "1/1 2/1 3/1 4/1 5/1 6/1 7/1 8/1 9/1 2/1", func(t *testing.T, find func(context.Context, Target)) {
		for _, block := range []uint64{1, 2, 3, 4, 5, 6, 7, 8, 1, 9, 1, 3, 2} {
			find(t.Context(), ByPosition(block, 0))
		}
	})
}

func TestCallerWhoHangsUpFailsNoOther(t *testing.T) {
	withCache(t, "7/1", func(t *testing.T, find func(context.Context, Target)) {
		hasty, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		go find(hasty, ByPosition(7, 0))
		synctest.Wait()
		find(t.Context(), ByPosition(7, 0))
	})
}
