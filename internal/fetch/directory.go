package fetch

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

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
)

// A directory keeps a light client's table. It works only just after a fetch,
// so an idle client is silent: the first fills the table, and each later one
// renews a slice at most.
type directory struct {
	f     *Fetcher
	ctx   context.Context
	stop  context.CancelFunc
	tasks sync.WaitGroup

	mu     sync.Mutex
	copied [sliceCount]time.Time // zero if never
	tried  [sliceCount]time.Time
}

func newDirectory(f *Fetcher) *directory {
	d := &directory{f: f}
	d.ctx, d.stop = context.WithCancel(context.Background())
	return d
}

func (d *directory) close() {
	d.mu.Lock()
	d.stop()
	d.mu.Unlock()
	d.tasks.Wait()
}

func (d *directory) afterFetch(key item.Key, s *search) {
	table, misled := d.f.table, false
	sources := slices.DeleteFunc(slices.Clone(s.ranked), d.f.Banned)
	for _, c := range sources {
		if !table.Has(c) {
			misled = misled || s.asked[c.Addr] != nil && s.asked[c.Addr].standing == holds
			table.Add(c)
		}
	}
	// A locator is followed at once by its bundle, which needs the link more.
	if key.Kind != item.Bundle || len(sources) == 0 {
		return
	}
	sources = append(sources, d.f.guides.all()...)
	d.mu.Lock()
	defer d.mu.Unlock()
	now, renewed := time.Now(), false
	for i := range sliceCount {
		i = (i + int(s.point>>(64-routing.SurveyBits))) % sliceCount // the one just used goes first
		renew := !renewed && (misled || now.Sub(d.copied[i]) > staleAfter)
		misled = false
		if d.ctx.Err() == nil && now.Sub(d.tried[i]) > recopyPause && (renew || d.copied[i].IsZero()) {
			d.tried[i], renewed = now, true
			rand.Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
			order := slices.Clone(sources)
			d.tasks.Go(func() { d.copy(i, order) })
		}
	}
}

func (d *directory) copy(i int, sources []transport.Contact) {
	slice := wire.SliceOf(uint64(i)<<(64-routing.SurveyBits), routing.SurveyBits)
	contacts, ok := d.f.table.Copy(d.ctx, d.f, slice, sources)
	if !ok {
		return
	}
	d.f.table.Replace(slice, contacts)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.copied[i] = time.Now()
}
