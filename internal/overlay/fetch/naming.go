package fetch

import (
	"maps"
	"net/netip"
	"slices"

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
	// After the names of maxPlain senders have failed, it is likelier that nobody serves the blobs than that all have lied.
	maxPlain = 3
)

// naming is a run's state in that.
type naming struct {
	on        bool
	gathering *gathering // nil unless one is under way
	// plain are the peers whose names could not be gathered. They must send the blobs themselves.
	plain []netip.AddrPort
}

func (n *naming) asks(c transport.Contact) bool {
	return n.on && len(n.plain) < maxPlain && !slices.Contains(n.plain, c.Addr)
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
	if !r.naming.on || r.naming.gathering != nil || r.Next() == 0 { // until the head has come, no holder may be known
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
	g := &gathering{run: r, earlier: r.planner.Recalled(), holders: r.planner.Sources(item.Copies, maxHolders), blobs: map[item.BlobHash]item.Blob{}, room: 2 * item.MaxSize}
	for _, blob := range r.gathered {
		g.room -= len(blob.Bytes())
	}
	r.naming.gathering = g
	r.tasks.Go(func() {
		err := g.fetch(names)
		if r.ctx.Err() != nil {
			return // which is no fault of the names
		}
		r.post(func() error {
			if r.naming.gathering = nil; err != nil {
				return err
			}
			r.settleNames(g, namers)
			return r.verify()
		})
	})
}

func (r *run) considerNaming() {
	for id, c := range r.calls {
		if p := c.stream.Progress(); c.reply.partial.Load() > provenLong && p.Total-p.Received > veryLong && r.want.class() == transport.Client && !r.planner.Overran(id) {
			r.startNaming()
			r.planner.Led(id)
			r.stop(r.planner.Restart()...)
			return
		}
	}
}

func (r *run) startNaming() {
	r.naming.on, r.gathered = true, map[item.BlobHash]item.Blob{}
	for _, blob := range r.have {
		r.gathered[blob.Hash()] = blob
	}
}

// settleNames takes what a gathering has brought, and gives up on the sender of a name that nobody knows,
// or else on the first whose blobs have not come. Its parts that lack nothing are kept: sent again, they might bring all their blobs a second time.
func (r *run) settleNames(g *gathering, namers []delivery) {
	maps.Copy(r.gathered, g.blobs)
	if i := slices.IndexFunc(namers, func(d delivery) bool {
		return slices.ContainsFunc(r.lacking(d), func(name item.BlobHash) bool { return g.unknown == nil || name == *g.unknown })
	}); i >= 0 {
		namer := namers[i].from.Addr
		r.naming.plain = append(r.naming.plain, namer)
		r.partialReads.add(partialRead{namers[i].from, namers[i].index, namers[i].frame}) // the line may only have been down
		r.discard(func(d delivery) bool { return d.from.Addr == namer && len(r.lacking(d)) > 0 })
	}
}
