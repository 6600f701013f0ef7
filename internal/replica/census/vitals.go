package census

import (
	"context"
	"encoding/binary"
	"math"
	"time"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

// TypeVitals begins a request for a peer's [Vitals]. A varint follows: the size of the history at the asker's archive node, or zero.
const TypeVitals wire.Type = 0x42

const visitedFlag, unprovableFlag, restartedFlag = 1, 2, 4

// Vitals is what only a peer can know of itself. None of it can be checked.
type Vitals struct {
	// Quiet is how long ago the peer last saw a new checkpoint. It travels in whole seconds.
	Quiet time.Duration
	// Free is its room for more items, in bytes.
	Free int64
	// Visited says that a host which it had not called has lately got through to it, and that it has not found itself unreachable since.
	Visited bool
	// Restarted says that no bridge has found its history current since it started: see [Freshness].
	Restarted bool
	// Unprovable has blocks that it claims, and has found that it cannot prove. Only the first maxUnprovable ranges travel.
	Unprovable blockset.Set
}

// maxUnprovable keeps the reply within one packet.
const maxUnprovable = 128

// Encode returns the reply.
func (v Vitals) Encode() []byte {
	b := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(v.Quiet/time.Second)), uint64(v.Free))
	var flags byte
	if v.Visited {
		flags = visitedFlag
	}
	if v.Restarted {
		flags |= restartedFlag
	}
	if len(v.Unprovable) > 0 {
		return holdings.AppendBlocks(append(b, flags|unprovableFlag), v.Unprovable[:min(len(v.Unprovable), maxUnprovable)])
	} else if flags != 0 {
		b = append(b, flags)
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
	if r.Len() == 0 {
		return v, r.Finish()
	}
	flags := r.Byte()
	v.Visited, v.Restarted = flags&visitedFlag != 0, flags&restartedFlag != 0
	if flags == 0 || flags > visitedFlag|unprovableFlag|restartedFlag {
		r.Fail("an unknown flag")
	} else if flags&unprovableFlag != 0 {
		if v.Unprovable = holdings.ReadBlocks(r, maxUnprovable); len(v.Unprovable) == 0 || !v.Unprovable.Valid() {
			r.Fail("no set of blocks")
		}
	}
	return v, r.Finish()
}

// vitalsOf returns nil if the peer does not say.
func (t inquiry) vitalsOf(ctx context.Context, c transport.Contact) *Vitals {
	var reply transport.Reply
	err := t.line.ask(ctx, func() (err error) {
		ctx, cancel := context.WithTimeout(ctx, helloTimeout)
		defer cancel()
		reply, err = t.endpoint.Do(ctx, c, transport.Ask{Body: binary.AppendUvarint([]byte{byte(TypeVitals)}, t.final), Class: transport.Urgent, Limit: 1})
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
