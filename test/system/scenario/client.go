package scenario

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/test/system/drive"
	"github.com/larchain/tracewell/test/system/folder"
	"github.com/larchain/tracewell/test/system/record"
)

// A question is one request, as a gateway takes it and, if it has arguments, as "tracewell trace" does.
type question struct {
	call          drive.Call
	args          []string
	block         uint64
	stored, sweep bool
	mistyped      bool // its hash is in no block
	// nullThrough is set for a call that may give null. That says that no block up to this one has the hash.
	nullThrough *uint64
}

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

// byHash asks for one of a block's transactions, or for the block if it has none.
func byHash(number uint64, b drive.Block, r *rand.Rand, tracer string) question {
	method, hash := "debug_traceBlockByHash", b.Hash
	if len(b.Transactions) > 0 {
		method, hash = "debug_traceTransaction", pick(r, b.Transactions...)
	}
	return question{call: drive.NewCall(method, hash, drive.Tracer(tracer)), args: []string{"--tracer", tracer, hash}, block: number}
}

func wholeBlock(number uint64) question {
	call := drive.NewCall("debug_traceBlockByNumber", drive.Hex(number), drive.Tracer("callTracer"))
	return question{call: call, args: []string{fmt.Sprint(number)}, block: number}
}

// draw makes up a request: mostly for stored blocks, but also for those that may yet be reorganised, and
// for mistyped hashes.
func (h *host) draw(ctx context.Context, n notice, r *rand.Rand) (question, error) {
	number := pick(r, n.Stored...)
	switch r.IntN(10) {
	case 0, 1:
		number = n.Stored[len(n.Stored)-1]
	case 2:
		number = n.Final + uint64(pick(r, 0, 1, 2, r.IntN(128)))
	}
	// A restarting archive holds its callers, who would then all go at once.
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	b, err := h.archive.Block(ctx, number)
	if err != nil {
		return question{}, err
	}
	tracer := pick(r, "callTracer", "callTracer", "callTracer", "prestateTracer", "structLogger", "flatCallTracer", "4byteTracer")
	q := byHash(number, b, r, tracer)
	stored := slices.Contains(n.Stored, number)
	switch kind := r.IntN(20); {
	case kind == 0:
		q = byHash(0, drive.Block{Transactions: []string{fmt.Sprintf("%s%08x", b.Hash[:58], r.Uint32())}}, r, tracer)
		q.mistyped = true
		return q, nil
	case kind <= 2:
		q = wholeBlock(number)
	case kind == 3:
		q = question{call: drive.NewCall("eth_getBlockByHash", b.Hash, true), block: number}
	case kind == 4 && len(b.Transactions) > 0:
		if newest, err := h.gatewayNewest(ctx); err == nil { // without it, a null could not be judged
			q = question{call: drive.NewCall("eth_getTransactionReceipt", pick(r, b.Transactions...)), block: number, nullThrough: &newest}
		}
	case kind <= 7 && len(b.Transactions) > 0 && stored:
		q.args[2] = fmt.Sprintf("%d:%d", number, slices.Index(b.Transactions, q.args[2]))
	}
	q.stored = stored
	return q, nil
}

// offerLoad sends requests on schedule until the end, whether or not earlier ones have returned.
func (h *host) offerLoad(ctx context.Context, news func() notice, end time.Time) {
	var wg sync.WaitGroup
	defer wg.Wait()
	for time.Now().Before(end) && drive.Sleep(ctx, h.Plan.Mode.Gap) {
		r := h.rand()
		wg.Go(func() {
			q, err := h.draw(ctx, news(), r)
			switch {
			case err != nil: // The archive is down, so nobody knows what to ask.
			case q.args != nil && r.IntN(5) == 0:
				h.trace(ctx, q, pick(r, "", "shared"), 10*time.Second)
			default:
				h.ask(ctx, q)
			}
		})
	}
}

func (h *host) gatewayNewest(ctx context.Context) (uint64, error) {
	var number string
	if err := h.gatewayNode().Do(ctx, drive.NewCall("eth_blockNumber"), &number); err != nil {
		return 0, err
	}
	return strconv.ParseUint(number, 0, 64)
}

// ask puts a question to this host's gateway.
func (h *host) ask(ctx context.Context, q question) record.Outcome {
	return h.record(q, "gateway", drive.RefusalLimit, func() record.Outcome {
		outcome := h.gatewayNode().Ask(ctx, q.call)
		if q.nullThrough != nil && outcome.Digest == drive.Null {
			return record.Outcome{Refused: "not_found", Message: "null", Through: q.nullThrough}
		}
		return outcome
	})
}

// trace puts a question to "tracewell trace", with the named state folder or with a new one.
func (h *host) trace(ctx context.Context, q question, state string, timeout time.Duration) record.Outcome {
	const startAndExit = time.Second
	via := "trace with state " + state
	if state == "" {
		via, state = "trace with new state", fmt.Sprint("new-", h.draws.Add(1))
	}
	args := append([]string{"trace", "--json", "--root", h.root(), "--state", h.state(state), "--timeout", timeout.String()}, q.args...)
	return h.record(q, via, timeout+startAndExit, func() record.Outcome { return h.Program.Run(ctx, args...).Outcome() })
}

func (h *host) state(name string) string { return filepath.Join(h.path("state"), name) }

func (h *host) record(q question, via string, limit time.Duration, send func() record.Outcome) record.Outcome {
	from := time.Now()
	outcome := send()
	h.log.Add(record.Event{From: from, Request: &record.Request{
		Outcome: outcome, Call: string(q.call), Via: via, Limit: limit, Block: q.block, Stored: q.stored, Mistyped: q.mistyped, Sweep: q.sweep,
	}})
	if outcome.Digest != "" {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.answered[q.call] = true
	}
	return outcome
}

// recordReferences puts every answered question to the archive. It comes last, so that an answer about
// a block that was later reorganised differs.
func (h *host) recordReferences(ctx context.Context) error {
	var g errgroup.Group
	g.SetLimit(8) // The archive may be far away.
	for call := range h.answered {
		g.Go(func() error {
			digest, err := h.archive.Reference(ctx, call)
			if err == nil {
				h.log.Add(record.Event{Reference: &record.Reference{Call: string(call), Digest: digest}})
			}
			return err
		})
	}
	return g.Wait()
}

// banned lists the hosts whose addresses are in the ban files of the state folders that match a pattern.
func (h *host) banned(states string) []int {
	var hosts []int
	bans := folder.ReadBans(h.state(states))
	for i := range h.Addrs {
		if bans.Has(h.peerAddr(i)) {
			hosts = append(hosts, i)
		}
	}
	return hosts
}
