package fetch

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/codec"
	"github.com/larchain/tracewell/internal/history"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/transport"
	"github.com/larchain/tracewell/internal/wire"
)

const (
	// What a probe's reply may take without a further round trip: a locator
	// with a new checkpoint, or an offer with some contacts.
	expectLocator = 2200
	expectOffer   = 400
	maxProbeReply = 8 << 10
	// replanEvery is how often transfers are judged while nothing happens.
	replanEvery = 8 * time.Millisecond
	// A fetch that begins beside bulkTransfers others is limited by the client's line, not by round trips.
	bulkTransfers = 8
)

// A run is one fetch. Its loop owns all of its state; the goroutines that wait
// on the network hand it functions to call.
type run struct {
	keys map[transport.Contact]transport.PublicKey // of those who have answered

	assembly
	f       *Fetcher
	ctx     context.Context
	cancel  context.CancelFunc
	want    Want
	anchor  history.Anchor // every proof is asked for, and checked, against this one
	have    []item.Blob
	start   time.Time
	timing  Timing
	ticket  ticket
	starved bool // the process was, when the fetch began
	bulk    bool // it saves bytes rather than time

	booking *booking        // nil until it has asked for the line
	turn    <-chan struct{} // not nil while it waits for the line

	events chan func() error
	tasks  sync.WaitGroup

	search    *search // nil when one holder is named
	probing   int     // probes not yet answered
	holders   []*holder
	transfers []*transfer
	liars     map[netip.AddrPort]bool
	offered   map[netip.AddrPort]bool // said that they hold the item
	failure   error                   // the latest
	pastPin   error                   // set once a peer's proof has rested on a checkpoint that cannot be checked
}

func newRun(ctx context.Context, f *Fetcher, want Want) *run {
	r := &run{
		keys:     map[transport.Contact]transport.PublicKey{},
		assembly: assembly{end: item.MaxParts, waiting: map[int][]delivery{}},
		f:        f, want: want, anchor: f.Anchor(), start: time.Now(),
		events:  make(chan func() error, 64),
		liars:   map[netip.AddrPort]bool{},
		offered: map[netip.AddrPort]bool{},
	}
	r.ctx, r.cancel = context.WithCancel(ctx)
	if want.Parts > 0 {
		r.end = min(want.Parts, r.end)
	}
	if want.Key.Kind == item.Bundle {
		length := haveLength
		if r.bulk = f.directory != nil && (f.transfers.Load() >= bulkTransfers || f.line.shared(r.start)); r.bulk {
			length = wire.MaxHave
		}
		r.have = f.blobs.Best(length)
	}
	return r
}

// exists reports whether the item is known to exist: a block that the checkpoint covers does.
func (r *run) exists() bool {
	return r.want.Key.Kind == item.Bundle && r.want.Key.Block() < r.anchor.Size()
}

// post has the loop call event, unless the run is over.
func (r *run) post(event func() error) {
	select {
	case r.events <- event:
	case <-r.ctx.Done():
	}
}

func (r *run) loop() (Result, error) {
	err := r.await()
	r.cancel()
	for len(r.transfers) > 0 {
		r.stop(r.transfers[0])
	}
	if r.timing.Transfers > 0 {
		r.f.transfers.Add(-1)
	}
	if r.booking != nil {
		r.f.line.leave(r.booking, time.Now())
	}
	r.tasks.Wait()
	r.timing.Done = time.Since(r.start)
	r.f.cfg.Observer.Fetched(r.ctx, r.want.Key, r.timing, err)
	if err != nil {
		return Result{}, err
	}
	var blobs []item.Blob
	for _, p := range r.result.Parts {
		blobs = append(blobs, p.Blobs...)
	}
	r.f.blobs.Used(blobs)
	return r.result, nil
}

func (r *run) await() error {
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	for !r.complete() {
		if len(r.events) == 0 {
			wait, err := r.step(time.Now())
			if err != nil {
				return err
			}
			timer.Reset(wait)
		}
		select {
		case event := <-r.events:
			if err := event(); err != nil {
				return err
			}
		case <-timer.C:
		case <-r.turn:
			r.turn = nil
		case <-r.ctx.Done():
			if r.search == nil {
				return r.ctx.Err()
			}
			return fmt.Errorf("%w (%w)", r.search.verdict(), r.ctx.Err())
		}
	}
	return nil
}

// step starts whatever is now worth starting, and says when to look again.
func (r *run) step(now time.Time) (time.Duration, error) {
	moving := r.inTurn(now)
	wait := time.Hour
	switch {
	case r.search != nil:
		var err error
		if wait, err = r.search.step(now, moving); err != nil {
			return 0, err
		}
	case r.probing == 0 && len(r.transfers) == 0:
		return 0, r.failure
	case r.want.Allowance != nil:
		if wait = r.want.Allowance(r.received()) - now.Sub(r.start); wait <= 0 {
			return 0, context.DeadlineExceeded
		}
	}
	if len(r.transfers) > 0 && slices.ContainsFunc(r.holders, (*holder).idle) {
		wait = min(wait, replanEvery*time.Duration(r.f.transfers.Load()))
	}
	return wait, nil
}

func (r *run) request(from, to int, have []item.Blob) wire.Read {
	q := wire.Read{Key: r.want.Key, Known: r.anchor.Size(), From: from, To: to, Upkeep: r.want.Upkeep, ForCache: r.want.ForCache, Bulk: r.bulk}
	for _, blob := range have {
		q.Have = append(q.Have, wire.Short(blob.Hash()))
	}
	return q
}

// probe asks a peer whether it holds the item. It reports false if the peer is banned.
func (r *run) probe(to transport.Contact) bool {
	have := r.have[:min(len(r.have), haveLength)] // a dozen peers get this list
	q := r.request(0, r.end, have)
	q.Probe = true
	ask := transport.Ask{Expect: expectOffer, Limit: maxProbeReply}
	introduce := r.ticket.id != 0 && r.timing.Probes < introducedProbes
	if q.Key.Kind == item.Locator {
		ask.Expect = expectLocator
		if introduce {
			q.Ticket, ask.Introduce = r.ticket.id, true
		}
	}
	if ask.Body = q.Encode(); r.search != nil {
		r.search.repeats.probes.Add(1)
		due := time.Now().Add(r.backlog())
		ask.Repeat = func() bool { return time.Now().After(due) && r.search.repeats.allow() }
	}
	stream, err := r.f.open(r.ctx, to, ask)
	if err != nil {
		r.failure = err
		return false
	}
	if introduce && q.Key.Kind == item.Bundle && to.ID != 0 {
		r.awaitOffer(to)
	}
	r.probing++
	r.timing.Probes++
	r.tasks.Go(func() {
		reply, err := r.f.finish(stream)
		r.post(func() error {
			r.probing--
			if err == nil {
				return r.probed(reply, q, have)
			}
			r.failed(to, err)
			return nil
		})
	})
	return true
}

func (r *run) probed(reply transport.Reply, q wire.Read, have []item.Blob) error {
	r.keys[reply.From] = reply.Key
	if len(reply.Body) == 0 || wire.Status(reply.Body[0]) != wire.StatusParts {
		r.answered(reply.From, reply.Body)
		return nil
	}
	r.found(reply.From)
	r.firstByte(time.Now())
	r.timing.Bytes += len(reply.Body)
	if r.search != nil {
		r.search.heard(reply.From, wire.Answer{Status: wire.StatusParts})
	}
	var fatal error
	// Reading from memory cannot fail.
	_ = readParts(bufio.NewReaderSize(bytes.NewReader(reply.Body[1:]), 16), reply.From, q, have, func(d delivery) {
		if fatal == nil {
			fatal = r.deliver(d)
		}
	})
	return fatal
}

// answered takes a reply that holds no parts.
func (r *run) answered(from transport.Contact, reply []byte) {
	answer, err := wire.DecodeAnswer(reply)
	if err != nil {
		r.f.cfg.Observer.Consumed(r.ctx, Consumption{From: from, Key: r.want.Key, Broken: true})
		r.caught(from, err)
		return
	}
	switch answer.Status {
	case wire.StatusOffer:
		r.found(from)
		r.addHolder(from, answer.Offer, r.roundTrip(from))
	case wire.StatusBusy:
		r.failure = transport.ErrBusy
	case wire.StatusBehind:
		r.failure = history.ErrBehind
	default:
		r.failure = ErrNotFound
	}
	if r.search != nil {
		r.search.heard(from, answer)
	}
}

func (r *run) found(from transport.Contact) {
	if len(r.offered) == 0 {
		r.timing.Found = time.Since(r.start)
	}
	r.offered[from.Addr] = true
}

func (r *run) firstByte(at time.Time) {
	if d := at.Sub(r.start); r.timing.FirstByte == 0 || d < r.timing.FirstByte {
		r.timing.FirstByte = d
	}
}

// failed notes a call that ended without an answer or a lie.
func (r *run) failed(peer transport.Contact, err error) {
	r.failure = err
	if r.search != nil {
		r.search.failed(peer, err)
	}
}

// caught bans a liar, and undoes all that still rests on it.
func (r *run) caught(liar transport.Contact, why error) {
	if !errors.Is(why, item.ErrInvalid) {
		why = fmt.Errorf("%w: %w", item.ErrInvalid, why)
	}
	r.f.Ban(r.ctx, liar, r.keys[liar], why)
	r.failure = why
	r.liars[liar.Addr], r.offered[liar.Addr] = true, true
	r.discard(func(d delivery) bool { return d.from.Addr == liar.Addr })
	r.dropHolder(liar.Addr)
}

// passOver takes a peer whose proof cannot be checked for one that lacks the
// item. Anyone can make such a proof, so it must not end the fetch.
func (r *run) passOver(peer transport.Contact, why error) {
	r.failure, r.pastPin = why, why
	delete(r.offered, peer.Addr)
	r.discard(func(d delivery) bool { return d.from.Addr == peer.Addr })
	r.dropHolder(peer.Addr)
	if r.search != nil {
		r.search.mark(peer, lacks)
	}
}

// forgetBlobs has the rest of the item sent with all of its blobs.
func (r *run) forgetBlobs() {
	r.have, r.failure = nil, errCollision
	r.discard(func(d delivery) bool { return len(d.have) > 0 })
	for len(r.transfers) > 0 {
		r.stop(r.transfers[0])
	}
}

// readParts delivers the frames that follow StatusParts. Its error is the network's.
func readParts(reply *bufio.Reader, from transport.Contact, q wire.Read, have []item.Blob, deliver func(delivery)) error {
	for i := q.From; i < q.To; i++ {
		d := delivery{from: from, index: i, have: have}
		var err error
		if i == 0 {
			d.proof, err = wire.ReadFrame(reply)
		}
		if err == nil {
			d.frame, err = wire.ReadFrame(reply)
		}
		switch {
		case errors.Is(err, io.EOF):
			d.broken = fmt.Errorf("%w: the reply ends early", item.ErrInvalid)
		case errors.Is(err, codec.ErrMalformed):
			d.broken = err
		case err != nil:
			return err
		}
		if deliver(d); err != nil {
			return nil //nolint:nilerr // the delivery carries it
		}
	}
	return nil
}
