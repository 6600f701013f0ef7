package gateway_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/api/gateway"
	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/client/light/lighttest"
	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/larchain/vm/vmtest"
	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/node/archive/heavy"
	"github.com/larchain/tracewell/internal/proof/item"
)

// The request and its connection's end both wait in the system, as they do for a gateway that is paused.
func TestAPollWhoseCallerHasGoneMovesNothing(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("elsewhere the end is noticed only while peers are asked, and this backend has none")
	}
	a, err := archive.Open(t.Context(), lighttest.SmallChain)
	must(t, err)
	defer a.Close()
	h := gateway.New(gateway.Config{Backend: a})
	poll := "eth_getFilterChanges " + ask(t, h, "eth_newBlockFilter").String()
	for range 5 {
		must(t, a.Mine(1))
		l, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		conn, err := net.Dial("tcp", l.Addr().String())
		must(t, err)
		r := request(t.Context(), poll)
		r.RequestURI = ""
		must(t, r.Write(conn))
		must(t, conn.Close())
		ctx, served := context.WithCancel(t.Context())
		must(t, gateway.Serve(ctx, l, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			defer served()
			h.ServeHTTP(w, r)
		})))
		if got := elements(t, h, poll); len(got) != 1 {
			t.Fatalf("the next poll gave %d blocks", len(got))
		}
	}
}

func TestARestartRepeatsAtMostAPage(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		config := gateway.Config{Backend: p.Archive, Cursors: filepath.Join(t.TempDir(), "cursors")}
		h := gateway.New(config)
		id := ask(t, h, "eth_newFilter {"+transfers+"}")
		p.grow(t, 5)
		changes(t, h, id)
		first, _ := p.grow(t, 2)
		elements(t, h, "eth_getFilterChanges "+id.String())
		_, last := p.grow(t, 2)
		wantEvents(t, "the last page, and the new events", changes(t, gateway.New(config), id), p.logsIn(t, transfers, first, last))
		first, last = p.grow(t, 2)
		wantEvents(t, "after an empty poll", changes(t, gateway.New(config), id), p.logsIn(t, transfers, first, last))
	})
}

func TestAFilterIsOfOneNetworkUnlessAnEarlierReleaseMadeIt(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		own, other := gateway.New(gateway.Config{Backend: p.Archive, Network: p.Root.Mark()}), gateway.New(gateway.Config{Backend: p.Archive, Network: p.Root.Mark() + 2})
		id := ask(t, own, "eth_newFilter {"+transfers+"}")
		// It was made at block 20, for transfers from block 2.
		released := answer{Result: json.RawMessage(`"0x10000102030405060708090a0b150003000101ddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3efa002f801"`)}
		first, last := p.grow(t, 3)
		for _, h := range []http.Handler{own, p.Archive.Handler()} {
			wantEvents(t, "its own network's", changes(t, h, id), p.logsIn(t, transfers, first, last))
			wantEvents(t, "an earlier release's", changes(t, h, released), p.logsIn(t, transfers, first, last))
		}
		if got := ask(t, other, "eth_getFilterChanges "+id.String()).String(); got != "-32000 filter not found" {
			t.Errorf("another network's gateway gave %.80s", got)
		}
	})
}

func TestThePastComesOnceWhoeverFetchesIt(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		site := listen(t, p.light)
		defer site.stop()
		const filter = `{"fromBlock":"0x3",` + transfers + `}`
		s, past := site.open(t, 1), p.logsIn(t, transfers, 3, 20)
		filterID, fetching := ask(t, p.light, "eth_newFilter "+filter), s.ask(`eth_subscribe "logs",`+filter).String()
		time.Sleep(300 * time.Millisecond)
		if got := s.ask("eth_getLogs " + filter).String(); got != "["+strings.Join(past, ",")+"]" { // as web3.js does
			t.Errorf("the past is %.80s", got)
		}
		waiting := s.ask(`eth_subscribe "logs",` + filter).String()
		s.ask(`eth_getLogs {"fromBlock":"0x4",` + transfers + `}`)
		first, last := p.grow(t, 2)
		s.await(map[string][]string{fetching: p.logsIn(t, transfers, first, last), waiting: p.logsIn(t, transfers, 3, last)})
		wantEvents(t, "a filter", changes(t, p.light, filterID), p.logsIn(t, transfers, 3, last))
		byHash := ask(t, p.light, p.fill(`eth_newFilter {"blockHash":BLOCK,`+transfers+`}`))
		wantEvents(t, "one block's", elements(t, p.light, "eth_getFilterLogs "+byHash.String()), p.logsIn(t, transfers, 4, 4))
	})
}

// A troubled backend counts its calls. It takes 100 ms for a search, and half a minute of work for its slow block.
type troubled struct {
	query.Backend
	slow              uint64
	silent            atomic.Bool
	searches, replays atomic.Int64
}

func (b *troubled) Newest(ctx context.Context) (uint64, error) {
	if b.silent.Load() {
		<-ctx.Done()
		return 0, query.Refuse(query.Unavailable, "no peer answered")
	}
	return b.Backend.(interface{ Final() uint64 }).Final(), nil
}

func (b *troubled) Replay(ctx context.Context, block uint64, txs int) (*query.Block, error) {
	if b.replays.Add(1); block == b.slow && txs > 0 {
		task := budget.From(ctx)
		if err := task.Run(0, func() (err error) {
			for i := 0; i < 3000 && err == nil; i++ {
				time.Sleep(10 * time.Millisecond)
				err = task.Tick(100_000, 0)
			}
			return err
		}); err != nil {
			return nil, err
		}
	}
	return b.Backend.Replay(ctx, block, txs)
}

func (b *troubled) Search(ctx context.Context, s query.Search) iter.Seq2[query.Found, error] {
	b.searches.Add(1)
	_ = beat.Sleep(ctx, 100*time.Millisecond)
	return query.Scan(ctx, b, s, func(uint64) bool { return true })
}

func TestAWatchIsMadeWhileNoPeerAnswers(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		backend := &troubled{Backend: p.Archive}
		backend.silent.Store(true)
		h := gateway.New(gateway.Config{Backend: backend, Known: func() uint64 { return 20 }})
		site := listen(t, h)
		defer site.stop()
		s := site.open(t, 1)
		first, last := p.grow(t, 3)
		filter, subscription := ask(t, h, "eth_newFilter {"+transfers+"}"), s.ask(`eth_subscribe "logs",{`+transfers+`}`)
		if filter.Error != nil || subscription.Error != nil {
			t.Fatalf("got %v and %v", filter, subscription)
		}
		time.Sleep(15 * time.Second)
		backend.silent.Store(false)
		wantEvents(t, "the filter", changes(t, h, filter), p.logsIn(t, transfers, first, last))
		s.await(map[string][]string{subscription.String(): p.logsIn(t, transfers, first, last)})
	})
}

func TestABlockThatIsSlowToReplayIsPassed(t *testing.T) {
	for _, jump := range []int{8, 60} {
		withPair(t, func(t *testing.T, p pair) {
			h := gateway.New(gateway.Config{Backend: query.Cached(&troubled{Backend: p.Archive, slow: 25}), Budget: budget.New(8, 200<<20)})
			site := listen(t, h)
			defer site.stop()
			s := site.open(t, 1)
			filter, heads, logs := ask(t, h, "eth_newFilter {"+transfers+"}"), s.ask(`eth_subscribe "newHeads"`).String(), s.ask(`eth_subscribe "logs",{`+transfers+`}`).String()
			first, last := p.grow(t, jump)
			want, polled := p.logsIn(t, transfers, first, last), []string(nil)
			_, headers := p.headsIn(t, first, last)
			polling := make(chan struct{})
			go func() {
				defer close(polling)
				for began := time.Now(); len(polled) < len(want) && time.Since(began) < 2*time.Minute; time.Sleep(4 * time.Second) {
					var some []json.RawMessage
					a := ask(t, h, "eth_getFilterChanges "+filter.String())
					if _ = json.Unmarshal(a.Result, &some); a.Error != nil && !strings.Contains(a.Error.Message, "block 25:") {
						t.Errorf("a refusal does not name the block: %v", a.Error)
					}
					for _, log := range some {
						polled = append(polled, string(log))
					}
				}
			}()
			s.await(map[string][]string{heads: headers, logs: want})
			<-polling
			wantEvents(t, "the filter", polled, want)
		})
	}
}

func TestABlockWithManyLogsComesInPages(t *testing.T) {
	longtest.Skip(t)
	withPair(t, func(t *testing.T, p pair) {
		const count = 60_000
		backend := &troubled{Backend: p.Archive}
		h := gateway.New(gateway.Config{Backend: backend})
		site := listen(t, h)
		defer site.stop()
		s := site.open(t, 1)
		_, err := (&heavy.Miner{Archive: p.Archive}).Mine(vmtest.Asm(count, vm.JUMPDEST, 0, 0, vm.LOG0, 1, vm.SWAP1, vm.SUB, vm.DUP1, len(vmtest.Asm(count)), vm.JUMPI))
		must(t, err)
		large := p.Archive.Tip()
		must(t, p.Archive.Mine(archive.Depth+1))
		var want []string
		for block := large - 1; block <= large+1; block++ {
			var receipts []struct{ Logs []json.RawMessage }
			must(t, json.Unmarshal(ask(t, p.full, fmt.Sprintf(`eth_getBlockReceipts "%#x"`, block)).Result, &receipts))
			for _, r := range receipts {
				for _, log := range r.Logs {
					want = append(want, string(log))
				}
			}
		}
		from := fmt.Sprintf(`{"fromBlock":"%#x"}`, large-1)
		poll, got := "eth_getFilterChanges "+ask(t, h, "eth_newFilter "+from).String(), []string(nil)
		for page := elements(t, h, poll); len(page) > 0; page = elements(t, h, poll) {
			if got = append(got, page...); len(strings.Join(page, ",")) > 10<<20-100 {
				t.Error("a page is more than viem reads")
			}
		}
		wantEvents(t, "the filter", got, want)
		s.await(map[string][]string{s.ask(`eth_subscribe "logs",` + from).String(): want})
		if len(want) < count || backend.replays.Load() > 12 {
			t.Errorf("%d logs took %d replays", len(want), backend.replays.Load())
		}
	})
}

func TestSubscriptionsThatLagShareOneRead(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		backend := &troubled{Backend: p.Archive}
		site := listen(t, gateway.New(gateway.Config{Backend: backend}))
		defer site.stop()
		s := site.open(t, 1)
		for i := range 100 {
			s.ask(fmt.Sprintf(`eth_subscribe "logs",{"address":"0x%040x"}`, i))
		}
		some, all := s.ask(`eth_subscribe "logs",{`+transfers+`}`).String(), s.ask(`eth_subscribe "logs"`).String()
		must(t, p.Archive.Mine(45))
		s.await(map[string][]string{some: p.logsIn(t, transfers, 21, 65), all: p.logsIn(t, `"address":[]`, 21, 65)})
		if backend.searches.Load() > 0 || backend.replays.Load() > 45 {
			t.Errorf("45 blocks took %d searches and %d replays", backend.searches.Load(), backend.replays.Load())
		}
	})
}

func TestALostBlockStopsOnlyTheStreamsThatNeedItAndTheySaySo(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		site := listen(t, p.light)
		defer site.stop()
		s, other := site.open(t, 1), ask(t, p.light, p.fill(`eth_newFilter {"address":NOBODY}`))
		s.ask(`eth_subscribe "logs",{` + transfers + `}`)
		p.Lose(item.BundleKey(21))
		p.grow(t, 2)
		ask(t, p.light, "eth_getFilterChanges "+other.String())
		if got := ask(t, p.light, "eth_getFilterChanges "+other.String()).String(); got != "[]" {
			t.Errorf("a filter with no log in the block: %s", got)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 31*time.Minute)
		defer cancel()
		began := time.Now() // a block that is only late may take 30 minutes
		if _, _, err := s.Read(ctx); err == nil || !strings.Contains(err.Error(), "unavailable: the events of block 21 ") || time.Since(began) < 29*time.Minute {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

func TestASocketsLongCallCostsItsLengthAndNeverTheSocket(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		shared := budget.New(2, 208<<20)
		site := listen(t, gateway.New(gateway.Config{Backend: p.Archive, Budget: shared}))
		defer site.stop()
		s := site.open(t, 1)
		for shared.Load().Held < 160<<20 {
			_, other := shared.Start(t.Context(), "other", time.Now().Add(time.Hour))
			defer other.End()
			must(t, other.Take(1<<20))
		}
		for _, c := range []struct {
			length int
			want   string
		}{{40_000, "false"}, {4 << 20, "unavailable"}, {0, "false"}} {
			go s.send(`{"method":"eth_syncing","params":[` + strings.Repeat(" ", c.length) + `],"id":7,"jsonrpc":"2.0"}`)
			var got struct {
				answer
				ID int
			}
			if must(t, json.Unmarshal(s.next(), &got)); got.String() != c.want || got.ID != 7 {
				t.Errorf("%d bytes: call %d got %v", c.length, got.ID, got.answer)
			}
		}
	})
}

func TestManyTopicsAreRefusedBeforeTheyAreDecoded(t *testing.T) {
	h, topics := gateway.New(gateway.Config{}), `"toBlock":"0x1","topics":[`+strings.Repeat("[],", 300_000)+`[]]}`
	for _, call := range []string{"eth_getLogs {", "eth_newFilter {", "tracewell_getEvidence {"} {
		var before, after runtime.MemStats
		w, r := httptest.NewRecorder(), request(t.Context(), call+topics)
		runtime.ReadMemStats(&before)
		h.ServeHTTP(w, r)
		runtime.ReadMemStats(&after)
		if got, _ := io.ReadAll(w.Body); !strings.Contains(string(got), "-32602") || after.TotalAlloc-before.TotalAlloc > uint64(12*len(topics)) {
			t.Errorf("%s took %d bytes: %.100s", call, after.TotalAlloc-before.TotalAlloc, got)
		}
	}
}

func TestASocketsCallsAreRefusedInTimeHoweverManyAreOpen(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		backend := &troubled{Backend: p.Archive}
		backend.silent.Store(true)
		site := listen(t, gateway.New(gateway.Config{Backend: backend}))
		defer site.stop()
		s, began := site.open(t, 1), time.Now()
		const calls = 100
		go func() {
			for range calls {
				s.send(`{"jsonrpc":"2.0","id":1,"method":"eth_blockNumber"}`)
			}
			s.send(`{"jsonrpc":"2.0","id":2,"method":"eth_syncing"}`)
		}()
		var replies string
		for range calls + 1 {
			replies += string(s.next())
		}
		if took := time.Since(began); took > 8*time.Second || strings.Count(replies, "no peer answered") != calls || !strings.Contains(replies, `"result":false`) {
			t.Errorf("after %v: %.200s", took, replies)
		}
	})
}

// A forked backend cannot read the blocks after 22.
type forked struct{ troubled }

func (b *forked) Replay(ctx context.Context, block uint64, txs int) (*query.Block, error) {
	if block > 22 {
		return nil, query.Refuse(query.Unsupported, "other rules")
	}
	return b.troubled.Replay(ctx, block, txs)
}

func TestASubscriptionEndsAtAForkAndSaysSo(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		site := listen(t, gateway.New(gateway.Config{Backend: &forked{troubled{Backend: p.Archive}}}))
		defer site.stop()
		s := site.open(t, 1)
		s.ask(`eth_subscribe "newHeads"`)
		must(t, p.Archive.Mine(5))
		s.next()
		s.next()
		ctx, cancel := context.WithTimeout(t.Context(), gateway.DefaultTimeout)
		defer cancel()
		if _, _, err := s.Read(ctx); err == nil || !strings.Contains(err.Error(), "unsupported: the events of block 23 ") {
			t.Errorf("at the fork: %v", err)
		}
	})
}
