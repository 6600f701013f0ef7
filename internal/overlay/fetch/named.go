package fetch

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

// ErrWithheld means that a peer named a blob and then did not send it. That is
// no lie, since its disk may have lost the blob meanwhile.
var ErrWithheld = errors.New("peer did not send a blob that it named")

// busyPause is the wait before a busy peer is asked for blobs again.
const busyPause = 200 * time.Millisecond

// named returns the blobs with the given hashes: from the node's disk, or else
// from the peer that named them. Each is checked against its whole hash, so a
// fault of this node's cannot make the peer's items look wrong. With an error,
// those that have not come are zero. It adds the bytes that come to received.
func (f *Fetcher) named(ctx context.Context, from transport.Contact, names []item.BlobHash, stored BlobSource, received *atomic.Int64) ([]item.Blob, error) {
	blobs := make([]item.Blob, len(names))
	var lacking []int
	for i, hash := range names {
		packed, err := stored(hash)
		if err == nil {
			blobs[i], err = item.Unpack(packed.Packed)
		}
		if err != nil || blobs[i].Hash() != hash {
			blobs[i], lacking = item.Blob{}, append(lacking, i)
		}
	}
	for len(lacking) > 0 {
		var q wire.Blobs
		for _, i := range lacking[:min(len(lacking), wire.MaxBlobsAsked)] {
			q = append(q, names[i])
		}
		sent, err := f.askBlobs(ctx, from, q, received)
		if err != nil {
			return blobs, err
		}
		for _, blob := range sent {
			blobs[lacking[0]], lacking = blob, lacking[1:]
		}
	}
	return blobs, nil
}

// lacksBlob reports whether a part uses a blob that [Fetcher.named] did not get.
func lacksBlob(p item.Part) bool {
	return slices.ContainsFunc(p.Blobs, func(b item.Blob) bool { return b.Hash() == item.BlobHash{} })
}

// askBlobs returns the first blobs of q, at least one. It outwaits a busy peer:
// the batch itself may take up all the memory that the peer allows one asker.
func (f *Fetcher) askBlobs(ctx context.Context, from transport.Contact, q wire.Blobs, received *atomic.Int64) ([]item.Blob, error) {
	for {
		reply, err := f.Do(ctx, from, transport.Ask{Body: q.Encode(), Limit: wire.MaxBlobReply})
		if err == nil {
			received.Add(int64(len(reply.Body)))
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
