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

// ErrSwollen means that a batch's later items were left, since its blobs would take too much memory.
var ErrSwollen = errors.New("the batch names more blobs than one item may have")

const (
	// busyPause is the wait before a busy peer is asked for blobs again.
	busyPause = 200 * time.Millisecond
	// usualBlobs is the unpacked code of a dozen ordinary blocks.
	usualBlobs = 2 << 20
)

// named returns the blobs with the given hashes: from the cache or the node's disk, or
// else from the source that named them. Each is checked against its whole hash, so a fault
// of this node's cannot make the source's items look wrong. With an error, some are zero.
func (p *pull) named(ctx context.Context, names []item.BlobHash) ([]item.Blob, error) {
	var (
		blobs   = make([]item.Blob, len(names))
		lacking []int
		size    int
	)
	take := func(i int, blob item.Blob) error {
		if size += len(blob.Bytes()); size > usualBlobs { // so much is not held twice over
			blob = blob.Bare()
		}
		if blobs[i] = blob; size <= usualBlobs || p.Swell == nil {
			return nil
		}
		pace, err := p.Swell(ctx)
		p.mu.Lock()
		defer p.mu.Unlock()
		p.Pace, p.Swell = pace, nil
		return err
	}
	for i := 0; i < len(names) || len(lacking) > 0; {
		p.working.Store(true)
		if i < len(names) && len(lacking) < wire.MaxBlobsAsked && size <= item.MaxSize {
			if blob, ok := p.held(names[i]); !ok {
				lacking = append(lacking, i)
			} else if err := take(i, blob); err != nil {
				return blobs, err
			}
			i++
			continue
		}
		if len(lacking) == 0 {
			return blobs, ErrSwollen
		}
		var q wire.Blobs
		for _, i := range lacking {
			q = append(q, names[i])
		}
		sent, err := p.askBlobs(ctx, q)
		for ; err == nil && len(sent) > 0; sent, lacking = sent[1:], lacking[1:] {
			err = take(lacking[0], sent[0])
		}
		if err != nil {
			return blobs, err
		}
	}
	return blobs, nil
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

// askBlobs returns the first blobs of q, at least one. It outwaits a busy peer:
// the batch itself may take up all the memory that the peer allows one asker.
func (p *pull) askBlobs(ctx context.Context, q wire.Blobs) ([]item.Blob, error) {
	p.working.Store(false)
	defer p.working.Store(true)
	for {
		stream, err := p.source(ctx, transport.Ask{Body: q.Encode(), Class: p.Ask.Class, Limit: wire.MaxBlobReply})
		if err != nil {
			return nil, err
		}
		p.asking.Store(stream)
		reply, err := stream.Finish()
		if p.asking.Store(nil); err == nil {
			p.blobBytes.Add(int64(len(reply.Body)))
			blobs, err := q.DecodeReply(reply.Body)
			if err == nil && len(blobs) == 0 {
				return nil, ErrWithheld
			}
			return blobs, err
		}
		if !errors.Is(err, transport.ErrBusy) {
			return nil, err
		}
		if err := beat.Sleep(ctx, busyPause); err != nil {
			return nil, err
		}
	}
}
