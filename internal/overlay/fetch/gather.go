package fetch

import (
	"context"
	"errors"
	"math/bits"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/panics"
	"github.com/larchain/tracewell/internal/overlay/fetch/plan"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

const (
	// A gathering ends after gatherTimeout with no new blob, unless bytes are coming as on a slow line. Up to maxUnproven of those count.
	gatherTimeout = 2 * time.Second
	maxUnproven   = 4 * wire.MaxBlobReply
	// It looks at its line so many times in that.
	ticks = 20
	// maxHolders are as many as a holderSet has room for.
	maxHolders = 63
)

// A gathering shares some blobs out among holders, and asks for about as many at a time as the line carries in a second.
// Only while the line has room is more asked for, and at last a blob that others are at. So a holder that stalls
// costs a few ticks, and a slow line carries each blob once. One goroutine owns it.
type gathering struct {
	run     *run // of which it reads only what never changes
	holders []transport.Contact
	// earlier is the speed of a try that has run out of time, or zero.
	earlier int
	began   time.Time

	blobs   map[item.BlobHash]item.Blob
	room    int            // for unpacked bytes
	unknown *item.BlobHash // a name that every holder has failed

	lacking   []*wanted
	asks      []*blobAsk
	blobSizer blobSizer
	ended     int // bytes that came for the asks that are over
	turn      int // of the holder that is asked next
	progress  progress
	line      struct { // at the last tick
		at    time.Time
		bytes uint64
		spare int
	}
}

// progress is when a gathering last made any, and the bytes that had come then and by its last blob.
type progress struct {
	at            time.Time
	bytes, proven int
}

// A holderSet has a bit for each index into a gathering's holders.
type holderSet uint64

type wanted struct {
	name           item.BlobHash
	asking, failed holderSet
	come           bool
}

// A blobAsk is one request for blobs.
type blobAsk struct {
	holder int
	wanted []*wanted
	expect int
	// quiet is set while it takes none of the line: its reply is overdue, and has not begun.
	quiet  bool
	began  time.Time
	stream *transport.Stream // nil if the holder is banned

	// These are set when it is over.
	blobs []item.Blob
	size  int
	err   error
}

// fetch ends when all blobs have come, or no more will. Its error is that of the asker's own memory.
func (g *gathering) fetch(names []item.BlobHash) error {
	seen := map[item.BlobHash]bool{}
	for _, name := range names {
		if !seen[name] {
			seen[name], g.lacking = true, append(g.lacking, &wanted{name: name})
		}
	}
	var readers panics.Group
	defer func() {
		readers.Wait()
		for _, a := range g.asks { // they were cut short
			for _, blob := range a.blobs {
				g.blobs[blob.Hash()] = blob
			}
		}
	}()
	ctx, end := context.WithCancel(g.run.ctx)
	defer end()
	over := make(chan *blobAsk)
	begin := func(a *blobAsk) {
		g.open(ctx, a)
		readers.Go(func() {
			g.read(ctx, a)
			select {
			case over <- a:
			case <-ctx.Done():
			}
		})
	}
	if g.began = time.Now(); g.askSize() < askedBytes {
		g.blobSizer.each = askedBytes / fewestAsked // so one small blob does not have dozens of large ones asked for
	}
	tick := time.NewTicker(g.timeout() / ticks)
	defer tick.Stop()
	g.progress = progress{at: time.Now()}
	for g.idle(); len(g.lacking) > 0 && g.unknown == nil && g.room >= 0; {
		for a := g.next(false); a != nil; a = g.next(false) {
			begin(a)
		}
		select {
		case <-ctx.Done():
			return nil
		case a := <-over:
			if _, own := errors.AsType[roomError](a.err); own {
				return a.err
			}
			g.finish(a)
		case <-tick.C:
			if g.stalled() {
				return nil
			}
			spare := g.idle()
			full := g.earlier > 0 && spare == 0 // replies are then lost or late for that alone
			for _, a := range g.asks {
				a.quiet = (a.quiet || !full) && a.stream != nil && time.Since(a.began) > g.timeout()/10 && a.stream.Progress().Received == 0
			}
			for range spare {
				if a := g.next(true); a != nil {
					begin(a)
				}
			}
		}
	}
	return nil
}

// stalled reports whether neither a blob, nor the bytes that a slow line would bring, have come for too long.
func (g *gathering) stalled() bool {
	p, received := &g.progress, g.received()
	if received-p.bytes >= plan.MinLine*int(gatherTimeout/time.Second) && received-p.proven <= maxUnproven {
		p.at, p.bytes = time.Now(), received
	}
	return time.Since(p.at) >= g.timeout()
}

// idle ends a tick, and returns how many more asks the line has room for. That doubles while it carries under half of what it can.
func (g *gathering) idle() int {
	l, line := &g.line, g.run.f.cfg.Endpoint
	bytes := line.Stats().Received
	if l.spare = min(2*l.spare+1, maxAsks); float64(bytes-l.bytes) > time.Since(l.at).Seconds()*float64(g.speed()*g.sharers())/2 {
		l.spare = 0
	}
	l.at, l.bytes = time.Now(), bytes
	return l.spare / 2 // one tick may be a round trip, or the repair of a loss
}

// speed returns the gathering's share of what the line has shown, in bytes a second. A line that lets
// bursts through shows many times what it can keep up, so a try that has had it for seconds knows better.
func (g *gathering) speed() int {
	shown := g.run.f.cfg.Endpoint.Downlink() / g.sharers()
	if g.earlier == 0 {
		return shown
	}
	return min(shown, max(g.earlier, int(1.5*float64(g.ended)/max(time.Since(g.began).Seconds(), 1))))
}

// askSize returns about how many bytes to ask one holder for. Usual replies would overflow a line that has proved slow.
func (g *gathering) askSize() int {
	if g.earlier == 0 {
		return askedBytes
	}
	return min(max(g.speed(), plan.MinLine)/2, askedBytes)
}

func (g *gathering) sharers() int { return max(int(g.run.f.sharers.Load()), 1) }

// timeout allows for the queue of a slow line, which may be full of the replies that the gathering replaces.
func (g *gathering) timeout() time.Duration {
	return max(gatherTimeout, 2*askedBytes*time.Second/time.Duration(max(g.speed(), plan.MinLine)))
}

func (g *gathering) received() int {
	bytes := g.ended
	for _, a := range g.asks {
		if a.stream != nil {
			bytes += a.stream.Progress().Received
		}
	}
	return bytes
}

// next returns another ask, or nil. Unless the line has room to spare, asks come to a second's worth, and repeat others only within a quarter of that.
func (g *gathering) next(spare bool) *blobAsk {
	open, expected := make([]int, len(g.holders)), 0
	for _, a := range g.asks {
		if open[a.holder]++; !a.quiet {
			expected += a.expect
		}
	}
	if !spare && expected >= max(g.speed(), 2*g.askSize()) {
		return nil
	}
	repeat := spare || expected+askedBytes <= g.speed()/4
	for range g.holders {
		holder := g.turn
		if g.turn = (g.turn + 1) % len(g.holders); open[holder] > g.blobSizer.atOnce() { // one more than that keeps its line busy
			continue
		}
		if some := g.pick(1<<holder, repeat); len(some) > 0 {
			return &blobAsk{holder: holder, wanted: some}
		}
	}
	return nil
}

// pick returns blobs for one reply, of those that the fewest others are at.
func (g *gathering) pick(holder holderSet, repeat bool) (some []*wanted) {
	fewest, most := 0, g.blobSizer.perAskOf(g.askSize())
	if repeat {
		fewest = len(g.holders)
	}
	for _, w := range g.lacking {
		others := bits.OnesCount64(uint64(w.asking))
		if (w.asking|w.failed)&holder != 0 || others > fewest {
			continue
		} else if others < fewest {
			some, fewest = nil, others
		}
		if len(some) < most {
			some = append(some, w)
		} else if fewest == 0 {
			break
		}
	}
	return some
}

func (a *blobAsk) request() (q wire.Blobs) {
	for _, w := range a.wanted {
		q = append(q, w.name)
	}
	return q
}

func (g *gathering) open(ctx context.Context, a *blobAsk) {
	for _, w := range a.wanted {
		w.asking |= 1 << a.holder
	}
	if a.expect, g.asks = g.askSize(), append(g.asks, a); g.blobSizer.each > 0 {
		a.expect = min(len(a.wanted)*g.blobSizer.each, askedBytes)
	}
	// A long read gives way to those of other clients.
	ask := transport.Ask{Body: a.request().Encode(), Class: transport.Urgent, Limit: wire.MaxBlobReply}
	a.began = time.Now()
	a.stream, a.err = g.run.f.open(ctx, g.holders[a.holder], ask)
}

// read takes the blobs of an ask for as long as they come, and bans a holder that sends other blobs. Any goroutine may call it.
func (g *gathering) read(ctx context.Context, a *blobAsk) {
	r := g.run
	if a.err != nil {
		return
	}
	defer a.stream.Close()
	a.blobs, a.err = a.request().ReadReply(a.stream, r.want.keep)
	a.size = a.stream.Progress().Received
	r.blobBytes.Add(int64(a.size))
	switch from, key := a.stream.Peer(); {
	case errors.Is(a.err, transport.ErrBusy):
		_ = beat.Sleep(ctx, busyPause) // the gathering is over if this fails
	case a.size > 0 && r.f.ShunIfBanned(key, from.Addr):
		a.blobs, a.err = nil, ErrBanned
	case IsLie(a.err):
		a.blobs, a.err = nil, r.blameAnswer(ctx, sender{from, key}, a.err)
	}
}

// finish takes what an ask has brought.
func (g *gathering) finish(a *blobAsk) {
	if g.asks = slices.DeleteFunc(g.asks, func(other *blobAsk) bool { return other == a }); a.stream != nil {
		g.ended += a.stream.Progress().Received
	}
	g.blobSizer.note(a.blobs, a.size)
	for i, w := range a.wanted {
		switch w.asking &^= 1 << a.holder; {
		case w.come:
		case i < len(a.blobs):
			w.come = true
			g.blobs[w.name], g.room = a.blobs[i], g.room-len(a.blobs[i].Bytes())
		case len(a.blobs) == 0 && !errors.Is(a.err, transport.ErrBusy):
			if w.failed |= 1 << a.holder; w.failed == 1<<len(g.holders)-1 && g.unknown == nil {
				g.unknown = &w.name
			}
		}
	}
	lacked := len(g.lacking)
	if g.lacking = slices.DeleteFunc(g.lacking, func(w *wanted) bool { return w.come }); len(g.lacking) < lacked {
		received := g.received()
		g.progress = progress{time.Now(), received, received}
	}
	for _, other := range g.asks {
		if other.stream != nil && !slices.ContainsFunc(other.wanted, func(w *wanted) bool { return !w.come }) {
			other.stream.Close()
		}
	}
}
