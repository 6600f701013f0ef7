package holdings

import (
	"context"
	"encoding/binary"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

// An Appeal says that a block's locators in a shard are lost, and that the sender cannot store them.
// A peer that has room, and will look for itself, answers with one zero byte.
type Appeal struct {
	Block uint64
	Shard item.Shard
}

// Append appends the request, with its type.
func (a Appeal) Append(b []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(append(b, byte(TypeAppeal)), a.Block), uint64(a.Shard))
}

// ParseAppeal reads what [Appeal.Append] wrote.
func ParseAppeal(body []byte) (Appeal, error) {
	r := wire.OpenRequest(body, TypeAppeal)
	a := Appeal{Block: r.Uvarint(), Shard: readShard(r)}
	return a, r.Finish()
}

// Appeal returns nil if the peer takes an appeal up.
func (r Remote) Appeal(ctx context.Context, a Appeal) error {
	_, err := r.call(ctx, transport.Ask{Body: a.Append(nil), Limit: 1})
	return err
}
