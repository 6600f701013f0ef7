package census

import (
	"context"
	"encoding/binary"
	"math"
	"time"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// TypeVitals is the whole of a request for a peer's [Vitals].
const TypeVitals wire.Type = 0x42

// Vitals is what only a peer can know of itself. None of it can be checked.
type Vitals struct {
	// Quiet is how long ago the peer last saw a new checkpoint. It travels in whole seconds.
	Quiet time.Duration
	// Free is its room for more items, in bytes.
	Free int64
	// Visited says that a host which it had not called has lately got through to it, and that it has not found itself unreachable since.
	Visited bool
}

// Encode returns the reply.
func (v Vitals) Encode() []byte {
	b := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(v.Quiet/time.Second)), uint64(v.Free))
	if v.Visited {
		b = append(b, 1)
	}
	return b
}

// DecodeVitals reads a reply.
func DecodeVitals(body []byte) (Vitals, error) {
	r := codec.NewReader(body)
	v := Vitals{Quiet: time.Duration(r.Int(math.MaxInt32)) * time.Second, Free: int64(r.Uvarint())}
	if v.Free < 0 {
		r.Fail("more room than any disk has")
	}
	if v.Visited = r.Len() > 0; v.Visited && r.Byte() != 1 {
		r.Fail("an unknown flag")
	}
	return v, r.Finish()
}

// vitalsOf returns nil if the peer does not say.
func (t inquiry) vitalsOf(ctx context.Context, c transport.Contact) *Vitals {
	var reply transport.Reply
	err := t.line.ask(ctx, func() (err error) {
		ctx, cancel := context.WithTimeout(ctx, helloTimeout)
		defer cancel()
		reply, err = t.endpoint.Do(ctx, c, transport.Ask{Body: []byte{byte(TypeVitals)}, Class: transport.Urgent, Limit: 1})
		return err
	})
	if err != nil {
		return nil
	}
	v, err := DecodeVitals(reply.Body)
	if err != nil {
		return nil
	}
	return &v
}
