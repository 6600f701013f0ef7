package fetch

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

// ErrWithheld means that a peer named a blob and then did not send it. That is
// no lie, since its disk may have lost the blob meanwhile.
var ErrWithheld = errors.New("peer did not send a blob that it named")

const (
	// busyPause is the wait before a busy peer is asked for blobs again.
	busyPause = 200 * time.Millisecond
	// usualBlobs is the unpacked code of a dozen ordinary blocks.
	usualBlobs = 2 << 20
)

// named gets the blobs with the given hashes: from this node's memory or disk, or else from the source that named
// them. Each is checked against its whole hash, so a fault of this node's cannot make the source's items look wrong.
func (p *pull) named(ctx context.Context, names []item.BlobHash) error {
	var (
		left    = p.Large.leftovers.among(names)
		lacking []int
		sizer   blobSizer
	)
	p.blobs = make([]item.Blob, len(names))
	for i := 0; i < len(names) || len(lacking) > 0; {
		var err error
		switch p.working.Store(true); {
		case i < len(names) && len(lacking) < sizer.atOnce()*wire.MaxBlobsAsked && p.size <= item.MaxSize:
			blob, ok := left[names[i]]
			if !ok {
				blob, ok = p.held(names[i])
			}
			if ok {
				err = p.take(ctx, i, blob)
			} else {
				lacking = append(lacking, i)
			}
			i++
		case len(lacking) == 0, p.sent > item.MaxSize:
			return wire.ErrTooManyBlobs
		default:
			if blob, ok := p.Large.overlap.find(names[lacking[0]]); ok {
				lacking, err = lacking[1:], p.take(ctx, lacking[0], blob)
			} else {
				lacking, err = p.askRound(ctx, names, lacking, &sizer)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// take puts a blob in its place.
func (p *pull) take(ctx context.Context, i int, blob item.Blob) error {
	before := p.size
	if p.size += len(blob.Bytes()); p.size > usualBlobs { // so much is not held twice over
		blob = blob.Bare()
	}
	switch p.blobs[i] = blob; {
	case before > usualBlobs:
		p.Large.overlap.add(p, blob)
	case p.size > usualBlobs:
		if p.BeforeGrowth != nil {
			if err := p.BeforeGrowth(ctx); err != nil {
				return err
			}
		}
		p.Large.leftovers.drop() // it has those that it needs, and the memory is now its own
		p.Large.overlap.add(p, p.blobs...)
	}
	return nil
}

func (p *pull) held(hash item.BlobHash) (item.Blob, bool) {
	if blob, ok := p.cache.find(hash); ok {
		return blob, true
	}
	packed, err := p.Stored(hash)
	if err != nil {
		return item.Blob{}, false
	}
	blob, err := item.Unpack(packed.Packed)
	return blob, err == nil && blob.Hash() == hash
}

// lacksBlob reports whether a part uses a blob that [pull.named] did not get.
func lacksBlob(p item.Part) bool {
	return slices.ContainsFunc(p.Blobs, func(b item.Blob) bool { return b.Hash() == item.BlobHash{} })
}

// askRound asks for the first of the lacking blobs, in as many calls at once as their size calls for, and returns those that still
// lack. It outwaits a busy peer: the batch itself may take up all the memory that the peer allows one asker.
func (p *pull) askRound(ctx context.Context, names []item.BlobHash, lacking []int, sizer *blobSizer) ([]int, error) {
	type call struct {
		*transport.Stream
		q wire.Blobs
	}
	var calls []call
	defer func() {
		for _, c := range calls {
			p.close(c.Stream)
		}
	}()
	limit, atOnce := wire.MaxBlobReply, sizer.atOnce()
	for places := range slices.Chunk(lacking[:min(len(lacking), atOnce*wire.MaxBlobsAsked)], wire.MaxBlobsAsked) {
		var q wire.Blobs
		for _, i := range places {
			q = append(q, names[i])
		}
		stream, err := p.source(ctx, transport.Ask{Body: q.Encode(), Class: p.Ask.Class, Limit: limit})
		if err != nil {
			return nil, err
		}
		p.follow(stream)
		calls, limit = append(calls, call{stream, q}), wire.MaxBlobReply/atOnce // the others may bring no more than that together
	}
	for n, c := range calls {
		p.working.Store(false)
		reply, err := c.Finish()
		if err != nil {
			if *sizer = (blobSizer{}); n > 0 { // it will be asked for alone
				return lacking, nil
			} else if errors.Is(err, transport.ErrBusy) {
				err = beat.Sleep(ctx, busyPause)
			}
			return lacking, err
		}
		p.working.Store(true)
		blobs, err := c.q.DecodeReply(reply.Body)
		if err != nil {
			return nil, err
		} else if len(blobs) == 0 {
			return nil, ErrWithheld
		}
		p.credit(len(blobs) * len(item.BlobHash{})) // a tiny blob takes as long to ask for as any
		sizer.note(blobs, len(reply.Body))
		for _, blob := range blobs {
			if err := p.take(ctx, lacking[0], blob); err != nil {
				return nil, err
			}
			lacking, p.sent = lacking[1:], p.sent+len(blob.Bytes())
		}
		if len(blobs) < len(c.q) || p.sent > item.MaxSize {
			break
		}
	}
	return lacking, nil
}

// Blobs returns the first of some blobs from a peer that is not banned, which may be none. A lie bans the peer.
func (f *Fetcher) Blobs(ctx context.Context, from transport.Contact, q wire.Blobs) ([]item.Blob, error) {
	stream, err := f.open(ctx, from, transport.Ask{Body: q.Encode(), Class: transport.Urgent, Limit: wire.MaxBlobReply})
	if err != nil {
		return nil, err
	}
	reply, err := stream.Finish()
	if err != nil {
		return nil, err
	}
	blobs, err := q.DecodeReply(reply.Body)
	if IsLie(err) {
		f.Ban(ctx, reply.From, reply.Key, err)
	}
	return blobs, err
}
