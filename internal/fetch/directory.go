package fetch

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/beat"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/routing"
	"github.com/larchain/tracewell/internal/transport"
	"github.com/larchain/tracewell/internal/wire"
)

const (
	sliceCount = 1 << routing.SurveyBits
	// staleAfter is the age at which a slice is copied again. At 15% churn an
	// hour, a table of that age still has 19 of 20 peers right.
	staleAfter = 20 * time.Minute
	// recopyPause is the least time between two copies of one slice.
	recopyPause = 30 * time.Second
	// alongside slices that were never copied come during a fetch.
	alongside = 2
	// linger is how long a client outlives a trace before it copies the rest. A
	// command that ends with its trace would throw those copies away half done.
	linger = 100 * time.Millisecond
	// lastCopies is how long a client that knows few peers waits for its copies, if it ends with a trace.
	lastCopies = time.Second
	// maxPostponed is the longest that late replies keep a new client from filling its table.
	maxPostponed = 2 * time.Minute
)

// A directory keeps a light client's table. It works only during and just after
// a fetch, so an idle client is silent. The first trace fills the table, and each
// later fetch renews a slice at most. A client that ends with each trace gets a few slices each time.
type directory struct {
	f     *Fetcher
	ctx   context.Context
	stop  context.CancelFunc
	tasks sync.WaitGroup
	born  time.Time

	mu      sync.Mutex
	closing bool
	failed  bool                  // the latest fetch did, so its caller may be out of time
	copied  [sliceCount]time.Time // zero if never
	tried   [sliceCount]time.Time
}

func newDirectory(f *Fetcher) *directory {
	d := &directory{f: f, born: time.Now()}
	d.ctx, d.stop = context.WithCancel(context.Background())
	return d
}

// sparse reports whether the client could be cut off by the loss of a few peers.
func (d *directory) sparse() bool { return d.f.table.Len() < item.Copies }

// postponed reports whether copies should wait for a fetch whose replies are not
// late. On a line that is always slow none will come, so a client waits only while it is young.
func (d *directory) postponed(r *run) bool {
	return r.backlog() > crowded && !d.sparse() && time.Since(d.born) < maxPostponed
}

func (d *directory) close() {
	d.mu.Lock()
	d.closing = true
	wait := d.sparse() && !d.failed
	d.mu.Unlock()
	defer d.stop()
	if wait {
		defer time.AfterFunc(lastCopies, d.stop).Stop()
	} else {
		d.stop()
	}
	d.tasks.Wait()
}

// beforeFetch has near peers send a little of the table, if any needs it.
func (d *directory) beforeFetch(r *run) {
	if d.postponed(r) {
		return
	}
	guides := d.f.guides.all()
	if len(guides) == 0 {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	var due []int
	for i := 0; i < sliceCount && len(due) < alongside; i++ {
		if time.Since(d.copied[i]) > staleAfter && d.claim(i) {
			if due = append(due, i); !d.copied[i].IsZero() {
				break
			}
		}
	}
	d.start(due, guides)
}

func (d *directory) afterFetch(key item.Key, s *search) {
	table, misled := d.f.table, false
	heard := slices.DeleteFunc(slices.Clone(s.ranked), d.f.Banned)
	for _, c := range heard {
		if !table.Has(c) {
			misled = misled || s.asked[c.Addr] != nil && s.asked[c.Addr].standing == holds
			table.Add(c)
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.failed = !s.r.complete()
	// A locator is followed at once by its bundle, which needs the link more.
	if key.Kind != item.Bundle || len(heard) == 0 || d.postponed(s.r) {
		return
	}
	var due []int
	for i := range sliceCount {
		if (d.copied[i].IsZero() || misled && i == int(s.point>>(64-routing.SurveyBits))) && d.claim(i) {
			due = append(due, i)
		}
	}
	if len(due) == 0 {
		return
	}
	// Every new client meets the bootstrap peers, whose links could not carry all their tables.
	var entries []transport.Contact
	sources := d.f.guides.all()
	for _, c := range heard {
		if s.asked[c.Addr] != nil && s.asked[c.Addr].entry {
			entries = append(entries, c)
		} else if !slices.Contains(sources, c) {
			sources = append(sources, c)
		}
	}
	delay := linger
	if d.sparse() {
		delay = 0
	}
	d.tasks.Go(func() {
		if beat.Sleep(d.ctx, delay) == nil {
			d.spread(due, sources, entries)
		}
	})
}

// claim reports whether a slice may be copied now, which it may not if that was tried lately. The caller holds d.mu.
func (d *directory) claim(i int) bool {
	if d.closing || time.Since(d.tried[i]) <= recopyPause {
		return false
	}
	d.tried[i] = time.Now()
	return true
}

// copy renews a slice in the background, from the first of sources that will do.
func (d *directory) copy(i int, sources []transport.Contact) {
	d.tasks.Go(func() {
		slice := wire.SliceOf(uint64(i)<<(64-routing.SurveyBits), routing.SurveyBits)
		contacts, ok := d.f.table.Copy(d.ctx, d.f, slice, sources)
		if !ok || d.ctx.Err() != nil { // a copy that was cut short may lack its second opinion
			return
		}
		d.f.table.Replace(slice, contacts)
		d.mu.Lock()
		defer d.mu.Unlock()
		d.copied[i] = time.Now()
	})
}
