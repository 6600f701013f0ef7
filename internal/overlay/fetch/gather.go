package fetch

import (
	"context"
	"errors"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/panics"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

// One part can have 12 MB of blobs, and a part has one sender. So once a reply proves very long,
// a run has parts name their blobs, and gathers those from all holders at once. A blob is checked
// by its hash, and the names by checking their part, so each lie still has one author.

const (
	// A reply is very long if it has more than veryLong bytes to go, as no ordinary block has. One of its parts
	// must first bring earnest bytes, more than most whole fetches take, so that a mere claim delays nobody.
	veryLong, provenLong = 2 << 20, 256 << 10
	// blobsAsked of the largest contracts fill one reply, and asksEach at once keep a holder's line busy.
	blobsAsked, asksEach = 6, 2
	// gatherPatience without a new blob ends a gathering. It lets a reply come at under 1 Mbit/s.
	gatherPatience = 2 * time.Second
	// After the names of mostPlain senders have failed, it is likelier that nobody serves the blobs than that all have lied.
	mostPlain = 3
)

// naming is a run's state in that.
type naming struct {
	on, gathering bool
	// plain are the peers whose names could not be gathered. They must send the blobs themselves.
	plain []netip.AddrPort
}

func (n *naming) asks(c transport.Contact) bool {
	return n.on && len(n.plain) < mostPlain && !slices.Contains(n.plain, c.Addr)
}

// lacking returns the blobs that a delivery names, and that have not come. A malformed one waits for none.
func (a *assembly) lacking(d delivery) (names []item.BlobHash) {
	if !d.named {
		return nil
	}
	if _, err := wire.DecodeNamedPart(d.frame, func(hash item.BlobHash) item.Blob {
		if _, ok := a.gathered[hash]; !ok {
			names = append(names, hash)
		}
		return item.Blob{}
	}); err != nil {
		return nil
	}
	return names
}

// gather turns naming on if a reply is very long, and then has the blobs fetched that parts wait for.
func (r *run) gather() {
	if !r.naming.on {
		r.considerNaming()
	}
	if !r.naming.on || r.naming.gathering {
		return
	}
	var names []item.BlobHash
	var namers []delivery
	for _, ds := range r.waiting {
		if len(ds) > 0 && ds[0].named {
			names, namers = append(names, r.lacking(ds[0])...), append(namers, ds[0])
		}
	}
	if len(names) == 0 {
		return
	}
	g := &gathering{run: r, holders: r.planner.Sources(item.Copies), blobs: map[item.BlobHash]item.Blob{}, room: 2 * item.MaxSize}
	for _, blob := range r.gathered {
		g.room -= len(blob.Bytes())
	}
	r.naming.gathering = true
	r.tasks.Go(func() {
		err := g.fetch(names)
		r.post(func() error {
			if r.naming.gathering = false; err != nil {
				return err
			}
			r.settleNames(g, namers)
			return r.verify()
		})
	})
}

func (r *run) considerNaming() {
	for _, c := range r.calls {
		if p := c.stream.Progress(); c.reply.partial.Load() > provenLong && p.Total-p.Received > veryLong && r.want.class() == transport.Client {
			r.naming.on, r.gathered = true, map[item.BlobHash]item.Blob{}
			for _, blob := range r.have {
				r.gathered[blob.Hash()] = blob
			}
			r.stop(r.planner.Restart()...)
			return
		}
	}
}

// settleNames takes what a gathering has brought, and gives up on the sender of a name that nobody knows,
// or else on the first whose blobs have not come.
func (r *run) settleNames(g *gathering, namers []delivery) {
	maps.Copy(r.gathered, g.blobs)
	if i := slices.IndexFunc(namers, func(d delivery) bool {
		return slices.ContainsFunc(r.lacking(d), func(name item.BlobHash) bool { return g.unknown == nil || name == *g.unknown })
	}); i >= 0 {
		namer := namers[i].from.Addr
		r.naming.plain = append(r.naming.plain, namer)
		r.discard(func(d delivery) bool { return d.named && d.from.Addr == namer })
	}
}

// A gathering shares some blobs out among holders. Each takes the share that the fewest others are at,
// so the last shares are asked of several, and one that stalls needs no timer.
type gathering struct {
	holders []transport.Contact
	run     *run // of which it reads only what never changes

	mu      sync.Mutex
	shares  []*share
	blobs   map[item.BlobHash]item.Blob
	room    int            // for unpacked bytes
	unknown *item.BlobHash // a name that every holder has failed
}

type share struct {
	names  []item.BlobHash // that have not come
	asking []transport.Contact
	failed []transport.Contact
}

// fetch ends when all blobs have come, or no more will. Its error is that of the asker's own memory.
func (g *gathering) fetch(names []item.BlobHash) error {
	for some := range slices.Chunk(names, blobsAsked) {
		g.shares = append(g.shares, &share{names: some})
	}
	ctx, end := context.WithCancelCause(g.run.ctx)
	defer end(nil)
	idle := time.AfterFunc(gatherPatience, func() { end(nil) })
	defer idle.Stop()
	var askers panics.Group
	for _, holder := range slices.Repeat(g.holders, asksEach) {
		askers.Go(func() {
			for s, asked := g.take(holder); s != nil && ctx.Err() == nil; s, asked = g.take(holder) {
				blobs, err := g.ask(ctx, holder, asked)
				if len(blobs) > 0 {
					idle.Reset(gatherPatience)
				}
				if _, own := errors.AsType[roomError](err); own {
					end(err)
				} else if ctx.Err() == nil && g.finish(s, holder, blobs) {
					end(nil)
				}
			}
		})
	}
	askers.Wait()
	if own, ok := errors.AsType[roomError](context.Cause(ctx)); ok {
		return own
	}
	return nil
}

// take returns the share that a holder should be asked for, or nil, and the names in it.
func (g *gathering) take(holder transport.Contact) (best *share, names wire.Blobs) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, s := range g.shares {
		open := len(s.names) > 0 && !slices.Contains(s.asking, holder) && !slices.Contains(s.failed, holder)
		if open && (best == nil || len(s.asking) < len(best.asking)) {
			best = s
		}
	}
	if best == nil {
		return nil, nil
	}
	best.asking = append(best.asking, holder)
	return best, slices.Clone(best.names)
}

// finish takes what a holder has sent of a share, and reports whether the gathering is over.
func (g *gathering) finish(s *share, holder transport.Contact, blobs []item.Blob) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if s.asking = slices.DeleteFunc(s.asking, func(c transport.Contact) bool { return c == holder }); len(blobs) == 0 {
		s.failed = append(s.failed, holder)
	}
	for _, blob := range blobs {
		if i := slices.Index(s.names, blob.Hash()); i >= 0 {
			s.names, g.blobs[blob.Hash()], g.room = slices.Delete(s.names, i, i+1), blob, g.room-len(blob.Bytes())
		}
	}
	if len(s.failed) == len(g.holders) && len(s.names) > 0 && g.unknown == nil {
		g.unknown = new(s.names[0])
	}
	return g.unknown != nil || g.room < 0 || !slices.ContainsFunc(g.shares, func(s *share) bool { return len(s.names) > 0 })
}

// ask returns the first of some blobs. It bans a holder that sends others.
func (g *gathering) ask(ctx context.Context, holder transport.Contact, q wire.Blobs) ([]item.Blob, error) {
	r := g.run
	// A long read gives way to those of other clients.
	ask := transport.Ask{Body: q.Encode(), Class: transport.Urgent, Limit: wire.MaxBlobReply}
	reply, err := r.f.Do(ctx, holder, ask)
	for errors.Is(err, transport.ErrBusy) && beat.Sleep(ctx, busyPause) == nil {
		reply, err = r.f.Do(ctx, holder, ask)
	}
	if err != nil {
		return nil, err
	}
	blobs, err := q.DecodeReply(reply.Body)
	if err != nil {
		return nil, r.blameAnswer(ctx, sender{reply.From, reply.Key}, err)
	}
	if r.want.Room != nil {
		size := len(reply.Body) + item.Size([]item.Part{{Blobs: blobs}})
		if err := r.want.Room(size); err != nil {
			return nil, roomError{err}
		}
	}
	return blobs, nil
}
