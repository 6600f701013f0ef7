package holdings

import (
	"context"
	"encoding/binary"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A RebuildRequest says that a block's locators in a shard are lost, and that
// the sender cannot store them. A peer that has room, and will check for
// itself, answers with one zero byte.
type RebuildRequest struct {
	Block uint64
	Shard item.Shard
}

// Append appends the request, with its type.
func (a RebuildRequest) Append(b []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(append(b, byte(TypeRebuild)), a.Block), uint64(a.Shard))
}

// ParseRebuildRequest reads what [RebuildRequest.Append] wrote.
func ParseRebuildRequest(body []byte) (RebuildRequest, error) {
	r := wire.OpenRequest(body, TypeRebuild)
	a := RebuildRequest{Block: r.Uvarint(), Shard: readShard(r)}
	return a, r.Finish()
}

// RequestRebuild returns nil if the peer agrees to look into the loss.
func (r Remote) RequestRebuild(ctx context.Context, a RebuildRequest) error {
	_, err := r.call(ctx, transport.Ask{Body: a.Append(nil), Limit: 1})
	return err
}
