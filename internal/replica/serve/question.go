package serve

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/base/background"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/store"
)

const (
	// questionClass ranks a long answer below the parts of a trace on the uplink.
	questionClass = transport.Urgent
	// maxOpening bounds the questions that wait for their turn, so that they leave handlers to traces.
	maxOpening = 24
	// A question that copies a page of over longPage bytes takes its turn first. The ledger's pages are a tenth of that.
	longPage = 128 << 10
	// openedBytes bounds the sizes of the items that stay open for the next question. The newest stays whatever its size.
	openedBytes = 1 << 20
)

// question answers a read that has one.
func (s *Server) question(ctx context.Context, q wire.Read, req transport.Request) transport.Response {
	say := func(a wire.Answer) transport.Response {
		return transport.Response{Body: a.Encode(), Class: transport.Client}
	}
	if s.cfg.Oracle == nil {
		return say(s.notHere(q))
	}
	shelf := &shelf{ctx: ctx, asker: transport.HostOf(req.From.Addr()), view: s.cfg.View, log: s.cfg.Log, opener: s.opener}
	defer shelf.close()
	answer, err := s.cfg.Oracle.Answer(q.Key, q.Question, shelf)
	var proof []byte
	if err == nil && answer.Proved {
		proof, err = s.cfg.Log.Prove(shelf.proved.block, shelf.proved.stub, q.Known)
	}
	switch {
	case ctx.Err() != nil:
		return transport.Response{}
	case errors.Is(shelf.refused, errQueueFull):
		return say(wire.Answer{Status: wire.StatusBusy})
	case errors.Is(err, history.ErrBehind):
		return say(wire.Answer{Status: wire.StatusBehind})
	case err != nil:
		return say(s.notHere(q))
	}
	parts := []item.PackedPart{{Data: answer.Data}}
	for _, blob := range answer.Blobs {
		parts[0].Blobs = append(parts[0].Blobs, blob.Pack())
	}
	resp := say(s.directions(q, nil))
	if resp.Body = q.AppendParts(resp.Body, proof, parts); len(resp.Body) < maxInline {
		return resp
	}
	if !s.turns.admits(req, len(resp.Body)) {
		return say(wire.Answer{Status: wire.StatusBusy})
	}
	resp.Class = questionClass
	return resp
}

// A header is an item's place in the history.
type header struct {
	block uint64
	stub  history.Stub
}

// A shelf is an [item.Shelf].
type shelf struct {
	ctx    context.Context
	asker  netip.Prefix
	view   View
	log    *history.Log
	opener *opener
	// head and headAt are of the item that Head gave last. Proved is the header that an answer may come with.
	head           []byte
	headAt, proved header
	// hasTurn is set from when the question has the opener's turn until it is answered. Refused says why it did not get it.
	hasTurn bool
	refused error
}

func (s *shelf) AwaitTurn() error {
	if !s.hasTurn && s.refused == nil {
		s.refused = s.opener.await(s.ctx, s.asker)
		s.hasTurn = s.refused == nil
	}
	return s.refused
}

func (s *shelf) close() {
	if s.hasTurn {
		<-s.opener.turn
		s.opener.leave(s.asker)
	}
}

func (s *shelf) Head(key item.Key) ([]byte, error) {
	var mustWait bool
	err := s.view(key, store.Want{To: 1}, func(rec *item.Record, _ []int) {
		if mustWait = !s.hasTurn && len(rec.Parts[0].Data) > longPage; !mustWait {
			s.head, s.headAt = append(s.head[:0], rec.Parts[0].Data...), header{rec.Block, append(s.headAt.stub[:0], rec.Stub...)}
			if s.proved.stub == nil {
				s.proved = header{rec.Block, slices.Clone(rec.Stub)}
			}
		}
	})
	if !mustWait {
		return s.head, err
	} else if err := s.AwaitTurn(); err != nil {
		return nil, err
	}
	return s.Head(key)
}

func (s *shelf) Ancestry() ([]byte, error) {
	return s.log.ProveAncestry(s.headAt.block, s.headAt.stub, s.proved.block)
}

func (s *shelf) Open(key item.Key, maxSize int, open func(item.Item) (any, error)) (any, error) {
	it, err := s.opener.get(s.AwaitTurn, s.view, key, maxSize, open)
	if err != nil {
		return nil, err
	}
	s.proved = it.header
	return it.value, it.err
}

// An opener opens one item, or builds one long answer, at a time, which bounds the memory and the cores that questions take from traces. It keeps the last few.
type opener struct {
	turn chan struct{} // has a value while a question has the turn

	mu   sync.Mutex
	kept []*opened // the one that was used last comes first
	// waiting has the asker of each question that waits for its turn, or has it.
	waiting []netip.Prefix
}

type opened struct {
	key item.Key
	header
	size  int
	value any
	err   error
}

func newOpener() *opener { return &opener{turn: make(chan struct{}, 1)} }

// await takes the turn.
func (o *opener) await(ctx context.Context, asker netip.Prefix) error {
	if !o.enter(asker) {
		return errQueueFull
	}
	select {
	case o.turn <- struct{}{}:
		return nil
	case <-ctx.Done():
		o.leave(asker)
		return ctx.Err()
	}
}

func (o *opener) get(awaitTurn func() error, view View, key item.Key, maxSize int, open func(item.Item) (any, error)) (*opened, error) {
	if kept := o.find(key); kept != nil {
		return kept, nil
	}
	if err := awaitTurn(); err != nil {
		return nil, err
	}
	if kept := o.find(key); kept != nil {
		return kept, nil
	}
	next := &opened{key: key, size: recordOverhead + history.StubSize}
	var it item.Item
	if err := view(key, store.Want{To: item.MaxParts, Sized: item.MaxParts, Most: maxSize}, func(rec *item.Record, sizes []int) {
		next.block, next.stub, next.err = rec.Block, slices.Clone(rec.Stub), item.ErrTooLarge
		if sum(sizes) <= maxSize {
			it, next.err = copyOut(rec, maxSize)
		}
	}); err != nil {
		return nil, err
	}
	if next.err == nil {
		if background.Run(func() { next.value, next.err = open(it) }); next.err == nil {
			next.size += item.Size(it.Parts)
		}
	}
	o.keep(next)
	return next, nil
}

var errQueueFull = errors.New("too many questions are waiting")

// enter gives a host a place in the queue if it has fewer than are free, so that no few hosts can take them all.
func (o *opener) enter(asker netip.Prefix) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	free := maxOpening - len(o.waiting)
	for _, other := range o.waiting {
		if other == asker {
			free--
		}
	}
	if free > 0 {
		o.waiting = append(o.waiting, asker)
	}
	return free > 0
}

func (o *opener) leave(asker netip.Prefix) {
	o.mu.Lock()
	defer o.mu.Unlock()
	i := slices.Index(o.waiting, asker)
	o.waiting = slices.Delete(o.waiting, i, i+1)
}

// copyOut unpacks a record that is only lent, and stops once it has more than room bytes. Its blobs keep their frames, to be sent on.
func copyOut(rec *item.Record, room int) (item.Item, error) {
	it := item.Item{Key: rec.Key, Block: rec.Block, Parts: make([]item.Part, len(rec.Parts))}
	for i, p := range rec.Parts {
		it.Parts[i].Data, room = slices.Clone(p.Data), room-len(p.Data)
		for _, packed := range p.Blobs {
			blob, err := item.UnpackToKeep(slices.Clone(packed.Packed))
			if err != nil {
				return item.Item{}, err
			}
			if room -= len(blob.Bytes()); room < 0 {
				return item.Item{}, item.ErrTooLarge
			}
			it.Parts[i].Blobs = append(it.Parts[i].Blobs, blob)
		}
	}
	return it, nil
}

func (o *opener) find(key item.Key) *opened {
	o.mu.Lock()
	defer o.mu.Unlock()
	for i, kept := range o.kept {
		if kept.key == key {
			copy(o.kept[1:], o.kept[:i])
			o.kept[0] = kept
			return kept
		}
	}
	return nil
}

func (o *opener) keep(next *opened) {
	o.mu.Lock()
	defer o.mu.Unlock()
	size := next.size
	o.kept = slices.Insert(slices.DeleteFunc(o.kept, func(old *opened) bool {
		size += old.size
		return size > openedBytes
	}), 0, next)
}
