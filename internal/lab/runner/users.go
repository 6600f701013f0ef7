package runner

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/lab/plan"
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/lab/workload"
)

const (
	// linger is how long after an answer a client's traffic is still charged to that request.
	linger = time.Second
	// An ageing client asks once in usualGap. With a head start it makes as many requests, as little
	// as minGap apart, in which most are answered and the copies that follow them have begun.
	usualGap, minGap = 20 * time.Second, 400 * time.Millisecond
)

// A user is one of the workload's clients, which exists from its first request to its last.
type user struct {
	// open makes the client at its first call, which is in a request's own time and delays no other.
	open  func() (*client, error)
	asked map[uint64]bool // blocks
	left  atomic.Int64    // requests that have not ended
	// lingering records the request that ended last, unless that has been done.
	lingering atomic.Pointer[func()]
}

// enrol makes the users, each of which has its ageing requests and the workload's before it.
func (cs *clients) enrol(ageing int) {
	for _, line := range cs.run.plan.Requests {
		if !cs.sends(line) {
			continue
		}
		if cs.users[line.Client] == nil {
			open := sync.OnceValues(func() (*client, error) { return cs.run.newClient(plan.ClientAddr(line.Client)) })
			cs.users[line.Client] = &user{open: open, asked: map[uint64]bool{}}
			cs.users[line.Client].left.Add(int64(ageing))
		}
		cs.users[line.Client].left.Add(1)
	}
}

// send makes the workload's requests.
func (cs *clients) send(ctx context.Context) error {
	if len(cs.users) == 0 { // none has aged
		cs.enrol(0)
	}
	return cs.sendLines(ctx, cs.run.start, cs.run.plan.Requests, func(i int) *record.Request { return &record.Request{ID: cs.id(i)} })
}

// age has every client run for client_age_s. Each asks for any transaction in blocks that are drawn from
// the workload's requests. It avoids those that it will ask for itself, which would then not count as warm.
func (cs *clients) age(ctx context.Context) error {
	r := cs.run
	each, gap := int(r.plan.ClientAge.Duration()/usualGap), usualGap
	if each == 0 {
		return nil
	}
	cs.enrol(each)
	if r.plan.HeadStart { // a request a second for each peer is the reference workload's rate
		gap = min(max(time.Duration(len(cs.users))*time.Second/time.Duration(r.plan.Peers), minGap), usualGap)
	}
	later := map[int][]int64{}
	for _, line := range r.plan.Requests {
		later[line.Client] = append(later[line.Client], line.Block)
	}
	var lines []workload.Request
	for _, number := range slices.Sorted(maps.Keys(cs.users)) {
		random := r.plan.Random("age", number)
		draw, phase := func() workload.Request { return r.plan.Requests[random.IntN(len(r.plan.Requests))] }, random.Float64()
		for n := range each {
			const draws = 16 // a busy client may ask for every block
			line := draw()
			for i := 1; i < draws && slices.Contains(later[number], line.Block); i++ {
				line = draw()
			}
			line.Client, line.AtMS, line.Tracer = number, float64(gap.Milliseconds())*(float64(n)+phase), workload.CallTracer
			if line.Tx != nil {
				line.Tx = new(random.Float64())
			}
			lines = append(lines, line)
		}
	}
	slices.SortStableFunc(lines, func(a, b workload.Request) int { return cmp.Compare(a.AtMS, b.AtMS) })
	r.log.Info("ageing the clients", "clients", len(cs.users), "requests", len(lines))
	r.setConditions(limited)
	return cs.sendLines(ctx, time.Now(), lines, func(int) *record.Request { return &record.Request{ID: cs.newID(), Ageing: true} })
}

// sendLines makes each request at its time, whatever has become of the earlier ones, and waits for them all.
func (cs *clients) sendLines(ctx context.Context, start time.Time, lines []workload.Request, request func(line int) *record.Request) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		for i, line := range lines {
			if !cs.sends(line) {
				continue
			}
			due := start.Add(line.At())
			if err := beat.Sleep(ctx, time.Until(due)); err != nil {
				return err
			}
			u, req := cs.users[line.Client], request(i)
			req.Client, req.Due, req.First = line.Client, cs.run.history.Time(due), len(u.asked) == 0
			g := cs.aim(line, req)
			if g.indexQuery == nil {
				req.Repeat, u.asked[req.Block] = u.asked[req.Block], true
			} else {
				u.asked[0] = true // it fetches no block, but the client is no longer new
			}
			group.Go(func() error { return cs.ask(ctx, u, g, req) })
		}
		return nil
	})
	return group.Wait()
}

// ask makes one of a user's requests, and records it with its cost.
func (cs *clients) ask(ctx context.Context, u *user, g goal, req *record.Request) error {
	c, err := u.open()
	if err != nil {
		return err
	}
	if earlier := u.lingering.Swap(nil); earlier != nil {
		(*earlier)()
	}
	if err := c.trace(ctx, g, req); err != nil {
		return err
	}
	ended := time.Now()
	// Explaining takes the peers' time, which an overloaded run measures.
	if !req.Ageing && !req.First && !cs.run.plan.Overloaded && cs.tail.admits(cs.run.history.Time(ended)-req.Due) {
		req.Why = cs.explain(c, req)
	}
	note := sync.OnceFunc(func() {
		req.Cost = c.meter.read()
		cs.note(g, req, ended)
	})
	u.lingering.Store(&note)
	err = beat.Sleep(ctx, linger)
	if note(); u.left.Add(-1) > 0 {
		return err
	}
	size := c.RoutingSize()
	cs.mu.Lock()
	cs.state = max(cs.state, size)
	cs.mu.Unlock()
	u.lingering.Store(nil)
	u.open = nil // and with it the client's memory
	return cmp.Or(err, c.Close())
}

// close ends the clients that a failed run has left open.
func (cs *clients) close() {
	for _, u := range cs.users {
		if len(u.asked) > 0 && u.open != nil {
			if c, err := u.open(); err == nil {
				_ = c.Close() // the run has an error already
			}
		}
	}
}
