package runner

import (
	"context"
	"encoding/binary"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/lab/plan"
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/overlay/routing"
)

// clients makes a run's requests, and keeps what is needed to check their answers.
type clients struct {
	run    *run
	sends  func(workload.Request) bool
	id     func(line int) int // of one of the plan's requests
	users  map[int]*user      // only the goroutine that sends uses the map
	probes atomic.Int64       // new clients made by the lab itself
	tail   tail
	// nearest finds the peers round a point.
	nearest func() *routing.Table

	mu       sync.Mutex
	lastID   int
	answered map[uint64][]Answer // by block
	state    int                 // the most bytes that a client would save
}

// An Answer names a request that was answered.
type Answer struct {
	ID         int
	Target     query.Target
	Tracer     string
	indexQuery indexQuery
}

func newClients(r *run) *clients {
	return &clients{
		run: r, sends: func(workload.Request) bool { return true }, id: func(line int) int { return line + 1 }, users: map[int]*user{},
		lastID: len(r.plan.Requests), answered: map[uint64][]Answer{}, nearest: sync.OnceValue(r.castTable),
	}
}

// aim works out what a line of the workload asks for now, and notes it in req.
func (cs *clients) aim(line workload.Request, req *record.Request) goal {
	r := cs.run
	req.By, req.Tracer = line.By, line.Tracer
	if line.By == workload.ByUnknown {
		var hash larchain.Hash
		random := r.plan.Random("unknown", req.ID)
		for i := 0; i < len(hash); i += 8 {
			binary.BigEndian.PutUint64(hash[i:], random.Uint64())
		}
		return goal{target: query.ByHash(hash)}
	}
	req.Block = r.publisher.resolve(line.Block)
	req.Stored = r.publisher.isStored(req.Block)
	hashes, _ := r.hashes.TxHashes(req.Block) // a block that does not exist yet has none
	g := goal{target: Aim(line, hashes, req)}
	if req.By.NeedsIndex() {
		g.indexQuery = r.indexQueryOf(req)
	}
	return g
}

// Aim returns what a line asks for among the transactions of req.Block, and notes it in req.
func Aim(line workload.Request, hashes [][32]byte, req *record.Request) query.Target {
	if line.Tx == nil || len(hashes) == 0 {
		req.By, req.Index = workload.ByPosition, query.WholeBlock
		return query.ByBlock(req.Block)
	}
	req.Index = int(*line.Tx * float64(len(hashes)))
	if line.By == workload.ByHash {
		return query.ByHash(hashes[req.Index])
	}
	return query.ByPosition(req.Block, req.Index)
}

// trace makes a request of the lab's own, and records it.
func (cs *clients) trace(ctx context.Context, c *client, target query.Target, req *record.Request) error {
	if err := c.trace(ctx, goal{target: target}, req); err != nil {
		return err
	}
	cs.note(goal{target: target}, req, time.Now())
	return nil
}

func (cs *clients) note(g goal, req *record.Request, ended time.Time) {
	cs.run.history.Copy(record.Entry{At: cs.run.history.Time(ended), Request: req})
	if req.Digest != "" {
		cs.mu.Lock()
		defer cs.mu.Unlock()
		cs.answered[req.Block] = append(cs.answered[req.Block], Answer{req.ID, g.target, req.Tracer, g.indexQuery})
	}
}

func (cs *clients) maxState() int {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return cs.state
}

// newProbe returns a client that has only the root file, and is no part of the workload.
func (cs *clients) newProbe() (*client, error) {
	return cs.run.newClient(plan.ProbeAddr(int(cs.probes.Add(1))))
}

// newID returns an ID for a request that is not among the workload's lines.
func (cs *clients) newID() int {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.lastID++
	return cs.lastID
}

func (cs *clients) probeRequest(block uint64, index int, by workload.By) *record.Request {
	return &record.Request{
		ID: cs.newID(), Probe: true, Due: cs.run.history.Time(time.Now()),
		Block: block, Index: index, By: by, Tracer: workload.CallTracer, Stored: cs.run.publisher.isStored(block),
	}
}

// firstTransaction returns a request by hash for a block's first transaction,
// or for the block itself if it has none.
func (cs *clients) firstTransaction(block uint64) (query.Target, *record.Request, error) {
	hash, index, err := cs.run.firstHash(block)
	return query.ByHash(hash), cs.probeRequest(block, index, workload.ByHash), err
}

func (r *run) firstHash(block uint64) (hash larchain.Hash, index int, err error) {
	b, err := r.archive.Replay(context.Background(), block, 0)
	if err != nil {
		return hash, 0, err
	}
	if len(b.TxHashes) == 0 {
		return b.Header.Hash, query.WholeBlock, nil
	}
	return b.TxHashes[0], 0, nil
}

// sweep has one new client trace each block whole, and by the hash of its first transaction.
func (cs *clients) sweep(ctx context.Context, blocks []uint64) error {
	const atOnce = 4
	c, err := cs.newProbe()
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(atOnce)
	for _, block := range blocks {
		group.Go(func() error {
			target, req, err := cs.firstTransaction(block)
			if err != nil {
				return err
			}
			if err := cs.trace(ctx, c, target, req); err != nil {
				return err
			}
			return cs.trace(ctx, c, query.ByBlock(block), cs.probeRequest(block, query.WholeBlock, workload.ByPosition))
		})
	}
	return errors.Join(group.Wait(), c.Close())
}

// check records the archive's answer to every request that got one.
func (cs *clients) check(ctx context.Context) error {
	cs.run.log.Info("comparing every answer with the archive's")
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, answers := range cs.answered {
		group.Go(func() error {
			return Check(ctx, cs.run.archive, answers, func(c record.Check) { cs.run.history.Add(record.Entry{Check: &c}) })
		})
	}
	return group.Wait()
}

// Check records an archive's answers to some requests for one block.
func Check(ctx context.Context, archive query.Backend, answers []Answer, found func(record.Check)) error {
	archive = &replayOnce{Backend: archive}
	type trace struct {
		target query.Target
		tracer string
	}
	digests := map[trace]string{}
	for _, a := range answers {
		question := trace{a.Target, a.Tracer}
		want, known := digests[question]
		if !known || a.indexQuery != nil {
			// If the archive gives no answer the digest is empty, and the client's is wrong.
			want = ""
			if result, err := (goal{a.Target, a.indexQuery}).ask(ctx, archive); err == nil {
				want, _ = digest(ctx, result, a.Tracer)
			}
		}
		if a.indexQuery == nil {
			digests[question] = want
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		found(record.Check{ID: a.ID, Digest: want})
	}
	return nil
}

// replayOnce is a backend that remembers its latest block, replayed whole.
type replayOnce struct {
	query.Backend
	last *query.Block
}

func (b *replayOnce) Replay(ctx context.Context, block uint64, _ int) (_ *query.Block, err error) {
	if b.last == nil || b.last.Header.Number != block {
		b.last, err = b.Backend.Replay(ctx, block, query.AllTransactions)
	}
	return b.last, err
}
