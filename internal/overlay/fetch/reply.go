package fetch

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A sender is a peer that has answered, and the key that its reply has proved.
type sender struct {
	transport.Contact
	key transport.PublicKey
}

// An origin is what all parts of one reply share.
type origin struct {
	from  sender
	have  []item.Blob // as named in the request
	named bool        // the frames have their blobs' hashes in place of their bytes
	proof []byte      // for part 0
	known uint64      // the size that the proof was asked for with
}

// A delivery is what one peer sent for one part.
type delivery struct {
	*origin
	index int
	frame []byte
	// part stands in for the frame, if that was decoded as it came.
	part *item.Part
	// broken is set if the reply ended cleanly in place of this part. That is
	// a lie only if the part exists, which the head will tell.
	broken error
}

// A reply is the answer to one read, as it arrives. One goroutine reads it.
type reply struct {
	stream *transport.Stream
	q      wire.Read
	have   []item.Blob
	// question is nil unless the reply answers one.
	question *Question
	// room, if not nil, is asked before more bytes are kept.
	room func(bytes int) error
	// unpacked, if not nil, has the parts after the head decoded as they come, and is asked before their blobs are kept.
	unpacked func(bytes int) error
	// waiting, if not nil, is called before a read that must wait for the network, or else after longestRun.
	waiting func()
	// skipped is the start of the first part, which the read has asked to be left off.
	skipped []byte
	// cut, if not nil, is given what had come of a part when the reply broke off.
	cut func(partialRead)

	in       *bufio.Reader
	consumed int
	told     int // the bytes that were consumed at the last call of waiting
	from     sender
	// partial counts the bytes consumed since a part was last complete. Any goroutine may read it.
	partial atomic.Int64
}

// longestRun lets the replay of a reply overlap its reading, and counts progress while a lost piece is awaited.
const longestRun = 64 << 10

// A roomError is the asker's own refusal to keep more bytes.
type roomError struct{ error }

func (e roomError) Unwrap() error { return e.error }

func (r *reply) Read(p []byte) (int, error) {
	if r.waiting != nil {
		if flow := r.stream.Progress(); r.consumed < flow.Total && (r.consumed >= flow.Received || r.consumed-r.told >= longestRun) {
			r.told = r.consumed
			r.waiting()
		}
	}
	n, err := r.stream.Read(p)
	r.partial.Add(int64(n))
	if r.consumed += n; n > 0 && r.room != nil {
		if err := r.room(n); err != nil {
			return 0, roomError{err}
		}
	}
	return n, err
}

// answer reads the start of the reply. An error that matches codec.ErrMalformed is a lie of r.from.
func (r *reply) answer(f *Fetcher) (wire.Answer, error) {
	r.in = bufio.NewReaderSize(r, transport.MaxDatagram)
	a, err := wire.ReadAnswer(r.in)
	if err != nil && !errors.Is(err, codec.ErrMalformed) {
		return a, err
	}
	if r.from.Contact, r.from.key = r.stream.Peer(); f.ShunIfBanned(r.from.key, r.from.Addr) {
		return a, ErrBanned
	}
	if err == nil && a.Network.Differs(f.network) {
		return a, errForeign
	}
	return a, err
}

var errEndsEarly = fmt.Errorf("%w: the reply ends early", item.ErrInvalid)

// parts delivers the frames that follow wire.StatusParts. Its error is no lie.
func (r *reply) parts(deliver func(delivery)) error {
	shared := &origin{from: r.from, have: r.have, named: r.q.Named, known: r.q.Known}
	for i := r.q.From; i < r.q.To; i++ {
		d := delivery{origin: shared, index: i}
		var err error
		if i == 0 {
			d.proof, err = wire.ReadFrameWithin(r.in, r.question.frameLimit())
		}
		if i > 0 && r.unpacked != nil {
			d.part = new(item.Part)
			*d.part, err = wire.ReadPart(r.in, r.unpacked)
		} else if err == nil {
			if d.frame, err = wire.ReadFrameWithin(r.in, r.question.frameLimit()); i == r.q.From && r.skipped != nil {
				d.frame = slices.Concat(r.skipped, d.frame)
			}
		}
		switch {
		case errors.Is(err, io.EOF):
			d.broken = errEndsEarly
		case errors.Is(err, codec.ErrMalformed):
			d.broken = err
		case err != nil:
			if r.cut != nil {
				r.cut(partialRead{r.from, i, d.frame})
			}
			return err
		}
		r.partial.Store(0)
		if deliver(d); d.broken != nil {
			return nil //nolint:nilerr // the delivery carries it
		}
	}
	return nil
}
