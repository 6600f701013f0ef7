package fetch

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net/netip"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/transport"
	"github.com/larchain/tracewell/internal/wire"
)

// A holder is a peer that has offered the item.
type holder struct {
	transport.Contact
	wire.Offer
	rtt     time.Duration
	flight  int // the bytes that it sends unpulled
	working bool
}

func (h *holder) idle() bool { return !h.working }

// A transfer is a run of parts on its way from one holder.
type transfer struct {
	holder  *holder
	stream  *transport.Stream
	cancel  context.CancelFunc
	started time.Time
	asked   span // what the request named
	wanted  span // what is still expected of it
	// overdue is when, by its holder's account, the wanted parts had all come; or zero.
	overdue time.Time
	// spare is set once others have taken over all of its parts. It runs on, in case it wins.
	spare bool
	// insured is set once a spare has been started beside it.
	insured bool
}

// A span is the parts from index from up to, but not including, to.
type span struct{ from, to int }

// addHolder takes an offer. The answer to a probe corrects one that an introduction has brought.
func (r *run) addHolder(c transport.Contact, offer wire.Offer, rtt time.Duration) {
	if i := slices.IndexFunc(r.holders, func(h *holder) bool { return h.Addr == c.Addr }); i >= 0 {
		r.holders[i].Offer, r.holders[i].rtt = offer, rtt
		return
	}
	r.holders = append(r.holders, &holder{Contact: c, Offer: offer, rtt: rtt, flight: r.f.cfg.Endpoint.FirstFlight()})
}

// unknownRTT stands in where the probe had to be sent twice.
const unknownRTT = 200 * time.Millisecond

func (r *run) roundTrip(c transport.Contact) time.Duration {
	if rtt, ok := r.f.cfg.Endpoint.RTT(c.Addr); ok {
		return rtt
	}
	return unknownRTT
}

func (r *run) dropHolder(addr netip.AddrPort) {
	r.holders = slices.DeleteFunc(r.holders, func(h *holder) bool { return h.Addr == addr })
	if i := slices.IndexFunc(r.transfers, func(t *transfer) bool { return t.holder.Addr == addr }); i >= 0 {
		r.stop(r.transfers[i])
	}
}

// stop ends a transfer, if it has not ended, and frees its holder.
func (r *run) stop(t *transfer) {
	i := slices.Index(r.transfers, t)
	if i < 0 {
		return
	}
	r.transfers = slices.Delete(r.transfers, i, i+1)
	t.holder.working = false
	t.cancel()
	t.stream.Close()
	if p := t.stream.Progress(); p.Received > 0 {
		r.timing.Bytes += p.Received
		r.firstByte(p.First)
		overflowed := t.stream.Congested() && r.f.cfg.Endpoint.Backlog() > standingQueue
		r.f.line.carried(t.holder.Addr.Addr(), p.Received, overflowed, t.started, time.Now())
	}
}

// received returns the bytes that the running transfers have brought.
func (r *run) received() (bytes int64) {
	for _, t := range r.transfers {
		bytes += int64(t.stream.Progress().Received)
	}
	return bytes
}

// expected returns the bytes that the running transfers have yet to bring.
func (r *run) expected() (bytes int) {
	for _, t := range r.transfers {
		bytes += max(t.holder.size(span{t.asked.from, t.wanted.to})-t.stream.Progress().Received, 0)
	}
	return bytes
}

// begin asks a holder for some parts. It reports false if the holder has been banned meanwhile.
func (r *run) begin(h *holder, parts span, now time.Time) bool {
	q, have := r.request(parts.from, parts.to, r.have), r.have
	ctx, cancel := context.WithCancel(r.ctx)
	stream, err := r.f.open(ctx, h.Contact, transport.Ask{Body: q.Encode()})
	if err != nil {
		cancel()
		r.dropHolder(h.Addr)
		r.failure = err
		return false
	}
	t := &transfer{holder: h, stream: stream, cancel: cancel, started: now, asked: parts, wanted: parts}
	h.working = true
	r.transfers = append(r.transfers, t)
	if r.timing.Transfers++; r.timing.Transfers == 1 {
		r.f.transfers.Add(1)
	}
	r.tasks.Go(func() {
		answer, err := receive(t.stream, func(in *bufio.Reader) error {
			return readParts(in, h.Contact, q, have, func(d delivery) {
				r.post(func() error { return r.deliver(d) })
			})
		})
		r.post(func() error {
			r.ended(t, answer, err)
			return nil
		})
	})
	return true
}

// receive reads a transfer's reply: its parts, or else the answer that came instead.
func receive(stream *transport.Stream, parts func(*bufio.Reader) error) (answer []byte, err error) {
	in := bufio.NewReader(stream)
	status, err := in.Peek(1)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if len(status) == 0 || wire.Status(status[0]) != wire.StatusParts {
		if answer, err = io.ReadAll(io.LimitReader(in, maxProbeReply)); answer == nil {
			answer = []byte{}
		}
		return answer, err
	}
	_, _ = in.Discard(1) // it has been peeked
	return nil, parts(in)
}

func (r *run) ended(t *transfer, answer []byte, err error) {
	if !slices.Contains(r.transfers, t) {
		return
	}
	r.stop(t)
	switch h := t.holder; {
	case err != nil:
		r.dropHolder(h.Addr)
		r.failed(h.Contact, err)
	case answer != nil:
		r.answered(h.Contact, answer)
		r.dropHolder(h.Addr) // even if it offers again
		if r.failure == nil {
			r.failure = transport.ErrReset
		}
	}
}
