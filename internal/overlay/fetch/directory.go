package fetch

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/panics"
	"github.com/larchain/tracewell/internal/overlay/fetch/plan"
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

const (
	sliceCount = 1 << routing.SurveyBits
	// staleAfter is the age at which a slice is copied again. At 15% churn an
	// hour, a table of that age still has 19 of 20 peers right.
	staleAfter = 20 * time.Minute
	// recopyPause is the least time between two copies of one slice: its source's own copy changes little sooner.
	recopyPause = 30 * time.Second
	// alongside slices that were never copied come during a fetch.
	alongside = 2
	// linger is how long a client outlives a trace before it copies the rest. A
	// command that ends with its trace would throw those copies away half done.
	linger = 25 * time.Millisecond
	// maxHeardOf peers give each of the slices sources of its own.
	maxHeardOf = 4 * sliceCount
	// A call for several slices brings about maxCopied entries at most: half of one slice among 20,000 peers. It
	// names minBits at least, so that no two peers can give a client its whole table.
	maxCopied, minBits = 600, 2
	// lastCopies is how long a client that knows few peers waits for its copies, if it ends with a trace.
	lastCopies = time.Second
)

// A directory keeps a light client's table. It works only during and just after
// a fetch, so an idle client is silent. The first trace fills the table, and each
// later fetch renews a slice at most. A client that ends with each trace gets a few slices each time.
type directory struct {
	f     *Fetcher
	ctx   context.Context
	stop  context.CancelFunc
	tasks panics.Group

	mu       sync.Mutex
	closing  bool
	failed   bool                  // the latest fetch did
	deadline time.Time             // of the latest fetch, or zero. Closing never waits past it
	copied   [sliceCount]time.Time // zero if never
	tried    [sliceCount]time.Time
	// seconded has the peers of each slice that are in its latest copy, and that two sources of that or an earlier one have named. They are in order.
	seconded [sliceCount][]transport.ID
	// heardOf are the peers that the latest searches were told of, while the table is not complete.
	heardOf []transport.Contact
	metAt   time.Time // see [directory.meet]
}

func newDirectory(f *Fetcher) *directory {
	d := &directory{f: f}
	d.ctx, d.stop = context.WithCancel(context.Background())
	return d
}

func sliceOf(point uint64) int { return int(point >> (64 - routing.SurveyBits)) }

// covers reports whether the slice in which a point lies has been copied. In a small
// network the nearest peers lie in others too, so there it takes the whole table.
func (d *directory) covers(point uint64) bool {
	d.mu.Lock()
	copied := !d.copied[sliceOf(point)].IsZero()
	d.mu.Unlock()
	return copied && (d.complete() || d.f.table.LenIn(wire.SliceOf(point, routing.SurveyBits)) >= 2*item.Copies)
}

// vouch marks those of the table's peers that two sources have lately named. One source alone may have invented any.
func (d *directory) vouch(peers []plan.Peer) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for i, p := range peers {
		peers[i].Vouched = d.isSeconded(p.ID) && time.Since(d.copied[sliceOf(uint64(p.ID))]) < staleAfter
	}
}

// isSeconded runs with d.mu held.
func (d *directory) isSeconded(id transport.ID) bool {
	_, found := slices.BinarySearch(d.seconded[sliceOf(uint64(id))], id)
	return found
}

// complete reports whether every slice has been copied.
func (d *directory) complete() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return !slices.ContainsFunc(d.copied[:], time.Time.IsZero)
}

// sparse reports whether the client could be cut off by the loss of a few peers.
func (d *directory) sparse() bool { return d.f.table.Len() < item.Copies }

// allowance returns how many of so many slices the client's own processor has time for.
func (d *directory) allowance(slices int) int {
	switch own := d.f.ownLine(); {
	case own.Starved():
		return 0
	case own.Behind():
		return 1
	}
	return slices
}

func (d *directory) close() {
	d.mu.Lock()
	d.closing = true
	wait := lastCopies
	if !d.deadline.IsZero() {
		wait = min(wait, time.Until(d.deadline))
	}
	waits := d.sparse() && !d.failed && wait > 0
	d.mu.Unlock()
	defer d.stop()
	if waits {
		defer time.AfterFunc(wait, d.stop).Stop()
	} else {
		d.stop()
	}
	d.tasks.Wait()
}

// beforeFetch has near peers send a little of the table, if any needs it.
func (d *directory) beforeFetch(ctx context.Context) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.deadline, _ = ctx.Deadline()
	stale := func(copied time.Time) bool { return time.Since(copied) > staleAfter }
	if d.failed || !stale(slices.MinFunc(d.copied[:], time.Time.Compare)) {
		return
	}
	// The oldest go first, or a client that is seldom run would renew the same few for good.
	order := rand.Perm(sliceCount)
	slices.SortStableFunc(order, func(a, b int) int { return d.copied[a].Compare(d.copied[b]) })
	guides, started, most := d.f.experience.guides(), 0, d.allowance(alongside)
	for _, i := range order {
		if started < most && len(guides) > 1 && stale(d.copied[i]) && d.claim(i) {
			d.after(0, func() { d.copy(sliceAt(i, routing.SurveyBits), byPosition(guides, routing.ClientSources)) })
			if started++; !d.copied[i].IsZero() {
				break
			}
		}
	}
}

// afterFetch adds the peers that have answered to the table. After a bundle, it copies
// the slices that it lacks, and the one round the point if that has proved wrong.
func (d *directory) afterFetch(key item.Key, point uint64, met acquaintances, succeeded bool) {
	entries := slices.DeleteFunc(met.entries, func(c transport.Contact) bool { return c.ID == 0 })
	for _, c := range slices.Concat(met.answered, entries) {
		d.f.Met(c)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(met.named) > 0 {
		d.heardOf = slices.Concat(met.named, d.heardOf)
		d.heardOf = d.heardOf[:min(len(d.heardOf), maxHeardOf)]
	}
	// A locator is followed at once by its bundle, which needs the line more.
	most := d.allowance(sliceCount)
	if d.failed = !succeeded; key.Kind != item.Bundle && succeeded || most == 0 {
		return
	} else if !succeeded && met.busy >= met.heard {
		return // a table costs as much as several traces, so peers that turn those away are not asked for one
	}
	if succeeded {
		d.meet()
	}
	delay := linger
	if d.sparse() {
		delay = 0
	}
	known := slices.Concat(d.f.experience.guides(), met.answered, d.heardOf)
	// Every new client meets the bootstrap peers, whose links could not carry all their tables.
	sources := func() []transport.Contact { return append(byPosition(known, routing.ClientSources), entries...) }
	var lacking []int
	for _, i := range rand.Perm(sliceCount) {
		if len(lacking) < most && d.copied[i].IsZero() && d.claim(i) {
			lacking = append(lacking, i)
		}
	}
	if len(lacking) > 0 {
		d.after(delay, func() { d.fill(lacking, sources) })
	}
	if i := sliceOf(point); met.unlisted && d.claim(i) {
		d.after(delay, func() { d.copy(sliceAt(i, d.bits()), sources()) })
	}
}

// after runs some upkeep in the background, unless the client is closed within a delay. The caller holds d.mu.
func (d *directory) after(delay time.Duration, upkeep func()) {
	d.tasks.Go(func() {
		if beat.Sleep(d.ctx, delay) == nil {
			upkeep()
		}
	})
}

// fill copies slices for the first time. A call costs its peer more than hundreds of entries do, so if a first slice is small, the rest come several to a call.
func (d *directory) fill(lacking []int, sources func() []transport.Contact) {
	if d.usualSlice() == 0 {
		d.copy(sliceAt(lacking[0], routing.SurveyBits), sources())
		lacking = lacking[1:]
	}
	bits := d.bits()
	var copies panics.Group
	defer copies.Wait()
	begun := map[wire.Slice]bool{}
	for _, i := range lacking {
		if slice := sliceAt(i, bits); !begun[slice] {
			begun[slice] = true
			copies.Go(func() { d.copy(slice, sources()) })
		}
	}
}

// bits returns the length of the prefix to copy at a time.
func (d *directory) bits() int {
	bits := routing.SurveyBits
	for size := d.usualSlice(); size > 0 && 2*size <= maxCopied && bits > minBits; size *= 2 {
		bits--
	}
	return bits
}

// usualSlice returns the entries in the largest slice that has been copied, plus one; or zero if none has been.
func (d *directory) usualSlice() (size int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for i, at := range d.copied {
		if !at.IsZero() {
			size = max(size, 1+d.f.table.LenIn(sliceAt(i, routing.SurveyBits)))
		}
	}
	return size
}

// sliceAt returns the slice of so many bits that has slice number i in it.
func sliceAt(i, bits int) wire.Slice { return wire.SliceOf(uint64(i)<<(64-routing.SurveyBits), bits) }

// claim reports whether a slice may be copied now, which it may not if that was tried lately. The caller holds d.mu.
func (d *directory) claim(i int) bool {
	if d.closing || time.Since(d.tried[i]) <= recopyPause {
		return false
	}
	d.tried[i] = time.Now()
	return true
}

// copy renews one slice, or several that lie together.
func (d *directory) copy(slice wire.Slice, sources []transport.Contact) {
	first, last := sliceOf(slice.Prefix), sliceOf(slice.Last())
	copier := routing.Copier{Table: d.f.table, Caller: guideTimer{d.f}, Standard: routing.ForRenewal}
	d.mu.Lock()
	if first < last {
		copier.Standard = routing.ForShortCopy
	} else if d.copied[first].IsZero() {
		copier.Standard = routing.ForClient
	}
	d.mu.Unlock()
	var heard [][]hint.Entry
	copier.Heard = func(named []hint.Entry) { heard = append(heard, named) }
	copier.Sources = func(round int) []transport.Contact {
		if round > 0 { // the first sources may all be one liar's word, and other slices have come by now
			sources = slices.Concat(d.soundPeers(2), sources)
		}
		return slices.DeleteFunc(slices.Clone(sources), d.f.Banned)
	}
	entries, proof := copier.Copy(d.ctx, slice)
	if proof == routing.NoCopy || d.ctx.Err() != nil { // a copy that was cut short may lack its second opinion
		return
	}
	d.f.table.ReplaceEntries(slice, entries)
	d.f.experience.hintsChanged()
	entries = d.f.table.EntriesIn(slice)
	namings := routing.Namings(entries, heard)
	d.mu.Lock()
	defer d.mu.Unlock()
	var seconded [sliceCount][]transport.ID
	for n, e := range entries {
		if i := sliceOf(uint64(e.ID)); namings[n] > 1 || d.isSeconded(e.ID) {
			seconded[i] = append(seconded[i], e.ID)
		}
	}
	for i := first; i <= last; i++ {
		d.seconded[i] = seconded[i]
		if d.copied[i] = time.Now(); proof == routing.Disputed {
			d.copied[i] = d.copied[i].Add(-staleAfter)
		}
	}
}

// soundPeers draws up to n peers from the table whose hints say that they serve.
func (d *directory) soundPeers(n int) []transport.Contact {
	peers := slices.DeleteFunc(d.f.table.Sample(4*n), func(c transport.Contact) bool { return !d.f.table.Hint(c).Sound() })
	return peers[:min(len(peers), n)]
}

// A guideTimer makes calls, and notes the round trip to each peer that answers.
type guideTimer struct{ f *Fetcher }

func (g guideTimer) Do(ctx context.Context, to transport.Contact, ask transport.Ask) (transport.Reply, error) {
	ask.Repeat = g.f.overdue()
	reply, err := g.f.Do(ctx, to, ask)
	if err == nil {
		g.f.timeCall(reply.From, hint.Place{}, true)
	}
	return reply, err
}
