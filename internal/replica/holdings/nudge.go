package holdings

import (
	"encoding/binary"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

// MaxNudged bounds [Nudge.Shards], so that a nudge fits one request.
const MaxNudged = 256

// A Nudge asks a peer to look at the sender's summary: the sender has shards
// that it thinks the peer should hold, or items that the peer may lack. The
// peer decides for itself, and answers with one zero byte.
type Nudge struct {
	From   transport.ID
	Shards []item.Shard
	Grain  item.Grain
	Need   Need
}

// A Need is why a [Nudge] is sent. It lies in the top bits of the grain's byte.
type Need uint8

const (
	// Loss means that the shards have lost a holder.
	Loss Need = iota
	// SpareCopy means that they have their places without the peer, which should take them only if it has ample room.
	SpareCopy
	// Place means that the peer has a place or a part, and should fill that although no loss calls for it.
	Place
	// GraveLoss is a loss that has left one or two copies, so that it must wait for no share of the peer's time.
	GraveLoss
)

// IsLoss reports whether the need is either kind of loss.
func (n Need) IsLoss() bool { return n == Loss || n == GraveLoss }

// Append appends the request, with its type.
func (n Nudge) Append(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(append(b, byte(TypeNudge)), uint64(n.From))
	b = binary.AppendUvarint(b, uint64(len(n.Shards)))
	for _, shard := range n.Shards {
		b = binary.AppendUvarint(b, uint64(shard))
	}
	return appendFlaggedGrain(b, n.Grain, byte(n.Need)<<needShift)
}

// ParseNudge reads what [Nudge.Append] wrote.
func ParseNudge(body []byte) (Nudge, error) {
	r := wire.OpenRequest(body, TypeNudge)
	n := Nudge{From: transport.ID(r.Uint64())}
	for range r.Int(MaxNudged) {
		n.Shards = append(n.Shards, readShard(r))
	}
	grain, flags := readFlaggedGrain(r, n.Shards...)
	n.Grain, n.Need = grain, Need(flags>>needShift)
	return n, r.Finish()
}

// MaxRetired bounds the answer to a [Farewell].
const MaxRetired = 16

// A Farewell says that its sender is retiring. The peer answers with the contacts of the last who have said so.
type Farewell struct{ From transport.ID }

// Append appends the request, with its type.
func (f Farewell) Append(b []byte) []byte {
	return binary.BigEndian.AppendUint64(append(b, byte(TypeFarewell)), uint64(f.From))
}

// ParseFarewell reads what [Farewell.Append] wrote.
func ParseFarewell(body []byte) (Farewell, error) {
	r := wire.OpenRequest(body, TypeFarewell)
	f := Farewell{transport.ID(r.Uint64())}
	return f, r.Finish()
}
