package gateway_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/api/gateway"
	"github.com/larchain/tracewell/internal/api/query"
)

const transfers = `"topics":["0xddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef"]`

// grow makes so many more blocks final, and returns the first and the last of them.
func (p pair) grow(t *testing.T, blocks int) (first, last uint64) {
	t.Helper()
	first = p.Archive.Final() + 1
	must(t, p.Archive.Mine(blocks))
	must(t, p.Publish())
	return first, p.Archive.Final()
}

// elements returns those of a call's result, as text.
func elements(t *testing.T, h http.Handler, call string) (texts []string) {
	t.Helper()
	a := ask(t, h, call)
	var list []json.RawMessage
	if a.Error != nil || json.Unmarshal(a.Result, &list) != nil || list == nil {
		t.Fatalf("%.80s: %v", call, a)
	}
	for _, element := range list {
		texts = append(texts, string(element))
	}
	return texts
}

// logsIn returns what the archive's own search finds.
func (p pair) logsIn(t *testing.T, filter string, first, last uint64) []string {
	t.Helper()
	var logs []string
	for ; first <= last; first += 128 {
		logs = append(logs, elements(t, p.full, fmt.Sprintf(`eth_getLogs {"fromBlock":"%#x","toBlock":"%#x",%s}`, first, min(first+127, last), filter))...)
	}
	return logs
}

// headsIn returns the archive's hashes of some blocks, and their headers.
func (p pair) headsIn(t *testing.T, first, last uint64) (hashes, headers []string) {
	t.Helper()
	for ; first <= last; first++ {
		block := ask(t, p.full, fmt.Sprintf(`eth_getBlockByNumber "%#x",false`, first))
		var fields struct{ Hash json.RawMessage }
		must(t, json.Unmarshal(block.Result, &fields))
		header, _, _ := strings.Cut(block.String(), `,"transactions":`)
		hashes, headers = append(hashes, string(fields.Hash)), append(headers, header+"}")
	}
	return hashes, headers
}

// changes polls a filter until it has none.
func changes(t *testing.T, h http.Handler, id answer) (all []string) {
	t.Helper()
	for {
		some := elements(t, h, "eth_getFilterChanges "+id.String())
		if all = append(all, some...); len(some) == 0 {
			return all
		}
	}
}

func wantEvents(t *testing.T, what string, got, want []string) {
	t.Helper()
	if len(want) == 0 || !slices.Equal(got, want) {
		t.Errorf("%s: got %d events, want %d, and more than none", what, len(got), len(want))
	}
}

func TestAFilterGivesEachEventOnce(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		var sample struct{ Address json.RawMessage }
		must(t, json.Unmarshal([]byte(p.logsIn(t, transfers, 1, 20)[0]), &sample))
		filters := []string{transfers, `"address":` + string(sample.Address), `"address":[]`}
		gateways, ids := []http.Handler{p.light, p.full}, [2][]answer{}
		for i, h := range gateways {
			for _, f := range filters {
				ids[i] = append(ids[i], ask(t, h, `eth_newFilter {"fromBlock":"0x2",`+f+`}`))
				wantEvents(t, "the past", elements(t, h, "eth_getFilterLogs "+ids[i][len(ids[i])-1].String()), p.logsIn(t, f, 2, 20))
			}
			ids[i] = append(ids[i], ask(t, h, "eth_newBlockFilter"))
			if early := changes(t, h, ids[i][0]); len(early) > 0 {
				t.Errorf("%d events came before any block did", len(early))
			}
		}
		for _, jump := range []int{3, 200, 5} {
			first, last := p.grow(t, jump)
			hashes, _ := p.headsIn(t, first, last)
			for i, h := range gateways {
				for j, f := range filters {
					wantEvents(t, f, changes(t, h, ids[i][j]), p.logsIn(t, f, first, last))
				}
				wantEvents(t, "blocks", changes(t, h, ids[i][3]), hashes)
			}
		}
		for i, h := range gateways {
			wantEvents(t, "all logs", elements(t, h, "eth_getFilterLogs "+ids[i][1].String()), p.logsIn(t, filters[1], 2, p.Archive.Final()))
		}
	})
}

func TestAFilterKeepsToItsRangeAndOutlivesItsGateway(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		id := ask(t, p.light, `eth_newFilter {"fromBlock":"0x17","toBlock":"0x1b",`+transfers+`}`)
		p.grow(t, 5)
		wantEvents(t, "before", changes(t, p.light, id), p.logsIn(t, transfers, 0x17, 25))
		p.grow(t, 5)
		wantEvents(t, "at another gateway", changes(t, p.full, id), p.logsIn(t, transfers, 0x17, 0x1b))

		cut := id.String()[:len(id.String())-3] + `"`
		const unknown = "-32000 filter not found"
		for _, c := range [][2]string{
			{"eth_getFilterChanges " + cut, unknown}, {`eth_getFilterChanges "0x1"`, unknown}, {`eth_uninstallFilter "0x1"`, "false"},
			{"eth_getFilterLogs " + ask(t, p.light, "eth_newBlockFilter").String(), unknown},
			{"eth_uninstallFilter " + id.String(), "true"}, {"eth_uninstallFilter " + id.String(), "false"}, {"eth_getFilterChanges " + id.String(), unknown},
			{`eth_newFilter {"fromBlock":"0x5","toBlock":"0x4"}`, "-32602"}, {p.fill(`eth_newFilter {"blockHash":BLOCK,"toBlock":"0x5"}`), "-32602"},
			{`eth_newFilter {"topics":[null,null,null,null,null]}`, "-32602"}, {`eth_newFilter {"address":[null]}`, "-32602"},
			{"eth_newPendingTransactionFilter", "unsupported"}, {`eth_subscribe "newHeads"`, "-32601 notifications not supported"},
		} {
			if got := ask(t, p.light, c[0]).String(); !strings.HasPrefix(got, c[1]) {
				t.Errorf("%.60s: got %s, want %s", c[0], got, c[1])
			}
		}
	})
}

// A gappy backend lacks one block, while that is not 0, and takes 10 ms for each other.
type gappy struct {
	query.Backend
	gap atomic.Uint64
}

func (g *gappy) reach(ctx context.Context, block uint64) error {
	if time.Sleep(10 * time.Millisecond); block == g.gap.Load() {
		<-ctx.Done()
		return query.Refuse(query.Unavailable, "block %d", block)
	}
	return nil
}

func (g *gappy) Replay(ctx context.Context, block uint64, txs int) (*query.Block, error) {
	if err := g.reach(ctx, block); err != nil {
		return nil, err
	}
	return g.Backend.Replay(ctx, block, txs)
}

func (g *gappy) Search(ctx context.Context, s query.Search) iter.Seq2[query.Found, error] {
	return query.Scan(ctx, g, s, func(uint64) bool { return true })
}

func (g *gappy) Newest(context.Context) (uint64, error) {
	return g.Backend.(interface{ Final() uint64 }).Final(), nil
}

func TestAFilterStopsAtAMissingBlockAndGoesOnFromThere(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		backend := &gappy{Backend: p.Archive}
		h := gateway.New(gateway.Config{Backend: backend})
		logs, blocks := ask(t, h, "eth_newFilter {"+transfers+"}"), ask(t, h, "eth_newBlockFilter")
		first, last := p.grow(t, 60)
		hashes, _ := p.headsIn(t, first, last)
		backend.gap.Store(50)
		for _, c := range []struct {
			id   answer
			want []string
		}{{logs, p.logsIn(t, transfers, first, 49)}, {blocks, hashes[:50-first]}} {
			began := time.Now()
			wantEvents(t, "up to the gap", elements(t, h, "eth_getFilterChanges "+c.id.String()), c.want)
			if got := ask(t, h, "eth_getFilterChanges "+c.id.String()); got.String() != "unavailable" || got.Error.Data.(map[string]any)["block"] != 50.0 || time.Since(began) > 2*gateway.DefaultTimeout {
				t.Errorf("at the gap: %.80s after %v", got, time.Since(began))
			}
		}
		backend.gap.Store(0)
		wantEvents(t, "the other logs", changes(t, h, logs), p.logsIn(t, transfers, 50, last))
		wantEvents(t, "the other blocks", changes(t, h, blocks), hashes[50-first:])
	})
}

type brokenLine struct{ http.ResponseWriter }

func (brokenLine) Write([]byte) (int, error) { return 0, errors.New("the caller has gone") }

func TestChangesThatAreNotSentComeAgain(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		h := gateway.New(gateway.Config{Backend: &gappy{Backend: p.Archive}})
		id := ask(t, h, "eth_newFilter {"+transfers+"}")
		first, last := p.grow(t, 10)
		poll := `{"jsonrpc":"2.0","method":"eth_getFilterChanges","params":[` + id.String() + `]`
		post := func(ctx context.Context, w http.ResponseWriter, body string) {
			defer func() { _ = recover() }() // that is how a handler breaks its connection
			h.ServeHTTP(w, httptest.NewRequestWithContext(ctx, http.MethodPost, "http://localhost/", strings.NewReader(body)))
		}
		post(t.Context(), httptest.NewRecorder(), poll+"}") // it has no ID, so it gets no answer
		post(t.Context(), brokenLine{httptest.NewRecorder()}, poll+`,"id":1}`)
		impatient, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		post(impatient, httptest.NewRecorder(), poll+`,"id":1}`)
		synctest.Wait()

		var (
			callers sync.WaitGroup
			replies [4]*httptest.ResponseRecorder
			got     []string
		)
		for i := range replies {
			replies[i] = httptest.NewRecorder()
			callers.Go(func() { post(t.Context(), replies[i], "["+poll+`,"id":1},`+poll+`,"id":2}]`) })
		}
		callers.Wait()
		for _, reply := range replies {
			var batch []struct{ Result []json.RawMessage }
			must(t, json.Unmarshal(reply.Body.Bytes(), &batch))
			for _, log := range slices.Concat(batch[0].Result, batch[1].Result) {
				got = append(got, string(log))
			}
		}
		wantEvents(t, "eight polls at once", append(got, changes(t, h, id)...), p.logsIn(t, transfers, first, last))
	})
}
